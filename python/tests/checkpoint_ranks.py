"""Distributed checkpoints on a world whose sites, or hosts, each have a folder of their own. See test_checkpoints.py."""

import shutil
import sys
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.tensor import Replicate, Shard, distribute_tensor

import braid.torch
from braid.torch import _checkpoints

_checkpoints._PIECE = 4000
dist.init_process_group("braid")
RANK, (SITE, HOST) = dist.get_rank(), braid.locate()
MESH, OWN_SITE = dist.init_device_mesh("cpu", (3, 2)), braid.torch.site_group()


def state_of(step):
    """As torchtitan's, it has keys of each rank's own."""
    whole = {f"w{i}": torch.arange(400.0) * step + i for i in range(4)}
    weights = {key: distribute_tensor(each, MESH, [Replicate(), Shard(0)], src_data_rank=None) for key, each in whole.items()}
    return {**weights, "step": step, f"loader {RANK}": RANK * step}


def check(folder, step, group=None):
    state, saved = state_of(0), state_of(step)
    if group is not None:  # whose checkpoint may be another site's
        del state[f"loader {RANK}"]
    dcp.load(state, checkpoint_id=folder, process_group=group)
    for key, each in state.items():
        assert torch.equal(each.to_local(), saved[key].to_local()) if key[0] == "w" else each == saved[key]
    assert not list(folder.glob(".*braid*"))
    dist.barrier()  # the next save leaves such a file there for a moment


def empty(folder, site):
    dist.barrier()
    if SITE == site:
        shutil.rmtree(folder, ignore_errors=True)
    dist.barrier()


disks = Path(sys.argv[1])
for root, group in (disks / SITE, None), (disks / f"{SITE}-{HOST}", None), (disks / f"apart-{SITE}-{HOST}", OWN_SITE):
    assert braid.torch.fetch_checkpoint(root) is None
    dcp.save(state_of(9), checkpoint_id=root / "step-9", process_group=group)
    for step in 1, 10:  # the second replaces the first
        dcp.save(state_of(step), checkpoint_id=root / "step-10", process_group=group)
        check(root / "step-10", step, group)
    (root / "step-11").mkdir(exist_ok=True)  # a save that was cut short
    empty(root, "east")
    empty(root / "step-10", "north")
    assert braid.torch.fetch_checkpoint(root) == root / "step-10"
    check(root / "step-10", 10, group)

dcp.async_save(state_of(2), checkpoint_id=(folder := disks / SITE / "alone")).result()
empty(folder, "west")
assert braid.torch.fetch_checkpoint(folder) == folder
check(folder, 2)

dcp.save(state_of(3), checkpoint_id=disks / "shared")
check(disks / "shared", 3)

if SITE == "north":  # where another site's file cannot be written
    (disks / SITE / "spoilt" / "__0_0.distcp" / "in the way").mkdir(parents=True, exist_ok=True)
with pytest.raises(braid.BraidError, match=r"could not be loaded.*rank 4: .*Is a directory"):
    dcp.save(state_of(4), checkpoint_id=disks / SITE / "spoilt")
assert not (disks / SITE / "spoilt" / ".metadata").exists()
dist.destroy_process_group()
