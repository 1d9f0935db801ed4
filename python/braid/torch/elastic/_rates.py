"""A DiLoCo site that jumps must train at the members' rates, though nobody has run its script for the iterations that it missed.

    The inner rates are compared. Each sync carries, for each iteration, what its optimizers used and where its schedulers were.
    The outer rates are carried. Every site takes an outer step at those of a member that trained up to the send.
"""

from __future__ import annotations

import contextlib
import copy
import functools
import gc
import weakref
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook

from .._compat.dynamo import untraced_hook
from .._models._guard import digest
from ._state import load_in_place

_SCHEDULED = "lr", "momentum", "betas", "weight_decay"  # what scripts and schedulers set in an optimizer's groups
# Noted of each iteration: the rates of its optimizers' first steps, and as it ends, its schedulers' epochs and the outer rates.
_INNER, _EPOCHS, _OUTER = _KINDS = range(3)
_BITS = 31  # of a digest, and of the seniority above it
_MOST = (1 << _BITS) - 1  # the seniority of a site whose schedulers nobody has confirmed
_NONE = -(1 << 62)  # in a claim, for what is left to other sites
_CURE = (
    "Give DiLoCo a scheduler that steps in each iteration as schedule=, work out any other rate from the iteration before the "
    "optimizer's step, and load both with every checkpoint; or call diloco.ignore('lr') if each site may have its own"
)
_watching: weakref.WeakSet[Used] = weakref.WeakSet()


def rates_of(optimizer: Optimizer) -> list[dict[str, Any]]:
    return copy.deepcopy([{key: group[key] for key in _SCHEDULED if key in group} for group in optimizer.param_groups])


def _numbers(optimizer: Optimizer, on_gpus: bool = True) -> list[float]:
    values = [group.get(key) for group in optimizer.param_groups for key in _SCHEDULED]
    flat = (each for value in values for each in (value if isinstance(value, (tuple, list)) else [value]))
    return [float(each) for each in flat if each is not None and (on_gpus or not getattr(each, "is_cuda", False))]


class OuterRates:
    """The outer optimizer in the job's state, where it has the rates of the last sync, whatever the script has set since.

    Attributes:
        synced: Those rates.
    """

    def __init__(self, outer: Optimizer) -> None:
        self._outer = outer
        self.synced = self.own()

    def own(self) -> list[float]:
        return _numbers(self._outer)

    def take_synced(self) -> None:
        if self.own() == self.synced:
            return
        numbers = iter(self.synced)
        for group in self._outer.param_groups:
            for key in [key for key in _SCHEDULED if group.get(key) is not None]:
                value = group[key]
                group[key] = tuple(next(numbers) for _ in value) if isinstance(value, (tuple, list)) else next(numbers)

    @contextlib.contextmanager
    def as_synced(self) -> Iterator[None]:
        groups = [{key: group[key] for key in _SCHEDULED if key in group} for group in self._outer.param_groups]
        is_level = self.own() == self.synced
        self.take_synced()
        try:
            yield
        finally:
            self.synced = self.own()  # an optimizer may set its own rate, and a load does
            for group, own in zip(self._outer.param_groups, [] if is_level else groups):
                group.update(own)

    def state_dict(self) -> dict[str, Any]:
        with self.as_synced():
            state = self._outer.state_dict()
        for group in state["param_groups"]:  # 1 and 1.0 are one rate
            group.update({key: float(group[key]) for key in _SCHEDULED if isinstance(group.get(key), (int, torch.Tensor))})
        return state

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        own = self.own()
        load_in_place(self._outer, state)
        loaded, self.synced = self.own(), own
        self.take_synced()
        self.synced = loaded


@functools.cache
def _watch_steps() -> None:
    def note(optimizer: Optimizer, *unused: Any) -> None:
        for each in list(_watching):
            each.note_step(optimizer)

    register_optimizer_step_pre_hook(untraced_hook(note))


def _with_its_parts(schedule: object) -> list[object]:
    """A scheduler such as SequentialLR steps those that it holds."""
    found = [schedule]
    for each in found:
        for value in getattr(each, "__dict__", {}).values():
            parts = value if isinstance(value, (list, tuple)) else [value]
            found += [part for part in parts if isinstance(part, LRScheduler) and part not in found]
    return found


def _spelt(noted: Mapping[int, list[int]]) -> str:
    return ",".join(" ".join(map(str, (iteration, *digests))) for iteration, digests in noted.items())


def _read(text: str) -> dict[int, list[int]]:
    return {iteration: digests for iteration, *digests in (map(int, each.split()) for each in text.split(",") if each)}


class Used:
    """What a site's iterations have used, by iteration. The sites that jumped longest ago are right, wherever they agree.

    A scheduler that is behind may change no rate for a long time. So the epochs of those that were not ``given`` count too,
    and a site that has jumped with any stops unless another can confirm them, or they have had a step for every iteration.
    A sync is given ``length`` iterations, from any ``start``.

    Attributes:
        is_ignored: Each site may have its own inner rates.
    """

    def __init__(self, model: torch.nn.Module, given: LRScheduler | None, outer: OuterRates, length: int) -> None:
        self._given, self._outer, self._length = given, outer, length
        self._parameters = set(map(id, model.parameters()))  # the sharded ones: Common has seen to that
        self._noted: dict[int, list[int]] = {}  # -1 where there is nothing
        self._resumed: dict[int, list[int]] = {}  # those of the checkpoint that the run began with, which outlast its site
        self._steps: dict[int, list[float]] = {}  # of this iteration, by optimizer
        self._optimizers = 0  # the most that have stepped in one. An overflow may make a site skip some
        self._found: list[LRScheduler] | None = None
        self._iteration: int | None = None  # that the script is in
        self._seniority, self._jumped_to, self.is_ignored = 0, 0, False
        self._claim: list[int] = []
        self._doubts = False

    def look_again(self) -> None:
        """The script may have made more schedulers."""
        self._found = None

    def note_jump(self, iteration: int) -> None:
        self._found, self._noted, self._seniority, self._jumped_to = None, {}, _MOST, iteration

    def needs_proof(self) -> bool:
        return self._seniority == _MOST and bool(self._schedulers())

    def begin_iteration(self, iteration: int) -> None:
        self._iteration, self._steps = iteration, {}
        _watch_steps()
        _watching.add(self)

    def note_step(self, optimizer: Optimizer) -> None:
        """A rate on a GPU is not read, or each step would wait for it."""
        weights = (each for group in optimizer.param_groups for each in group["params"])
        if id(optimizer) not in self._steps and any(id(each) in self._parameters for each in weights):
            self._steps[id(optimizer)] = _numbers(optimizer, on_gpus=False)

    def end_iteration(self, is_whole: bool) -> None:
        _watching.discard(self)
        iteration, self._iteration = self._iteration, None
        assert iteration is not None
        self._noted[iteration] = self._now(is_whole)
        self._noted.pop(iteration - self._length, None)
        level = (iteration, iteration + 1) if iteration else (0,)
        if is_whole and self._seniority == _MOST:
            resumed = self._resumed.get(iteration, [-1] * len(_KINDS))
            is_confirmed = resumed[_EPOCHS] == self._noted[iteration][_EPOCHS] and not self._differs_from_the_checkpoint()
            if is_confirmed or all(each.last_epoch in level for each in self._schedulers()):
                self._trust()

    def _differs_from_the_checkpoint(self) -> bool:
        pairs = (pair for at, own in self._noted.items() for pair in zip(own, self._resumed.get(at, ())))
        return any(-1 != own != theirs != -1 for own, theirs in pairs)

    def _trust(self) -> None:
        self._seniority = min(self._jumped_to + 1, _MOST - 1)

    def _now(self, is_whole: bool) -> list[int]:
        self._optimizers = max(self._optimizers, len(self._steps))
        inner = sorted(self._steps.values()) if 0 < len(self._steps) == self._optimizers and not self.is_ignored else None
        epochs = sorted(float(each.last_epoch) for each in self._schedulers()) if is_whole and not self.is_ignored else None
        outer = self._outer.own() if is_whole else None
        # A rate that is worked out in another way may differ in its last bits.
        rounded = None if inner is None else [[f"{rate:.9g}" for rate in rates] for rates in inner]
        return [-1 if each is None else digest(each) & _MOST for each in (rounded, epochs, outer)]

    def save(self) -> str:
        """For a checkpoint, in which the iteration that the script is in counts as done."""
        return _spelt(self._noted | ({} if self._iteration is None else {self._iteration: self._now(True)}))

    def load(self, text: str, needs_proof: bool) -> None:
        self._noted = _read(text)
        self._seniority, self._resumed = (_MOST, {}) if needs_proof else (0, dict(self._noted))

    def state_dict(self) -> dict[str, Any]:
        return {"resumed": _spelt(self._resumed)}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self._resumed = _read(state["resumed"])

    def note_send(self, start: int) -> None:
        """Make the claim. For each digest it has numbers whose maxima bound the most senior sites' values, and then all."""
        self._claim = []
        for iteration in range(start, start + self._length):
            for value in self._noted.get(iteration, [-1] * len(_KINDS)):
                place = self._seniority << _BITS
                self._claim += [_NONE] * 4 if value < 0 else [-(place | value), -(place | _MOST - value), -value, value]
        self._doubts = self.needs_proof() and not self.is_ignored and max(self._claim[4 * _EPOCHS + 3 :: 4 * len(_KINDS)]) >= 0

    def claim(self) -> list[int]:
        return [self._doubts, *self._claim]

    def judge(self, maxima: Sequence[int]) -> tuple[bool, str]:
        """Whether the sync counts, and why this site must stop, if so."""
        counts, is_confirmed, reason = True, False, ""
        for number in range(self._length * len(_KINDS)):
            least, most, lowest, highest = maxima[1 + 4 * number : 5 + 4 * number]
            if least == _NONE:
                continue
            kind, theirs, own = number % len(_KINDS), -least & _MOST, self._claim[4 * number + 3]
            agree = theirs == _MOST - (-most & _MOST)
            is_confirmed |= kind == _EPOCHS and -least >> _BITS < _MOST and (own >= 0 or not self._doubts)
            if kind == _OUTER and not agree:
                return False, "the sites have set different outer rates: work that out from the iteration alone"
            counts &= not agree or -lowest == highest
            if agree and own >= 0 and own != theirs and not reason:
                what = "trained at other rates than the members", "left its schedulers at other epochs", "set another outer rate"
                reason = f"it has jumped to another iteration, and {what[kind]}. {_CURE}"
        if self._doubts and not is_confirmed:
            names = " and ".join(sorted({type(each).__name__ for each in self._schedulers()}))
            reason = f"it has jumped to another iteration, and no other site can confirm where its {names} must be. {_CURE}"
        if self._doubts and not reason:
            self._trust()
        return counts and (is_confirmed or not maxima[0]), reason

    def _schedulers(self) -> list[LRScheduler]:
        """Neither a model nor its optimizer refers to them, so only the garbage collector knows them."""
        if self._found is None:
            given = set(map(id, _with_its_parts(self._given)))
            self._found = [
                each
                for each in gc.get_objects()
                if issubclass(type(each), LRScheduler)
                and not isinstance(each, ReduceLROnPlateau)  # which follows each site's own loss
                and id(each) not in given
                and {"optimizer", "last_epoch"} <= vars(each).keys()
                and any(id(p) in self._parameters for group in each.optimizer.param_groups for p in group["params"])
            ]
        return self._found
