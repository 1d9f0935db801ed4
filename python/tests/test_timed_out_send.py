"""A send that has timed out delivers what was sent, or nothing. A monitored barrier waits for none to a rank that is missing."""

from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from sites import Notes
from worlds import results

import braid


def send_and_go_on(notes):
    tensor = torch.full((1000,), 1.0 - dist.get_rank())
    notes.note(f"ready {dist.get_rank()}")
    if dist.get_rank() == 0:
        notes.wait("cut")
        with pytest.raises(braid.BraidError, match="Timed out"):
            dist.isend(tensor, 1).wait(timedelta(seconds=0.2))  # it is the first, so its stream has yet to be dialled
        tensor.fill_(2)
        notes.note("gave up")
        notes.wait("received")
        with pytest.raises(braid.BraidError, match="another tag"):
            dist.send(tensor, 1)
    else:
        notes.wait("gave up")
        dist.recv(tensor, 0)
        notes.note("received")
        assert tensor.unique().tolist() == [1]


def miss_a_barrier(notes):
    notes.note(f"ready {dist.get_rank()}")
    if dist.get_rank() == 0:
        dist.group.WORLD.set_timeout(timedelta(days=1))
        notes.wait("cut")
        with pytest.raises(braid.BraidError, match="Rank 1 failed to pass"):
            dist.monitored_barrier(timeout=timedelta(seconds=0.2))
        notes.note("gave up")
    notes.wait("gave up")
    if dist.get_rank() == 1:
        with pytest.raises(braid.BraidError, match="successfully reached"):
            dist.monitored_barrier()
    dist.barrier()


@pytest.mark.parametrize("script", [send_and_go_on, miss_a_barrier])
def test_in_an_outage(lab, tmp_path, script):
    notes = Notes(tmp_path)
    with ThreadPoolExecutor() as pool:
        ranks = pool.submit(results, lab, tmp_path, script, notes=notes)
        notes.wait("ready 0"), notes.wait("ready 1")
        lab.fault("isolate", "site/west")
        notes.note("cut")
        try:
            notes.wait("gave up")
        finally:
            lab.undo()
        ranks.result()
