"""Buffers that state_dict() lacks, at first or for good, under Elastic and DiLoCo. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import os
import types
import weakref

import numpy as np
import pytest
import torch
from conftest import SITES
from sites import Trainer, ddp, failed, fsdp, network, sites  # noqa: F401
from test_diloco import Learner
from test_elastic_buffers import Lazy

from braid import BraidError
from braid.torch.elastic._attributes import Undeclared
from braid.torch.elastic._packed import Packed, joined, unpack
from braid.torch.elastic._unsaved import Unsaved


def drawn(site):
    return torch.randn(4, generator=torch.Generator().manual_seed(SITES.index(site)))


def stopping(rank, at_all=True):
    return lambda attempt: at_all and rank.site == "north" and attempt.iteration == 3 and rank.stop_once("stop")


class Cache(torch.nn.Module):
    """Its size is its site's own."""

    def __init__(self):
        super().__init__()
        self.needed, self.cached = lambda: 2 + SITES.index(os.environ["BRAID_SITE"]), 1
        self.register_buffer("cache", torch.ones(1), persistent=False)

    def forward(self, x):
        if self.cached < self.needed():
            self.cache, self.cached = torch.ones(self.needed()), self.needed()
        assert len(self.cache) == self.cached
        return x


class Features(torch.nn.Module):
    """Random values, a count of its passes, and a cache."""

    def __init__(self, site, saves_its_count):
        super().__init__()
        self.register_buffer("random", drawn(site), persistent=False)
        self.register_buffer("passes", torch.zeros(()), persistent=saves_its_count)
        self.cache = Cache()

    def forward(self, x):
        self.passes = self.passes + 1
        return self.cache(x) + self.random


def with_features(rank, wrap, diloco=False, saves_its_count=True):
    model = wrap(network().append(layer := Features(rank.site, saves_its_count)))
    if diloco:
        learner = Learner(model).join()
        learner.diloco.ignore("cache")
        weights = learner.train(6)
    else:
        trainer = Trainer(model).join(3)
        trainer.elastic.ignore(*["cache"] * (wrap is ddp))
        weights = trainer.train(6, stopping(rank))
    return layer.random.tolist(), int(layer.passes), weights


def relaunched(sites, script, **arguments):
    sites.launch(script, **arguments)
    sites.wait("stop")
    sites.kill("north")
    sites.launch(script, "north", **arguments)


@pytest.mark.parametrize(("wrap", "hosts"), [(ddp, (0,)), (fsdp, (0, 1))])
def test_sites_get_unsaved_buffers_at_the_start_and_on_a_return(sites, wrap, hosts):
    relaunched(sites, with_features, hosts=hosts, wrap=wrap)
    assert sites.result()[:2] == (drawn("east").tolist(), 6)


def test_diloco_starts_from_the_first_sites_unsaved_buffers(sites):
    sites.launch(with_features, hosts=(0, 1), wrap=ddp, diloco=True, saves_its_count=False)
    assert sites.result()[:2] == (drawn("east").tolist(), 6)


@pytest.mark.parametrize("wrap", [ddp, fsdp])
def test_a_site_that_lacks_what_the_members_have_written_to_one_stops(sites, wrap):
    relaunched(sites, with_features, wrap=wrap, saves_its_count=False)
    assert failed(sites.ends("north"), "BraidError", "buffer with persistent=True, or call elastic.ignore('passes')")


def with_a_late_buffer(rank, wrap, persistent=True, diloco=False):
    layer = Lazy()
    layer.register_buffer("mean", None, persistent)
    model = wrap(network().append(layer))
    weights = Learner(model).join().train(6) if diloco else Trainer(model).join(3).train(6, stopping(rank, persistent))
    return layer.mean.tolist(), weights


@pytest.mark.parametrize("wrap", [ddp, fsdp])
def test_a_buffer_may_be_none_until_the_first_pass(sites, wrap):
    relaunched(sites, with_a_late_buffer, wrap=wrap)
    assert sites.result()


@pytest.mark.parametrize("diloco", [False, True])
def test_what_ddp_would_keep_equal_may_not_drift_apart(sites, diloco):
    sites.launch(with_a_late_buffer, wrap=ddp, persistent=False, diloco=diloco)
    assert failed(sites.ends(), "DivergedError", "persistent=True, or call ignore('mean')")


def holding(attributes=None, **buffers):
    module = torch.nn.Module()
    vars(module).update(attributes or {})
    for name, buffer in buffers.items():
        module.register_buffer(name, buffer, persistent=False)
    return module


def begun(model, *ignored):
    unsaved = Unsaved([model])
    unsaved.ignored.update(ignored)
    Undeclared([model], unsaved).begin()
    return unsaved


def hand_over(peer, own):
    index, tensors = peer.save()
    own.load(*next(unpack(joined([Packed(index, dict(enumerate(tensors)))]))))


def in_a_cycle(number):
    cycle = [number]
    cycle.append(cycle)
    return cycle


KEYS = [int, str, torch.tensor, np.array, in_a_cycle, lambda n: {"n": (n,)}, lambda n: {n}, lambda n: types.SimpleNamespace(n=n)]


@pytest.mark.parametrize("key", KEYS)
@pytest.mark.parametrize("place", ["", "layer", "sibling"])
def test_what_may_be_a_cache_is_taken_only_with_an_equal_key(key, place):
    def made(length, value):
        root = holding({"device": torch.device("cpu", value), "object": object()})
        root.layer, root.sibling = holding(table=torch.full((3,), value)), holding()
        root.get_submodule(place).key = key(length)
        return root

    hand_over(begun(made(64, 1)), begun(own := made(64, 0)))
    assert own.layer.table.tolist() == [1] * 3
    with pytest.raises(BraidError, match=r"the attribute 'key.*call ignore\('table'\)"):
        hand_over(begun(made(64, 1)), begun(made(16, 0)))
    hand_over(begun(made(64, 1), "table"), begun(own := made(16, 0), "table"))
    assert own.layer.table.tolist() == [0] * 3


@pytest.mark.parametrize("writer", [0, 1])
@pytest.mark.parametrize("size", [3, 5000])
def test_a_cache_that_either_site_has_written_stays(writer, size):
    models = [holding(cache=torch.full((size,), number)) for number in range(2)]
    peer, own = map(begun, models)
    models[writer].cache.data.add_(10)
    hand_over(peer, own)
    assert models[1].cache[0] == 1 + 10 * writer


@pytest.mark.parametrize("table", [None, torch.zeros(1), torch.zeros(8, dtype=torch.float64)])
def test_one_of_another_shape_or_type_stays(table):
    hand_over(begun(holding(table=torch.ones(8))), begun(own := holding(table=table)))
    assert own.table is table and (table is None or not table.any())


class Subclass(torch.Tensor):
    pass


ODD = {
    "sparse": lambda: torch.sparse_coo_tensor([[0], [0]], [1.0], (10**9, 10**9), check_invariants=True),
    "expanded": lambda: torch.ones(1).expand(10**9, 10**9),
    "subclass": lambda: torch.ones(3).as_subclass(Subclass),
    "mkldnn": lambda: torch.ones(3, 3).to_mkldnn(),
    "meta": lambda: torch.ones(3, device="meta"),
    "lazy": torch.nn.parameter.UninitializedBuffer,
}


@pytest.mark.parametrize("kind", ODD)
def test_a_tensor_that_cannot_travel_is_left_alone(kind):
    if kind == "mkldnn" and not torch.backends.mkldnn.is_available():
        pytest.skip("this PyTorch has no MKL-DNN")

    def layers(value, odd):
        as_buffer, as_attribute = holding(odd=odd, number=torch.tensor(value)), holding({"odd": odd}, number=torch.tensor(value))
        return torch.nn.Sequential(as_buffer, as_attribute)

    hand_over(begun(layers(1, ODD[kind]())), begun(own := layers(0, odd := ODD[kind]())))
    assert own[0].odd is odd and [int(layer.number) for layer in own] == [1, 1]


class Table(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("table", torch.ones(4), persistent=False)

    def forward(self, x):
        return x * self.table


class Settings:
    """It is no plain container."""

    def __init__(self, **values):
        vars(self).update(values)


class Scaled(torch.nn.Module):
    """It fills its child's table anew whenever the scale changes."""

    def __init__(self, site):
        super().__init__()
        self.layers, self.settings = network().append(Table()), Settings(scale=1)
        self.features = holding(random=drawn(site))
        self.wanted = 1

    def forward(self, x):
        if self.settings.scale != self.wanted:
            self.settings.scale = self.wanted
            self.layers[-1].table.fill_(self.wanted)
        return self.layers(x) + self.features.random


def with_a_key_elsewhere(rank, diloco):
    """North stops while the scale is not its first, and returns as it is so again."""
    model, wrong = Scaled(rank.site), []
    model.register_forward_hook(lambda *unused: wrong.extend({*model.layers[-1].table.tolist()} - {model.wanted}))
    if diloco:
        learner = Learner(model).join(options={"patience": 5})
        for iteration in learner.diloco.iterations(12):
            model.wanted = 2 if rank.site != "north" and iteration else 1
            if rank.site == "north" and iteration == 4:
                rank.stop_once("stop")
            learner.learn(iteration, [learner.diloco.rank])
    else:
        trainer = Trainer(ddp(model)).join(3)
        for attempt in trainer.elastic.attempts(6):
            model.wanted = 2 if attempt.iteration == 2 else 1
            stopping(rank)(attempt)
            trainer.take(attempt)
    return wrong, model.features.random.tolist()


@pytest.mark.parametrize("diloco", [False, True])
def test_a_site_that_returns_takes_no_cache_without_its_key(sites, diloco):
    relaunched(sites, with_a_key_elsewhere, diloco=diloco)
    assert sites.result() == ([], drawn("east").tolist())


def test_large_and_odd_attributes_are_passed_over():
    odd = [weakref.proxy(Settings()), np.broadcast_to(0, (10**6, 10**6)), [0] * 10**6, {(1, object()): {object()}}, 10**5000]
    odd += [np.array([None]), np.ma.masked, "x" * 10**7, *(ODD[kind]() for kind in ODD if kind != "mkldnn")]
    model = holding({"odd": Settings(odd=odd), **{f"odd{number}": each for number, each in enumerate(odd)}, "scale": 1})
    undeclared = Undeclared([model], Unsaved([model]))
    undeclared.begin()
    claims = []
    for model.scale in (1, 2, 1):
        undeclared.look(afresh=True, expects_a_site=False)
        claims.append(undeclared.claim())
    assert claims[0] == claims[2] != claims[1]


def test_persistent_buffers_can_still_be_swapped():
    model = holding(positions=torch.arange(4))
    model.norm = torch.nn.BatchNorm1d(2)
    (unsaved := begun(model)).save()
    torch.utils.swap_tensors(model.norm.running_mean, torch.ones(2))  # as load_state_dict() does under PyTorch's flag
    assert model.norm.running_mean.tolist() == [1, 1] and unsaved.save()[1]
