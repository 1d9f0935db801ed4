"""A signal's handler may raise at any point of a NumPy call."""

import itertools

import numpy as np
import pytest
from signals import Signalled, signal_after, signal_at_line

import braid


@pytest.fixture
def job(team):
    """A job of one site, whose one rank can be this thread."""
    team.options["hosts"] = {"east": [0]}
    return team.join_one("east")


def test_a_signal_during_the_copy_restores_no_older_data(job):
    size = 16 << 20
    older = np.full(size, 7, np.float32)
    job.all_reduce(older, out=older)
    gradient = np.ones(size, np.float32)
    with pytest.raises(Signalled), job.step() as step, signal_after(0.002):
        step.all_reduce(gradient, out=gradient)
        while True:
            pass
    assert (gradient == 1).all()


@pytest.mark.parametrize("abort", [False, True])
def test_a_signal_before_any_line_leaves_all_or_nothing(job, abort):
    for line in itertools.count(1):
        before, memory = job.commits, np.arange(8, dtype=np.float32) + line
        old = memory.copy()
        try:
            with signal_at_line(line), job.step() as step:
                step.all_reduce(memory[:4], out=memory[2:6]).wait()
                step.broadcast(memory[:4], out=memory[::2])
                if abort:
                    raise braid.AbortedError("by the test")
        except Signalled:
            finished = False
        except braid.AbortedError:
            finished = True
        else:
            finished = True
        committed = job.settle() - before
        assert committed in ((0,) if abort else (0, 1))
        assert np.array_equal(memory, old[[0, 1, 1, 1, 0, 3, 1, 7]] if committed else old), line
        if finished:
            break
    assert line > 50


def test_done_means_in_place(job):
    out = np.zeros(3, np.float32)
    with job.step() as step:
        handle = step.all_reduce(np.ones(3, np.float32), out=out)
        while not handle.done():
            pass
        assert (out == 1).all()
