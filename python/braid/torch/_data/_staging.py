"""Copies between tensors and shared memory.

A GPU's copies run on streams of Braid's own, piece by piece, to and from pinned pages. So they
overlap with the caller's kernels and with sending. The order is kept at two points: Braid's stream
waits for all that the caller had queued when it made the call, and a result counts as written only
once that stream has drained. The caller may therefore use any stream, before and after.
"""

from __future__ import annotations

import mmap
import weakref
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Iterable, Iterator, Sequence

import numpy as np
import torch

from ... import _memory
from ..._arena import pins
from ..._arrays import Bytes

Tensor = torch.Tensor

_PORTABLE = 1  # cudaHostRegisterPortable: the pages are pinned for every GPU


def local(tensor: Any) -> Tensor:
    """This rank's shard of it."""
    return tensor.to_local() if hasattr(tensor, "to_local") else tensor


def raw(tensor: Tensor) -> Tensor:
    """A contiguous tensor's bytes, which every backend can move whatever its dtype."""
    return tensor.as_strided((tensor.numel(),), (1,)).view(torch.uint8)


def extents(tensors: Iterable[Tensor]) -> list[range]:
    return list(filter(None, map(_extent, tensors)))


def _extent(tensor: Tensor) -> range:
    """The addresses from a tensor's first byte to its last."""
    last = sum((size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride()))
    length = (last + 1) * tensor.element_size() if tensor.numel() else 0
    return range(tensor.data_ptr(), tensor.data_ptr() + length)


def is_freed(tensor: Tensor) -> bool:
    """Whether its storage has been resized, and no longer holds it."""
    storage = tensor.untyped_storage()
    return bool(tensor.numel()) and tensor.storage_offset() * tensor.element_size() + len(_extent(tensor)) > storage.nbytes()


def overlap(some: Iterable[range], others: Sequence[range]) -> bool:
    return any(a.start < b.stop and b.start < a.stop for a in some for b in others)


def tensor_of(data: Bytes, dtype: torch.dtype) -> Tensor:
    """A flat view of the bytes."""
    return torch.from_numpy(data).view(dtype) if data.size else torch.empty(0, dtype=dtype)


def shaped_like(data: Bytes, tensor: Tensor) -> Tensor:
    """A view of the bytes that the tensor can be copied to and from. They are not pinned: nothing waits for the undo's copy."""
    return tensor_of(data, tensor.dtype).view(tensor.shape)


def _pin(data: Bytes) -> None:
    """Pin the whole segment that the bytes lie in, until it ends or gives back pages."""
    if not data.size:
        return
    segment = data.base if isinstance(data.base, np.ndarray) else data
    address = segment.ctypes.data
    if address in pins:
        return
    failure = int(torch.cuda.cudart().cudaHostRegister(address, segment.nbytes, _PORTABLE))
    if failure:
        raise MemoryError(f"cannot pin {segment.nbytes} bytes (CUDA error {failure}): free memory, or raise ulimit -l")
    pins[address] = unpin = weakref.finalize(segment, _unpin, address)
    unpin.atexit = False


def host_copy_of(tensor: Tensor) -> Tensor:
    """Room for a tensor with no gaps, pinned if that is on a GPU. PyTorch's own pinned memory is rounded up to a power of two."""
    if not tensor.is_cuda:
        return torch.empty_like(tensor, device="cpu")
    _memory.require(tensor.nbytes)
    pages = np.frombuffer(mmap.mmap(-1, tensor.nbytes), np.uint8)
    _pin(pages)
    return tensor_of(pages, tensor.dtype).as_strided(tensor.shape, tensor.stride())


def _unpin(address: int) -> None:
    del pins[address]
    torch.cuda.cudart().cudaHostUnregister(address)


@dataclass(frozen=True)
class Ready:
    """The point in the caller's CUDA stream at which a call was made."""

    device: torch.device
    event: Any
    stream: Any

    @staticmethod
    def now(tensors: Sequence[Tensor]) -> Ready | None:
        """None unless some of the tensors are on a GPU."""
        devices = {tensor.device for tensor in tensors if tensor.is_cuda}
        if len(devices) > 1:
            raise ValueError(f"a call's tensors are on {len(devices)} GPUs: run one rank for each GPU")
        if not devices:
            return None
        if torch.cuda.is_current_stream_capturing():
            raise ValueError("a CUDA graph cannot hold a call to Braid: make the call outside it, or turn graphs off")
        device = devices.pop()
        stream = torch.cuda.current_stream(device)
        return Ready(device, stream.record_event(), stream)


@contextmanager
def on_stream(stream: Any) -> Iterator[None]:
    """PyTorch's own would end by choosing a new thread's device, which is the first GPU, and so take memory there."""
    with torch.cuda.device(stream.device), torch.cuda.stream(stream):
        yield


class Streams:
    """One thread's CUDA streams."""

    def __init__(self) -> None:
        self._by_device: dict[torch.device, Any] = {}

    @contextmanager
    def after(self, ready: Ready | None) -> Iterator[None]:
        """Queue the block's work behind the caller's, and wait for it at the end."""
        if ready is None:
            yield
            return
        if ready.device not in self._by_device:
            self._by_device[ready.device] = torch.cuda.Stream(ready.device, priority=-1)
        stream = self._by_device[ready.device]
        with on_stream(stream):
            stream.wait_event(ready.event)
            try:
                yield
            finally:
                stream.synchronize()


def copy_in(source: Tensor, shared: Bytes, pieces: Sequence[tuple[int, int]]) -> Iterator[None]:
    """Copy a flat tensor to shared memory, and yield as each piece is there."""
    source, target = raw(source), tensor_of(shared, torch.uint8)
    if not source.is_cuda:
        for start, stop in pieces:
            target[start:stop] = source[start:stop]
            yield
        return
    _pin(shared)
    copied = []
    for start, stop in pieces:
        target[start:stop].copy_(source[start:stop], non_blocking=True)
        copied.append(torch.cuda.current_stream().record_event())
    for event in copied:
        event.synchronize()
        yield


class Arrival:
    """A result on its way from shared memory to where its input was. On the CPU it stays where it is."""

    def __init__(self, shared: Bytes, dtype: torch.dtype, device: torch.device) -> None:
        self.tensor = self._shared = tensor_of(shared, dtype)
        if device.type == "cuda":
            _pin(shared)
            self.tensor = torch.empty_like(self._shared, device=device)

    def copy_out(self, start: int, stop: int) -> None:
        if self.tensor.is_cuda:
            raw(self.tensor)[start:stop].copy_(raw(self._shared)[start:stop], non_blocking=True)


class Landing:
    """Where one thread receives tensors. Each is good until the thread asks for the next.

    It is always the same memory, as the kernel must clear and map new pages one by one.
    """

    def __init__(self) -> None:
        self._bytes = torch.empty(0, dtype=torch.uint8, device="cpu")

    def take(self, like: Tensor, elements: int) -> Tensor:
        size = elements * like.element_size()
        if size == 0:
            return like.new_empty(elements)
        if size > len(self._bytes):
            self._bytes = self._bytes.new_empty(size)
        return self._bytes[:size].view(like.dtype)
