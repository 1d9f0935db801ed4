"""What each rank of test_ddp.py and test_final_errors.py runs: ddp_ranks.py CASES STORE RANK WORLD."""

import contextlib
import copy
import json
import os
import sys
import threading
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from faults import abort, abort_at_call, at_vote, doubt, forget_iterations, losing, new_iteration
from launch import init_at_site
from torch import nn
from torch.distributed._composable.replicate import replicate
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint

import braid
import braid.torch
from braid import _memory, _undo
from braid._connection import Connection, Request
from braid.torch._steps import _pipeline

CASES, STORE, RANK, WORLD = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
LAST = RANK == WORLD - 1
MEAN = (WORLD + 1) / 2  # of RANK + 1


def mine(size=4):
    return torch.full((size,), RANK + 1.0)


class Network(nn.Module):
    """The gradient of its last bias is 1, and that of its first weight depends on the rank's input."""

    def __init__(self, way=""):
        super().__init__()
        torch.manual_seed(0)
        self.first, self.last, self.way = nn.Linear(4, 4), nn.Linear(4, 4), way
        if way == "buffers":
            self.register_buffer("count", torch.zeros(1))

    def forward(self, x):
        x = self.first(x)
        if self.way == "collective" and x.requires_grad:  # as in SyncBatchNorm
            x.register_hook(lambda gradient: dist.all_reduce(torch.ones(1)))
        return (checkpoint(self.last, x, use_reentrant=True) if self.way == "reentrant" else self.last(x)).sum()


def check(network):
    alone = Network()
    alone(torch.full((4,), MEAN)).backward()
    for got, want in zip(network.parameters(), alone.parameters()):
        torch.testing.assert_close(got.grad, want.grad)


def backward(model):
    model.zero_grad()
    model(mine()).backward()


def commits():
    return dist.group.WORLD.sync.job.commits


def an_abort_in_a_pass_is_raised_as_it_ends():
    for way, iteration, nth in [("collective", 2, 2), ("reentrant", 2, 1), ("static", 0, 1), ("", 1, 1)]:
        model = DistributedDataParallel(Network(way), bucket_cap_mb=0.00005, static_graph=way == "static")
        for _ in range(4):
            before = commits()
            backward(model)
            check(model)
        assert commits() == before + 1, "one backward pass is one step"
        model = DistributedDataParallel(Network(way), bucket_cap_mb=0.00005, static_graph=way == "static")
        for _ in range(iteration):
            backward(model)
        with abort_at_call(nth, LAST), losing(STORE, "at north has aborted a step"):
            backward(model)


def a_doubt_sends_nobody_back():
    """In each step of the first iterations, with two passes in each, and then of a validation."""
    for nth in range(1, 11):
        model = DistributedDataParallel(Network("buffers"))
        with at_vote(nth, doubt, LAST):
            for _ in range(4):
                backward(model)
                check(model)
            with torch.no_grad():
                model(mine())
            dist.all_reduce(total := mine(1))
        assert total == WORLD * MEAN


def a_pass_does_not_join_one_that_was_cut_short():
    def fail(gradient):
        raise KeyboardInterrupt

    model, totals = DistributedDataParallel(torch.nn.Linear(1, 1)), []

    def a_pass(cut):
        with model.no_sync():
            early = model(torch.ones(1))
        late = early * 2
        totals.append(mine(1))
        late.register_hook(lambda gradient: dist.all_reduce(totals[-1]))
        if cut:
            early.register_hook(fail)
        late.backward()

    new_iteration()
    with pytest.raises(KeyboardInterrupt) as kept:  # and with it the pass's frames
        a_pass(cut=True)
    with losing(STORE, "left its step open"):
        a_pass(cut=False)
    assert totals == [RANK + 1] * 2 and kept


def a_signal_during_the_commit_spoils_nothing():
    model = DistributedDataParallel(Network())
    with mock.patch.object(braid.torch.Sync, "commit", side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
        backward(model)
    braid.torch.settle()
    check(model)
    torch.optim.SGD(model.parameters(), lr=0).step()


def settle_alone_stops_nobody():
    model = DistributedDataParallel(Network())
    if LAST:
        model(mine())
        braid.torch.settle()
    for _ in range(3):
        new_iteration()
        backward(model)
        check(model)
        torch.optim.SGD(model.parameters(), lr=0).step()
        if LAST:
            braid.torch.settle()


def two_groups_in_any_order():
    groups = [dist.new_group(timeout=timedelta(seconds=30)) for _ in range(2)]
    models = [DistributedDataParallel(Network(), process_group=group) for group in groups]

    def both():
        for model in models:
            model.zero_grad()
        sum(model(mine()) for model in (models if LAST else models[::-1])).backward()

    both()
    for model in models:  # each agrees on its buckets, for which it waits
        backward(model)
    both()
    for model in models:
        check(model)
    with at_vote(1, abort, LAST), losing(STORE):
        both()


def a_rank_without_memory_does_not_vote():
    def refuse(undo, *unused):
        raise _memory.too_little(1 << 20, "placed")

    tensor = mine()
    with mock.patch.object(_undo.Undo, "claim", refuse) if LAST else contextlib.nullcontext():
        with pytest.raises(braid.BraidError, match="no room" if LAST else "aborted"):
            dist.all_reduce(tensor)
    assert torch.equal(tensor, mine())
    with losing(STORE):
        dist.barrier()


def forward_passes_do_not_pile_up():
    model = DistributedDataParallel(Network(), find_unused_parameters=True)
    model.module.register_forward_pre_hook(lambda module, inputs: dist.all_reduce(mine()))
    before = commits()
    for _ in range(5):
        model(mine())
    assert commits() == before + 4
    model = DistributedDataParallel(Network("buffers"), find_unused_parameters=True)
    before = commits()
    for _ in range(5):
        model(mine())
    assert commits() == before + 5


def one_rank_may_validate_alone():
    """DDP then broadcasts its buffers there, and at the other ranks in their next training pass."""
    model = DistributedDataParallel(Network("buffers"))
    for iteration in range(4):
        if iteration > 1 and RANK == iteration - 2:
            with torch.no_grad():
                model(mine())
        backward(model)
        check(model)


def all_may_settle_after_calls_that_only_some_have_made():
    model, group = DistributedDataParallel(Network("buffers")), dist.new_group([0, WORLD - 1])
    for iteration in range(4):
        braid.torch.settle()
        new_iteration()
        loss = model(mine())
        dist.all_reduce(mine())
        loss.backward()
        torch.optim.SGD(model.parameters(), lr=0).step()
        if iteration == 2 and RANK in (0, WORLD - 1):
            dist.all_reduce(mine(), group=group)
        if iteration == 1 and LAST:
            with torch.no_grad():
                model(mine())


def a_broadcast_only_reads_its_root():
    path = f"{STORE}-{RANK}.npy"
    np.save(path, mine().numpy())
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        tensor = torch.from_numpy(np.load(path, mmap_mode="r" if LAST else "c"))
    dist.broadcast(tensor, WORLD - 1)
    assert (tensor == WORLD).all()
    braid.torch.begin()
    dist.broadcast(tensor, WORLD - 1)
    braid.torch.commit()


def join_with_a_shrinking_divisor():
    for way in ("", "reentrant"):
        model = DistributedDataParallel(Network(way), bucket_cap_mb=0.00005)
        with model.join(divide_by_initial_world_size=False):
            for _ in range(3 + LAST):
                backward(model)
                assert torch.allclose(model.module.last.bias.grad, torch.ones(4))


def other_threads_have_steps_of_their_own():
    """Ranks make the two threads' calls in different orders, and a doubt does not stop the one that saves."""
    model, saved = DistributedDataParallel(Network()), mine()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(dist.barrier).result()
        calls = [lambda: pool.submit(dist.all_reduce, saved, async_op=True).result(), lambda: backward(model)]
        works = [call() for call in (calls if LAST else calls[::-1])]
        pool.submit(works[0 if LAST else 1].wait).result()
        assert saved[0] == WORLD * MEAN and pool.submit(braid.torch.settle).result() == 2
    check(model)
    with at_vote(1, doubt, LAST):
        for name in ("first", "second"):
            dcp.async_save(model.state_dict(), checkpoint_id=f"{STORE}-{name}").result()


def a_future_does_not_wait():
    for wait in (lambda future: future.wait(), lambda future: torch.futures.wait_all([future])):
        total = mine(1)
        if LAST:
            dist.recv(torch.ones(1), 0)
        future = dist.all_reduce(total, async_op=True).get_future()
        if RANK == 0:
            dist.send(torch.ones(1), WORLD - 1)
        wait(future)
        assert total == WORLD * MEAN
        with at_vote(1, abort, LAST), losing(STORE):
            wait(dist.all_reduce(total, async_op=True).get_future())


def a_callback_on_any_thread_shares_the_callers_steps():
    model, total, came = DistributedDataParallel(Network()), mine(1), torch.ones(1)
    if LAST:
        dist.recv(came, 0)
    work = dist.all_reduce(mine(), async_op=True)
    if RANK != 0:
        work.wait()
    chained = torch.futures.collect_all([work.get_future()]).then(lambda done: dist.all_reduce(total))
    if RANK == 0:
        dist.send(came, WORLD - 1)
    chained.wait()
    assert total == WORLD * MEAN and model


def a_monitored_barrier():
    dist.monitored_barrier()


def a_timeout_of_a_year():
    group = dist.new_group(timeout=timedelta(days=365))
    dist.all_reduce(total := mine(1), group=group)
    assert total == WORLD * MEAN


def differing_network():
    network = Network()
    network.last.bias.data += LAST
    return network


def every_way_into_ddp_is_guarded():
    model = DistributedDataParallel(differing_network(), init_sync=False)
    copied = copy.deepcopy(DistributedDataParallel(differing_network(), init_sync=False))
    for forward in (model.forward, replicate(differing_network(), init_sync=False), copied):
        with pytest.raises(braid.DivergedError, match="at north"):
            forward(mine()).backward()


def an_older_checkpoint_under_the_broadcast_is_found():
    """DDP's broadcast hides the older weights, and the optimizer's state shows in the next."""
    network = differing_network()
    optimizer = torch.optim.SGD(network.parameters(), lr=0.1, momentum=0.9)
    optimizer.state[network.last.bias]["momentum_buffer"] = network.last.bias.detach().clone()
    with pytest.raises(braid.DivergedError, match="last.bias at north"):
        DistributedDataParallel(network)  # which has made its broadcast by then
    model = DistributedDataParallel(network)
    backward(model)
    optimizer.step()
    with pytest.raises(braid.DivergedError, match="last.bias at north"):
        backward(model)


def an_older_checkpoint_is_found_without_that_state():
    network = Network()
    network.load_state_dict(differing_network().state_dict())
    with contextlib.suppress(braid.DivergedError):
        model = DistributedDataParallel(network)
        for _ in range(2):
            backward(model)
            torch.optim.SGD(model.parameters(), lr=0.1).step()
        Path(STORE).with_name("unnoticed").touch()


def an_extra_forward_pass_books_no_comparison():
    generator, critic = DistributedDataParallel(Network()), DistributedDataParallel(Network())
    if LAST:
        generator(mine())
    backward(critic)
    check(critic)


def what_a_forward_pass_changes_may_differ():
    torch.manual_seed(0)
    network = nn.Embedding(WORLD, 4, max_norm=0.1)
    network.frozen = nn.Parameter(torch.zeros(1), requires_grad=False)
    network.register_forward_pre_hook(lambda module, inputs: module.frozen.add_(RANK).numel() and None)
    model = DistributedDataParallel(network)
    for _ in range(3):
        model(torch.tensor([RANK])).sum().backward()
    network = differing_network()
    network.last.bias.requires_grad = False
    model = DistributedDataParallel(network, init_sync=False)
    with pytest.raises(braid.DivergedError, match="last.bias"):  # but not from the start
        backward(model)


# Each of these ends its world.


def expect_loss(call, why):
    with pytest.raises(braid.JobLostError, match=why):
        call()
    with pytest.raises(braid.JobLostError):
        dist.barrier()


def a_rank_that_leaves_loses_the_job():
    dist.barrier()
    if not LAST:
        expect_loss(dist.barrier, "north has died or left")


def sites_that_differ_in_every_iteration_lose_the_job():
    expect_loss(lambda: (dist.barrier(), dist.all_reduce(mine(4 + LAST))), "different calls")


def ranks_of_one_site_out_of_phase_lose_the_job():
    expect_loss(lambda: dist.all_reduce(mine(4 + LAST)), "different calls|north has (aborted|died)")


def a_neighbour_that_stops_early_is_no_mismatch():
    """The last rank's abort is slow to reach its agent, and its neighbour leaves out the call."""
    send = Connection.send

    def slowly(connection, kind, **fields):
        if "abort" not in fields:
            return send(connection, kind, **fields)
        number = next(connection._ids)
        packet = json.dumps({"id": number, "type": kind, **fields}).encode()
        threading.Timer(0.5, connection._socket.send, [packet]).start()
        return connection._unanswered.setdefault(number, Request())

    braid.torch.begin()
    with losing(STORE) as caught:
        if LAST:
            with mock.patch.object(Connection, "send", slowly):
                braid.torch.abort("no")
        dist.all_reduce(mine(), async_op=True)
        braid.torch.commit()
    assert (caught.value.__cause__.site, caught.value.__cause__.cause) == ("north", "requested")


def drift_is_found_in_frozen_parameters_and_after_a_join():
    for frozen in (True, False):
        network = Network()
        network.last.bias.requires_grad = not frozen
        model = DistributedDataParallel(network)
        with model.join(enable=not frozen):
            backward(model)
        model.module.last.bias.data += LAST
        with contextlib.suppress(braid.DivergedError):
            backward(model)
            Path(STORE).with_name(f"unnoticed-{frozen}").touch()


def an_error_after_the_commit_loses_the_job():
    finish = _pipeline.Pipeline._finish

    def without_memory(pipeline, attempt):
        with mock.patch.object(pipeline._undo, "forget", side_effect=MemoryError):
            finish(pipeline, attempt)

    if not LAST:
        dist.all_reduce(mine())
        expect_loss(lambda: dist.all_reduce(mine()), "north has died or left")
        return
    with mock.patch.object(_pipeline.Pipeline, "_finish", without_memory), pytest.raises(MemoryError):
        dist.all_reduce(mine())
    with pytest.raises(braid.JobLostError, match="MemoryError"):
        dist.all_reduce(mine())


def a_site_that_stays_away_loses_the_job():
    done = Path(STORE).with_name(f"lost-{RANK}")
    dist.barrier()
    if LAST:
        while len(list(done.parent.glob("lost-*"))) < WORLD - 1:
            threading.Event().wait(0.02)
        return
    dist.group.WORLD.set_timeout(timedelta(seconds=1))
    braid.torch.iteration(0)
    began = time.monotonic()
    with mock.patch("braid.torch._data._site._LEAST_REPRIEVE", 2):
        expect_loss(dist.barrier, "waited for north in vain.*longer timeout|has died or left")
    assert time.monotonic() - began > 2, "a named iteration gets the reprieve too"
    done.touch()


def an_abort_inside_a_sharded_optimizers_step():
    """Each rank has stepped its own shard by then."""
    from torch.distributed.optim import ZeroRedundancyOptimizer  # its package is slow to load

    model = DistributedDataParallel(Network())
    optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.SGD, lr=0.1)
    new_iteration()
    backward(model)
    with abort_at_call(1, LAST), losing(STORE):
        optimizer.step()


def an_abort_while_a_rank_has_joined():
    """The first rank has run out of inputs, and hears of it as it leaves the block."""
    model = DistributedDataParallel(Network())
    with losing(STORE), model.join():
        new_iteration()
        backward(model)
        if RANK > 0:
            with abort_at_call(1, LAST):
                backward(model)


def a_member_that_leaves_loses_its_new_group():
    if not LAST:
        with pytest.raises(braid.JobLostError, match="north/0 left"):
            dist.new_group(timeout=timedelta(seconds=60))


def a_death_after_a_goodbye_loses_a_new_group():
    """The last rank is no member, and its goodbye spoils nothing."""
    if LAST:
        return
    agents_are_old = time.monotonic() + 10  # a new one waits so long for the ranks of the last to come back
    while not dist.group.WORLD.sync.job._who_has_gone(1):
        time.sleep(0.02)
    time.sleep(1.5 * RANK)
    with mock.patch("braid.torch._layout._LAST_JOIN", 0):
        dist.barrier(dist.new_group([0, 1]))
    if RANK == 1:
        os._exit(0)
    time.sleep(max(0, agents_are_old - time.monotonic()))
    began = time.monotonic()
    dist.group.WORLD.layout.missed = lambda *unused: ""  # so that only a dial can show it
    with mock.patch("braid.torch._layout._LAST_JOIN", 0.5), pytest.raises(braid.JobLostError, match="west/0 has gone"):
        dist.new_group([0, 1], timeout=timedelta(seconds=90))
    assert time.monotonic() - began < 4


def another_threads_first_call_loses_the_job():
    model = DistributedDataParallel(Network())
    if not LAST:
        with ThreadPoolExecutor(1) as pool, pytest.raises(braid.JobLostError, match="north/0"):
            pool.submit(dist.barrier, model.process_group).result()


def a_rank_that_dies_loses_the_job():
    model = DistributedDataParallel(Network())
    backward(model)
    if LAST:
        os._exit(0)
    expect_loss(lambda: backward(model), "north has died or left")


warnings.simplefilter("ignore", FutureWarning)
for case in CASES.split(","):
    if not dist.is_initialized():
        init_at_site(STORE)
    globals()[case]()
    if "lose" in case:
        dist.destroy_process_group()
    if dist.is_initialized():
        forget_iterations()
if dist.is_initialized():
    dist.barrier()
    dist.destroy_process_group()
