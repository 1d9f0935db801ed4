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


@dataclass(frozen=True)
class Span:
    """Bytes that both the rank and the agent can see."""

    segment: int
    offset: int
    bytes: NDArray[np.uint8]

    def part(self, start: int, stop: int) -> Span:
        return Span(self.segment, self.offset + start, self.bytes[start:stop])

    def free(self) -> None:
        """Give back the pages of a whole segment, in every process that has mapped it."""
        mapping = self.bytes.base
        with suppress(OSError):  # some sandboxes cannot
            getattr(mapping, "obj", mapping).madvise(mmap.MADV_REMOVE)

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


class Arena:
    """A bump allocator. A step that repeats gets the same, already resident, pages."""

    def __init__(self, new_segment: Callable[[int], Span]) -> None:
        self._new_segment = new_segment
        self._segments: list[Span] = []
        self._used: list[int] = []
        self._checked = 0  # the most bytes taken at once that there was found to be room for

    @uninterrupted
    def take(self, size: int) -> Span:
        if size == 0:
            return EMPTY
        self._check_room(sum(self._used) + size)
        for i, segment in enumerate(self._segments):
            start = self._used[i]
            if start + size <= segment.bytes.size:
                self._used[i] = start + size + -size % _ALIGNMENT
                return segment.part(start, start + size)
        # A call that has outgrown a segment may grow again, and the agent maps only so many.
        room = size // _GROWTH if self._drop_unused() else 0
        so_far = sum(segment.bytes.size for segment in self._segments)
        stride = size + -size % _ALIGNMENT  # calls come in runs of one size, and a whole number of them leaves no gap
        self._segments.append(self._new_segment(stride * -(-max(so_far // _GROWTH, _SMALLEST_SEGMENT) // stride) + room))
        self._used.append(0)
        return self.take(size)

    def _drop_unused(self) -> bool:
        """Give up the segments that this step has not used, and return whether there were any.

        The agent keeps them mapped, so their pages must be freed by name. They are never used again: a GPU has pinned the old pages.
        """
        unused = [i for i, used in enumerate(self._used) if not used]
        for i in reversed(unused):
            del self._used[i]
            self._segments.pop(i).free()
        return bool(unused)

    def _check_room(self, total: int) -> None:
        if total > self._checked + _UNCHECKED_GROWTH:
            _memory.require(total - self._checked)
            self._checked = total

    def reset(self) -> None:
        self._used = [0] * len(self._segments)
