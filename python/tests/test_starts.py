"""See start_ranks.py."""

import functools
import json

import pytest
import torch
import torch.distributed as dist
from conftest import run_ranks
from sites import failed, network
from worlds import run, wrap


@pytest.mark.parametrize("hosts", [[0], [0, 1]], ids=["one rank", "two ranks"])
def test_ddps_broadcast_spreads_a_checkpoint_but_hides_no_older_one(lab, tmp_path, hosts):
    """Two sites are the hardest case, since no two others agree."""
    run_ranks(lab, ["start_ranks.py", tmp_path], {"east": hosts, "west": hosts}, patience=300)


def copied_from_text(folder):
    model, path = network(dist.get_rank()), folder / f"{dist.get_rank()}.json"
    path.write_text(json.dumps([dist.get_rank(), 2.0, 3.0, 4.0]))
    model[2].bias.data.copy_(torch.tensor(json.loads(path.read_text())))
    wrap(model, "ddp")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: older-checkpoint-frozen-or-unread")
def test_an_older_checkpoint_is_found_whatever_copies_it(lab, tmp_path):
    if (ends := run(lab, tmp_path, functools.partial(copied_from_text, tmp_path))) == [None, None]:
        pytest.fail("it has passed for a random start")
    assert failed(ends, "DivergedError", "bias")
