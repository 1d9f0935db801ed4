"""Shared memory that steps have stopped using is given back."""

import os

import numpy as np
import pytest

from braid import _arena
from braid._arena import Arena, Span, map_shared

LARGE, SMALL = 16 << 20, 5000


class Memory:
    def __init__(self):
        self.files, self.arena = [], Arena(self._new_segment)

    def _new_segment(self, size):
        self.files.append(open(os.memfd_create("test"), "wb"))
        self.files[-1].truncate(size)
        return Span(0, 0, np.frombuffer(map_shared(self.files[-1].fileno(), size), np.uint8))

    def step(self, size):
        """Returns whether all the pages were as an earlier step had left them."""
        data = self.arena.take(size).bytes
        were_kept = bool(data[::4096].all())
        data[::4096] = 1
        self.arena.reset()
        return were_kept


@pytest.fixture
def memory():
    made = Memory()
    yield made
    for file in made.files:
        file.close()


def test_one_large_step_does_not_keep_its_pages(memory):
    memory.step(LARGE)
    assert all([memory.step(SMALL) for _ in range(64)])
    assert not memory.arena.take(LARGE).bytes[8192::4096].any()


def test_a_large_step_that_recurs_soon_keeps_its_pages_and_needs_no_more_segments(memory):
    kept = [memory.step(SMALL if step % 300 else LARGE) for step in range(6000)][::300]
    assert all(kept[3:]) and len(memory.files) == 1


def test_a_gpu_lets_go_of_pages_before_they_are_freed(memory, monkeypatch):
    data, seen = memory.arena.take(LARGE).bytes, []
    data[-1] = 1
    memory.arena.reset()
    monkeypatch.setitem(_arena.pins, data.ctypes.data, lambda: seen.append(data[-1]))
    for _ in range(64):
        memory.step(SMALL)
    assert seen == [1] and data[-1] == 0
