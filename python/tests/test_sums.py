"""A GPU adds a sum to its gradient some time after it is asked to. Here a stream only notes what it has yet to read."""

import contextlib
import itertools
import weakref

import pytest
import torch
from signals import Signalled, signal_at_line

from braid.torch._steps._sums import Sums


class Stream:
    def __init__(self):
        self.unread = []

    def synchronize(self):
        self.unread.clear()


class Shard(torch.Tensor):
    is_cuda, placements = True, ()

    @classmethod
    def __torch_function__(cls, function, types, args=(), kwargs=None):
        if function is torch.Tensor.add_:
            torch.cuda.current_stream(args[1].device).unread.append(weakref.ref(args[1]))
        return super().__torch_function__(function, types, args, kwargs)


@pytest.mark.parametrize("clears", [False, True])
@pytest.mark.parametrize("changes_stream", [False, True])
def test_no_sum_is_freed_before_a_gpu_has_added_it(monkeypatch, clears, changes_stream):
    """A signal comes at each line in turn. The script may then clear the gradient, and Braid goes on from any stream."""
    for line in itertools.count(1):
        first, sums, weight, is_whole = Stream(), Sums(), Shard([0.0]), False
        monkeypatch.setattr(torch.cuda, "current_stream", lambda gpu, stream=first: stream)
        weight.grad = Shard([1.0])
        sums.expect([weight], [Shard([2.0])])
        sums.place()
        with contextlib.suppress(Signalled), signal_at_line(line, "add"):
            sums.add()
            is_whole = True
        assert all(addend() is not None for addend in first.unread), line
        if clears:
            weight.grad.zero_()
        second = Stream() if changes_stream else first
        monkeypatch.setattr(torch.cuda, "current_stream", lambda gpu, stream=second: stream)
        sums.add()
        assert not first.unread + second.unread, line
        assert weight.grad.item() == (0 if clears else 3), line
        if is_whole:
            break
