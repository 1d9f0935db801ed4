"""One rank's part in training a transformer with FSDP2 inside each site and Braid between them.

It takes RANK, WORLD_SIZE, MASTER_ADDR and MASTER_PORT from the environment, as torchrun sets them.
hsdp_in_lab.py starts it across a lab's sites. The lines marked "Braid" are all that differ from Gloo or NCCL.
"""

import argparse
import json
import os
import time

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from transformer import Transformer, batches, digest, new_optimizer

import braid.torch  # Braid


class Stopwatch:
    """Where an iteration's time goes."""

    def __init__(self, sync):
        self.seconds = dict.fromkeys(["forward", "backward", "waiting", "optimizer"], 0.0)
        self._sync, self._last, self._waited = sync, time.monotonic(), sync.waited

    def lap(self, name):
        now, waited = time.monotonic(), self._sync.waited - self._waited
        self.seconds[name] += now - self._last - waited
        self.seconds["waiting"] += waited
        self._last, self._waited = now, self._sync.waited


def committed_loss(model, rows, stopwatch):
    """Compute the gradients and the mean loss in one step."""
    model.zero_grad()
    loss = model(rows)
    stopwatch.lap("forward")
    braid.torch.begin()  # Braid: without it, backward() and the all-reduce are a step each
    loss.backward()
    dist.all_reduce(loss.detach(), dist.ReduceOp.AVG)
    braid.torch.commit()  # Braid
    return loss.item()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--iterations", type=int, default=40)
    parser.add_argument("--shards", type=int, default=2, help="ranks at each site")
    args = parser.parse_args()
    device = "cuda" if torch.cuda.is_available() else "cpu"
    if device == "cuda":
        torch.cuda.set_device(int(os.environ["LOCAL_RANK"]) % torch.cuda.device_count())

    dist.init_process_group("braid")  # Braid
    rank, world = dist.get_rank(), dist.get_world_size()
    mesh = init_device_mesh(device, (world // args.shards, args.shards), mesh_dim_names=("sites", "shards"))
    model = Transformer()
    for block in model.blocks:
        fully_shard(block, mesh=mesh)
    fully_shard(model, mesh=mesh)
    sync = braid.torch.hsdp(model)  # Braid
    optimizer = new_optimizer(model)

    for iteration in range(args.iterations):
        stopwatch = Stopwatch(sync)
        rows = batches(iteration, world)[rank].to(device)
        loss = committed_loss(model, rows, stopwatch)
        stopwatch.lap("backward")
        optimizer.step()
        stopwatch.lap("optimizer")
        print(json.dumps({"loss": loss, "seconds": stopwatch.seconds}), flush=True)
    print(json.dumps({"weights": digest(parameter.full_tensor() for parameter in model.parameters())}))
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
