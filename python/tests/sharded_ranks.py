"""What each rank of test_sharded.py runs: sharded_ranks.py CASES SHARDS STORE RANK WORLD."""

import itertools
import sys
import warnings

import pytest
import torch
import torch.distributed as dist
from faults import abort, abort_at_call, at_vote, forget_iterations, losing, new_iteration
from launch import init_at_site
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.pipelining import PipelineStage, ScheduleGPipe

import braid
import braid.torch

CASES, SHARDS, STORE, RANK, WORLD = sys.argv[1], int(sys.argv[2]), sys.argv[3], int(sys.argv[4]), int(sys.argv[5])
LAST = RANK == WORLD - 1
HOLDS = ("set_requires_gradient_sync", "set_requires_all_reduce")


class Tap(nn.Module):
    """Calls its actions as the passes go by."""

    on_forward = on_backward = None

    def forward(self, x):
        if self.on_forward:
            self.on_forward()
        x.register_hook(lambda gradient: self.on_backward and self.on_backward() and None)
        return x


def new_network():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4), Tap(), nn.Linear(4, 4), nn.Linear(4, 1))


def sharded(network, on=None, **options):
    """Every Linear but the last is a unit of its own."""
    for layer in [layer for layer in network if isinstance(layer, nn.Linear)][:-1]:
        fully_shard(layer, mesh=on or mesh, **options)
    return fully_shard(network, mesh=on or mesh, **options)


def with_hsdp(**options):
    model = sharded(new_network(), **options)
    braid.torch.hsdp(model)
    return model, torch.optim.SGD(model.parameters(), lr=0)


def loss(model, batch, rank=RANK):
    return model(torch.randn(3, 4, generator=torch.Generator().manual_seed(100 * batch + rank))).float().square().mean()


def check(optimizer, batches, tolerance=1e-5):
    alone = new_network()
    for batch, rank in itertools.product(batches, range(WORLD)):
        (loss(alone, batch, rank) / WORLD).backward()
    for got, want in zip(optimizer.param_groups[0]["params"], alone.parameters(), strict=True):
        torch.testing.assert_close(got.grad.full_tensor(), want.grad, atol=tolerance, rtol=tolerance)
    optimizer.step()


def accumulate(model, switch, batches, last=2):
    for batch in batches:
        getattr(model, switch)(batch == last)
        loss(model, batch).backward()


def held_passes_are_kept_if_nothing_has_cleared_them():
    """Gradients that a pass has made are views of one tensor, and scaling one is no zero_grad()."""
    for switch, scales in itertools.product(HOLDS, (False, True)):
        model, optimizer = with_hsdp()
        loss(model, 0).backward()
        optimizer.zero_grad(set_to_none=False)
        accumulate(model, switch, [0, 1])
        for parameter in model.parameters() if scales else []:
            parameter.grad.mul_(0.5)
        accumulate(model, switch, [2])
        check(optimizer, [0, 1, 2])


def an_optimizer_finds_no_gradient_while_they_are_held():
    model, optimizer = with_hsdp()
    for batch in range(3):
        optimizer.zero_grad()
        accumulate(model, HOLDS[0], [batch])
        optimizer.step()
        assert (model[0].weight.grad is None) == (batch < 2)
    check(optimizer, [0, 1, 2])


def settle_alone_stops_nobody():
    model, optimizer = with_hsdp()
    for _ in range(3):
        optimizer.zero_grad()
        for batch in (0, 2):
            new_iteration()
            accumulate(model, HOLDS[0], [batch])
            if batch == 2:
                check(optimizer, [0, 2])
            if LAST:
                braid.torch.settle()


def the_models_zero_grad_reaches_a_gathered_unit_though_nothing_has_failed():
    """As when every rank has caught a signal after the second forward pass."""
    for set_to_none in (True, False):
        model, optimizer = with_hsdp()
        loss(model, 0).backward()
        loss(model, 1)
        model.zero_grad(set_to_none)
        for batch in (0, 1):
            loss(model, batch).backward()
        check(optimizer, [0, 1])


def a_loss_may_use_a_parameter_that_the_pass_does_not():
    for switch, factor in itertools.product(HOLDS, (0.0, 1.0)):
        network = new_network()
        network.spare = nn.Parameter(torch.ones(1))
        model = sharded(network)
        braid.torch.hsdp(model)
        for last in (False, True, True):
            getattr(model, switch)(last)
            (loss(model, 0) + factor * model.spare.sum()).backward()
        assert model.spare.grad.full_tensor() == pytest.approx(3 * factor)


def two_roots_are_one_step():
    whole = new_network()
    model = nn.Sequential(sharded(whole[:2]), sharded(whole[2:]))
    sync, optimizer = braid.torch.hsdp(model), torch.optim.SGD(model.parameters(), lr=0)
    before = sync.job.commits
    loss(model, 0).backward()
    assert sync.job.commits == before + 1
    optimizer.zero_grad(set_to_none=False)
    loss(model, 1).backward()
    check(optimizer, [1])


def an_all_reduce_hook_is_refused():
    for shards in (SHARDS, 1):
        model = fully_shard(new_network(), mesh=new_mesh(shards))
        braid.torch.hsdp(model)
        model.set_all_reduce_hook(lambda gradient: gradient.clamp_(-1, 1))
        with pytest.raises(ValueError, match="set_all_reduce_hook"):
            loss(model, 0).backward()


def shards_across_sites_are_right_or_lose_the_job():
    """With an abort in the forward pass, and in the backward."""
    for nth in (1, 6):
        model = sharded(new_network(), init_device_mesh("cpu", (WORLD,)))
        model.set_reshard_after_backward(nth % 2 == 0)
        optimizer = torch.optim.SGD(model.parameters(), lr=0)
        accumulate(model, HOLDS[0], [0, 2])
        check(optimizer, [0, 2])
        with abort_at_call(nth, LAST), losing(STORE):
            accumulate(model, HOLDS[0], [0, 2])


def pipeline(seed, adapted=True):
    """Two stages inside each site. Returns what takes one iteration."""
    staged = init_device_mesh("cpu", (WORLD // 2, 1, 2), mesh_dim_names=("copies", "shards", "stages"))
    number = staged["stages"].get_local_rank()
    torch.manual_seed(seed)
    model = fully_shard(nn.Linear(8, 8), mesh=staged["copies", "shards"])
    if adapted:
        braid.torch.hsdp(model)
    stage = PipelineStage(model, number, 2, torch.device("cpu"), group=staged["stages"].get_group())
    schedule = ScheduleGPipe(stage, 2, loss_fn=nn.functional.mse_loss)
    return lambda: schedule.step(torch.ones(4, 8)) if number == 0 else schedule.step(target=torch.ones(4, 8))


def pipelines_are_guarded():
    with pytest.raises(braid.DivergedError, match="weight at north"):
        pipeline(seed=RANK >= WORLD - 2)()
    with pytest.warns(UserWarning, match="cannot overlap"):
        pipeline(seed=0, adapted=False)()
    iteration = pipeline(seed=0)
    for _ in range(3):
        iteration()
    with at_vote(1, abort, RANK >= WORLD - 2), losing(STORE):
        iteration()


def new_mesh(shards=SHARDS):
    return init_device_mesh("cpu", (WORLD // shards, shards), mesh_dim_names=("copies", "shards"))


warnings.simplefilter("ignore", FutureWarning)
init_at_site(STORE)
mesh = new_mesh()  # for the cases before any that loses its world
for case in CASES.split(","):
    globals()[case]()
    forget_iterations()
dist.barrier()
dist.destroy_process_group()
