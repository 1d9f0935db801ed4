"""Reductions of a few tensors, stacked along the first dimension."""

import functools

import torch

from ..._arrays import Reduction

_COMBINE = {
    "sum": torch.add,
    "product": torch.mul,
    "min": torch.minimum,
    "max": torch.maximum,
    "and": torch.bitwise_and,
    "or": torch.bitwise_or,
    "xor": torch.bitwise_xor,
}


def fold(parts: torch.Tensor, op: Reduction) -> torch.Tensor:
    return fold_wide(parts, op).to(parts.dtype)


def fold_wide(parts: torch.Tensor, op: Reduction) -> torch.Tensor:
    """Floats are added in at least float32, and left so."""
    if op == "avg":
        return _mean(parts)
    if op == "sum" and parts.is_floating_point():
        return parts.sum(0, dtype=_widened(parts.dtype))
    return functools.reduce(_COMBINE[op], parts)


def _widened(dtype: torch.dtype) -> torch.dtype:
    return torch.promote_types(dtype, torch.float32)


def _mean(parts: torch.Tensor) -> torch.Tensor:
    """The average of floats, which is finite if they all are."""
    wide = _widened(parts.dtype)
    result = parts.sum(0, dtype=wide).div_(len(parts))
    if not result.sum().isfinite():  # a quick way to find that every element is finite
        # Dividing first would lose the smallest numbers, so it is kept for where the sum overflowed.
        # Even then rounding can carry it past the largest, though no average lies outside its parts.
        careful = parts.to(wide).div(len(parts)).sum(0).clamp(parts.amin(0).to(wide), parts.amax(0).to(wide))
        result = torch.where(result.isfinite(), result, careful)
    return result
