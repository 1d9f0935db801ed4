"""See start_ranks.py."""

import functools
import json
import subprocess
import sys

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


def computed_at_each_site():
    model = network(dist.get_rank())
    model[2].load_state_dict({"bias": torch.randn(4)}, strict=False)
    wrap(model, "ddp")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: computed-starts-are-refused")
def test_each_site_may_load_random_values(lab, tmp_path):
    if failed(ends := run(lab, tmp_path, computed_at_each_site), "DivergedError", "init_sync=False"):
        pytest.fail("they have passed for checkpoints")
    assert ends == [None, None]


ARRAYS = """
import multiprocessing, sys, numpy as np, torch, braid.torch
torch.set_num_threads(2)
torch.ones(1 << 20).sum()
for array in np.array([{}]), np.array(["a"]), np.ones(2, ">f4"), np.ones((2, 3)).T, np.ones(0), np.array(1.0), np.ones(1 << 20):
    np.save(sys.argv[1], array)
    assert np.array_equal(np.load(sys.argv[1], allow_pickle=True), array)
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply_async(np.load, [sys.argv[1]]).get(60)
"""


def test_numpy_reads_any_array_and_in_a_forked_worker(tmp_path, monkeypatch):
    """PyTorch's threads do not survive a fork, so there no work may be given to them."""
    monkeypatch.setenv("BRAID_AGENT", str(tmp_path / "agent"))
    subprocess.run([sys.executable, "-c", ARRAYS, tmp_path / "array.npy"], check=True)
