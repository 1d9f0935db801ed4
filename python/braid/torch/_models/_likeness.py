"""Whether two ranks' weights are too alike to have been drawn from different seeds.

Two checkpoints of one run are correlated, whatever has read, converted or copied them. Two random starts are not.
"""

from __future__ import annotations

import math
from collections.abc import Iterable

import torch

Tensor = torch.Tensor

_ELEMENTS = 1024  # that are kept of a parameter
_LEAST_CORRELATION = 0.2  # random starts may share a little structure, as identities with noise do
# Of a parameter's mean magnitude. One seed gives values that differ by less on another kind of processor, and so do the rows
# that Transformers adds to an embedding. Training moves a weight further between two checkpoints.
_LEAST_DIFFERENCE = 1e-3
_DEVIATIONS = 5  # chance goes so far once in three million starts


def blank() -> Tensor:
    return torch.zeros(_ELEMENTS, dtype=torch.float32, device="cpu")


def excerpt(parameter: Tensor) -> Tensor:
    """Evenly spaced elements, padded with zeros."""
    picked, padded = parameter.detach().flatten()[:: -(-parameter.numel() // _ELEMENTS)].real, blank()
    padded[: len(picked)] = picked
    return padded


def are_related(parameters: Iterable[tuple[Tensor, Tensor, int]]) -> bool:
    """Each is two ranks' excerpts of a parameter, and its size, by which it counts.

    Equal elements are left out, since a script may read an embedding and draw some of its rows.
    """
    total = correlation = variance = 0.0
    for ours, theirs, size in parameters:
        differs = (ours - theirs).abs() > _LEAST_DIFFERENCE * ours.abs().sum() / ours.count_nonzero()
        if (count := int(differs.sum())) > 1:
            weight = count * max(size / _ELEMENTS, 1)
            total += weight
            correlation += weight * float((_sides(ours[differs]) * _sides(theirs[differs])).mean())
            variance += weight**2 / (count - 1)
    return correlation > max(_LEAST_CORRELATION * total, _DEVIATIONS * math.sqrt(variance))


def _sides(values: Tensor) -> Tensor:
    """Of their median, so that a few large ones count for no more than the rest."""
    return (values - values.median()).sign()
