"""What each rank of test_codecs.py runs: codec_ranks.py ROUNDING STORE RANK WORLD."""

import sys

import torch
import torch.distributed as dist

import braid.torch  # noqa: F401 (it registers the backend)

ROUNDING, STORE = float(sys.argv[1]), sys.argv[2]
RANK, WORLD = map(int, sys.argv[3:5])

dist.init_process_group("braid", f"file://{STORE}", world_size=WORLD, rank=RANK)
gradients = torch.randn(WORLD, 100_000, generator=torch.Generator().manual_seed(0))
total, exact = gradients[RANK].clone(), gradients.sum(0)
dist.all_reduce(total)
assert ROUNDING <= (total - exact).norm() / exact.norm() < 3 * ROUNDING + 1e-6
everyones = [torch.empty_like(total) for _ in range(WORLD)]
dist.all_gather(everyones, total)
assert all(torch.equal(theirs, total) for theirs in everyones)
dist.destroy_process_group()
