"""A large site's small exchanges go along a tree. Its ranks are threads here."""

import os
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


def test_sockets_do_not_grow_with_the_site():
    def descriptors_of_each_rank(size):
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
