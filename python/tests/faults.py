"""Ways to have a step fail at an exact place in a rank's script."""

import contextlib
import itertools
import threading
from unittest import mock

import pytest
import torch.distributed as dist
from launch import init_at_site

import braid
from braid._mail import Mailbox
from braid.torch._steps import _pipeline


@contextlib.contextmanager
def abort_at_call(nth, here=True):
    """This rank asks for an abort as it sends its nth collective from now, and goes on as if nothing had happened."""
    send, count = _pipeline.Pipeline._send, [0]

    def counted(pipeline, operation):
        count[0] += 1
        if here and count[0] == nth and operation.attempt.step is not None:
            operation.attempt.step.request_abort("placed")
        send(pipeline, operation)

    with mock.patch.object(_pipeline.Pipeline, "_send", counted):
        yield


@contextlib.contextmanager
def at_vote(nth, action, here=True):
    """Call action(step) in place of this rank's nth vote from now."""
    commit, count = braid.Step.commit, [0]

    def counted(step):
        count[0] += 1
        if here and count[0] == nth:
            action(step)
        commit(step)

    with mock.patch.object(braid.Step, "commit", counted):
        yield


@contextlib.contextmanager
def stalled_sends():
    """This rank's messages are not written until the block ends, as when its agent takes no more."""
    write, ended = Mailbox._write, threading.Event()
    with mock.patch.object(Mailbox, "_write", lambda *args: ended.wait() and write(*args)):
        try:
            yield
        finally:
            ended.set()


def abort(step):
    step.request_abort("placed")


def doubt(step):
    """The step commits, and this rank is first told that it is in doubt."""
    with contextlib.suppress(braid.AbortedError):
        step.seal()
        step._conclude()

    def resolve(timeout):
        del step._job.resolve
        return step._committed

    step._job.resolve = resolve
    raise braid.InDoubtError("placed")


_names = itertools.count()


def new_iteration():
    """Begin one, as every rank must."""
    braid.torch.iteration(("new", next(_names)))


def new_world(store):
    dist.destroy_process_group()
    init_at_site(store)


@contextlib.contextmanager
def losing(store, match=None):
    """The block must lose the job, for good. A new world follows it."""
    with pytest.raises(braid.JobLostError, match=match) as caught:
        yield caught
    with pytest.raises(braid.JobLostError):
        dist.barrier()
    new_world(store)


def forget_iterations():
    """The next case is a script that has named none, and has not called settle()."""
    assert not dist.group.WORLD.sync.position.lost
    dist.group.WORLD.sync.position.__init__()
