"""The trained parameters as they were when an attempt began, so that one which fails leaves no trace in them.

A pass may write to them: it may move a teacher, scale an embedding's rows, or perturb weights and not get to undo that.
A write through .data shows only in the values, so all are copied, to host memory.
"""

from __future__ import annotations

import functools
import weakref
from collections.abc import Iterable, Mapping

import torch
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from .._compat.autograd import own_version_of
from .._compat.ddp import full_precision
from .._compat.dynamo import untraced_hook
from .._compat.tensors import is_plain
from .._data._staging import is_freed, local
from .._models._contents import Entry
from .._models._guard import digest
from ._rest import Part, save_rest

Tensor = torch.Tensor

_open: weakref.WeakSet[Trained] = weakref.WeakSet()  # those whose attempts have yet to end


@functools.cache
def _watch_optimizers() -> None:
    def note(optimizer: Optimizer, *unused: object) -> None:
        for trained in list(_open):
            trained.note_step(optimizer)

    def look(*unused: object) -> None:
        for trained in list(_open):
            trained.look()

    register_optimizer_step_pre_hook(untraced_hook(look))
    register_optimizer_step_post_hook(untraced_hook(note))


def _shard_of(parameter: Tensor) -> Tensor:
    """FSDP2 may replace it in the first forward pass."""
    return local(full_precision(parameter))


def _is_ordinary(shard: Tensor) -> bool:
    return is_plain(shard) and shard.layout == torch.strided


def _copy_of(shard: Tensor, old: Tensor | None) -> Tensor:
    """The host waits for no GPU. The ``old`` copy's memory is used again."""
    if not _is_ordinary(shard):
        return shard.clone()
    if old is None or (old.shape, old.dtype) != (shard.shape, shard.dtype):
        old = torch.empty_like(shard, device="cpu", pin_memory=shard.is_cuda)
    return old.copy_(shard, non_blocking=shard.is_cuda)


class Trained:
    """For each attempt, call begin() and enter(). As its `with` block ends, call fail() or accept().

    As the loop's body ends, call put_back() or is_repeated().
    If a failed attempt has changed them, the rest of the state goes back with them. The script's own variables cannot,
    and it may believe the change to be done. So the attempt that commits must make it again.

    Attributes:
        is_under_way: The attempt is in its `with` block, or has begun to compute gradients.
        was_stepped: An optimizer has stepped since then.
    """

    def __init__(self, parameters: Iterable[Tensor], state: Mapping[str, object]) -> None:
        self._parameters, self._state = {id(parameter): parameter for parameter in parameters}, state
        self._saved: dict[int, tuple[Tensor, Tensor]] = {}  # the memory of each, and a copy of that
        self._versions: dict[int, int] = {}
        self._rest: dict[str, Part] = {}
        self._early: set[int] = set()  # those that were written before the `with` block
        self._undone: set[int] = set()  # those that were put back, at this iteration
        self._undone_early: set[int] = set()
        self._undone_late: set[int] = set()  # those of them that were written only after the block
        self._written: set[int] = set()  # as the block failed
        self._noted: set[Entry] = set()  # the same, in the rest
        self._undone_rest: dict[Entry, object] = {}  # each with its holder, whose id must not be used again
        self._repeated: set[int] = set()
        self._steps: list[Optimizer] = []  # before the `with` block
        self._kept_steps: list[Optimizer] = []  # the same, in the attempts that have failed at this iteration
        self._place: object = None
        self.is_under_way = self.was_stepped = self._is_accepted = False
        _watch_optimizers()

    def begin(self, place: object) -> None:
        """``place`` is equal for the attempts at one iteration."""
        if place != self._place:
            self._place, self._kept_steps = place, []
            self._forget_undone()
        self.is_under_way = self.was_stepped = self._is_accepted = False
        self._steps, self._early, self._repeated = [], set(), set()
        self._take(key for key, parameter in self._parameters.items() if parameter.requires_grad)
        _open.add(self)

    def _forget_undone(self) -> None:
        self._undone, self._undone_early, self._undone_late, self._undone_rest = set(), set(), set(), {}

    @torch.no_grad()
    def _take(self, keys: Iterable[int]) -> None:
        shards = {key: _shard_of(self._parameters[key]) for key in keys}
        old = {key: values for key, (_, values) in self._saved.items()}
        self._saved = {
            key: (shard.data, _copy_of(shard.data, old.get(key)))
            for key, shard in shards.items()
            if not (shard.is_meta or (_is_ordinary(shard) and is_freed(shard)))
        }
        self._versions = {key: own_version_of(self._parameters[key]) for key in self._saved}
        self._rest = save_rest(self._state, self._parameters)

    def note_step(self, optimizer: Optimizer) -> None:
        """A step before the attempt is under way is the end of an earlier iteration, and stays."""
        stepped = [parameter for group in optimizer.param_groups for parameter in group["params"] if id(parameter) in self._saved]
        if self._is_accepted:  # a step is not the write that is awaited
            self._take(self._undone - self._repeated)
        elif stepped and self.is_under_way:
            self.was_stepped = True
        elif any(parameter.grad is not None for parameter in stepped):
            self._steps.append(optimizer)
            self._take(list(self._saved))
            self._forget_undone()

    def steps_again(self) -> bool:
        """Whether a step that stayed was its attempt's own after all."""
        return any(optimizer in self._kept_steps for optimizer in self._steps)

    def enter(self) -> bool:
        """Whether the script has repeated what versions show it to have written this early in a failed attempt."""
        self.is_under_way, self._early = True, set(filter(self._has_new_version, self._saved))
        self.look()
        return self._early >= self._undone_early

    def look(self) -> None:
        """A pass may undo its own change before it ends."""
        for key in self._undone - self._repeated:
            if key not in self._saved or self._has_new_version(key) or self._differs(key):
                self._repeated.add(key)

    def accept(self) -> bool:
        """Whether the attempt has changed all that was put back at its iteration, but for what was written after the block."""
        self.look()
        self._is_accepted = True
        if self._undone <= self._repeated:
            self.end()
        if self._undone_rest:
            held = {id(holder) for part in self._rest.values() for holder in part.holders()}  # a load may have replaced some
            if not {entry for entry in self._undone_rest if entry[0] in held} <= self._changes_of_rest():
                return False
        return self._repeated >= self._undone - self._undone_late

    def is_repeated(self) -> bool:
        """Whether an attempt that was accepted has made those writes too."""
        if not self._is_accepted:
            return True
        self.look()
        return self._repeated >= self._undone

    def _changes_of_rest(self) -> set[Entry]:
        return {entry for part in self._rest.values() for entry in part.changes()}

    def notes(self) -> set[Entry]:
        """The changes of the rest that may describe the models' attributes and buffers, as an optimizer's do not."""
        return {entry for part in self._rest.values() if not part.is_optimizer for entry in part.changes()}

    def _has_new_version(self, key: int) -> bool:
        return own_version_of(self._parameters[key]) != self._versions[key]

    def _differs(self, key: int) -> bool:
        """The shard is read first, which waits for its copy."""
        return digest(_shard_of(self._parameters[key])) != digest(self._saved[key][1])

    def end(self) -> None:
        _open.discard(self)

    def fail(self) -> bool:
        """Whether any has changed."""
        self.end()
        self._written, self._noted = set(filter(self._differs, self._saved)), self._changes_of_rest()
        return bool(self._written)

    def is_still_written(self) -> bool:
        return any(map(self._differs, self._written))

    @torch.no_grad()
    def put_back(self, keeps_writes: bool) -> str:
        """Returns what cannot go back though it must, if anything."""
        self._kept_steps += self._steps
        changed = set(filter(self._differs, self._saved))
        if changed and keeps_writes:
            return ""
        self._undone_late = (self._undone_late | (changed - self._undone)) - self._written
        self._undone |= changed
        self._undone_early |= changed & self._early
        for key, (memory, values) in self._saved.items():
            shard = _shard_of(self._parameters[key])
            if shard is self._parameters[key] and _is_ordinary(shard):
                shard.data = memory  # a pass may have given it another tensor's
            shard.data.copy_(values)
        if not changed:
            return ""
        stuck = [name for name, part in self._rest.items() if not part.can_go_back()]
        for part in (part for name, part in self._rest.items() if name not in stuck):
            holders = {id(holder): holder for holder in part.holders()}
            self._undone_rest |= {entry: holders[entry[0]] for entry in part.changes() if entry in self._noted}
            part.put_back()
        return f"both trained parameters and `{stuck[0]}`" if stuck else ""
