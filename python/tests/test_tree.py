"""A large site's small exchanges go along a tree, and its large ones through a grid. Its ranks are threads here."""

import gc
import os
from dataclasses import replace
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENT, each, together

from braid.torch._data._site import Channel, threads_group


def channels(size, shards=None):
    store = dist.HashStore()
    return each(lambda rank: Channel(threads_group(store, rank, size, timedelta(seconds=PATIENT)), shards or size), range(size))


@pytest.fixture(autouse=True)
def loopback(monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")


@pytest.mark.parametrize("size, shards", [(9, 9), (10, 23), (22, 22)])
def test_results_are_those_of_one_process(size, shards):
    def run(channel):
        assert channel.exchange(3 * channel.rank - 2) == set(range(-2, 3 * size - 2, 3))
        for elements in (0, 1, shards + 1, 8192, 8193):  # the last is too large for the tree
            values = torch.arange(elements, dtype=torch.float32)
            mine = channel.reduce_scatter(values + channel.rank, "sum")
            assert torch.equal(channel.all_gather(mine, channel.cut(elements)), size * values + size * (size - 1) // 2)
            assert torch.equal(channel.broadcast(values + channel.rank, size - 2), values + size - 2)

    each(run, channels(size, shards))


@pytest.mark.parametrize("size", [3, 12])
def test_some_ranks_may_carry_no_shard(size):
    def run(channel):
        channel = replace(channel, carriers=tuple(shard if shard % 3 == 1 else 0 for shard in range(size)))
        for elements in (1, 8192, 8193):
            values = torch.arange(elements, dtype=torch.float32)
            mine = channel.reduce_scatter(values + channel.rank, "sum")
            assert len(mine) == channel.carriers.count(channel.rank)
            whole = channel.all_gather(mine or [values[:0]], channel.cut(elements))
            assert torch.equal(whole, size * values + size * (size - 1) // 2)

    each(run, channels(size))


@pytest.mark.parametrize("size, teams", [(11, 1), (12, 4), (20, 2), (27, 1)])
def test_a_grid_gives_each_team_its_own_results(size, teams):
    largest = torch.finfo(torch.float32).max
    noise = torch.randint(256, (size, 17_001), generator=torch.Generator().manual_seed(0))

    def run(channel):
        own, all, team = noise[channel.rank], noise[channel.rank % teams :: teams], channel.in_teams(teams)
        for values, op, want in [
            (own, "max", all.amax(0)),
            (own[:2], "sum", all[:, :2].sum(0)),  # most shares are empty
            (own[:0], "sum", own[:0]),
            (own.bfloat16(), "sum", all.sum(0).bfloat16()),  # rounded once
            (own.float(), "avg", all.float().mean(0)),
            (torch.full(own.shape, largest), "avg", torch.full(own.shape, largest)),
        ]:
            exactly = {} if op == "avg" else {"rtol": 0, "atol": 0}
            (share,) = team.reduce_scatter(values, op)
            torch.testing.assert_close(share, want.split(team.cut(len(values)))[team.rank], **exactly)
            torch.testing.assert_close(team.all_gather([share], team.cut(len(values))), want, **exactly)

    each(run, channels(size))


def test_a_large_call_connects_only_the_lines_of_the_grid():
    site = channels(27)
    before = len(os.listdir("/proc/self/fd"))
    each(lambda channel: channel.all_gather(channel.reduce_scatter(torch.ones(9000), "sum"), channel.cut(9000)), site)
    assert len(os.listdir("/proc/self/fd")) - before <= 27 * 6


def test_sockets_do_not_grow_with_the_site():
    def descriptors_of_each_rank(size):
        gc.collect()  # or the sockets of earlier tests may close between the two counts
        before = len(os.listdir("/proc/self/fd"))
        site = channels(size)
        each(lambda channel: channel.all_gather(channel.reduce_scatter(torch.ones(1024), "sum"), channel.cut(1024)), site)
        return (len(os.listdir("/proc/self/fd")) - before) / size, site

    (few, _), (many, _) = map(descriptors_of_each_rank, (10, 40))
    assert many < few + 1


@pytest.mark.parametrize("dead", [0, 1, 21])
def test_every_rank_hears_that_one_has_gone(dead):
    site = channels(22)
    site.pop(dead).group.group = None
    outcomes = together(lambda channel: channel.exchange(0), site)
    assert all(isinstance(outcome, RuntimeError) and "imed out" not in str(outcome) for outcome in outcomes)


@pytest.mark.parametrize("gathers", [False, True])
def test_no_rank_gets_a_result_from_a_grid_that_one_has_left(gathers):
    def call(channel):
        return channel.all_gather([torch.ones(9000)], [9000] * 12) if gathers else channel.reduce_scatter(torch.ones(9000), "sum")

    site = channels(12)
    each(call, site)
    site.pop(7).group.group = None
    assert all(isinstance(outcome, RuntimeError) and "imed out" not in str(outcome) for outcome in together(call, site))
