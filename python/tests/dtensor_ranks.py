"""dtensor_ranks.py STORE RANK WORLD: every call refuses a DTensor, and the error's advice gives the right sum."""

import sys

import pytest
import torch
import torch.distributed as dist
from launch import init_at_site
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import Replicate, Shard, distribute_tensor

import braid.torch  # noqa: F401

init_at_site(sys.argv[1])
rank, size = dist.get_rank(), dist.get_world_size()
mesh = init_device_mesh("cpu", (size // 2, 2), mesh_dim_names=("sites", "shards"))
values = torch.arange(15.0).view(5, 3)
CALLS = [
    dist.all_reduce,
    lambda t: dist.broadcast(t, 0),
    lambda t: dist.reduce(t, 0),
    lambda t: dist.all_gather([t] * size, t),
    lambda t: dist.send(t, (rank + 2) % size),
    lambda t: dist.recv(t, (rank + 2) % size),
]
for placement in Shard(0), Shard(1), Replicate():
    t = distribute_tensor(values + rank // 2, mesh["shards"], [placement])
    for call in CALLS:
        with pytest.raises(TypeError, match=r"pass its full_tensor\(\)"):
            call(t)
    dist.all_reduce(whole := t.full_tensor(), dist.ReduceOp.AVG)
    t.copy_(distribute_tensor(whole, t.device_mesh, t.placements))
    torch.testing.assert_close(t.full_tensor(), values + (size // 2 - 1) / 2)
dist.barrier()
dist.destroy_process_group()
