"""Distributed checkpoints that meet a fault, on three sites of one rank. See test_checkpoints.py."""

import errno
import os
import shutil
import sys
from pathlib import Path
from unittest import mock

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.utils import _DistWrapper
from torch.distributed.tensor import Shard, distribute_tensor

import braid.torch

dist.init_process_group("braid")
SITE, MESH, DISKS = braid.locate()[0], dist.init_device_mesh("cpu", (3,)), Path(sys.argv[2])


def state_of(step):
    """No two sites hold the same weights, so nothing compares them."""
    return {"weights": distribute_tensor(torch.full((6,), float(step)), MESH, [Shard(0)], src_data_rank=None)}


def step_in(folder):
    dcp.load(state := state_of(0), checkpoint_id=folder)
    return state["weights"].to_local()[0].item()


def late_lookups():
    """A shared folder in which another machine's new names take a while to show."""
    exists = os.path.exists
    for step in range(1, 6):
        with mock.patch("os.path.exists", lambda path: ".braid-" not in str(path) and exists(path)):
            dcp.save(state_of(step), checkpoint_id=DISKS)
        assert step_in(DISKS) == step


def one_error():
    """East's mount of a shared folder fails for a moment."""
    dcp.save(state_of(1), checkpoint_id=DISKS)
    touch = mock.Mock(side_effect=OSError(errno.EIO, "timed out")) if SITE == "east" else Path.touch
    with mock.patch.object(Path, "touch", touch), pytest.raises((braid.BraidError, dcp.CheckpointException), match="timed out"):
        dcp.save(state_of(2), checkpoint_id=DISKS)
    assert step_in(DISKS) in (1, 2)


def death():
    """North dies as soon as DCP's own part of a save is over."""
    dcp.save(state_of(1), checkpoint_id=DISKS / SITE / "step-1")
    dcp.save(state_of(2), checkpoint_id=DISKS / SITE / "again")
    write = _DistWrapper.all_reduce
    if SITE == "north":
        _DistWrapper.all_reduce = lambda *args: (write(*args), os._exit(0))
    with pytest.raises(braid.BraidError):
        dcp.save(state_of(3), checkpoint_id=DISKS / SITE / sys.argv[3])
    os._exit(0)


def older_under_one_name():
    """North's disk has missed a save, as when the run went on without that site."""
    folder, kept = DISKS / SITE / "latest", DISKS / SITE / "kept"
    dcp.save(state_of(1), checkpoint_id=folder)
    shutil.copytree(folder, kept)
    dcp.save(state_of(2), checkpoint_id=folder)
    assert step_in(kept if SITE == "north" else folder) == 1 + (SITE != "north")  # the script has asked for two
    if SITE == "north":
        shutil.copytree(kept, folder, dirs_exist_ok=True)
    with pytest.raises(braid.BraidError, match="different saves"):
        step_in(braid.torch.fetch_checkpoint(folder))
    if SITE == "north":
        shutil.rmtree(folder)
    assert step_in(braid.torch.fetch_checkpoint(folder)) == 2


def while_it_trains():
    """The second save of the name has fewer files than the first."""
    torch.manual_seed(0)
    model, folder = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1, bias=False)), DISKS / SITE
    for step, threads in (1, 3), (2, 1):
        writer = dcp.FileSystemWriter(folder, thread_count=threads)
        saving, going = dcp.async_save(state_of(step), storage_writer=writer), torch.ones(1)
        while going:
            model.zero_grad()
            model(torch.full((1,), float(dist.get_rank()))).backward()
            assert model.module.weight.grad.item() == pytest.approx(1)
            dist.all_reduce(going := torch.tensor([float(not saving.done())]))
        saving.result()
        assert step_in(folder) == step


globals()[sys.argv[1]]()
dist.destroy_process_group()
