"""Lone calls that every rank has queued share a step, and no rank's way of waiting makes another hang."""

import threading
from dataclasses import replace

import pytest
import torch
from conftest import PATIENT, each, eventually
from faults import abort, abort_at_call, at_vote

import braid
import braid.torch
from braid.torch._data import _calls, _collectives
from braid.torch._steps import _pipeline, _sharing

LARGE = 300_000  # elements, and over a megabyte


@pytest.fixture
def syncs(team):
    syncs = [braid.torch.Sync(job) for job in team.join(rejoin=False)]
    yield syncs
    each(braid.torch.Sync.close, syncs)


@pytest.fixture
def all_are_counted(monkeypatch):
    """However busy the machine, a rank counts its calls only once it waits."""
    monkeypatch.setattr(_pipeline, "_LINGER", PATIENT)


def buckets(count, elements=3):
    return [torch.full((elements,), float(i)) for i in range(count)]


def are_summed(tensors):
    return all((tensor == 3 * i).all() for i, tensor in enumerate(tensors))


@pytest.mark.parametrize("how", ["wait", "poll", "callback", "look"])
def test_a_call_completes_though_other_ranks_have_queued_more_and_are_blocked(syncs, how):
    """The first rank makes each call only once its last is complete. The others make all, and then wait for it, outside Braid."""
    has_ended = threading.Event()

    def complete(work, tensor, expected):
        if how == "wait":
            work.wait()
        elif how == "poll":
            eventually(work.is_completed, pause=0.001)
        elif how == "callback":
            called = threading.Event()
            work.get_future().add_done_callback(lambda future: future.value() and called.set())
            assert called.wait(PATIENT)
        else:  # Braid sees no sign that anyone is waiting
            eventually(lambda: (tensor == expected).all(), pause=0.001)

    def run(sync):
        tensors, works = buckets(5), []
        for i, tensor in enumerate(tensors):
            works.append(sync.all_reduce(tensor))
            if sync is syncs[0]:
                complete(works[-1], tensor, 3 * i)
        if sync is syncs[0]:
            has_ended.set()
        assert has_ended.wait(PATIENT)
        return all(work.wait() for work in works) and are_summed(tensors), sync.settle()

    assert each(run, syncs) == [(True, 5)] * 3


def sum_all(sync, tensors):
    """Returns whether the sums are right, how many calls have committed, and in how many steps."""
    for work in [sync.all_reduce(tensor) for tensor in tensors]:
        work.wait()
    return are_summed(tensors), sync.settle(), sync.job.commits


def test_large_calls_of_any_kind_share_one_step_and_keep_their_order(syncs, all_are_counted):
    def run(sync):
        tensor = torch.full((LARGE,), sync.job.rank + 1.0)
        for work in [sync.broadcast(tensor, 1), sync.all_reduce(tensor), sync.barrier(), sync.all_reduce(tensor)]:
            work.wait()
        return tensor.unique().tolist(), sync.settle(), sync.job.commits

    assert each(run, syncs) == [([2 * 3 * 3], 4, 1)] * 3


@pytest.mark.parametrize("fault", [lambda: abort_at_call(1), lambda: abort_at_call(8), lambda: at_vote(1, abort)])
def test_an_abort_puts_back_every_call_and_none_has_completed(syncs, all_are_counted, fault):
    def fail(sync):
        tensors = buckets(4)
        for work in [sync.all_reduce(tensor) for tensor in tensors]:
            with pytest.raises(braid.AbortedError):
                work.wait()
        assert all(map(torch.equal, tensors, buckets(4)))
        assert sync.settle() == 0
        has_failed.wait(PATIENT)
        sync.iteration(0)
        return sum_all(sync, tensors)

    has_failed = threading.Barrier(3)
    with fault():
        assert each(fail, syncs) == [(True, 4, 1)] * 3


def test_the_rank_with_the_least_memory_bounds_a_step(syncs, all_are_counted, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(braid._memory, "free", lambda: 16 * 2 * 4 * LARGE)
        syncs[1]._pipeline._room.offer([[]], [[_collectives.barrier(alone=True)]])  # it looks only once
    assert each(lambda sync: sum_all(sync, buckets(5, LARGE)), syncs) == [(True, 5, 3)] * 3


def test_a_step_ends_though_there_is_always_one_more_call(syncs, all_are_counted, monkeypatch):
    offer = _sharing.Room.offer
    monkeypatch.setattr(_sharing.Room, "offer", lambda *args: min(1, offer(*args)))
    calls = 2 * (1 + _pipeline._MOST_COUNTS)
    assert each(lambda sync: sum_all(sync, buckets(calls)), syncs) == [(True, calls, 2)] * 3


def test_a_call_with_a_timeout_of_its_own_shares_no_step(syncs, all_are_counted):
    def run(sync):
        tensors = buckets(5)
        calls = [replace(_collectives.all_reduce([t], "sum"), timeout=PATIENT if i == 2 else None) for i, t in enumerate(tensors)]
        for work in list(map(sync.start, calls)):
            work.wait()
        return are_summed(tensors), sync.job.commits

    assert each(run, syncs) == [(True, 3)] * 3


def test_large_calls_are_counted_one_by_one_where_a_rank_may_join_again(team, all_are_counted):
    syncs = [braid.torch.Sync(job) for job in team.join()]
    assert each(lambda sync: sum_all(sync, buckets(3, LARGE)), syncs) == [(True, 3, 3)] * 3
    each(braid.torch.Sync.close, syncs)


def test_a_shared_step_is_given_the_time_for_all_its_calls(syncs, all_are_counted):
    timeouts = []
    with at_vote(1, lambda step: timeouts.append(step.timeout)):
        assert each(lambda sync: sum_all(sync, buckets(6, 250_000)), syncs) == [(True, 6, 1)] * 3
    assert timeouts == [PATIENT + 6]


def test_a_root_may_broadcast_some_columns_of_one_row_in_a_longer_step(syncs):
    def run(sync):
        table = torch.full((1, 4), float(sync.job.rank))
        sync.begin()
        sync.start(*calls(sync).broadcast(table[:, :2], 2, alone=False))
        sync.commit()
        return table[0, 1].item()

    def calls(sync):
        return _calls.Calls(sync.job.rank, [(site, 0) for site in range(3)], elastic=False)

    assert each(run, syncs) == [2] * 3
