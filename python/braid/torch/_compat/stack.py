"""Who is making a call."""

from __future__ import annotations

import sys
from collections.abc import Iterator
from typing import Any

import torch

current_frames = sys._current_frames  # Python's own, and documented

_ON_A_BUCKETS_WAY = (
    "braid.",
    "torch._dynamo.",
    "torch._compile",
    "torch.distributed.c10d_logger",
    "torch.distributed.distributed_c10d",
    "torch.distributed.algorithms.ddp_comm_hooks.default_hooks",
)
_WITH_OBJECTS = "all_gather_object", "gather_object", "broadcast_object_list"


def callers() -> Iterator[Any]:
    """Their frames, from the nearest, as far as they are PyTorch's or Braid's."""
    frame: Any = sys._getframe(1)
    while frame is not None and frame.f_globals.get("__name__", "").startswith(("braid.", "torch.")):
        yield frame
        frame = frame.f_back


def is_moving_objects() -> bool:
    """Whether one of those functions is making this call. Each makes two: one of the sizes, as int64, and one of the bytes."""
    frame: Any = sys._getframe(1)
    while frame is not None and frame.f_code.co_name not in (*_WITH_OBJECTS, "_object_to_tensor", "_tensor_to_object"):
        frame = frame.f_back
    return frame is not None and frame.f_code.co_name in _WITH_OBJECTS and frame.f_globals is vars(torch.distributed.distributed_c10d)


def is_ddps_bucket() -> bool:
    """Whether DDP's reducer is making this call, by itself or by one of PyTorch's plain hooks. Then no script has its future."""
    node = torch._C._current_autograd_node()
    if node is None or node.name() != "torch::autograd::AccumulateGrad":
        return False
    frame: Any = sys._getframe(1)
    while frame is not None and frame.f_globals.get("__name__", "").startswith(_ON_A_BUCKETS_WAY):
        frame = frame.f_back
    return frame is None or frame.f_code.co_name == "_engine_run_backward"  # a GPU's pass has a thread of its own
