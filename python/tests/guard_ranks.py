"""What each rank of test_guard.py runs: guard_ranks.py CASES STORE RANK WORLD. Each site has two ranks."""

import contextlib
import os
import sys
import time
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from launch import init_at_site
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import post_localSGD_hook
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch

CASES, STORE, RANK, WORLD = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
SITE = os.environ["BRAID_SITE"]


def new_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Linear(4, 4))


def sharded(model):
    return fully_shard(model, mesh=init_device_mesh("cpu", (dist.get_world_size() // 2, 2), mesh_dim_names=("sites", "shards")))


def with_hsdp(model):
    braid.torch.hsdp(sharded(model))
    return model


def backward(model):
    model.zero_grad()
    model(torch.randn(3, 4) + RANK).square().sum().backward()


@torch.no_grad()
def nudge(parameter):
    """Change the last bit of one element."""
    local = parameter.to_local() if hasattr(parameter, "to_local") else parameter
    local.view(torch.int32).view(-1)[0] ^= 1


@contextlib.contextmanager
def stopped_for(tensor, site):
    with pytest.raises(braid.DivergedError, match=f"{tensor} at {site}") as caught:
        yield
    assert caught.value.tensor.endswith(tensor) and caught.value.site == site


def a_different_start_stops_all():
    for wrap in (with_hsdp, lambda model: DistributedDataParallel(model, init_sync=False)):
        network = new_model()
        if SITE == "west":
            nudge(network[2].weight)
        model = wrap(network)
        with stopped_for("2.weight", "west"):
            backward(model)


def one_rank_that_drifts_stops_all():
    for wrap in (with_hsdp, DistributedDataParallel):
        network = new_model()
        model = wrap(network)
        with stopped_for("0.bias", "north"):
            for iteration in range(100_000):
                backward(model)
                time.sleep(0.1)  # the longer an iteration, the sooner a comparison is due
                if iteration == 3 and RANK == WORLD - 1:
                    nudge(network[0].bias)
        assert iteration > 3


def what_pytorch_lets_differ_may():
    network = new_model()
    DistributedDataParallel._set_params_and_buffers_to_ignore_for_model(network, ["0.bias"])
    network[0].bias.data += RANK
    backward(DistributedDataParallel(network))

    model = DistributedDataParallel(new_model())
    state = post_localSGD_hook.PostLocalSGDState(None, dist.new_subgroups(2)[0], start_localSGD_iter=0)
    model.register_comm_hook(state, post_localSGD_hook.post_localSGD_hook)
    for _ in range(3):
        backward(model)
        torch.optim.SGD(model.parameters(), lr=0.01).step()


def new_elastic(case, model, min_sites=2, timeout=100, **state):
    os.environ["BRAID_JOB"] = f"{Path(STORE).parent.name}-{case}"
    return braid.torch.Elastic(min_sites, {"timeout": timeout}, model=model, **state)


def an_elastic_site_that_applies_its_own_way_stops_all():
    for case, wrap in enumerate([sharded, lambda model: DistributedDataParallel(model, find_unused_parameters=True)]):
        model = wrap(new_model())
        optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.5)
        with stopped_for("optimizer.param_groups.0.lr", "east"):
            for attempt in new_elastic(f"own-{case}", model, optimizer=optimizer).attempts(5):
                with attempt:
                    backward(model)
                if attempt.committed:
                    optimizer.step()
                    optimizer.param_groups[0]["lr"] *= 2 if SITE == "east" else 1


def a_site_that_returns_different_stops_all():
    """West's loop changes a weight once it has been loaded. No comparison is due but the one for its return."""

    def train(returned):
        model = DistributedDataParallel(new_model(), find_unused_parameters=True)
        elastic = new_elastic("return", model)
        for attempt in elastic.attempts():
            if attempt.iteration == 3 and not returned:
                elastic._guard.wait = 10**9
            if SITE == "west" and attempt.iteration == 5 and not returned:
                elastic.close()
                return train(returned=True)
            if returned:
                model.module[2].bias.data.fill_(7)
            with attempt:
                backward(model)

    with stopped_for("model.module.2.bias", "west"):
        train(returned=False)


def elastic_sites_that_cannot_agree_say_so():
    """FSDP2 sends nothing for a layer that its site has skipped."""
    layers = nn.ModuleList(sharded(nn.Linear(4, 4)) for _ in range(2))
    with pytest.raises(braid.BraidError, match="aborted 10 times"):
        for attempt in new_elastic("skip", layers).attempts(5):
            with attempt:
                sum(layer(torch.ones(4)).sum() for layer in layers[: 1 + (SITE != "north")]).backward()


def too_few_sites_end_the_loop_at_its_timeout():
    model = DistributedDataParallel(new_model(), find_unused_parameters=True)
    elastic = new_elastic("few", model, min_sites=3)
    with contextlib.nullcontext() if SITE == "north" else pytest.raises(braid.BraidError):
        for attempt in elastic.attempts(2 if SITE == "north" else 5):
            elastic._job.timeout = 100 if attempt.iteration < 2 else 4
            with attempt:
                backward(model)
    assert elastic.iteration == 2
    elastic.close()


def a_site_that_stays_cut_off_ends_its_loop():
    model = DistributedDataParallel(new_model(), find_unused_parameters=True)
    elastic = new_elastic("cut", model)
    with pytest.raises(braid.InDoubtError) if SITE == "north" else contextlib.nullcontext():
        for attempt in elastic.attempts(5):
            if attempt.iteration == 2:
                Path(STORE).with_name(f"ready-{RANK}").touch()
                while not Path(STORE).with_name("cut").exists():
                    time.sleep(0.05)
                elastic._job.timeout = 2 if SITE == "north" else 100
            with attempt:
                backward(model)


def an_iteration_has_one_sum():
    for passes in (0, 2):
        model = DistributedDataParallel(new_model(), find_unused_parameters=True)
        with pytest.raises(braid.BraidError, match="each iteration must run one backward pass"):
            for _ in new_elastic(f"passes-{passes}", model).iterations(5):
                for _ in range(passes):
                    backward(model)


FIXED = [a_different_start_stops_all, one_rank_that_drifts_stops_all, what_pytorch_lets_differ_may]
ELASTIC = [
    an_elastic_site_that_applies_its_own_way_stops_all,
    a_site_that_returns_different_stops_all,
    elastic_sites_that_cannot_agree_say_so,
    too_few_sites_end_the_loop_at_its_timeout,
    an_iteration_has_one_sum,
    a_site_that_stays_cut_off_ends_its_loop,
]
init_at_site(STORE, "braid" if CASES == "fixed" else "gloo")
for case in FIXED if CASES == "fixed" else ELASTIC:
    case()
dist.destroy_process_group()
