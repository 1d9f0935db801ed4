"""What each rank of test_forecast.py runs: forecast_ranks.py STORE RANK WORLD."""

import contextlib
import sys
from types import SimpleNamespace
from unittest import mock

import torch
import torch.distributed as dist
from launch import init_at_site
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch

STORE, WORLD = sys.argv[1], int(sys.argv[3])


def wrapped(kind, width):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(width, width), nn.Linear(width, width))
    if kind == "ddp":
        return DistributedDataParallel(model)
    mesh = init_device_mesh("cpu", (WORLD, 1), mesh_dim_names=("copies", "shards"))
    for module in (*model, model):
        fully_shard(module, mesh=mesh)
    braid.torch.hsdp(model)
    return model


def notices(kind, width):
    """Those of two iterations of three passes each, by a clock on which a forward pass takes 1 s, and a backward pass 2."""
    model, now = wrapped(kind, width), [0]
    with (
        mock.patch.object(braid.Job, "expect", autospec=True, side_effect=braid.Job.expect) as expect,
        mock.patch("braid.torch._models._forecast.time", SimpleNamespace(monotonic=lambda: now[0])),
    ):
        for reduces in 2 * [False, False, True]:
            if kind == "hsdp":
                model.set_requires_gradient_sync(reduces)
            with model.no_sync() if kind == "ddp" and not reduces else contextlib.nullcontext():
                loss = model(torch.ones(1, width)).sum()
                now[0] += 1
                loss.backward()
                now[0] += 2
            if reduces:
                model.zero_grad()
                with torch.no_grad():
                    model(torch.ones(1, width))
    return [sum(call.args[1:]) for call in expect.call_args_list]


init_at_site(STORE)
for kind in ("ddp", "hsdp"):
    assert (told := notices(kind, 400)) == [0, 7, 4, 1, 0], (kind, told)
    assert not notices(kind, 4)
dist.destroy_process_group()
