"""A model's weights as they were. Taking them makes the host wait for no device."""

from __future__ import annotations

import zlib
from collections.abc import Iterable

import numpy as np
import torch

from .._compat.ddp import full_precision
from .._compat.dynamo import untraced_hook
from .._data._collectives import flatten
from .._data._staging import raw
from ._guard import word_sums
from ._spoilt import local

Tensor = torch.Tensor


@untraced_hook
def _checksums(shard: Tensor) -> Tensor | np.int64:
    dense = shard.to_dense()
    if not dense.is_contiguous():  # the order of its memory takes no copy
        dense = dense.permute(sorted(range(dense.dim()), key=dense.stride, reverse=True))
    flat = flatten([dense])
    if not flat.numel():
        return flat
    if flat.is_cpu and type(flat) is Tensor:  # six times as fast there
        return np.int64(zlib.crc32(np.from_dlpack(raw(flat)).data))  # numpy() would forbid resizing it
    return word_sums(flat)


@untraced_hook
def _form(shard: Tensor) -> object:
    """What else gives its bits their meaning. A transposition in place leaves them where they are."""
    if not shard.numel():
        return None
    return shard.shape, shard.dtype, shard.layout == torch.strided and (shard.is_contiguous() or shard.stride())


class Weights:
    """Checksums of all the bits of some parameters, since a write through .data leaves no other trace."""

    def __init__(self, parameters: Iterable[Tensor] = ()) -> None:
        self._parameters = [parameter for parameter in parameters if not parameter.is_meta]
        self._forms, self._sums = self._read()

    def were_written(self, parameters: Iterable[Tensor]) -> bool:
        """Whether these are other parameters, or differ from what they were."""
        now = [parameter for parameter in parameters if not parameter.is_meta]
        is_replaced = not set(map(id, now)).issubset(map(id, self._parameters))
        return is_replaced or self.differ()

    def differ(self) -> bool:
        forms, sums = self._read()
        return forms != self._forms or any(now.tolist() != old.tolist() for now, old in zip(sums, self._sums))

    @torch.no_grad()
    def _read(self) -> tuple[list[object], list[Tensor | np.int64]]:
        shards = [local(full_precision(parameter)) for parameter in self._parameters]
        return list(map(_form, shards)), list(map(_checksums, shards))
