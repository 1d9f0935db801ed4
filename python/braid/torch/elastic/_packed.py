"""Tensors as a row of bytes that is made a piece at a time. torch.save() would hold two copies of them all.

    8 bytes    the length of the head
    the head   torch.save() of a description, the tensors' layouts, and any that are not plain
    the rest   the plain ones' memory, end to end
"""

from __future__ import annotations

import io
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch

from ..._arrays import Bytes
from .._compat.tensors import private_placements
from .._data._staging import raw

Tensor = torch.Tensor

_PIECE = 16 << 20  # bytes that leave a GPU at once

# What pickle needs for NumPy's numbers and arrays, and for empty bytes. A rate may become such a number long after the start.
_HARMLESS: set[Any] = {bytes, np.dtype, np.ndarray, np.float64().__reduce__()[0], np.empty(0).__reduce__()[0]}
_HARMLESS |= {type(np.dtype(code)) for code in np.typecodes["All"] if code not in "OV"}  # those may hold any object


def is_flat(tensor: Tensor) -> bool:
    """Whether its memory has no gaps, and says all that there is to say."""
    if type(tensor) is not Tensor or tensor.layout != torch.strided or tensor.is_quantized or tensor.is_conj() or tensor.is_neg():
        return False
    return tensor.numel() > 0 and torch.empty_like(tensor, device="meta").stride() == tensor.stride()


class Packed:
    """It borrows the tensors.

    Attributes:
        size: How many bytes the pieces have in all.
    """

    def __init__(self, description: Any, tensors: Mapping[int, Tensor]) -> None:
        self._plain = {number: tensor for number, tensor in tensors.items() if is_flat(tensor)}
        layouts = {number: (list(tensor.shape), tensor.stride(), tensor.dtype) for number, tensor in self._plain.items()}
        others = {number: tensor.to("cpu", copy=True) for number, tensor in tensors.items() if number not in self._plain}
        torch.save((description, layouts, others), file := io.BytesIO())
        self._head = np.frombuffer(file.tell().to_bytes(8, "little") + file.getvalue(), np.uint8)
        self.size = self._head.size + sum(tensor.nbytes for tensor in self._plain.values())

    def pieces(self) -> Iterator[Bytes]:
        yield self._head
        for tensor in self._plain.values():
            for piece in raw(tensor).split(_PIECE):
                yield np.from_dlpack(piece.cpu()).view(np.uint8)  # numpy() would fix the size of its storage for good


def joined(parts: Sequence[Packed]) -> Bytes:
    data, start = np.empty(sum(part.size for part in parts), np.uint8), 0
    for piece in (piece for part in parts for piece in part.pieces()):
        data[start : start + piece.size] = piece
        start += piece.size
    return data


def head_of(data: Bytes) -> tuple[int, Any]:
    """Where the head ends, and what it holds."""
    end = 8 + int.from_bytes(data[:8].tobytes(), "little")
    harmless = _HARMLESS | private_placements()
    # The block's end forbids all that it was given, even what the script had allowed.
    with torch.serialization.safe_globals(list(harmless.difference(torch.serialization.get_safe_globals()))):
        return end, torch.load(io.BytesIO(data[8:end].data), weights_only=True)


def unpack(data: Bytes) -> Iterator[tuple[Any, dict[int, Tensor]]]:
    """Of each Packed that they hold, end to end: the description, and tensors on the CPU that share no memory with the bytes."""
    while data.size:
        start, (description, layouts, tensors) = head_of(data)
        for number, (shape, stride, dtype) in layouts.items():
            tensor = tensors[number] = torch.empty_strided(shape, stride, dtype=dtype, device="cpu")
            raw(tensor).copy_(torch.from_numpy(data[start : start + tensor.nbytes]))
            start += tensor.nbytes
        yield description, tensors
        data = data[start:]
