"""The iteration that a DiLoCo site has come to, and the scheduler that must be at the same one."""

from __future__ import annotations

import copy
import time
import warnings
from collections import deque
from collections.abc import Iterator
from typing import Any

from torch.optim.lr_scheduler import LRScheduler

from ...errors import BraidError
from ._rates import Used, rates_of


class Progress:
    """Hands out iterations, and jumps between them.

    Attributes:
        next: The first iteration that this site has neither begun nor missed.
        has_trained: Whether its model has had an iteration since it was last the common one.
        since: The first such iteration.
        has_stopped: The script wants no more.
        pace: The seconds that the last ``interval`` iterations took on average, or None before the first.
        used: The rates of its iterations.
    """

    def __init__(self, used: Used, schedule: LRScheduler | None, interval: int) -> None:
        self.next = self.since = 0
        self.has_trained = self.has_stopped = False
        self.pace: float | None = None
        self.used, self._schedule = used, schedule
        self._seconds: deque[float] = deque(maxlen=interval)
        self._saved: dict[int, tuple[dict[str, Any], list[dict[str, Any]]]] = {}  # the schedule and its rates, by iteration
        if schedule is not None and getattr(schedule, "last_epoch", None) == 0:  # and not loaded from a checkpoint already
            self.save_schedule()
            for saved, rate in zip(self._saved[0][1], schedule.get_last_lr()):  # its optimizer may have been
                saved["lr"] = copy.deepcopy(rate)

    def save_schedule(self) -> None:
        """Keep it as it is now, since a scheduler cannot step backwards."""
        if self._schedule is not None:
            self._saved[self.next] = copy.deepcopy(self._schedule.state_dict()), rates_of(self._schedule.optimizer)

    def train_to(self, end: int) -> Iterator[int]:
        while self.next < end and not self.has_stopped:
            iteration, began = self.next, time.monotonic()
            self.since = self.since if self.has_trained else iteration
            self.next, self.has_trained = iteration + 1, True
            self.used.begin_iteration(iteration)
            yield iteration
            if not self.has_stopped:  # or else it may have been cut short
                self._seconds.append(time.monotonic() - began)
                self.pace = sum(self._seconds) / len(self._seconds)
            self.used.end_iteration(is_whole=not self.has_stopped)

    def count_between(self, start: int, end: int) -> int:
        """How many of those iterations its model has had."""
        return max(0, min(self.next, end) - max(self.since, start)) if self.has_trained else 0

    def jump_to(self, iteration: int) -> None:
        if iteration != self.next:
            self.used.note_jump(iteration)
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
