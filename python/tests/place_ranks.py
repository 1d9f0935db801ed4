"""What each rank of test_places.py runs: place_ranks.py CASES STORE RANK WORLD. It has one rank at each of three sites, unless a case says so."""

import contextlib
import copy
import itertools
import os
import sys
import threading
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from faults import abort, at_vote, forget_iterations, losing, new_iteration
from launch import init_at_site
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.pipelining import PipelineStage, ScheduleGPipe
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint

import braid
import braid.torch
from braid.torch import _compat
from braid.torch._data import _site
from braid.torch._models import _guard, _read

CASES, STORE, RANK, WORLD = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
LAST = RANK == WORLD - 1


class Preempted(Exception):
    pass


def network(seed=0):
    torch.manual_seed(seed)
    return nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4), nn.Linear(4, 4))


def wrap(model, kind):
    if kind == "ddp":
        return DistributedDataParallel(model)
    for part in (model[0], model[1], model):
        fully_shard(part, mesh=meshes[kind])
    if kind == "hsdp":
        braid.torch.hsdp(model)
    return model


def loss(model, batch, rank=RANK):
    return model(torch.randn(3, 4, generator=torch.Generator().manual_seed(100 * batch + rank))).square().mean()


def check(optimizer, iterations, passes):
    alone = network()
    for iteration in range(iterations):
        alone.zero_grad()
        sum(loss(alone, passes * iteration + i, rank) / WORLD for i in range(passes) for rank in range(WORLD)).backward()
        torch.optim.SGD(alone.parameters(), lr=0.1).step()
    for got, want in zip(optimizer.param_groups[0]["params"], alone.parameters(), strict=True):
        torch.testing.assert_close(got.full_tensor() if hasattr(got, "full_tensor") else got, want)


# Places.


def a_signal_during_the_last_commit_leaves_the_update():
    model = wrap(network(), "ddp")
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    for iteration in range(2):
        new_iteration()
        optimizer.zero_grad()
        try:
            with mock.patch.object(braid.torch.Sync, "commit", side_effect=Preempted) if LAST and iteration == 0 else contextlib.nullcontext():
                loss(model, iteration).backward()
        except Preempted:
            braid.torch.settle()
        optimizer.step()
    check(optimizer, 2, 1)


def a_rank_that_repeats_a_committed_iteration_is_found():
    with mock.patch.object(_guard, "_SHARE", 1e-12):  # so that time alone brings no third comparison
        model = wrap(network(), "ddp")
        with pytest.raises(braid.DivergedError):
            for iteration in range(5):
                new_iteration()
                model.zero_grad()
                with contextlib.suppress(braid.AbortedError):
                    loss(model, iteration).backward()
                    if LAST and iteration == 2:
                        braid.torch.settle()
                    else:
                        torch.optim.SGD(model.parameters(), lr=0.1).step()


def settle_after_a_skipped_update_stops_nobody():
    """Nor does one rank's alone, after an update that no optimizer has made."""
    for kind in ("ddp", "hsdp"):
        model = wrap(network(), kind)
        for iteration in range(4):
            model.zero_grad()
            loss(model, iteration).backward()
            for parameter in model.parameters() if iteration % 2 else []:
                parameter.data.sub_(parameter.grad)
            if LAST or iteration % 2 == 0:
                braid.torch.settle()
            new_iteration()
        model.zero_grad()
        loss(model, 0).backward()
        model.zero_grad()
        braid.torch.settle()
        new_iteration()
        dist.barrier()


def reentrant_checkpoints_are_right():
    for kind in ("hsdp", "fsdp"):
        model = network()
        model.forward = lambda x: model[2](checkpoint(model[1], checkpoint(model[0], x.requires_grad_(), use_reentrant=True), use_reentrant=True))
        optimizer = torch.optim.SGD(wrap(model, kind).parameters(), lr=0.1)
        for iteration in range(2):
            optimizer.zero_grad()
            loss(model, iteration).backward()
            optimizer.step()
        check(optimizer, 2, 1)


def a_first_gather_may_be_by_hand():
    model = wrap(network(), "fsdp")
    model.unshard(async_op=True).wait()
    model.reshard()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    loss(model, 0).backward()
    optimizer.step()
    check(optimizer, 1, 1)


# The guard.


@contextlib.contextmanager
def comparing_always():
    with mock.patch.object(_guard, "_SHARE", 1e12):
        yield


def frozen_parameters_differ_only_by_their_forward_pass():
    def update(module, inputs):
        module.counted.data += RANK
        module.seldom.data += RANK * (next(passes) == 6)
        module.replaced.data = module.replaced + RANK

    model, passes = network(), itertools.count()
    model.counted, model.replaced, model.seldom, model.still = (nn.Parameter(torch.zeros(2), requires_grad=False) for _ in range(4))
    model.register_forward_pre_hook(update)
    with comparing_always():
        model = wrap(model, "ddp")
        for _ in range(4):
            loss(model, 0).backward()
            with torch.no_grad():
                loss(model, 0), loss(model, 0), loss(model, 0)
        model.module.still.data += LAST
        with pytest.raises(braid.DivergedError, match="still at north"):
            loss(model, 0).backward()


def embeddings_differ_only_in_the_rows_that_were_scaled():
    torch.manual_seed(0)
    with comparing_always():
        model = DistributedDataParallel(nn.Embedding(2 * WORLD + 2, 4, max_norm=0.1))
        for iteration in range(4):
            model.zero_grad()
            model(torch.tensor([RANK])).sum().backward()
            with torch.no_grad():
                model(torch.tensor([WORLD + 2 + RANK]))
            model.module.weight.grad[WORLD + 2 :] = 1  # as momentum would move them
            torch.optim.SGD(model.parameters(), lr=0.1).step()
            if RANK == 0:
                model.module(torch.tensor([WORLD]))
        model.module.weight.data[WORLD + 1, 0] += LAST
        with pytest.raises(braid.DivergedError, match="weight at north"):
            model(torch.tensor([RANK])).sum().backward()


def the_guard_is_back_after_an_uneven_join():
    for momentum in (0, 0.9):
        with comparing_always():
            model = wrap(network(), "ddp")
            optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=momentum)

            def train(iterations):
                for iteration in range(iterations):
                    optimizer.zero_grad()
                    loss(model, iteration).backward()
                    optimizer.step()

            for _ in range(2):
                with model.join():
                    train(RANK)
            with pytest.raises(braid.DivergedError, match="optimizers") if momentum else contextlib.nullcontext():
                train(3)


def a_pipeline_of_ddp_is_guarded():
    alone = [dist.new_group([rank]) for rank in range(WORLD)][RANK]
    model = DistributedDataParallel(network(), find_unused_parameters=True)  # or else PyTorch fails to reorder its buckets
    schedule = ScheduleGPipe(PipelineStage(model, 0, 1, torch.device("cpu"), group=alone), 2, loss_fn=nn.functional.mse_loss)
    with comparing_always():
        schedule.step(torch.ones(4, 4), target=torch.ones(4, 4))
    model.module[0].bias.data += LAST
    with pytest.raises(RuntimeError) as caught:
        schedule.step(torch.ones(4, 4), target=torch.ones(4, 4))
    assert isinstance(caught.value.__cause__ or caught.value, braid.DivergedError)


def saved(iteration):
    """A checkpoint, as it comes from a file."""
    path = Path(f"{STORE}-{RANK}.pt")
    with torch.random.fork_rng():
        torch.save(network(100 + iteration).state_dict(), path)
    return torch.load(path)


def through_dcp(model, iteration):
    folder = f"{STORE}-{RANK}-{iteration}"
    dcp.save({"model": saved(iteration)}, checkpoint_id=folder, no_dist=True)
    dcp.load({"model": model.state_dict()}, checkpoint_id=folder, no_dist=True)


def by_hand(model, iteration):
    for parameter, value in zip(model.parameters(), saved(iteration).values()):
        parameter.data.copy_(value)


def plainly(model, iteration):
    model.load_state_dict(saved(iteration))


def from_numpy(model, generator):
    """Not by load_state_dict(), whose source could as well be a checkpoint."""
    model[0].weight.data.copy_(torch.from_numpy(generator.random((4, 4))))


def mapped(model, iteration):
    """As safetensors reads."""
    path = f"{STORE}-{RANK}-{iteration}.npy"
    np.save(path, np.full((4, 4), iteration, np.float32))
    model[0].load_state_dict({"weight": torch.from_numpy(np.load(path, mmap_mode="c"))}, strict=False)


def start_from(*loads):
    """Each rank has a seed of its own."""
    model = network(RANK)
    for load in loads:
        load(model)
    torch.manual_seed(RANK)
    return DistributedDataParallel(model)


def an_older_checkpoint_is_found_before_the_broadcast():
    def cast(model, iteration):
        model.load_state_dict({name: value.double() for name, value in saved(iteration).items()})

    for load in (plainly, through_dcp, cast, mapped, lambda model, iteration: model.load_state_dict(saved(iteration), assign=True)):
        start_from(lambda model: load(model, 1))
        with pytest.raises(braid.DivergedError, match="0.weight at north"):
            start_from(lambda model: load(model, 1 - LAST))
        with pytest.raises(braid.DivergedError, match="0.weight at west, north"):
            start_from(lambda model: load(model, RANK))
    with pytest.raises(braid.DivergedError, match="0.weight at north"):
        start_from(lambda model: by_hand(model, 1 - LAST))
    for without in (0, WORLD - 1):
        with pytest.raises(braid.DivergedError):
            start_from(lambda model: RANK == without or plainly(model, 1))


def copies_by_hand_are_compared_with_that_of_rank_0():
    def start_afresh(*loads):
        with mock.patch.dict(_read._samples, clear=True):
            start_from(*loads)

    for iteration in (RANK, RANK == 0):
        with pytest.raises(braid.DivergedError, match="0.weight at west, north"):
            start_afresh(lambda model: by_hand(model, iteration))
    for later in (lambda model: RANK or by_hand(model, 1), lambda model: saved(1) if RANK else by_hand(model, 1)):
        with pytest.raises(braid.DivergedError, match="0.weight at west, north"):
            start_afresh(lambda model: by_hand(model, 0), later)
    with pytest.raises(braid.DivergedError, match="0.weight at west, north"):
        start_afresh(lambda model: plainly(model, 0), lambda model: RANK or plainly(model, 1))


def what_the_broadcast_is_for_still_works():
    def overlay(model, duplicate):
        model.load_state_dict(duplicate(model.state_dict()) | {"0.weight": saved(0)["0.weight"]})

    def at_first_rank(model):
        return RANK or plainly(model, 1)

    start_from(lambda model: overlay(model, dict))
    start_from(lambda model: overlay(model, copy.deepcopy))
    start_from(lambda model: model.load_state_dict(network(RANK + 10).state_dict()))
    start_from(lambda model: model[1].load_state_dict(copy.deepcopy(model[0].state_dict())))
    start_from(lambda model: plainly(model, 0), lambda model: LAST and plainly(model, 0))
    start_from(lambda model: setattr(model[0], "named_parameters", lambda prefix="", recurse=True: iter(())), lambda model: plainly(model, 0))
    start_from(at_first_rank)
    start_from(lambda model: from_numpy(model, np.random.default_rng(RANK)))
    start_from(lambda model: (torch.manual_seed(0), np.random.seed(RANK), from_numpy(model, np.random)))
    start_from(lambda model: (torch.manual_seed(0), np.random.seed(RANK), np.random.random(312 - 16), from_numpy(model, np.random)))
    np.random.seed(0)
    start_from(lambda model: plainly(model, 0), lambda model: model[2].weight.data.add_(RANK))


def a_checkpoint_that_is_copied_by_hand_is_found():
    """With two ranks at each site."""
    start_from()
    start_from(lambda model: RANK > 1 or by_hand(model, 1))
    start_from(lambda model: (torch.manual_seed(0), from_numpy(model, np.random.default_rng())))
    DistributedDataParallel(network(RANK // 2))
    torch.manual_seed(0)
    unread = nn.Linear(3, 5)
    unread.bias.data += RANK // 2  # as from each site's own data
    DistributedDataParallel(unread)
    with pytest.raises(braid.DivergedError, match="0.weight at north"):
        start_from(lambda model: by_hand(model, RANK < 4))
    dist.monitored_barrier(braid.torch.site_group())


def only_the_caller_launches_nccl():
    """With two ranks at each site, whose Gloo groups stand in for NCCL's."""
    native_group, of_nccl = _compat.groups.native_group, []

    def recorded(store, rank, size, timeout, nccl, nccl_options=None):
        group = native_group(store, rank, size, timeout, False)
        of_nccl.extend([group] * nccl)
        return group

    with mock.patch.object(_site, "_uses_nccl", lambda: True), mock.patch.object(_compat.groups, "native_group", recorded):
        with mock.patch.dict(os.environ, BRAID_SITE_BACKEND="nccl"):
            sync, own = dist.new_group().sync, braid.torch.site_group()
    sync.all_reduce(total := ones()).wait()
    assert total == WORLD and of_nccl == [own]


def a_closed_sync_leaves_no_threads():
    """With two ranks at each site. An elastic run makes one in the same way."""
    site, closed, threads = braid.torch.site_group(), [], []
    for number in range(6):
        closed.append(braid.torch.Sync(braid.join(f"{Path(STORE).parent.name}-{number}"), site))
        closed[-1].all_reduce(total := ones()).wait()
        assert total == WORLD
        closed[-1].close()
        threads.append(sum("gloo" in name for name in thread_names()))
    assert threads[-1] < threads[0] + 6, threads


def thread_names():
    for task in Path("/proc/self/task").iterdir():
        with contextlib.suppress(OSError):
            yield (task / "comm").read_text()


# Futures.


def ones():
    return torch.ones(1)


def with_the_last_rank_held_back(start):
    """The first rank must get through start() before the last rank begins it."""
    if LAST:
        dist.recv(ones(), 0)
    started = start()
    if RANK == 0:
        dist.send(ones(), WORLD - 1)
    return started


def callbacks_keep_their_place_among_the_calls():
    first, second, third, fourth = (torch.tensor([10.0**i]) for i in range(4))
    ran = threading.Event()

    def start():
        chained = dist.all_reduce(first, async_op=True).get_future().then(lambda done: (dist.all_reduce(second), done.value()[0].item()))
        chained.add_done_callback(lambda done: ran.set())
        works = [dist.all_reduce(third, async_op=True)]
        braid.torch.begin()
        works += [dist.all_reduce(fourth, async_op=True), dist.barrier(async_op=True), braid.torch.commit(async_op=True)]
        return chained, works

    chained, works = with_the_last_rank_held_back(start)
    ran.wait()
    assert all(work.wait() for work in works) and chained.wait()[1] == WORLD
    assert [first, second, third, fourth] == [WORLD * 10**i for i in range(4)]


def a_failure_reaches_whoever_polls_or_chains():
    def poll(future):
        while not future.done():
            threading.Event().wait(0.002)

    for nth, end in [(1, poll), (1, torch.futures.Future.wait), (2, poll)]:
        new_iteration()
        later = ones()
        with at_vote(nth, abort, LAST), losing(STORE):
            future = with_the_last_rank_held_back(lambda: dist.all_reduce(ones(), async_op=True).get_future())
            if nth == 2:
                future = future.then(lambda done: dist.all_reduce(ones()))
                dist.all_reduce(later, async_op=True)
            end(future)
        assert later == 1, "a call after one that failed is not taken"
        dist.all_reduce(later)


def a_callback_may_wait_and_use_another_group():
    group, total = dist.new_group(), ones()
    model = DistributedDataParallel(network(), process_group=group)

    def callback(done):
        torch.futures.wait_all([dist.all_reduce(total, async_op=True).get_future()])
        dist.all_reduce(total, group=group)

    def start():
        work = dist.all_reduce(ones(), async_op=True)
        assert RANK == 0 or work.wait()
        return torch.futures.collect_all([work.get_future()]).then(callback)

    with_the_last_rank_held_back(start).wait()
    assert total == WORLD**2 and model


def a_callback_keeps_to_its_thread_and_its_turn():
    group, model, first, second = dist.new_group(), wrap(network(), "ddp"), ones(), 100 * ones()

    def start():
        chained = dist.all_reduce(ones(), async_op=True).get_future().then(lambda done: dist.all_reduce(first, group=group))
        assert not LAST or chained.wait() is None
        return chained, dist.all_reduce(second, group=group, async_op=True)

    for started in with_the_last_rank_held_back(start):
        started.wait()
    assert (first, second) == (WORLD, 100 * WORLD) and model
    before = braid.torch.settle()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: dist.all_reduce(ones(), async_op=True).get_future().then(lambda done: dist.barrier()).wait()).result()
    assert braid.torch.settle() == before, "another thread's callback has that thread's steps"
    new_iteration()
    own = torch.futures.Future()
    both = torch.futures.collect_all([dist.all_reduce(ones(), async_op=True).get_future(), own])
    plain, calling = both.then(lambda done: 1), both.then(lambda done: dist.barrier())
    dist.barrier()
    own.set_result(None)
    assert plain.wait() == 1
    with pytest.raises(braid.BraidError, match="no place among"):
        calling.wait()


def a_callbacks_message_is_not_overtaken_in_silence():
    def start():
        return dist.all_reduce(ones(), async_op=True).get_future().then(lambda done: RANK or dist.send(ones(), WORLD - 1))

    with pytest.raises(braid.BraidError, match="overtaken") if RANK == 0 else contextlib.nullcontext():
        with_the_last_rank_held_back(start).wait()


def a_callback_hears_of_a_failure():
    for add in ("then", "add_done_callback"):
        total, ran = ones(), threading.Event()

        def callback(done):
            ran.set()
            done.value()[0].div_(WORLD)

        def start():
            future = dist.all_reduce(total, async_op=True).get_future()
            if RANK == 0:
                getattr(future, add)(callback)
            return future

        with at_vote(1, abort, LAST), losing(STORE):
            with_the_last_rank_held_back(start).wait()
        assert total == 1 and ran.is_set() == (RANK == 0)


def futures_can_be_collected_or_polled_in_a_pass():
    def poll(futures):
        while not all(future.done() for future in futures):
            pass

    for wait in (torch.futures.wait_all, poll, lambda futures: torch.futures.collect_all(futures).then(lambda done: 0).wait()):

        def hook(gradient):
            totals = [gradient.clone(), gradient.clone()]
            wait([dist.all_reduce(total, async_op=True).get_future() for total in totals])
            return sum(totals)

        weight = ones().requires_grad_()
        weight.register_hook(hook)
        (weight * 1).backward()
        assert weight.grad == 2 * WORLD


warnings.simplefilter("ignore")
init_at_site(STORE)
meshes = {"hsdp": init_device_mesh("cpu", (WORLD, 1), mesh_dim_names=("copies", "shards")), "fsdp": init_device_mesh("cpu", (WORLD,))}
for case in CASES.split(","):
    globals()[case]()
    forget_iterations()
dist.barrier()
dist.destroy_process_group()
