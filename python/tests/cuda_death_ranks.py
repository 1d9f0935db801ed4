"""Ranks of test_cuda.py, of which the second dies in place of a launch: cuda_death_ranks.py DEVICE LAUNCH."""

import os
import sys

import torch
import torch.distributed as dist

from braid.torch._data import _native

DEVICE, LAUNCH = sys.argv[1:]

dist.init_process_group("braid")
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(512, 512, device=DEVICE))
for iteration in range(4):
    if iteration == 3:
        print("trained", flush=True)
        dist.barrier()
        if dist.get_rank() == 1:
            setattr(_native.Team, LAUNCH, lambda *unused: os._exit(9))
    model(torch.ones(512, device=DEVICE)).sum().backward()
