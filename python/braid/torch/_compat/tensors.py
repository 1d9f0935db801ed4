"""Tensors that wrap others. PyTorch's dispatcher unwraps them for its own backends, and Braid's calls do not pass through it."""

from __future__ import annotations

import functools
import sys
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch._functorch.pyfunctorch import temporarily_clear_interpreter_stack

from ..._threads import T


def _unwrapped(value: Any) -> Any:
    if isinstance(value, Sequence) and not isinstance(value, str):  # copied, since the caller may fill it again
        return list(map(_unwrapped, value))
    if isinstance(value, torch.Tensor) and torch._C._functorch.is_gradtrackingtensor(value):  # inside torch.func.grad()
        return _unwrapped(torch._C._functorch.get_unwrapped(value))
    if isinstance(value, torch.Tensor) and hasattr(value, "trigger_wait"):  # a functional collective's result
        return _unwrapped(value.trigger_wait())
    return value


def on_plain_tensors(method: Callable[..., T]) -> Callable[..., T]:
    """Wait for a method's tensors and unwrap them, on the caller's thread."""

    @functools.wraps(method)
    def call(*args: Any, **kwargs: Any) -> T:
        with temporarily_clear_interpreter_stack():  # under which every view would be wrapped again
            return method(*_unwrapped(args), **{name: _unwrapped(value) for name, value in kwargs.items()})

    return call


def is_plain(tensor: torch.Tensor) -> bool:
    """Whether its elements are the bytes in its memory."""
    is_wrapper = type(tensor).__torch_dispatch__ is not torch.Tensor.__torch_dispatch__
    return not (is_wrapper or tensor.is_quantized or tensor.is_nested or torch._C._functorch.is_functorch_wrapped_tensor(tensor))


def private_placements() -> set[type]:
    """FSDP2's placement under tensor parallelism, which 2.11 does not let torch.load() make. None until DTensor is in use."""
    strided = getattr(sys.modules.get("torch.distributed.tensor.placement_types"), "_StridedShard", None)
    return {strided} if strided else set()
