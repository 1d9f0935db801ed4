"""Keeping torch.compile out of Braid's code."""

from __future__ import annotations

import inspect
from typing import TypeVar

import torch

T = TypeVar("T")


def untraced(target: T) -> T:
    """Keep torch.compile out of a function, or a class's methods, and of all that they call, even when C++ calls them.

    torch.compiler.disable would do, but takes seconds to import in a script that compiles nothing.
    """
    frames = torch._C._dynamo.eval_frame
    skip = frames._FrameExecStrategy(frames._FrameAction.SKIP, frames._FrameAction.SKIP)
    for function in filter(inspect.isfunction, [target, *vars(target).values()]):
        frames.set_code_exec_strategy(function.__code__, skip)
    return target


untraced_hook = torch._disable_dynamo  # for a function that compiled Python calls
