"""Accelerate across sites: in_lab.py --ranks 2 train_accelerate.py"""

import argparse
import itertools

import torch
import torch.distributed as dist
from accelerate import Accelerator
from torch.utils.data import DataLoader
from transformer import BATCH, ROWS, Transformer, new_optimizer, report, report_weights

import braid.torch  # noqa: F401 (registers the backend)

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=5)
args = parser.parse_args()

dist.init_process_group("braid")

accelerator = Accelerator(cpu=not torch.cuda.is_available())
model = Transformer()
model, optimizer, loader = accelerator.prepare(model, new_optimizer(model), DataLoader(ROWS, BATCH, shuffle=True))
for rows in itertools.islice(loader, args.steps):
    optimizer.zero_grad()
    accelerator.backward(loss := model(rows))
    optimizer.step()
    report(rows, loss)
report_weights(model.parameters())
accelerator.end_training()
