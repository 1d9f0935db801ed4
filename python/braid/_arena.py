"""Shared memory, handed out for one step at a time."""

from __future__ import annotations

import fcntl
import mmap
import os
from contextlib import suppress
from dataclasses import dataclass
from typing import Callable

import numpy as np
from numpy.typing import NDArray

from . import _memory
from ._connection import Connection
from ._threads import uninterrupted

_SMALLEST_SEGMENT = 64 << 20  # pages cost nothing until they are touched
_GROWTH = 8  # a GPU pins whole segments, so they grow slowly; 20 of them reach 2 GB, and 40 reach 20 GB
_ALIGNMENT = 64
_UNCHECKED_GROWTH = 8 << 20  # asking how much memory is left takes as long as copying a megabyte
_PATIENCE = 32  # steps that have not needed some pages, before they are given back
_LEAST_SPARE = 8 << 20  # bytes that are worth giving back

# By a segment's address, what must be called before its pages are freed, or a GPU would go on using the old ones.
pins: dict[int, Callable[[], object]] = {}


@dataclass(frozen=True)
class Span:
    """Bytes that both the rank and the agent can see."""

    segment: int
    offset: int
    bytes: NDArray[np.uint8]

    def part(self, start: int, stop: int) -> Span:
        return Span(self.segment, self.offset + start, self.bytes[start:stop])

    def free(self, kept: int = 0) -> None:
        """Give back a whole segment's pages beyond so many bytes, in every process that has mapped it."""
        if unpin := pins.get(self.bytes.ctypes.data):
            unpin()
        mapping = self.bytes.base
        with suppress(OSError):  # some sandboxes cannot
            getattr(mapping, "obj", mapping).madvise(mmap.MADV_REMOVE, kept + -kept % mmap.PAGESIZE)

    def wire(self) -> dict[str, int]:
        return {"segment": self.segment, "offset": self.offset, "length": self.bytes.size}


EMPTY = Span(0, 0, np.empty(0, np.uint8))


class Segments:
    """Makes segments, which the agent numbers in the order that they arrive."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._count = 0

    def new(self, size: int) -> Span:
        fd = os.memfd_create("braid", os.MFD_CLOEXEC | os.MFD_ALLOW_SEALING)
        try:
            os.ftruncate(fd, size)
            fcntl.fcntl(fd, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
            memory = map_shared(fd, size)
            self._connection.ask("map", fd)
        finally:
            os.close(fd)
        self._count += 1
        return Span(self._count - 1, 0, np.frombuffer(memory, np.uint8))


def map_shared(fd: int, size: int) -> mmap.mmap:
    try:
        return mmap.mmap(fd, size)
    except OSError as e:
        raise _memory.too_little(size, e.strerror) from None


@dataclass(eq=False)
class _Segment:
    span: Span
    used: int = 0  # bytes, in this step
    needed: int = 0  # the most since the last look for spare pages
    touched: int = 0  # the most before that


class Arena:
    """A bump allocator. A step that repeats gets the same, already resident, pages."""

    def __init__(self, new_segment: Callable[[int], Span]) -> None:
        self._new_segment = new_segment
        self._segments: list[_Segment] = []
        self._checked = 0  # the most bytes taken at once that there was found to be room for
        self._steps, self._patience = 0, _PATIENCE  # since the last look, and until the next

    @uninterrupted
    def take(self, size: int) -> Span:
        if size == 0:
            return EMPTY
        self._check_room(sum(segment.used for segment in self._segments) + size)
        for segment in self._segments:
            start = segment.used
            if start + size <= segment.span.bytes.size:
                segment.used = start + size + -size % _ALIGNMENT
                return segment.span.part(start, start + size)
        # A call that has outgrown a segment may grow again, and the agent maps only so many.
        room = size // _GROWTH if self._drop_unused() else 0
        so_far = sum(segment.span.bytes.size for segment in self._segments)
        stride = size + -size % _ALIGNMENT  # calls come in runs of one size, and a whole number of them leaves no gap
        self._segments.append(_Segment(self._new_segment(stride * -(-max(so_far // _GROWTH, _SMALLEST_SEGMENT) // stride) + room)))
        return self.take(size)

    def _drop_unused(self) -> bool:
        """Give up the segments that this step has not used, and return whether there were any.

        The agent keeps them mapped, so their pages must be freed by name.
        """
        unused = [segment for segment in self._segments if not segment.used]
        self._segments = [segment for segment in self._segments if segment.used]
        for segment in unused:
            segment.span.free()
        return bool(unused)

    def _check_room(self, total: int) -> None:
        if total > self._checked + _UNCHECKED_GROWTH:
            _memory.require(total - self._checked)
            self._checked = total

    def reset(self) -> None:
        for segment in self._segments:
            segment.needed, segment.used = max(segment.needed, segment.used), 0
        self._steps += 1
        if self._steps >= self._patience:
            self._give_back()

    def _give_back(self) -> None:
        """Each time, it waits four times as long for the next. So a large call that recurs soon keeps its pages."""
        spare = [segment for segment in self._segments if segment.touched - segment.needed >= _LEAST_SPARE]
        if spare:
            self._checked, self._patience = min(self._checked, sum(segment.needed for segment in self._segments)), 4 * self._patience
        for segment in spare:
            segment.span.free(segment.needed)
            segment.touched = 0
        for segment in self._segments:
            segment.touched, segment.needed = max(segment.touched, segment.needed), 0
        self._steps = 0
