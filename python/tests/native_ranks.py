"""What each rank of test_native.py runs: native_ranks.py CASES DEVICE STORE RANK WORLD."""

import contextlib
import itertools
import json
import os
import random
import sys
import threading
import time
import warnings
from pathlib import Path
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from faults import abort, abort_at_call, at_vote, doubt, forget_iterations, new_world
from launch import init_at_site
from signals import Signalled, signal_at_line
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch
from braid import _undo
from braid.torch._data import _collectives, _native, _site, _tree

CASES, DEVICE, STORE, RANK, WORLD = *sys.argv[1:4], int(sys.argv[4]), int(sys.argv[5])
SITE_SIZE = int(os.environ["SITE_SIZE"])
TOTAL = WORLD * (WORLD + 1) // 2  # of RANK + 1
WIDTH, LAYERS = 64, 4

launches = []
delays = random.Random(RANK)


def record(kind):
    launch = getattr(_native.Team, kind)

    def recorded(team, tensor, *more):
        launches.append((kind, team.size, tensor.numel(), threading.current_thread().name))
        return launch(team, tensor, *more)

    setattr(_native.Team, kind, recorded)


def dawdle(*unused):
    time.sleep(delays.choice([0, 0, 0, 0.002, 0.02]))


@contextlib.contextmanager
def expect_launches(any_at_all=True):
    before = len(launches)
    yield
    assert (len(launches) > before) == any_at_all


def network():
    torch.manual_seed(0)
    return nn.Sequential(*(nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh()) for _ in range(LAYERS))).to(DEVICE)


def loss(model, batch, rank=RANK):
    rows = torch.randn(3, WIDTH, generator=torch.Generator().manual_seed(100 * batch + rank))
    return model(rows.to(DEVICE)).square().mean()


def wrapped(kind, group=None):
    """Each rank's backward pass has delays of its own."""
    model = network()
    for layer in model:
        layer.register_forward_hook(lambda module, inputs, output: output.register_hook(dawdle) and None)
    if kind == "hsdp":
        for module in (*model, model):
            fully_shard(module, mesh=mesh)
        braid.torch.hsdp(model)
        return model
    model = DistributedDataParallel(model, bucket_cap_mb=0.01, gradient_as_bucket_view=kind == "views", process_group=group)
    if kind == "hook":
        model.register_comm_hook(group, default_hooks.allreduce_hook)
    return model


def check(model, batches):
    alone = network()
    for batch, rank in itertools.product(batches, range(WORLD)):
        (loss(alone, batch, rank) / WORLD).backward()
    for got, want in zip(model.parameters(), alone.parameters(), strict=True):
        if hasattr(got, "to_local"):
            torch.testing.assert_close(got.grad.to_local(), want.grad.chunk(2)[RANK % 2])
        else:
            torch.testing.assert_close(got.grad, want.grad)


def in_doubt(draw):
    return at_vote(1, doubt, draw.randrange(WORLD) == RANK)


@contextlib.contextmanager
def losing():
    """The site's ranks may have launched different numbers by then. A neighbour that has left may be heard of first."""
    global mesh
    before = len(launches)
    with pytest.raises(RuntimeError):
        yield
        dist.barrier()
    with pytest.raises(RuntimeError):
        dist.barrier()
    del launches[before:]
    new_world(STORE)
    mesh = new_mesh()


def new_mesh():
    return init_device_mesh(DEVICE, (WORLD // 2, 2), mesh_dim_names=("copies", "shards"))


def gradients_are_right_under_doubts_and_delays():
    draw = random.Random(0)
    for kind in ("copies", "views", "hook", "hsdp"):
        model = wrapped(kind)
        for batches in [[0], [1, 2], [3], [4], [5, 6]]:
            model.zero_grad()
            with expect_launches(kind != "hsdp" or SITE_SIZE > 2), in_doubt(draw):
                for batch in batches:
                    loss(model, batch).backward()
            check(model, batches)
        here = draw.randrange(WORLD) == RANK
        with losing(), abort_at_call(draw.randint(1, 4), here):
            loss(model, 7).backward()


def a_step_may_hold_two_passes_and_calls_on_their_gradients():
    for kind in ("views", "hsdp"):
        model = wrapped(kind)
        loss(model, 0).backward()
        model.zero_grad()
        braid.torch.begin()
        for batch in (0, 1):
            loss(model, batch).backward()
        check(model, [0, 1])
        dist.all_reduce(count := torch.ones(1, device=DEVICE))
        braid.torch.commit()
        assert count == WORLD
        check(model, [0, 1])


def two_groups_share_a_pass():
    models = wrapped("views"), wrapped("copies", dist.new_group()), wrapped("hsdp")
    draw = random.Random(1)
    for batch in range(4):
        for model in models:
            model.zero_grad()
        with in_doubt(draw):
            sum(loss(model, batch) for model in models).backward()
        for model in models:
            check(model, [batch])


def ranks_may_poll_their_own_calls_in_a_pass():
    model, works = wrapped("views"), []

    def call(gradient):
        works.append(dist.all_reduce(torch.ones(4, device=DEVICE), async_op=True))
        if RANK == 0:
            works[-1].wait()
        if RANK == 1:
            works[-1].is_completed()

    model.module[1].register_forward_hook(lambda module, inputs, output: output.register_hook(call) and None)
    for batch in range(3):
        model.zero_grad()
        loss(model, batch).backward()
        check(model, [batch])
        assert (works[-1].result()[0] == WORLD).all()


def a_call_in_a_pass_reads_what_a_bucket_brings():
    model, sums = wrapped("views"), []

    def call(gradient):
        sums.append(torch.empty(WORLD, WIDTH, device=DEVICE))
        dist.all_gather_into_tensor(sums[-1], model.module[-1][0].bias.grad[None], async_op=True)

    for batch in range(3):
        model.zero_grad()
        loss(model, batch).backward()
        if batch == 1:  # the buckets have their order
            model.module[0].register_forward_hook(lambda module, inputs, output: output.register_hook(call) and None)
    check(model, [2])
    assert (sums[0] == model.module[-1][0].bias.grad).all()


def mine(*shape, dtype=torch.float32):
    return torch.full(shape, RANK + 1, dtype=dtype, device=DEVICE)


def a_blocking_call_writes_only_what_has_committed():
    with mock.patch.object(_collectives, "_PART_BYTES", 400):
        for tensor, here in zip([mine(1), mine(7), mine(333), mine(30, 11).t()], (RANK == 0, RANK == WORLD - 1) * 2):
            with losing(), at_vote(1, abort, here):
                dist.all_reduce(tensor)
            assert (tensor == RANK + 1).all()
            with expect_launches():
                dist.all_reduce(tensor)
            assert (tensor == TOTAL).all()


def a_neighbour_may_make_the_call_asynchronous():
    with expect_launches(False):
        work = dist.all_reduce(tensor := mine(9), async_op=RANK % 2 == 0)
        assert (work is None or work.wait()) and (tensor == TOTAL).all()


def neighbours_that_differ_launch_nothing():
    with losing(), expect_launches(False):
        with pytest.raises(braid.JobLostError):
            dist.all_reduce(mine(8 + RANK % 2))
    dist.all_reduce(tensor := mine(8))
    assert (tensor == TOTAL).all()


def sums_are_rounded_once_and_averages_are_finite():
    with expect_launches():
        for dtype in (torch.float16, torch.bfloat16, torch.float32, torch.float64):
            largest = torch.finfo(dtype).max
            values = torch.tensor([largest, -largest, torch.inf, 3], dtype=dtype, device=DEVICE)
            dist.all_reduce(averages := values.clone(), dist.ReduceOp.AVG)
            torch.testing.assert_close(averages, values)
        # In 16 bits, 256 + 1 is 256.
        terms = torch.tensor([256, 1, 1, 2] if SITE_SIZE == 4 else [0] * 4, dtype=torch.bfloat16, device=DEVICE)
        dist.all_reduce(total := terms.roll(RANK))
        assert (total == 260).all()


def a_signal_may_come_at_any_line():
    """At one rank, whose neighbours have launched what it has not."""
    signals = 0
    for number, line in enumerate(range(1, 400, 9)):
        tensor, before = mine(5), braid.torch.settle()
        braid.torch.iteration(number)
        try:
            with signal_at_line(line) if number % WORLD == RANK else contextlib.nullcontext():
                dist.all_reduce(tensor)
        except Signalled:
            signals += 1
            has_committed = braid.torch.settle() > before
            dist.group.WORLD.sync.position.iteration = ""  # so that it may make the call, if it had not begun to
            braid.torch.iteration(number)
            if not has_committed:
                dist.all_reduce(tensor)
        assert (tensor == TOTAL).all()
    assert signals > 1


def spy(owner, name):
    return mock.patch.object(owner, name, autospec=True, side_effect=getattr(owner, name))


def only_a_shard_leaves_the_device():
    shard = sum(parameter.nbytes for parameter in network().parameters()) // SITE_SIZE
    checks = 500  # bytes of the guard's calls, and the pass's
    for kind in ("copies", "hsdp"):
        model = wrapped(kind)
        for batch in range(3):
            model.zero_grad()
            value = loss(model, batch)
            with spy(braid.Step, "launch") as launch, spy(_undo.Undo, "claim") as claim:
                with spy(_site.Channel, "all_gather") as gather:
                    value.backward()
            assert 2 * shard <= sum(call.args[2] + call.args[3] for call in launch.call_args_list) <= 2 * shard + checks
            assert sum(call.args[1].nbytes for call in claim.call_args_list) <= checks
            assert sum(sum(call.args[2]) for call in gather.call_args_list if call.args[0].size > 1) <= checks


def main():
    global mesh
    warnings.simplefilter("ignore")
    if DEVICE == "cuda":
        torch.cuda.set_device(0)
    _tree.LARGEST_MESH = _tree._CHILDREN = 2  # so that four ranks are a large site
    record("reduce_scatter")
    record("all_gather")
    init_at_site(STORE)
    mesh = new_mesh()
    for case in CASES.split(","):
        globals()[case]()
        forget_iterations()
    Path(f"{STORE}.{os.environ['BRAID_SITE']}.{RANK}").write_text(json.dumps(launches))
    dist.barrier()
    dist.destroy_process_group()


main()
