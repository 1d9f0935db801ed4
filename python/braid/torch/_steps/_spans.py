"""The stages of a call, for `braid trace` and torch.profiler."""

from __future__ import annotations

import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

import torch

from ...step import Step
from .._compat.autograd import is_profiling

AWAIT, REDUCE, BUCKET, GATHER = range(4)  # as the agent numbers them
_NAMES = "braid::await the site", "braid::reduce in the site", "braid::bucket", "braid::gather in the site"


@contextmanager
def span(step: Step | None, stage: int, size: int = 0, began: float | None = None) -> Iterator[None]:
    """Put the block on the step's record, with its size in bytes. Its stage may have begun earlier."""
    began = began or time.monotonic()
    with torch.profiler.record_function(_NAMES[stage]) if step and is_profiling() else nullcontext():
        yield
    if step:
        step._spans.append((stage, began, time.monotonic(), size))
