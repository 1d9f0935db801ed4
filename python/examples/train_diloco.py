"""Streaming DiLoCo, with FSDP2 inside each site: in_lab.py train_diloco.py

Each site trains a model of its own. One fragment of it after another is averaged across the sites, while training goes on.
"""

import argparse
import json

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard
from transformer import Transformer, batches, new_optimizer, report_weights

import braid.torch

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--iterations", type=int, default=300)
parser.add_argument("--inner-steps", type=int, default=40, help="iterations between two syncs of one fragment")
parser.add_argument("--codec", default="int8")
args = parser.parse_args()

dist.init_process_group("gloo")  # of this site alone
model = Transformer()
mesh = dist.init_device_mesh("cpu", (dist.get_world_size(),))
for part in (*model.blocks, model):
    fully_shard(part, mesh=mesh)
optimizer = new_optimizer(model)

diloco = braid.torch.DiLoCo(model, min_sites=2, inner_steps=args.inner_steps, fragments=4, options={"codec": args.codec})
for iteration in diloco.iterations(args.iterations):
    optimizer.zero_grad()
    loss = model(batches(iteration, diloco.rank + 1)[diloco.rank])
    loss.backward()
    optimizer.step()
    dist.all_reduce(total := loss.detach().clone())  # within the site, so it waits for no fragment
    print(json.dumps({"iteration": iteration, "loss": total.item() / dist.get_world_size()}), flush=True)

with torch.no_grad():
    report_weights([parameter.full_tensor() for parameter in model.parameters()])
