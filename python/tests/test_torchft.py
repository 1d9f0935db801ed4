"""torchft commits a step unless errored() returns an exception, and expects none to be raised."""

# ruff: noqa: F811 (the fixture is imported)

import contextlib
import os
import random
import threading
import time
from datetime import timedelta
from types import SimpleNamespace
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENT, SITES, eventually
from sites import sites  # noqa: F401
from torch.distributed.distributed_c10d import AllgatherOptions

import braid
from braid.torch.backend import _LEAST_SETUP
from braid.torch.torchft import ProcessGroupBraid


def amid_a_step(commit):
    group = ProcessGroupBraid()
    group._pg = SimpleNamespace(sync=SimpleNamespace(begin=lambda: None, commit=commit), abort=lambda: None)
    group._begin()
    return group


def test_the_death_of_a_replica_at_the_same_site_is_returned():
    error = RuntimeError("Connection closed by peer")

    def commit():
        raise error

    assert amid_a_step(commit).errored() is error


def test_a_step_whose_group_was_aborted_has_not_committed():
    group = amid_a_step(lambda: None)
    group.abort()
    assert isinstance(group.errored(), braid.BraidError)


def in_quorum(rank, number, group=None):
    """Each replica has a default process group of its own, as under FSDP."""
    group = group or ProcessGroupBraid(timedelta(seconds=PATIENT))
    group.abort(errored=False)
    group._pg = group._create_pg(dist.FileStore(str(rank.folder / f"quorum-{number}")), SITES.index(rank.site), len(SITES))
    return group


def summed(group, size=1):
    tensor = torch.ones(size)
    group.allreduce([tensor], dist.AllreduceOptions()).wait()
    return tensor


def fail_inside_an_optimizer(rank, group):
    group.allreduce([torch.ones(1 + (rank.site == "north"))], dist.AllreduceOptions())
    assert torch.optim.SGD([torch.zeros(1)]).step(group.errored)


def updating_a_sum(rank):
    group = in_quorum(rank, 0)
    total = summed(group).add_(10)
    fail_inside_an_optimizer(rank, group)
    return total.item()


def test_an_abort_takes_back_no_sum_that_was_waited_for(sites):
    sites.launch(updating_a_sum)
    assert sites.result() == 13


def ending_with_a_sum(rank):
    group = in_quorum(rank, 0)
    return summed(group).item(), group.parent.sync.job.commits


def test_a_last_sum_has_committed_once_it_has_been_waited_for(sites):
    sites.launch(ending_with_a_sum)
    assert sites.result() == (3, 1)


def going_on(rank):
    group = in_quorum(rank, 0)
    fail_inside_an_optimizer(rank, group)
    return summed(in_quorum(rank, 1, group)).item(), group.errored()


def test_a_failure_does_not_outlast_its_quorum(sites):
    sites.launch(going_on)
    assert sites.result() == (3, None)


def drawn_call(group, kind, size):
    """Replicas that differ in the size abort its step."""
    tensor = torch.ones(size)
    start = {
        "allreduce": lambda: group.allreduce([tensor], dist.AllreduceOptions()),
        "allgather": lambda: group.allgather([[torch.ones(size) for _ in SITES]], [tensor], AllgatherOptions()),
        "broadcast": lambda: group.broadcast([tensor], dist.BroadcastOptions()),
    }[kind]
    with contextlib.suppress(braid.AbortedError):
        start().wait()


def drawn_steps(rank):
    group, wrong = None, []
    for seed in range(16):
        draw, own = random.Random(seed), random.Random(f"{seed} {rank.site}")
        group, has_failed = in_quorum(rank, seed, group), False
        for _ in range(3):
            kind, fails = draw.choice(["allreduce", "allgather", "broadcast"]), draw.random() < 0.3
            arguments, has_failed = (group, kind, 1 + (fails and rank.site == "north")), has_failed or fails
            if draw.random() < 0.5:
                (loss := torch.ones(1, requires_grad=True)).register_hook(lambda gradient, args=arguments: drawn_call(*args))
                loss.backward()
            else:
                drawn_call(*arguments)
            if own.random() < 0.3:
                group.errored()
        wrong += [seed for _ in range(2) if bool(group.errored()) != has_failed]
        rank.note(f"{seed} {rank.site}")
        for site in SITES:
            rank.wait(f"{seed} {site}")
    return wrong


def test_any_failed_call_fails_the_step_whatever_follows_it(sites):
    sites.launch(drawn_steps)
    assert sites.result() == []


def configured(rank, size):
    if rank.site == "east":
        rank.store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
        rank.note("port", rank.store.port)
    group = ProcessGroupBraid(timedelta(seconds=PATIENT))
    address = f"127.0.0.1:{rank.wait('port')}/quorum"
    rank.note(f"configuring {rank.site}")
    group.configure(address, rank.site, SITES.index(rank.site), size)
    return summed(group).item(), group.errored()


def test_a_quorum_waits_for_an_agent_that_has_crashed(sites):
    with sites.host_killed("north", 0):
        sites.launch(configured, size=len(SITES))
        sites.wait("configuring north")
        time.sleep(5)  # the agent stays away for so long
    assert sites.result() == (3, None)


def test_replicas_that_cannot_meet_fail_their_step_and_raise_nothing(lab, monkeypatch):
    monkeypatch.setenv("BRAID_AGENT", lab.env("east", 0)["BRAID_AGENT"])
    error = TimeoutError("a replica did not come")

    def fail(*unused, **timeout):
        raise error

    monkeypatch.setattr("torchft.process_group.create_store_client", fail)
    group = ProcessGroupBraid()
    group.configure("", "east", 0, 2)
    group.send([torch.ones(1)], 1, tag=1).wait(timedelta(seconds=1))  # as to heal the other
    with pytest.raises(AssertionError, match="not initialized"):  # or it would pass for a checkpoint
        group.recv([torch.ones(1)], 1, tag=1)
    summed(group)
    assert group.errored() is error


def outliving_a_replica(rank, dies_in):
    """There are two at east, of which the second dies, and one at west."""
    number = 1 if rank.site == "west" else 2 * dist.get_rank()
    if number == 0:
        rank.store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
        rank.note("port", rank.store.port)
    group, address = ProcessGroupBraid(timedelta(seconds=2)), f"127.0.0.1:{rank.wait('port')}/quorum"
    rank.note(f"ready {number}")
    for other in range(3):
        rank.wait(f"ready {other}")
    began = time.monotonic()
    with mock.patch(dies_in, lambda *args, **kwargs: os._exit(0)) if number == 2 else contextlib.nullcontext():
        group.configure(f"{address}/1", rank.site, number, 3)
    if number == 2:
        return None  # the meeting has failed before it could die
    with contextlib.suppress(RuntimeError, TimeoutError):
        summed(group)
    has_failed, is_prompt = bool(group.errored()), time.monotonic() - began < _LEAST_SETUP - 5
    group.set_timeout(timedelta(seconds=PATIENT))
    group.configure(f"{address}/2", rank.site, number, 2)
    return has_failed, is_prompt, summed(group).item(), group.errored()


@pytest.mark.parametrize("dies_in", ["_layout._swap_cards", "_layout.join", "backend.threads_group"])
def test_a_replica_that_dies_as_a_quorum_meets_costs_the_others_only_their_timeout(sites, dies_in):
    sites.launch(outliving_a_replica, "east", hosts=(0, 0), dies_in=f"braid.torch.{dies_in}")
    sites.launch(outliving_a_replica, "west", dies_in=f"braid.torch.{dies_in}")
    assert sites.end_of("east", 0) == sites.end_of("west", 0) == (True, True, 2, None)


def test_replicas_that_fail_to_meet_in_their_timeout_get_ever_longer(monkeypatch):
    given, outcomes = [], iter([False] * 5 + [True, False])

    def meet(store, rank, size, timeout, limit):
        given.append(limit)
        if not next(outcomes):
            raise TimeoutError("a replica did not come")
        return mock.Mock()

    monkeypatch.setattr("braid.torch.torchft.locate", lambda: None)
    monkeypatch.setattr("braid.torch.torchft._Quorum.meet", meet)
    monkeypatch.setattr("torchft.process_group.create_store_client", lambda *args, **kwargs: None)
    group = ProcessGroupBraid(timedelta(seconds=6))
    for _ in range(7):
        group.configure("", "east", 0, 2)
    assert given == [6, 12, 24, 48, 60, 60, 6]


def held():
    return threading.active_count(), len(os.listdir("/proc/self/fd"))


def failing_to_meet(rank, fails_in):
    def fail(*args, **kwargs):
        raise TimeoutError("a replica did not come")

    def meet():
        with mock.patch(fails_in, fail), pytest.raises(TimeoutError, match="did not come") as failure:
            group._create_pg(dist.HashStore(), 0, 1)
        return failure  # as configure() keeps the last

    group, (threads, files) = ProcessGroupBraid(timedelta(seconds=PATIENT)), held()
    failures = [meet() for _ in range(3)]
    eventually(lambda: (now := held())[0] <= threads and now[1] <= files)
    return len(failures)


@pytest.mark.parametrize("fails_in", ["_layout._swap_cards", "_layout.join", "backend.Site"])
def test_a_quorum_that_fails_to_meet_leaves_no_thread_or_file(sites, fails_in):
    sites.launch(failing_to_meet, "east", fails_in=f"braid.torch.{fails_in}")
    assert sites.result("east") == 3


def healing_the_dead(rank):
    """West dies once the quorum has met. Whether east's send of a checkpoint raises."""
    if rank.site == "east":
        rank.store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
        rank.note("port", rank.store.port)
    group = ProcessGroupBraid(timedelta(seconds=PATIENT))
    group.configure(f"127.0.0.1:{rank.wait('port')}/quorum", rank.site, int(rank.site == "west"), 2)
    if rank.site == "west":
        rank.wait("met")
        os._exit(0)
    rank.note("met")
    group.set_timeout(timedelta(seconds=1))
    try:
        group.send([torch.ones(1)], 1, tag=1).wait(timedelta(seconds=1))
    except (RuntimeError, TimeoutError, braid.BraidError):
        return True
    return False


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: torchft-healer-dies-with-its-newcomer")
def test_a_send_to_a_newcomer_that_has_died_raises_nothing(sites):
    sites.launch(healing_the_dead, "east")
    sites.launch(healing_the_dead, "west")
    assert sites.end_of("east", 0) is False
