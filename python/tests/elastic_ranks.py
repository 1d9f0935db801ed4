"""What each rank of test_elastic.py's PyTorch runs does: elastic_ranks.py KIND JOB FOLDER STORE RANK WORLD.

Its site is the world. It logs each iteration, and trains until the folder has a file that says how far.
"""

import hashlib
import json
import os
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch

SITES = ["east", "west", "north"]


def new_model(seed):
    torch.manual_seed(seed)
    return nn.Sequential(nn.Linear(5, 33), nn.Tanh(), nn.Linear(33, 200), nn.Tanh(), nn.Linear(200, 1))


def new_optimizer(model):
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
    return optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)


def loss_on(model, iteration, site, rank):
    generator = torch.Generator().manual_seed(iteration * 100 + SITES.index(site) * 10 + rank)
    inputs = torch.randn(8, 5, generator=generator)
    return (model(inputs) - inputs.sin().sum(1, keepdim=True)).square().mean()


def whole(model):
    return torch.cat([(p.full_tensor() if hasattr(p, "full_tensor") else p).detach().flatten() for p in model.parameters()])


def main(kind, name, folder, store, rank, world):
    dist.init_process_group("gloo", f"file://{store}", world_size=world, rank=rank)
    os.environ["BRAID_JOB"], (site, _) = name, braid.locate()
    model = new_model(SITES.index(site))  # they differ, until Elastic makes them alike
    if kind == "ddp":
        model = DistributedDataParallel(model, find_unused_parameters=True)
    else:
        mesh = init_device_mesh("cpu", (world,))
        for part in (model[2], model):
            fully_shard(part, mesh=mesh)
    optimizer, schedule = new_optimizer(model)

    elastic = braid.torch.Elastic(2, {"timeout": 120}, model=model, optimizer=optimizer, schedule=schedule)
    with open(folder / f"{site}-{rank}.log", "a", buffering=1) as log:
        for attempt in elastic.attempts():
            if (folder / "end").exists() and attempt.iteration >= int((folder / "end").read_text()):
                break
            optimizer.zero_grad()
            with attempt:
                loss_on(model, attempt.iteration, site, rank).backward()
            if attempt.committed:
                optimizer.step()
                schedule.step()
            digest = hashlib.sha256(whole(model).numpy()).hexdigest()
            line = {"iteration": attempt.iteration, "committed": attempt.committed, "members": attempt.members}
            print(json.dumps(line | {"digest": digest, "pid": os.getpid()}), file=log)
            time.sleep(0.05)
    torch.save(whole(model), folder / f"{site}-{rank}.pt")
    elastic.close()


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], Path(sys.argv[3]), sys.argv[4], int(sys.argv[5]), int(sys.argv[6]))
