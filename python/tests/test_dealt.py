"""Under DDP a slow host's shards go to its siblings' ranks, with no change to the script. See docs/dealt.md."""

import itertools
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENT, eventually
from sites import Failure
from test_upgrade import restart
from torch.nn.parallel import DistributedDataParallel
from worlds import results, run

from braid.torch._data._deal import carriers_of
from braid.torch._data._site import Site

LAYOUT = {"east": [0, 0, 1, 1], "west": [0, 1]}  # so west's ranks have two shards each
WIDTH = 1024


def test_a_shard_that_moves_goes_to_the_rank_with_the_fewest():
    assert carriers_of([0, 0, 1, 1], [0, 0, 1, 1]) == (0, 1, 2, 3)
    assert carriers_of([0, 0, 0, 0], [0, 0, 1, 1]) == (0, 1, 0, 1)
    assert carriers_of([0, 1, 1, 0], [0, 0, 1, 1]) == (0, 3, 2, 1)
    assert carriers_of([7, 5, 7, 7, 7], [7, 7, 5]) == (0, 2, 1, 0, 1)


def train(notes: Path, reduce: str):
    """Every gradient is held to its true average. It trains until the test says that it has seen enough."""
    os.environ["BRAID_SITE_REDUCE"] = reduce
    rank, world, dealt = dist.get_rank(), dist.get_world_size(), Site.dealt

    def note_deal(site: Site, hosts: list[int]) -> Site:
        its = dealt(site, hosts)
        (notes / f"{rank} carries {len(its.groups)}").touch()
        return its

    Site.dealt = note_deal
    model = DistributedDataParallel(torch.nn.Linear(WIDTH, WIDTH + 1))
    for number in itertools.count():
        inputs = torch.randint(-9, 9, (world, WIDTH + 1), generator=torch.Generator().manual_seed(number)).float() * world
        model.zero_grad()
        (model(inputs[rank, 1:]) * torch.arange(WIDTH + 1)).sum().backward()
        average = torch.arange(WIDTH + 1.0).outer(inputs[:, 1:].mean(0))
        torch.testing.assert_close(model.module.weight.grad, average, rtol=1e-5, atol=1e-2)
        enough = torch.tensor(float((notes / "enough").exists()))
        dist.all_reduce(enough)
        if enough:
            return number


@pytest.mark.parametrize("reduce", ["threads", "native"])
def test_a_slow_hosts_ranks_give_up_their_shards_and_an_agent_may_be_restarted_meanwhile(lab, tmp_path, reduce):
    def await_relief():
        for note in tmp_path.glob("* carries *"):
            note.unlink()
        eventually(lambda: all((tmp_path / note).exists() for note in ("3 carries 0", "0 carries 2")))

    def direct():
        try:
            await_relief()
            restart(lab, "west/0")
            await_relief()
        finally:
            (tmp_path / "enough").touch()

    lab.fault("slow", "host/east/1", "--mbps", 8)
    with ThreadPoolExecutor() as pool:
        directing = pool.submit(direct)
        try:
            assert len(set(results(lab, tmp_path, train, LAYOUT, patience=3 * PATIENT, notes=tmp_path, reduce=reduce))) == 1
        finally:
            lab.undo()
        directing.result()


def differ():
    dist.group.WORLD.sync.begin()
    dist.all_reduce(torch.ones(WIDTH * WIDTH if os.environ["BRAID_SITE"] == "east" else 3))


def test_a_dealt_sum_that_meets_a_small_one_fails_at_once(lab, tmp_path):
    ends = run(lab, tmp_path, differ, {"east": [0, 1], "west": [0, 1]})
    assert all(isinstance(end, Failure) and "mismatch" in str(end) for end in ends), ends
