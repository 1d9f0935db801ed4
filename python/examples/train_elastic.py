"""Elastic training with one global batch size, whichever sites take part: in_lab.py train_elastic.py

Kill any site and launch it again: the updates are those of one process, and no sample is skipped or used twice.
"""

import argparse
import json

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel
from transformer import ROWS, Transformer, new_optimizer, report_weights

import braid.torch

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--batches", type=int, default=100)
parser.add_argument("--batch-size", type=int, default=48, help="over all sites")
args = parser.parse_args()

dist.init_process_group("gloo")  # of this site alone
model = DistributedDataParallel(Transformer(), find_unused_parameters=True)
optimizer = new_optimizer(model)
batches = braid.torch.GlobalBatches(len(ROWS), args.batch_size)

elastic = braid.torch.Elastic(min_sites=2, model=model, optimizer=optimizer, batches=batches)
for attempt in elastic.batches(batches, args.batches):
    optimizer.zero_grad()
    with attempt:
        loss = model(torch.stack([ROWS[index] for index in batches.indices]))
        (batches.weight * loss).backward()
    if attempt.committed:
        optimizer.step()
        print(json.dumps({"batch": batches.number, "loss": loss.item(), "members": attempt.members}), flush=True)

report_weights(list(model.parameters()))
