"""A group that has been closed writes to no tensor."""

from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from worlds import results

import braid
from braid.lab import Lab


def message_after_the_end(end: str) -> int:
    group, weights = dist.new_group(), torch.tensor(0)
    if dist.get_rank():
        work = dist.irecv(weights, 0, group)
        getattr(group, end)()
        dist.barrier()
        dist.recv(torch.tensor(0), 0)  # it follows the other in one stream
        with pytest.raises(braid.BraidError, match="closed"):
            work.wait()
    else:
        dist.barrier()
        dist.send(torch.tensor(7), 1, group)
        dist.send(torch.tensor(0), 1)
    return int(weights)


@pytest.mark.parametrize("end", ["abort", "shutdown"])
def test_its_receives_take_no_late_message(lab: Lab, tmp_path: Path, end: str) -> None:
    assert results(lab, tmp_path, message_after_the_end, end=end) == [0, 0]
