"""What Restart does for a script that names no iteration, where that can be shown to be right. Elsewhere the job is lost.

A try begins after the last update, and does again every pass whose gradients it has cleared. So the buffers go back to the start
of the latest *run*: a forward pass that finds no gradients, and all that follow it while gradients accumulate. The retry must
then bear that out before its update, by making the same passes again. See journal/bugs/unnamed-retries.md.
"""

from __future__ import annotations

import functools
import weakref
from collections.abc import Callable, Collection, Iterable, Sized
from dataclasses import dataclass
from typing import Any

import torch
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook

from .. import _compat
from .._steps._position import NEEDS_ITERATION
from .._steps._tries import Recoverer, Setback
from .._steps.sync import Sync
from ._snapshots import Buffers, Weights
from ._spoilt import is_clear

Tensor = torch.Tensor

_MOVED = (
    "a step failed after the script had moved a model's weights between two steps of its optimizer: "
    f"put them back before trying again, or {NEEDS_ITERATION}"
)
_UNKNOWN = (
    "a step has failed, and nothing shows which of the forward passes that changed a model's buffers are made again; "
    f"{NEEDS_ITERATION}"
)
_all: weakref.WeakSet[UnnamedRestart] = weakref.WeakSet()


@functools.cache
def _follow_optimizers() -> None:
    def stepped(optimizer: Optimizer, *unused: Any) -> None:
        for restart in list(_all):
            restart.note_step(optimizer)

    register_optimizer_step_post_hook(_compat.dynamo.untraced_hook(stepped))


@dataclass
class _Run:
    buffers: Buffers  # before it
    follows_write: bool  # of the weights, by no optimizer
    follows_pass: bool  # that came after the last update, and so may be in the same try
    passes: str = ""  # F for a forward pass, N for one without gradients, B for a backward pass
    weights: Weights | None = None  # in its last backward pass
    is_whole: bool = True  # or else the gradients were cleared after one of its forward passes, which may have begun a try


@dataclass
class _Failure:
    weights: Weights
    buffers: Buffers
    groups: set[object]  # in which it came
    has_moved: bool  # the weights, since the first backward pass after an optimizer's step
    follows_write: bool  # of the weights, since the run's last backward pass
    is_spoilt: bool = False  # a pass has failed, so the script must begin again
    is_repeated: bool | None = None  # a call came before any model's next forward pass, and may have been the failed one


class UnnamedRestart(Recoverer):
    def __init__(
        self, sync: Sync, modules: Collection[torch.nn.Module], parameters: Callable[[], Iterable[Tensor]], holding: Sized
    ) -> None:
        self._sync, self._modules, self._parameters, self._holding = sync, modules, parameters, holding
        self._must_be_by_hand = False  # a write was taken for an update, so no optimizer may train the model
        self._forget()
        sync.recoverers.add(self)
        _all.add(self)
        _follow_optimizers()

    def _forget(self) -> None:
        self._first_weights: Weights | None = None  # in the first backward pass since an optimizer's step
        self._first_buffers: Buffers | None = None  # before the first forward pass since
        self._run: _Run | None = None
        self._failure: _Failure | None = None  # until the next pass
        self._owed = ""  # the passes that were taken back, with which this run must begin
        self._owes_all = False  # one more forward pass would show that the try began before the run
        self._must_accumulate = False  # or else the script had begun again after all

    def _is_needed(self) -> bool:
        position = self._sync.position
        return not (self._sync.job.elastic or position.iteration or position.is_uneven)

    def _require(self, holds: bool, otherwise: str = _UNKNOWN) -> None:
        if not holds:
            self._forget()
            raise self._sync.give_up(otherwise)

    def _has_gradients(self) -> bool:
        return bool(self._holding) or not all(map(is_clear, self._parameters()))

    def begin_try(self, iteration: str, again: bool) -> None:
        self._forget()

    def recover(self, setback: Setback) -> None:
        if not (setback.failed and self._is_needed() and (self._run or self._first_weights)):
            return
        if self._failure is None:
            moved, written = (bool(old and old.differ()) for old in (self._first_weights, self._run and self._run.weights))
            groups = set(self._sync.position.told)
            self._failure = _Failure(Weights(self._parameters()), Buffers(self._modules), groups, moved, written)
        self._failure.is_spoilt |= setback.spoilt_pass is not None or setback.spoilt_forward

    def before_forward(self) -> None:
        if not self._is_needed():
            return
        for each in [restart._failure for restart in list(_all) if restart._failure and restart._failure.is_repeated is None]:
            each.is_repeated = not each.groups <= self._sync.position.told
        if failure := self._take_failure():
            self._go_back(failure)
        if not self._modules:
            return
        run = self._run
        if not run or (run.passes and not (run.weights and self._has_gradients())):
            follows_write = bool(run and run.weights and run.weights.differ())
            self._require(follows_write or not self._owes_all)
            self._end_run()
            follows_pass = run is not None and not (follows_write and run.passes.endswith("B"))
            run = self._run = _Run(Buffers(self._modules), follows_write, follows_pass)
            self._first_buffers = self._first_buffers or run.buffers
        run.passes += "F" if torch.is_grad_enabled() else "N"
        self._require(not self._owes_all or len(run.passes) <= len(self._owed))

    def after_broadcast(self) -> None:
        """DDP has given every rank the first one's buffers, which is no pass's doing."""
        if self._run and not self._run.weights and self._is_needed():
            before, self._run.buffers = self._run.buffers, Buffers(self._modules)
            self._first_buffers = self._run.buffers if self._first_buffers is before else self._first_buffers

    def before_backward(self, weights: Weights) -> None:
        if not self._is_needed():
            return
        self._take_failure()
        self._first_weights = self._first_weights or weights
        if run := self._run:
            if run.weights and not self._has_gradients():
                self._require(not (self._must_accumulate or self._owes_all) and run.passes.startswith(self._owed))
                run.is_whole, run.passes, self._owed = False, "", ""
            run.weights, self._must_accumulate = weights, False
            run.passes += "B"

    def note_step(self, optimizer: Optimizer) -> None:
        """One that holds no model's own parameters may hold copies of this one's."""
        holders = [restart for restart in list(_all) if (self._owed or self._must_be_by_hand) and restart._is_held_by(optimizer)]
        if self in holders or (self._first_weights and not holders):
            is_moved, self._must_be_by_hand = self._must_be_by_hand, False
            self._require(not is_moved, _MOVED)
            self._end_run()
        self._forget()

    def _is_held_by(self, optimizer: Optimizer) -> bool:
        held = {id(parameter) for group in optimizer.param_groups for parameter in group["params"]}
        return not held.isdisjoint(map(id, self._parameters()))

    def _end_run(self) -> None:
        self._require(self._run is None or self._run.passes.startswith(self._owed))
        self._owed, self._owes_all = "", False

    def _take_failure(self) -> _Failure | None:
        failure, self._failure = self._failure, None
        self._must_be_by_hand |= bool(failure and failure.has_moved and not failure.weights.differ())
        return failure

    def _go_back(self, failure: _Failure) -> None:
        run, first = self._run, self._first_buffers
        if run is None or first is None or not (self._owed or first.differ()):
            self._run = self._first_buffers = None  # there is nothing to take back
            return
        if failure.buffers.differ():  # the script has loaded others
            return self._forget()
        is_written = failure.weights.differ()
        if failure.follows_write or (is_written and not failure.is_spoilt):  # it has gone on to an update
            self._require(run.passes.endswith("B"))
            self._must_be_by_hand = True
        elif failure.is_repeated and not failure.is_spoilt:
            self._require(bool(run.weights) and self._has_gradients())
            self._must_accumulate = True
        else:
            self._require(run.is_whole and not (run.follows_write and is_written))
            run.buffers.put_back()
            self._must_be_by_hand |= run.follows_write
            self._owes_all |= run.follows_pass and first.differ()
            self._owed = max(self._owed, run.passes, key=len)
            self._run = _Run(run.buffers, run.follows_write, run.follows_pass)
