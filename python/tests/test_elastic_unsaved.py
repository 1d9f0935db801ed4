"""Buffers that state_dict() lacks, at first or for good, under Elastic and DiLoCo. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import pytest
import torch
from conftest import SITES
from sites import Trainer, ddp, fsdp, network, sites  # noqa: F401
from test_diloco import Learner
from test_elastic_buffers import Lazy


def drawn(site):
    return torch.randn(4, generator=torch.Generator().manual_seed(SITES.index(site)))


def stopping(rank, at_all=True):
    return lambda attempt: at_all and rank.site == "north" and attempt.iteration == 3 and rank.stop_once("stop")


class Features(torch.nn.Module):
    """Random values, a count of its passes, and a cache whose size is its site's own."""

    def __init__(self, site):
        super().__init__()
        self.needed, self.cached = 2 + SITES.index(site), 1
        self.register_buffer("random", drawn(site), persistent=False)
        self.register_buffer("passes", torch.zeros(()), persistent=False)
        self.register_buffer("cache", torch.ones(1), persistent=False)
        self.first_passes = self.passes

    def forward(self, x):
        if self.cached < self.needed:
            self.cache, self.cached = torch.ones(self.needed), self.needed
        assert len(self.cache) == self.cached
        self.passes = self.passes + 1
        return x + self.random


def with_features(rank, wrap, diloco=False):
    model = wrap(network().append(layer := Features(rank.site)))
    if diloco:
        weights = Learner(model).join().train(6)
    else:
        weights = Trainer(model).join(3).train(6, stopping(rank))
    return layer.random.tolist(), int(layer.passes), int(layer.first_passes), weights


@pytest.mark.parametrize(("wrap", "hosts"), [(ddp, (0,)), (fsdp, (0, 1))])
def test_sites_get_unsaved_buffers_at_the_start_and_on_a_return(sites, wrap, hosts):
    sites.launch(with_features, hosts=hosts, wrap=wrap)
    sites.wait("stop")
    sites.kill("north")
    sites.launch(with_features, "north", hosts=hosts, wrap=wrap)
    assert sites.result()[:3] == (drawn("east").tolist(), 6, 0)


def test_diloco_starts_from_the_first_sites_unsaved_buffers(sites):
    sites.launch(with_features, hosts=(0, 1), wrap=ddp, diloco=True)
    assert sites.result()[:3] == (drawn("east").tolist(), 6, 0)


def with_a_late_buffer(rank, wrap, persistent=True):
    layer = Lazy()
    layer.register_buffer("mean", None, persistent)
    trainer = Trainer(wrap(network().append(layer))).join(3)
    weights = trainer.train(6, stopping(rank, persistent))
    return layer.mean.tolist(), weights


@pytest.mark.parametrize("wrap", [ddp, fsdp])
def test_a_buffer_may_be_none_until_the_first_pass(sites, wrap):
    sites.launch(with_a_late_buffer, wrap=wrap)
    sites.wait("stop")
    sites.kill("north")
    sites.launch(with_a_late_buffer, "north", wrap=wrap)
    assert sites.result()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: unsaved-buffers-drift")
def test_what_passes_write_to_an_unsaved_buffer_ends_the_same(sites):
    sites.launch(with_a_late_buffer, wrap=ddp, persistent=False)
    assert sites.result()
