"""Tells Braid when a model's gradients will set off, so that it can measure the links just before."""

from __future__ import annotations

import time
from collections.abc import Iterable

import torch

from ...job import Job
from .._compat.autograd import in_backward

_LEAST_BYTES = 1 << 20  # a smaller model's step takes the same time on any link, and a probe would only be in its way
_MOST_PASSES = 4096  # that are timed in one iteration


class Forecast:
    """Call before_forward() as any forward pass begins, and before_reducing() as a backward pass that reduces gradients does.

    That is too late for the best of a probe, as the first bucket follows at once. So each forward pass also says
    how long it was from there in the last iteration, however many passes that accumulated.
    """

    def __init__(self, job: Job, parameters: Iterable[torch.Tensor]) -> None:
        self._job = job
        self._is_large = sum(parameter.numel() * parameter.element_size() for parameter in parameters) >= _LEAST_BYTES
        self._began: list[float] = []  # when each of this iteration's forward passes did
        self._notices: list[float] = []  # seconds from each of the last's to its reduction

    def before_forward(self) -> None:
        if self._is_large and torch.is_grad_enabled() and not in_backward() and len(self._began) < _MOST_PASSES:
            if len(self._began) < len(self._notices):
                self._job.expect(self._notices[len(self._began)])
            self._began.append(time.monotonic())

    def before_reducing(self) -> None:
        if self._began:
            now = time.monotonic()
            self._began, self._notices = [], [now - began for began in self._began]
            self._job.expect()
