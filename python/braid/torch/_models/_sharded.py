"""What Braid keeps of a sharded model in a fixed job. FSDP2 has gradients where zero_grad() does not reach."""

from __future__ import annotations

import functools
import time
import weakref
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
import torch.distributed as dist
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.hooks import RemovableHandle

from .. import _compat
from .._compat.fsdp import Unit
from .._data._staging import local
from .._steps._futures import caller
from .._steps._launches import Launches
from .._steps._position import ONCE
from .._steps.sync import Sync
from ._forecast import Forecast
from ._passes import Passes, is_clear

Tensor = torch.Tensor

_NEIGHBOURS_STOP = 10.0  # seconds in which a signal reaches a site's ranks
_OUT_OF_LINE = (
    "an exception has cut a pass short, and the ranks that share this model's shards have not stopped at the same one "
    "of FSDP2's own collectives, so they can make no call together"
)


def _have_stopped_together(units: Sequence[Unit], job: str) -> bool:
    """A rank that has gone past this one waits for it there, and never says how many collectives it has started."""
    deadline, groups = time.monotonic() + _NEIGHBOURS_STOP, {group for unit in units for group in unit.site_groups}
    while groups and time.monotonic() < deadline:
        store = _compat.groups.default_store()
        Launches.of(caller()).make_due()  # for which a neighbour may be waiting
        for group in list(groups):
            prefix = f"braid/{job}/stop/{group.group_name}/{_compat.groups.collectives_made(group)}"
            store.set(f"{prefix}/{dist.get_rank()}", "")
            if store.check([f"{prefix}/{rank}" for rank in dist.get_process_group_ranks(group)]):
                groups.remove(group)
        time.sleep(0.02 if groups else 0)
    return not groups


class _Mark(NamedTuple):
    """A gradient as it was. zero_grad() leaves no trace on a clear one, so its zeros are made -0.0, which adds as nothing."""

    parameter: Tensor
    grad: Tensor
    version: int  # which alone tells of an empty shard. Not the shard's own, which a unit's gradients may share
    planted: bool
    hook: RemovableHandle

    @classmethod
    @torch.no_grad()
    def on(cls, parameter: Tensor, before_adding: Callable[[], None]) -> _Mark:
        """``before_adding`` must remove it. A loss may use the parameter outside its module, before FSDP2 knows of the pass."""
        planted = parameter.grad is None
        if planted:
            parameter.grad = torch.zeros_like(parameter, dtype=getattr(parameter, "grad_dtype", None), requires_grad=False)
        assert parameter.grad is not None
        shard = local(parameter.grad)
        shard.masked_fill_(shard == 0, -0.0)
        hook = parameter.register_hook(lambda gradient: before_adding())
        return cls(parameter, parameter.grad, _compat.autograd.own_version_of(parameter.grad), planted, hook)

    def was_cleared(self, has_no_other: bool = False) -> bool:
        """An empty shard cannot tell zero_grad() from any other write, so it is asked only for want of another."""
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


_holders: weakref.WeakSet[Sharded] = weakref.WeakSet()


@functools.cache
def _lift_marks_for_optimizers() -> None:
    """One that steps while gradients are held must find none, as without Braid: it decays a weight whose gradient is zero."""

    def lift(optimizer: torch.optim.Optimizer, *unused: Any) -> None:
        for model in list(_holders):
            for unit, (mark, _) in list(model._held.items()):
                if any(mark.parameter is parameter for group in optimizer.param_groups for parameter in group["params"]):
                    model._lift(unit)

    register_optimizer_step_pre_hook(_compat.dynamo.untraced_hook(lift))


class Sharded:
    """A zero_grad() while FSDP2 holds accumulated gradients back misses those, and is refused.

    While a unit is gathered, the model's own zero_grad() finds its whole parameters, and misses the sharded. That is passed on.

    Attributes:
        passes: It is told of every pass, and must be told of those that reduce gradients. Its ``teams`` are the constructor's.
    """

    def __init__(self, units: Sequence[Unit], sync: Sync, teams: int = 0) -> None:
        self.passes = Passes(sync, teams, lambda: [each for unit in units for each in unit.parameters if each.requires_grad])
        # A penalty on the weights may give them gradients before FSDP2 knows of the pass, and at some ranks only.
        _compat.autograd.before_each_pass(self.passes, Passes.note_clearing)
        self._units, self._sync = units, sync
        self._holding: set[Unit] = set()
        self._held: dict[Unit, tuple[_Mark, _Mark]] = {}  # on a sharded parameter, and on a whole one
        self._gathered: dict[Unit, _Mark] = {}  # on a whole one
        self._forecast = Forecast(sync.job, (parameter for unit in units for parameter in unit.parameters))
        sync.models.add(self)
        for unit in units:
            unit.before_backward(functools.partial(self.enter_backward, unit))
            for module in unit.entries:
                module.register_forward_pre_hook(_compat.dynamo.untraced_hook(self._checker(unit)), prepend=True)

    def is_in_pass(self) -> bool:
        return False  # its Sync has been told that it has a model

    def is_cut_short(self) -> bool:
        cut = [unit for unit in self._units if unit.is_in_forward or unit.is_in_backward]
        if not _have_stopped_together(cut, self._sync.job.name):  # a step would wait for a neighbour that waits for this rank
            raise self._sync.give_up(_OUT_OF_LINE)
        return bool(cut)

    def enter_backward(self, unit: Unit) -> None:
        if not unit.holds_back:
            self._forecast.before_reducing()
        self._follow_zero_grad()
        self._lift(unit)
        self.passes.look()

    def leave_backward(self, unit: Unit) -> None:
        (self._holding.add if unit.holds_back else self._holding.discard)(unit)
        if unit.holds_back and (mark := self._mark(unit, unit.parameters)):
            self._held[unit] = mark, self._mark(unit, unit.whole_parameters) or mark
            _holders.add(self)
            _lift_marks_for_optimizers()

    def _lift(self, unit: Unit) -> None:
        marks = self._held.pop(unit, ())
        parameters = (parameter for other in self._units if other.root is unit.root for parameter in other.parameters)
        all_empty = bool(marks) and all(_is_empty(parameter) for parameter in parameters if parameter.requires_grad)
        if any(mark.was_cleared(all_empty) for mark in marks):
            self.passes.missed.add(unit)
        for mark in marks:
            mark.remove()

    def _mark(self, unit: Unit, parameters: Sequence[Tensor]) -> _Mark | None:
        trained = [parameter for parameter in parameters if parameter.requires_grad]
        smallest = min(trained, key=lambda parameter: (_is_empty(parameter), parameter.numel()), default=None)
        return None if smallest is None else _Mark.on(smallest, functools.partial(self.enter_backward, unit))

    @torch.no_grad()
    def _follow_zero_grad(self) -> None:
        marks, self._gathered = self._gathered, {}
        for unit, mark in marks.items():
            was_cleared, to_none = mark.was_cleared(), mark.parameter.grad is None
            mark.remove()
            for parameter in unit.parameters if was_cleared else []:
                parameter.grad = None if to_none or parameter.grad is None else parameter.grad.zero_()

    def _checker(self, unit: Unit) -> Callable[..., None]:
        def before_forward(*unused: object) -> None:
            in_backward = _compat.autograd.in_backward()
            if self._sync.position.lost and not in_backward and torch.is_grad_enabled():
                self._sync.check_call()
            if unit.is_in_backward and not in_backward:  # FSDP2 would reduce no more gradients
                raise self._sync.give_up(f"an exception has cut the last backward pass short. {ONCE}")
            is_new = torch.is_grad_enabled() and not (in_backward or unit in self._holding or unit in self._gathered)
            has_gradients = is_new and any(parameter.grad is not None for parameter in unit.parameters)
            if has_gradients and (mark := self._mark(unit, unit.whole_parameters)):
                self._gathered[unit] = mark
            if not unit.is_in_forward:
                self._forecast.before_forward()

        return before_forward
