"""On sites of unequal size, a part goes only to the site that needs it."""

from unittest import mock

import torch
import torch.distributed as dist
from worlds import results

from braid.torch._steps._pipeline import Pipeline

PART = 6000


def part(sender, receiver, size=PART):
    return torch.arange(size) + 10_000 * (10 * sender + receiver)


def exchange(size_of):
    rank, ranks = dist.get_rank(), range(dist.get_world_size())
    got = [torch.empty(size_of(other, rank), dtype=torch.int64) for other in ranks]
    dist.all_to_all(got, [part(rank, other, size_of(rank, other)) for other in ranks])
    torch.testing.assert_close(got, [part(other, rank, size_of(other, rank)) for other in ranks])


def reduce_scatter():
    rank, ranks = dist.get_rank(), range(dist.get_world_size())
    dist.reduce_scatter(got := torch.empty(PART, dtype=torch.int64), [part(rank, other) for other in ranks])
    assert torch.equal(got, sum(part(other, rank) for other in ranks))


def arriving_parts(call):
    with mock.patch.object(Pipeline, "_launch", autospec=True, side_effect=Pipeline._launch) as launch:
        call()
    transfers = [each.args[-1] for each in launch.call_args_list]
    return sum(transfer.result * transfer.source.element_size() for transfer in transfers) // (8 * PART)


def calls():
    exchange(lambda sender, receiver: (3 * sender + 5 * receiver) % 7 * 1001 * (sender != 1))
    exchange(lambda sender, receiver: PART * (sender == receiver))
    return arriving_parts(lambda: exchange(lambda *pair: PART)), arriving_parts(reduce_scatter)


def test_each_shard_carries_only_its_own_sites_parts(lab, tmp_path):
    """A pair of sites has at most six parts, so each of three shards brings two from each site."""
    by_rank = results(lab, tmp_path, calls, {"east": [0, 0, 1], "west": [0, 1], "north": [0, 0]})
    assert by_rank == [(6 * shards, shards) for shards in (1, 1, 1, 2, 1, 2, 1)]
