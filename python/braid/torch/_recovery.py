"""What a failure leaves half done inside FSDP2, which no undo reaches."""

from __future__ import annotations

import functools
import itertools
import math
import time
import weakref
from collections import Counter
from typing import Any, NamedTuple, Sequence

import torch
import torch.distributed as dist
from torch.optim.optimizer import register_optimizer_step_pre_hook

from ..errors import BraidError
from . import _compat
from ._compat import Unit
from ._pipeline import Attempt
from ._place import Place
from ._progress import held_by
from ._spoilt import is_clear, local, spoilt
from .sync import Setback, Sync

Tensor = torch.Tensor

OUTSIDE_BACKWARD = (
    "gradients that are reduced outside backward(), as by a pipeline's schedule, cannot be tried again, "
    "as each layer and each stage commits by itself"
)
_OUT_OF_LINE = (
    "an exception has cut a pass short, and the ranks that share this model's shards have not stopped at the same one "
    "of FSDP2's own collectives, which nothing can take back: launch every site again, from a checkpoint"
)
_NEIGHBOURS_STOP = 10.0  # seconds in which a signal reaches a site's ranks. One that has gone past this rank waits for it, and never hears
_stops: Counter[str] = Counter()  # by group


def _have_stopped_together(units: Sequence[Unit], job: str) -> bool:
    """Whether the ranks that share these units have all been cut short, with as many of the site's own collectives started."""
    store, deadline, wanted = _compat.default_store(), time.monotonic() + _NEIGHBOURS_STOP, {}
    for group, device in {group: unit.device for unit in units for group in unit.site_groups}.items():
        _stops[group.group_name] += 1
        key, made = f"braid/{job}/stop/{group.group_name}/{_stops[group.group_name]}", str(_compat.collectives_made(group, device))
        store.set(f"{key}/{dist.get_rank()}", made)
        wanted.update({f"{key}/{rank}": made.encode() for rank in dist.get_process_group_ranks(group)})
    while wanted and not store.check(list(wanted)):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return all(store.get(key) == made for key, made in wanted.items())


def _new_gradient(parameter: Tensor, value: float) -> Tensor:
    return torch.full_like(parameter, value, dtype=getattr(parameter, "grad_dtype", None), requires_grad=False)


class _Mark(NamedTuple):
    """A gradient as it was. On one that is clear, zero_grad() would leave no trace, so its zeros are made -0.0, which adds as nothing."""

    parameter: Tensor
    grad: Tensor
    version: int  # which alone tells of an empty shard
    planted: bool

    @classmethod
    @torch.no_grad()
    def on(cls, parameter: Tensor) -> _Mark:
        planted = parameter.grad is None
        if planted:
            parameter.grad = _new_gradient(parameter, 0.0)
        shard = local(parameter.grad)
        shard.masked_fill_(shard == 0, -0.0)
        return cls(parameter, parameter.grad, _compat.version_of(parameter.grad), planted)

    def was_cleared(self) -> bool:
        return is_clear(self.parameter) and (self.was_touched() or not local(self.grad).signbit().all())

    def was_touched(self) -> bool:
        return self.parameter.grad is not self.grad or _compat.version_of(self.grad) != self.version

    def remove(self) -> None:
        if self.planted and self.parameter.grad is self.grad:
            self.parameter.grad = None


def _marks_on(unit: Unit) -> list[_Mark]:
    return [_Mark.on(parameter) for parameter in unit.parameters if parameter.requires_grad]


def _mark_on_smallest(parameters: Sequence[Tensor]) -> _Mark | None:
    trained = [parameter for parameter in parameters if parameter.requires_grad]
    return _Mark.on(min(trained, key=Tensor.numel)) if trained else None


_holders: weakref.WeakSet[Recovery] = weakref.WeakSet()


@functools.cache
def _lift_marks_for_optimizers() -> None:
    """One that steps while gradients are held must find none, as it would without Braid: it decays a weight whose gradient is zero."""

    def lift(optimizer: torch.optim.Optimizer, *unused: Any) -> None:
        for recovery in list(_holders):
            recovery.lift_early_marks(optimizer)

    register_optimizer_step_pre_hook(_compat.untraced_hook(lift))


class Recovery:
    """Lets a sharded model go on after a failure, or says why it cannot.

    FSDP2 holds accumulated gradients where zero_grad() does not reach. A backward pass that fails spoils them, and so does a signal, and
    they are dropped at once. After any other failure the script may repeat the call and go on, or call zero_grad() and begin the
    iteration again. So they are dropped if it has done that by the next backward pass.

    While a unit is gathered, the model's own zero_grad() finds its whole parameters, and misses the sharded. That is passed on too.

    Attributes:
        holding: The units of which FSDP2 has gradients that are not in .grad.
        takers: By unit, the step that took those, and loses them if it fails.
        place: It is told of every pass, and must be told of those that reduce gradients. Its ``teams`` are the constructor's.
    """

    def __init__(self, units: Sequence[Unit], sync: Sync, teams: int = 0) -> None:
        self.place = Place(sync, teams, lambda: (parameter for unit in units for parameter in unit.parameters))
        self.holding: set[Unit] = set()
        self.takers: dict[Unit, Attempt] = {}
        self._units, self._sync = units, sync
        self._has_failed = False  # a step has, since the last forward pass
        self._is_told = False  # a step of its own group has failed since its last pass
        self._has_settled = False  # settle() has been called since then, and no step has failed
        self._marks: dict[Unit, list[_Mark]] = {}  # on the sharded parameters
        self._early_marks: dict[Unit, list[_Mark]] = {}  # made as it is held, for a zero_grad() that comes before settle()
        self._whole_marks: dict[Unit, _Mark] = {}
        self._early_whole_marks: dict[Unit, _Mark | None] = {}
        self._interrupted: list[Unit] = []
        self._in_iteration = False  # a forward pass with gradients has begun, and no backward pass since
        self._out_of_line = False
        self._cut_in_forward: list[Unit] = []
        sync.recoverers.add(self)
        sync.carries_a_model()
        for unit in units:
            unit.before_backward(functools.partial(self._enter_backward, unit))
            for module in unit.modules:
                module.register_forward_pre_hook(_compat.untraced_hook(self._checker(unit)), prepend=True)

    def note(self, unit: Unit) -> None:
        """A backward pass is done with the unit."""
        self._in_iteration = False
        if not unit.holds_back:
            self.holding.discard(unit)
            return
        self.holding.add(unit)
        if self._sync.job.elastic:
            return
        self._early_whole_marks[unit] = _mark_on_smallest(unit.whole_parameters)
        marks = self._early_marks.get(unit)
        if marks is None or any(mark.was_touched() for mark in marks):
            self._lift(unit)
            self._early_marks[unit] = _marks_on(unit)
            _holders.add(self)
            _lift_marks_for_optimizers()

    def before_adding(self, unit: Unit) -> None:
        """FSDP2 is about to finish the unit's backward pass."""
        self._enter_backward(unit)
        if not unit.holds_back:
            self._lift(unit)
        spoilt.look(unit.parameters)

    def _enter_backward(self, unit: Unit) -> None:
        self.resume()
        mark = self._early_whole_marks.pop(unit, None)
        if mark and not mark.was_touched():
            mark.remove()
        self._is_told = False
        if not self._sync.job.elastic:
            self.place.look(unit.holds_back)

    def lift_early_marks(self, optimizer: torch.optim.Optimizer) -> None:
        held = held_by(optimizer) if self._early_marks else set()
        for unit, marks in list(self._early_marks.items()):
            if any(id(mark.parameter) in held for mark in marks):
                self._lift(unit)

    def _lift(self, unit: Unit) -> None:
        for mark in self._early_marks.pop(unit, []):
            mark.remove()

    def is_interrupted(self, by_exception: bool) -> bool:
        """Gradients that are held, and were not marked by a failure, may have missed a zero_grad() already."""
        self._interrupted = [unit for unit in self._units if by_exception and unit in self.holding and unit not in self._marks]
        cut = [unit for unit in self._units if unit.is_in_backward or (unit.is_in_forward and unit not in self._cut_in_forward)]
        if cut and not self._out_of_line:
            self._out_of_line = True  # and stays so if another signal comes now
            if not _have_stopped_together(cut, self._sync.job.name):
                raise BraidError(_OUT_OF_LINE)  # now, since a step would wait for a neighbour that is waiting for this rank
            self._out_of_line = False
        between_passes = by_exception and not self._is_told and self.place.may_go_back()
        return bool(self._interrupted or cut or between_passes or (by_exception and self._in_iteration))

    def _were_held_passes_discarded(self) -> bool:
        return any(mark.was_cleared() for mark in itertools.chain(*self._marks.values()))

    @torch.no_grad()
    def recover(self, setback: Setback) -> None:
        self.place.forget_pass(setback)
        self.resume()
        cut = [unit for unit in self._units if unit.is_in_backward]
        for unit in self._units:
            if unit in cut or (unit in self.holding and (setback.spoilt_pass is not None or unit in self._interrupted)):
                self._void(unit)
            elif unit in self.takers and self.takers[unit].error is not None:
                del self.takers[unit]
                spoilt.add(unit.parameters)
        self._interrupted = []
        self._in_iteration &= not setback.own
        self._is_told |= setback.own
        self._has_failed |= setback.failed
        self._has_settled = not self._has_failed and not self._sync.job.elastic
        for unit in cut:
            unit.rewind()
        self._cut_in_forward = [unit for unit in self._units if unit.is_in_forward]
        self._mark()

    def resume(self) -> None:
        """A backward pass is about to add to the gradients."""
        if self._marks or self._whole_marks:
            self._follow_zero_grad()

    def _mark(self) -> None:
        for unit in self._units:
            if unit in self.holding:
                self._marks[unit] = self._early_marks.pop(unit, None) or _marks_on(unit)
            if mark := self._early_whole_marks.pop(unit, None) or _mark_on_smallest(unit.gathered_parameters):
                self._whole_marks[unit] = mark

    @torch.no_grad()
    def _follow_zero_grad(self) -> None:
        marks, whole_marks, self._marks, self._whole_marks = self._marks, self._whole_marks, {}, {}
        missed = {unit: mark.parameter.grad is None for unit, mark in whole_marks.items() if mark.was_cleared()}
        roots = [unit.root for unit in marks if unit in missed or any(mark.was_cleared() for mark in marks[unit])]
        for mark in (*itertools.chain(*marks.values()), *whole_marks.values()):
            mark.remove()
        for unit, to_none in missed.items():
            for parameter in unit.parameters:
                parameter.grad = None if to_none or parameter.grad is None else parameter.grad.zero_()
        for unit in marks:
            if unit.root in roots:
                self._drop(unit)

    def _drop(self, unit: Unit) -> None:
        self._lift(unit)
        self._early_whole_marks.pop(unit, None)
        unit.drop_held_gradients()
        self.holding.discard(unit)

    def _void(self, unit: Unit) -> None:
        self._drop(unit)
        for parameter in unit.parameters:
            if parameter.requires_grad:
                parameter.grad = _new_gradient(parameter, math.nan)
        spoilt.add(unit.parameters)

    def _begin_forward(self) -> None:
        has_settled, self._has_settled = self._has_settled, False
        if has_settled and self._were_held_passes_discarded():
            self._sync.send_back()
        self._in_iteration, self._has_failed = True, False

    def _checker(self, unit: Unit) -> Any:
        def before_forward(module: torch.nn.Module, inputs: Any) -> None:
            if self._out_of_line:
                raise BraidError(_OUT_OF_LINE)
            if unit.is_in_backward and not _compat.in_backward():
                raise BraidError("an exception has cut the last backward pass short, and FSDP2 would reduce no more gradients: call settle()")
            if self._cut_in_forward and module in unit.forward_roots:  # or else the script has caught the failure inside the pass
                for cut in [cut for cut in self._cut_in_forward if cut.root is unit.root]:
                    self._cut_in_forward.remove(cut)
                    cut.rewind()
            if torch.is_grad_enabled() and not _compat.in_backward():
                self._begin_forward()

        return before_forward


class ShardedAcrossSites(Recovery):
    """For a model whose own all-gathers and reduce-scatters are Braid's calls, as on a mesh of one dimension.

    FSDP2 has copied their results into its parameters and gradients, so a failure spoils both.
    """

    def __init__(self, root: torch.nn.Module, sync: Sync) -> None:
        super().__init__([unit for unit in Unit.all_of(root) if not unit.is_taken_over], sync)
        for unit in self._units:
            unit.take_over(functools.partial(self._post_backward, unit))

    def recover(self, setback: Setback) -> None:
        for unit in self._units:
            if setback.failed and not unit.is_in_forward and not unit.is_in_backward:  # every rank sees it, so all gather again
                unit.rewind()
        super().recover(setback)

    def _post_backward(self, unit: Unit) -> None:
        self.before_adding(unit)
        if not _compat.in_backward() and not unit.holds_back:
            self._sync.no_retry = OUTSIDE_BACKWARD
        unit.post_backward(unit.replicas)
        self.note(unit)
        if not unit.holds_back and self._sync.last_attempt is not None:
            self.takers[unit] = self._sync.last_attempt
            if _compat.in_backward():
                self.place.expect_gradients()
