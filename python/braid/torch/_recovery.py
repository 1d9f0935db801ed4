"""What a failure leaves half done inside FSDP2, which no undo reaches."""

from __future__ import annotations

import functools
import math
from typing import Any, NamedTuple, Sequence

import torch

from ..errors import BraidError
from . import _compat
from ._compat import Unit
from ._pipeline import Attempt
from ._spoilt import is_clear, local, spoilt
from .sync import Sync

Tensor = torch.Tensor

OUTSIDE_BACKWARD = (
    "gradients that are reduced outside backward(), as by a pipeline's schedule, cannot be tried again, "
    "as each layer and each stage commits by itself"
)


def _new_gradient(parameter: Tensor, value: float) -> Tensor:
    return torch.full_like(parameter, value, dtype=getattr(parameter, "grad_dtype", None), requires_grad=False)


class _Mark(NamedTuple):
    """A gradient at the failure. If it was clear, zero_grad() would leave no trace, so it is made -0.0, which adds as nothing."""

    parameter: Tensor
    grad: Tensor
    version: int  # which alone tells of an empty shard
    planted: bool

    @classmethod
    def on(cls, parameter: Tensor) -> _Mark:
        planted = parameter.grad is None
        if planted:
            parameter.grad = _new_gradient(parameter, 0.0)
        if is_clear(parameter):
            local(parameter.grad).fill_(-0.0)
        return cls(parameter, parameter.grad, _compat.version_of(parameter.grad), planted)

    def was_cleared(self) -> bool:
        touched = self.parameter.grad is not self.grad or _compat.version_of(self.grad) != self.version
        return is_clear(self.parameter) and (touched or not local(self.grad).signbit().all())

    def remove(self) -> None:
        if self.planted and self.parameter.grad is self.grad:
            self.parameter.grad = None


class Recovery:
    """Lets a sharded model go on after a failure, or says why it cannot.

    FSDP2 holds accumulated gradients where zero_grad() does not reach. If a backward pass has failed, they are spoilt, and are
    dropped at once. After any other failure the script may repeat the call and go on, or call zero_grad() and begin the iteration
    again. So they are dropped if it has done that by the next backward pass.

    Attributes:
        holding: The units of which FSDP2 has gradients that are not in .grad.
        takers: By unit, the step that took those, and loses them if it fails.
    """

    def __init__(self, units: Sequence[Unit], sync: Sync) -> None:
        self.holding: set[Unit] = set()
        self.takers: dict[Unit, Attempt] = {}
        self._units = units
        self._marks: dict[Unit, list[_Mark]] = {}
        self._cut_in_forward: list[Unit] = []
        sync.recoverers.add(self)
        for unit in units:
            unit.before_backward(self.resume)
            for module in unit.modules:
                module.register_forward_pre_hook(_compat.untraced_hook(self._checker(unit)), prepend=True)

    def note(self, unit: Unit) -> None:
        """A backward pass is done with the unit."""
        if unit.holds_back:
            self.holding.add(unit)
        else:
            self.holding.discard(unit)

    @torch.no_grad()
    def recover(self, spoilt_pass: int | None) -> None:
        self._drop_if_cleared()
        cut = [unit for unit in self._units if unit.is_in_backward]
        for unit in self._units:
            taker = self.takers.pop(unit, None)
            if unit in cut or (unit in self.holding and spoilt_pass is not None):
                self._void(unit)
            elif taker is not None and taker.error is not None:
                spoilt.add(unit.parameters)
            elif unit in self.holding:
                # The model's own zero_grad() finds the whole parameters, while they are gathered.
                whole = sorted((p for p in unit.gathered_parameters if p.requires_grad), key=Tensor.numel)[:1]
                self._marks[unit] = [_Mark.on(p) for p in (*unit.parameters, *whole) if p.requires_grad]
        for unit in cut:
            unit.rewind()
        self._cut_in_forward = [unit for unit in self._units if unit.is_in_forward]

    def resume(self) -> None:
        """A backward pass is about to add to the gradients."""
        if self._marks:
            self._drop_if_cleared()

    def _drop_if_cleared(self) -> None:
        marks, self._marks = self._marks, {}
        roots = [unit.root for unit, its_marks in marks.items() if any(mark.was_cleared() for mark in its_marks)]
        for unit, its_marks in marks.items():
            for mark in its_marks:
                mark.remove()
            if unit.root in roots:
                self._drop(unit)

    def _drop(self, unit: Unit) -> None:
        unit.drop_held_gradients()
        self.holding.discard(unit)

    def _void(self, unit: Unit) -> None:
        self._drop(unit)
        for parameter in unit.parameters:
            if parameter.requires_grad:
                parameter.grad = _new_gradient(parameter, math.nan)
        spoilt.add(unit.parameters)

    def _checker(self, unit: Unit) -> Any:
        def before_forward(module: torch.nn.Module, inputs: Any) -> None:
            if unit.is_in_backward and not _compat.in_backward():
                raise BraidError("an exception has cut the last backward pass short, and FSDP2 would reduce no more gradients: call settle()")
            if self._cut_in_forward and module in unit.forward_roots:  # or else the script has caught the failure inside the pass
                for cut in [cut for cut in self._cut_in_forward if cut.root is unit.root]:
                    self._cut_in_forward.remove(cut)
                    cut.rewind()

        return before_forward


class ShardedAcrossSites(Recovery):
    """For a model whose own all-gathers and reduce-scatters are Braid's calls, as on a mesh of one dimension.

    FSDP2 has copied their results into its parameters and gradients, so a failure spoils both.
    """

    def __init__(self, root: torch.nn.Module, sync: Sync) -> None:
        super().__init__([unit for unit in Unit.all_of(root) if not unit.is_taken_over], sync)
        self._sync, self._failures = sync, sync.failures
        for unit in self._units:
            unit.take_over(functools.partial(self._post_backward, unit))

    def recover(self, spoilt_pass: int | None) -> None:
        super().recover(spoilt_pass)
        if self._failures != self._sync.failures:  # which every rank sees, so they all gather again
            self._failures = self._sync.failures
            for unit in self._units:
                if not unit.is_in_forward:
                    unit.rewind()

    def _post_backward(self, unit: Unit) -> None:
        self.resume()
        spoilt.look(unit.parameters)
        if not _compat.in_backward() and not unit.holds_back:
            self._sync.no_retry = OUTSIDE_BACKWARD
        unit.post_backward(unit.replicas)
        self.note(unit)
        if not unit.holds_back and self._sync.last_attempt is not None:
            self.takers[unit] = self._sync.last_attempt
