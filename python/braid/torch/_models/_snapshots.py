"""A model's weights as they were. Taking them makes the host wait for no device."""

from __future__ import annotations

import zlib
from collections.abc import Iterable

import numpy as np
import torch

from .._compat.autograd import own_version_of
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


class Weights:
    """Checksums of all the bits of some parameters, since a write through .data leaves no other trace."""

    def __init__(self, parameters: Iterable[Tensor] = ()) -> None:
        self._parameters = [parameter for parameter in parameters if not parameter.is_meta]
        self._versions = {id(parameter): own_version_of(parameter) for parameter in self._parameters if parameter.requires_grad}
        self._sums = self._read()

    def were_written(self, parameters: Iterable[Tensor]) -> bool:
        """Whether these are other parameters, or one that is trained has been written in place."""
        now = [parameter for parameter in parameters if not parameter.is_meta]
        is_replaced = not set(map(id, now)).issubset(map(id, self._parameters))
        return is_replaced or any(own_version_of(p) != self._versions[id(p)] for p in now if id(p) in self._versions)

    def differ(self) -> bool:
        return any(now.tolist() != old.tolist() for now, old in zip(self._read(), self._sums))

    @torch.no_grad()
    def _read(self) -> list[Tensor | np.int64]:
        return [_checksums(local(full_precision(parameter))) for parameter in self._parameters]
