"""What each rank of test_upgrade.py runs: upgrade_ranks.py FOLDER RANK WORLD."""

import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist
from launch import init_at_site

import braid.torch  # noqa: F401 (it registers the backend)

FOLDER, RANK, WORLD = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])

init_at_site(FOLDER / "store")
dist.all_reduce(torch.ones(1))
(FOLDER / f"{RANK} is between steps").touch()
while not (FOLDER / "restarted").exists():
    time.sleep(0.05)
total = torch.ones(1)
dist.all_reduce(total)
assert total == WORLD
dist.destroy_process_group()
