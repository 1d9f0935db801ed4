"""What a failure leaves half done inside FSDP2, which no undo reaches."""

from __future__ import annotations

import functools
import itertools
import math
import weakref
from collections import Counter
from typing import Any, Callable, NamedTuple, Sequence

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.hooks import RemovableHandle

from ...errors import BraidError
from .. import _compat
from .._compat.fsdp import Unit
from .._steps._pipeline import Attempt
from .._steps._tries import NEIGHBOURS_STOP, Recoverer, Setback, have_stopped_together
from .._steps.sync import Sync
from ._forecast import Forecast
from ._passes import Passes
from ._restart import Restart
from ._spoilt import is_clear, local, spoilt

Tensor = torch.Tensor

OUTSIDE_BACKWARD = (
    "gradients that are reduced outside backward(), as by a pipeline's schedule, cannot be tried again, "
    "as each layer and each stage commits by itself"
)
_OUT_OF_LINE = (
    "an exception has cut a pass short, and the ranks that share this model's shards have not stopped at the same one "
    "of FSDP2's own collectives, which nothing can take back: launch every site again, from a checkpoint"
)
_stops: Counter[str] = Counter()  # by group


def _have_stopped_together(units: Sequence[Unit], job: str) -> bool:
    """Whether the ranks that share these units have all been cut short, with as many of the site's own collectives started."""
    groups = {group.group_name: group for unit in units for group in unit.site_groups}
    _stops.update(list(groups))
    return have_stopped_together(groups.values(), f"{job}/stop", sum(_stops[name] for name in groups), NEIGHBOURS_STOP)


def _new_gradient(parameter: Tensor, value: float) -> Tensor:
    return torch.full_like(parameter, value, dtype=getattr(parameter, "grad_dtype", None), requires_grad=False)


class _Mark(NamedTuple):
    """A gradient as it was. On one that is clear, zero_grad() would leave no trace, so its zeros are made -0.0, which adds as nothing."""

    parameter: Tensor
    grad: Tensor
    version: int  # which alone tells of an empty shard. Not the shard's own, which a unit's gradients may share
    planted: bool
    hook: RemovableHandle

    @classmethod
    @torch.no_grad()
    def on(cls, parameter: Tensor, before_adding: Callable[[], None]) -> _Mark:
        """``before_adding`` must remove it. A loss may use the parameter outside its module, and so reach it before FSDP2 knows of the pass."""
        planted = parameter.grad is None
        if planted:
            parameter.grad = _new_gradient(parameter, 0.0)
        shard = local(parameter.grad)
        shard.masked_fill_(shard == 0, -0.0)
        hook = parameter.register_hook(lambda gradient: before_adding())
        return cls(parameter, parameter.grad, _compat.autograd.own_version_of(parameter.grad), planted, hook)

    def was_cleared(self, has_no_other: bool = False) -> bool:
        """An empty shard cannot tell zero_grad() from any other write, such as clipping, so it is asked only for want of another."""
        if self.parameter.grad is not self.grad:
            return is_clear(self.parameter)
        if not local(self.grad).numel():
            return has_no_other and _compat.autograd.own_version_of(self.grad) != self.version
        return is_clear(self.parameter) and not local(self.grad).signbit().all()

    def remove(self) -> None:
        self.hook.remove()
        if self.planted and self.parameter.grad is self.grad and is_clear(self.parameter):
            self.parameter.grad = None


def _is_empty(parameter: Tensor) -> bool:
    return not local(parameter.detach()).numel()


_holders: weakref.WeakSet[Recovery] = weakref.WeakSet()


@functools.cache
def _lift_marks_for_optimizers() -> None:
    """One that steps while gradients are held must find none, as it would without Braid: it decays a weight whose gradient is zero."""

    def lift(optimizer: torch.optim.Optimizer, *unused: Any) -> None:
        for recovery in list(_holders):
            for unit, (mark, _) in list(recovery._early.items()):
                if any(mark.parameter is parameter for group in optimizer.param_groups for parameter in group["params"]):
                    recovery._lift(unit)
            for unit in list(recovery._planted):
                recovery._lift_planted(unit)

    register_optimizer_step_pre_hook(_compat.dynamo.untraced_hook(lift))


def _new_restart(units: Sequence[Unit], sync: Sync) -> Restart:
    models = list({unit.model for unit in units})
    managed = {id(parameter) for model in models for unit in Unit.all_of(model) for parameter in (*unit.parameters, *unit.whole_parameters)}
    ignored = [parameter for model in models for parameter in model.parameters() if id(parameter) not in managed]
    return Restart(sync, models, lambda: [*ignored, *(parameter for unit in units for parameter in unit.parameters)])


class Recovery(Recoverer):
    """Lets a sharded model go on after a failure, or says why it cannot.

    FSDP2 holds accumulated gradients where zero_grad() does not reach. A backward pass that fails spoils them, and so does beginning
    the iteration again. After any other failure, or settle(), the script may go on, or call zero_grad() and begin again. So they are
    dropped if it has done that by the next backward pass. A zero_grad() with no such cause may mean either, and is refused.

    While a unit is gathered, the model's own zero_grad() finds its whole parameters, and misses the sharded. That is passed on too.

    Attributes:
        holding: The units of which FSDP2 has gradients that are not in .grad.
        takers: By unit, the step that took those, and loses them if it fails.
        passes: It is told of every pass, and must be told of those that reduce gradients. Its ``teams`` are the constructor's.
    """

    def __init__(self, units: Sequence[Unit], sync: Sync, teams: int = 0) -> None:
        self.passes = Passes(sync, teams, lambda: [each for unit in units for each in unit.parameters if each.requires_grad])
        self.holding: set[Unit] = set()
        self.takers: dict[Unit, Attempt] = {}
        self._units, self._sync = units, sync
        self._held_in: set[str] = set()  # the iterations whose passes it may hold
        self._early: dict[Unit, tuple[_Mark, _Mark]] = {}  # while it is held: on a sharded parameter, and on a whole one
        self._marks: dict[Unit, list[_Mark]] = {}  # on the sharded parameters
        self._whole_marks: dict[Unit, _Mark] = {}
        self._planted: dict[Unit, list[_Mark]] = {}  # spoilt gradients in the place of none, until they are cleared
        self._out_of_line = False
        self._cut_in_forward: list[Unit] = []
        self._forecast = Forecast(sync.job, (parameter for unit in units for parameter in unit.parameters))
        sync.recoverers.add(self)
        for unit in units:
            unit.before_backward(functools.partial(self._enter_backward, unit))
            for module in unit.entries:
                module.register_forward_pre_hook(_compat.dynamo.untraced_hook(self._checker(unit)), prepend=True)
        self._restart = None if sync.job.elastic else _new_restart(units, sync)  # after those hooks, or they would count as the try's

    def note(self, unit: Unit) -> None:
        """A backward pass is done with the unit."""
        self._held_in.add(self._sync.position.iteration)
        (self.holding.add if unit.holds_back else self.holding.discard)(unit)
        if unit.holds_back and not self._sync.job.elastic and (mark := self._mark_smallest(unit, unit.parameters)):
            self._early[unit] = mark, self._mark_smallest(unit, unit.whole_parameters) or mark
            _holders.add(self)
            _lift_marks_for_optimizers()

    def before_adding(self, unit: Unit) -> None:
        """FSDP2 is about to finish the unit's backward pass."""
        self._enter_backward(unit)
        spoilt.look(unit.parameters)

    def _enter_backward(self, unit: Unit) -> None:
        if not unit.holds_back:
            self._forecast.before_reducing()
        self._follow_zero_grad()
        self._lift(unit)
        if self._restart is not None:
            self._restart.look()
            self.passes.look()

    def _lift(self, unit: Unit) -> None:
        marks = self._early.pop(unit, ())
        if self._were_cleared(unit, marks):
            self.passes.missed.add(unit)
        for mark in marks:
            mark.remove()
        self._lift_planted(unit)

    @torch.no_grad()
    def _lift_planted(self, unit: Unit) -> None:
        """zero_grad(set_to_none=False) leaves zeros, by which an optimizer would move a weight that no pass uses."""
        for mark in self._planted.pop(unit, ()):
            if mark.parameter.grad is mark.grad and not is_clear(mark.parameter):
                self._planted.setdefault(unit, []).append(mark)
            else:
                mark.remove()

    def _were_cleared(self, unit: Unit, marks: Sequence[_Mark]) -> bool:
        parameters = (parameter for other in self._units if other.root is unit.root for parameter in other.parameters)
        all_empty = bool(marks) and all(_is_empty(parameter) for parameter in parameters if parameter.requires_grad)
        return any(mark.was_cleared(all_empty) for mark in marks)

    def begin_try(self, iteration: str, again: bool) -> None:
        if not self.holding:
            self._held_in.clear()
        if again or iteration in self._held_in:
            self.recover(Setback(spoilt_pass=0))
            self._held_in.clear()

    def check_stop(self) -> None:
        cut = [unit for unit in self._units if unit.is_in_backward or (unit.is_in_forward and unit not in self._cut_in_forward)]
        if cut and not self._out_of_line:
            self._out_of_line = True  # and stays so if another signal comes now
            if not _have_stopped_together(cut, self._sync.job.name):
                raise BraidError(_OUT_OF_LINE)  # now, since a step would wait for a neighbour that is waiting for this rank
            self._out_of_line = False

    @torch.no_grad()
    def recover(self, setback: Setback) -> None:
        for unit, (mark, whole) in self._early.items():
            self._marks[unit], self._whole_marks[unit] = [mark], whole
        self._early.clear()
        self._follow_zero_grad()
        cut = [unit for unit in self._units if unit.is_in_backward]
        for unit in self._units:
            if unit in cut or (unit in self.holding and setback.spoilt_pass is not None):
                self._void(unit)
            elif unit in self.takers and self.takers[unit].error is not None:
                del self.takers[unit]
                self._void(unit)
        for unit in cut:
            unit.rewind()
        self._cut_in_forward = [unit for unit in self._units if unit.is_in_forward]
        self._mark()

    def _mark(self) -> None:
        for unit in self._units:
            if unit in self.holding:
                self._marks[unit] = [self._mark_one(unit, parameter) for parameter in unit.parameters if parameter.requires_grad]
            if mark := self._mark_smallest(unit, unit.gathered_parameters):
                self._whole_marks[unit] = mark

    def _mark_one(self, unit: Unit, parameter: Tensor) -> _Mark:
        return _Mark.on(parameter, functools.partial(self._enter_backward, unit))

    def _mark_smallest(self, unit: Unit, parameters: Sequence[Tensor]) -> _Mark | None:
        trained = [parameter for parameter in parameters if parameter.requires_grad]
        return self._mark_one(unit, min(trained, key=lambda parameter: (_is_empty(parameter), parameter.numel()))) if trained else None

    @torch.no_grad()
    def _follow_zero_grad(self) -> None:
        if not (self._marks or self._whole_marks):
            return
        marks, whole_marks, self._marks, self._whole_marks = self._marks, self._whole_marks, {}, {}
        missed = {unit: mark.parameter.grad is None for unit, mark in whole_marks.items() if mark.was_cleared()}
        roots = [unit.root for unit in marks if unit in missed or self._were_cleared(unit, marks[unit])]
        for mark in (*itertools.chain(*marks.values()), *whole_marks.values()):
            mark.remove()
        for unit, to_none in missed.items():
            for parameter in unit.parameters:
                parameter.grad = None if to_none or parameter.grad is None else parameter.grad.zero_()
        for unit in marks:
            if unit.root in roots:
                self._drop(unit)

    def _drop(self, unit: Unit) -> None:
        unit.drop_held_gradients()
        self.passes.missed.discard(unit)
        self.holding.discard(unit)

    def _void(self, unit: Unit) -> None:
        self._drop(unit)
        for parameter in unit.parameters:
            if parameter.requires_grad and parameter.grad is None:
                self._planted.setdefault(unit, []).append(self._mark_one(unit, parameter))
            if any(mark.grad is parameter.grad for mark in self._planted.get(unit, ())):
                local(parameter.grad).fill_(math.nan)
            elif parameter.requires_grad:
                parameter.grad = _new_gradient(parameter, math.nan)
        _holders.add(self)
        _lift_marks_for_optimizers()
        spoilt.add(unit.parameters)

    def _mark_before_gathering(self, unit: Unit) -> None:
        """The script may catch a signal before the backward pass, and clear what earlier ones have reduced."""
        if self._sync.job.elastic or _compat.autograd.in_backward() or not torch.is_grad_enabled():
            return
        if unit in self.holding or unit in self._whole_marks:
            return
        if any(parameter.grad is not None for parameter in unit.parameters) and (mark := self._mark_smallest(unit, unit.whole_parameters)):
            self._whole_marks[unit] = mark

    def _checker(self, unit: Unit) -> Any:
        def before_forward(module: torch.nn.Module, inputs: Any) -> None:
            self._sync.position.has_called = True
            if self._out_of_line:
                raise BraidError(_OUT_OF_LINE)
            if unit.is_in_backward and not _compat.autograd.in_backward():
                raise BraidError("an exception has cut the last backward pass short, and FSDP2 would reduce no more gradients: call settle()")
            if self._cut_in_forward and module in unit.forward_roots:  # or else the script has caught the failure inside the pass
                for cut in [cut for cut in self._cut_in_forward if cut.root is unit.root]:
                    self._cut_in_forward.remove(cut)
                    cut.rewind()
            self._mark_before_gathering(unit)
            if not unit.is_in_forward:
                self._forecast.before_forward()
            if self._restart is not None and not unit.is_in_forward:
                self._restart.before_forward()

        return before_forward


class ShardedAcrossSites(Recovery):
    """For a model whose own all-gathers and reduce-scatters are Braid's calls, as on a mesh of one dimension.

    FSDP2 has copied their results into its parameters and gradients, so a failure spoils both.
    """

    def __init__(self, root: torch.nn.Module, sync: Sync) -> None:
        super().__init__([unit for unit in Unit.all_of(root) if not unit.is_taken_over], sync)
        for unit in self._units:
            unit.take_over(functools.partial(self._post_backward, unit))
        if self._restart is not None:
            self._restart.before_forward()  # it is made inside the first

    def recover(self, setback: Setback) -> None:
        for unit in self._units:
            if setback.failed and not unit.is_in_forward and not unit.is_in_backward:  # every rank sees it, so all gather again
                unit.rewind()
        super().recover(setback)

    def _post_backward(self, unit: Unit) -> None:
        self.before_adding(unit)
        if not _compat.autograd.in_backward() and not unit.holds_back:
            self._sync.no_retry = OUTSIDE_BACKWARD
        unit.post_backward(unit.replicas)
        self.note(unit)
        if not unit.holds_back and self._sync.last_attempt is not None:
            self.takers[unit] = self._sync.last_attempt
            if _compat.autograd.in_backward():
                self.passes.expect_gradients()
