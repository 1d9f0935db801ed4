"""A signal's handler raises at some ranks, at a drawn line of Braid's. All end, with the weights of a whole iteration."""

import contextlib
import random

import pytest
import torch
import torch.distributed as dist
from signals import Signalled, signal_at_line
from sites import network
from worlds import TWO_BY_TWO, batch, results, shards, wrap

import braid.torch


def stopped(kind, line, who):
    braid.torch._models._sharded._NEIGHBOURS_STOP = 1
    model, done, said = wrap(network(), kind), 0, ""
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    weights = list(model.parameters())
    try:
        for number in range(4):
            braid.torch.iteration(number)
            optimizer.zero_grad()
            with signal_at_line(line) if number == 2 and dist.get_rank() in who else contextlib.nullcontext():
                model(batch(number)).square().mean().backward()
            optimizer.step()
            done += 1
    except Signalled:
        try:
            braid.torch.settle()
        except braid.JobLostError as error:
            said = str(error)
    except RuntimeError as error:  # Gloo's, if a neighbour has gone
        said = str(error)
    return done, said, shards(weights)


def one_process(iterations):
    model = network()
    for number in range(iterations):
        model.zero_grad()
        for rank in range(4):
            inputs = torch.randn(6, 8, generator=torch.Generator().manual_seed(1000 * number + rank))
            (model(inputs).square().mean() / 4).backward()
        torch.optim.SGD(model.parameters(), 0.1).step()
    return shards(model.parameters())


@pytest.mark.parametrize("seed", range(6))
def test_ranks_that_a_signal_stops_have_whole_weights(lab, tmp_path, seed):
    draw, kind = random.Random(seed), ["ddp", "hsdp"][seed % 2]
    line, who = draw.randint(1, 700), draw.choice([[3], [0], [2, 3], [0, 1, 2, 3]])
    ends = results(lab, tmp_path, stopped, TWO_BY_TWO, kind=kind, line=line, who=who)
    assert min(done for done, _, _ in ends) == 2
    for rank, (done, _, weights) in enumerate(ends):
        whole = one_process(done)
        torch.testing.assert_close(weights, [each.chunk(2)[rank % 2] for each in whole] if kind == "hsdp" else whole)


def one_shard_stops():
    def interrupt(*unused):
        raise Signalled

    braid.torch._models._sharded._NEIGHBOURS_STOP = 1
    model = wrap(network(), "hsdp")
    if dist.get_rank() == 3:
        model[1].register_forward_hook(interrupt)
    with pytest.raises(Signalled if dist.get_rank() == 3 else RuntimeError):
        model(batch(0)).sum().backward()
    if dist.get_rank() == 3:
        with pytest.raises(braid.JobLostError, match="have not stopped at the same one"):
            braid.torch.settle()


def test_a_rank_does_not_wait_for_a_neighbour_that_waits_for_its_shard(lab, tmp_path):
    results(lab, tmp_path, one_shard_stops, TWO_BY_TWO)
