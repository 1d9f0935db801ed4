"""A site's sum or product may be beyond the range of its type, though the world's is within it. So its exponent travels apart."""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np
import torch

from ._site import Channel

Tensor = torch.Tensor

_EXPONENT_UNIT = 1 << 20  # a product's exponent e travels as the factor 2^(e / unit), which a million ranks keep within float64


def has_overflowed(site: Channel, shards: Sequence[Tensor]) -> bool:
    """Whether any rank of the site holds an element that is not finite. All must ask."""
    extremes = (torch.stack(shard.aminmax()) for shard in shards if shard.numel())
    return 0 in site.exchange(int(all(pair.isfinite().all() for pair in extremes)))


def sums(site: Channel, flat: Tensor) -> list[tuple[Tensor, int]]:
    """This rank's shards of the site's sum, each with the number of times that it had to be halved."""
    shards = site.reduce_scatter(flat, "sum")
    if site.size == 1 or not has_overflowed(site, shards):
        return [(shard, 0) for shard in shards]
    most = site.size.bit_length()
    scaled = site.reduce_scatter(flat.to(torch.promote_types(flat.dtype, torch.float32)) * 0.5**most, "sum")
    return [_halved_least(shard, small, most) for shard, small in zip(shards, scaled, strict=True)]


def _halved_least(shard: Tensor, small: Tensor, most: int) -> tuple[Tensor, int]:
    """``small`` is the shard as it is if halved ``most`` times before the adding. Each halving costs tiny values a bit."""
    for shift in range(most + 1):
        mended = torch.where(shard.isfinite(), shard * 0.5**shift, (small * 2.0 ** (most - shift)).to(shard.dtype))
        if torch.equal(mended.isfinite(), small.isfinite()):
            break
    return mended, shift


def products(site: Channel, flat: Tensor) -> list[Tensor]:
    """This rank's shards of the site's product. Each element is two in float64, which the sites multiply: see joined()."""
    fractions, exponents = _split(flat.to("cpu", torch.float64))
    shards = []
    for product, exponent in zip(site.reduce_scatter(fractions, "product"), site.reduce_scatter(exponents, "sum"), strict=True):
        fraction, carried = _split(product)
        shards.append(torch.stack([fraction, ((exponent + carried).double() / _EXPONENT_UNIT).exp2()], 1).view(-1))
    return shards


def joined(pairs: Tensor, dtype: torch.dtype) -> Tensor:
    """The elements that a product of the sites' products() stands for."""
    fractions, factors = pairs[0::2].numpy(), pairs[1::2].numpy()
    with np.errstate(all="ignore"):  # PyTorch's own ldexp overflows on the way
        return torch.from_numpy(np.ldexp(fractions, np.rint(np.log2(factors) * _EXPONENT_UNIT).astype(np.int32))).to(dtype)


def _split(values: Tensor) -> tuple[Tensor, Tensor]:
    """Fractions and exponents. The first are as near to 1 as can be, so that any 2,000 of them can be multiplied."""
    fractions, exponents = values.frexp()
    is_low = fractions.abs() < 0.5**0.5
    return torch.where(is_low, 2 * fractions, fractions), exponents - is_low.int()
