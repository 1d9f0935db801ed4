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
_DEVIATIONS = 5  # chance goes so far once in three million starts
# Of an element's magnitude plus its parameter's mean one. On unlike processors, one seed's draws differed by up to 20 such units.
_ROUNDING = 32 * torch.finfo(torch.float32).eps
_NEXT_TO_NOTHING = 1e-3  # of that mean. See _may_differ_more


def blank() -> Tensor:
    return torch.zeros(2, _ELEMENTS, dtype=torch.float32, device="cpu")


def excerpt(parameter: Tensor) -> Tensor:
    """Evenly spaced elements, padded with zeros; and for each, the greatest difference that does not count."""
    weights, padded = parameter.detach().real, blank()
    stride = -(-weights.numel() // _ELEMENTS)
    picked = weights.flatten()[::stride].float()
    mean = picked.abs().sum() / picked.count_nonzero().clamp(min=1)
    slack = _ROUNDING * (picked.abs() + mean)
    if weights.dim() > 1 and len(weights) > 1 and weights.itemsize > 1:
        slack = torch.where(_may_differ_more(weights.flatten(1), stride, _NEXT_TO_NOTHING * mean), _NEXT_TO_NOTHING * mean, slack)
    padded[:, : len(picked)] = torch.stack([picked, slack])
    return padded


def _may_differ_more(matrix: Tensor, stride: int, near: Tensor) -> Tensor:
    """Which elements a right start may have made as unlike at two sites as a small step would.

    Rows that are added to an embedding are one row, such as the mean, with a little noise.
    An orthogonal matrix has the rounding of a factorisation.
    """
    places = torch.arange(0, matrix.numel(), stride, device=matrix.device)
    rows, columns = places // matrix.shape[1], places % matrix.shape[1]
    peers = torch.stack([matrix.mean(0)[columns], matrix[rows - 1, columns], matrix[(rows + 1) % len(matrix), columns]])
    norms = [torch.linalg.vector_norm(matrix, dim=dim).float().aminmax() for dim in (0, 1)]  # either, as gates may be stacked
    is_orthogonal = min(matrix.shape) > 1 and any(most - least < 4 * _ROUNDING * most for least, most in norms)
    return ((peers - matrix[rows, columns]).abs() < near).any(0) | is_orthogonal


def are_related(parameters: Iterable[tuple[Tensor, Tensor, int]]) -> bool:
    """Each is two ranks' excerpts of a parameter, and its size, by which it counts.

    Equal elements are left out, since a script may read an embedding and draw some of its rows.
    """
    total = correlation = variance = 0.0
    for (ours, our_slack), (theirs, their_slack), size in parameters:
        differs = (ours - theirs).abs() > torch.minimum(our_slack, their_slack)
        if (count := int(differs.sum())) > 1:
            weight = count * max(size / _ELEMENTS, 1)
            total += weight
            correlation += weight * float((_sides(ours[differs]) * _sides(theirs[differs])).mean())
            variance += weight**2 / (count - 1)
    return correlation > max(_LEAST_CORRELATION * total, _DEVIATIONS * math.sqrt(variance))


def _sides(values: Tensor) -> Tensor:
    """Of their median, so that a few large ones count for no more than the rest."""
    return (values - values.median()).sign()
