"""The iteration that a DiLoCo site has come to, and the scheduler that must be at the same one."""

from __future__ import annotations

import copy
import gc
import time
import warnings
from collections import deque
from collections.abc import Iterator
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler

from ...errors import BraidError

_SCHEDULED = "lr", "momentum", "betas"  # what schedulers set in an optimizer's groups


def _schedulers_of(model: torch.nn.Module) -> list[LRScheduler]:
    """Neither a model nor its optimizer refers to them, so only the garbage collector knows them."""
    parameters = set(map(id, model.parameters()))
    found = [
        each
        for each in gc.get_objects()
        if issubclass(type(each), LRScheduler) and {"optimizer", "last_epoch"} <= vars(each).keys()
    ]
    return [each for each in found if any(id(p) in parameters for group in each.optimizer.param_groups for p in group["params"])]


class Progress:
    """Hands out iterations, and jumps between them.

    Attributes:
        next: The first iteration that this site has neither begun nor missed.
        has_trained: Whether its model has had an iteration since it was last the common one.
        pace: The seconds that the last ``interval`` iterations took on average, or None before the first.
    """

    def __init__(self, model: torch.nn.Module, schedule: LRScheduler | None, interval: int) -> None:
        self.next, self.has_trained = 0, False
        self.pace: float | None = None
        self._model, self._schedule = model, schedule
        self._seconds: deque[float] = deque(maxlen=interval)
        self._has_jumped = False
        self._unknown: list[LRScheduler] = []  # the script's own, that have not stepped since a jump
        self._saved: dict[int, tuple[dict[str, Any], list[dict[str, Any]]]] = {}  # the schedule and its rates, by iteration
        if schedule is not None and getattr(schedule, "last_epoch", None) == 0:  # and not loaded from a checkpoint already
            self.save_schedule()
            for saved, rate in zip(self._saved[0][1], schedule.get_last_lr()):  # its optimizer may have been
                saved["lr"] = copy.deepcopy(rate)

    def save_schedule(self) -> None:
        """Keep it as it is now, since a scheduler cannot step backwards."""
        if self._schedule is not None:
            rates = [{key: group[key] for key in _SCHEDULED if key in group} for group in self._schedule.optimizer.param_groups]
            self._saved[self.next] = copy.deepcopy((self._schedule.state_dict(), rates))

    def train_to(self, end: int) -> Iterator[int]:
        while self.next < end:
            unknown = _schedulers_of(self._model) if self._has_jumped and self._schedule is None else self._unknown
            steps, began = [each.last_epoch for each in unknown], time.monotonic()
            self.next, self.has_trained, self._has_jumped = self.next + 1, True, False
            yield self.next - 1
            self._seconds.append(time.monotonic() - began)
            self.pace = sum(self._seconds) / len(self._seconds)
            for scheduler, before in zip(unknown, steps):
                self._refuse_if_left_behind(scheduler, before)
            self._unknown = [each for each, before in zip(unknown, steps) if each.last_epoch == before]

    def jump_to(self, iteration: int) -> None:
        self._has_jumped |= iteration != self.next
        if self._schedule is not None:
            start = self.next if iteration >= self.next else self._rewind(self._schedule, iteration)
            with warnings.catch_warnings():
                warnings.filterwarnings("ignore", r"Detected call of `lr_scheduler.step\(\)` before")
                for _ in range(start, iteration):
                    self._schedule.step()
        self.next = iteration

    def _rewind(self, schedule: LRScheduler, iteration: int) -> int:
        """Put the schedule back to that iteration or an earlier one, and return which."""
        start = max((saved for saved in self._saved if saved <= iteration), default=None)
        if start is None:
            raise BraidError(
                f"this site must go back from iteration {self.next} to {iteration}, and its schedule cannot: "
                "load the scheduler's state after making DiLoCo, or launch this site without its checkpoint"
            )
        state, rates = copy.deepcopy(self._saved[start])
        schedule.load_state_dict(state)
        for group, saved in zip(schedule.optimizer.param_groups, rates):
            group.update(saved)
        return start

    def _refuse_if_left_behind(self, scheduler: LRScheduler, steps_before: int) -> None:
        counts_iterations = not isinstance(scheduler, torch.optim.lr_scheduler.ReduceLROnPlateau)
        if (
            counts_iterations
            and steps_before + 1 == scheduler.last_epoch
            and scheduler.last_epoch not in (self.next - 1, self.next)
        ):
            raise BraidError(
                f"this site has jumped to iteration {self.next - 1}, and its {type(scheduler).__name__} was at step "
                f"{steps_before}, so its rate is not the other sites': "
                "give DiLoCo that scheduler as schedule=, and launch this site again"
            )
