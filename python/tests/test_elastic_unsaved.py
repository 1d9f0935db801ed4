"""Buffers that state_dict() lacks, at first or for good, under Elastic and DiLoCo. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import random
import types
import weakref

import numpy as np
import pytest
import torch
from conftest import SITES
from sites import Trainer, ddp, fsdp, network, sites  # noqa: F401
from test_diloco import Learner
from test_elastic_buffers import Lazy
from torch.nn.utils import prune

from braid.torch.elastic._keys import Keys
from braid.torch.elastic._packed import Packed, unpack
from braid.torch.elastic._unsaved import Unsaved


def drawn(site):
    return torch.randn(4, generator=torch.Generator().manual_seed(SITES.index(site)))


def stopping(rank, at_all=True):
    return lambda attempt: at_all and rank.site == "north" and attempt.iteration == 3 and rank.stop_once("stop")


class Cache(torch.nn.Module):
    """Its size is its site's own."""

    def __init__(self, site):
        super().__init__()
        self.needed, self.cached = 2 + SITES.index(site), 1
        self.register_buffer("cache", torch.ones(1), persistent=False)

    def forward(self, x):
        if self.cached < self.needed:
            self.cache, self.cached = torch.ones(self.needed), self.needed
        assert len(self.cache) == self.cached
        return x


class Features(torch.nn.Module):
    """Random values, a count of its passes, and a cache."""

    def __init__(self, site):
        super().__init__()
        self.register_buffer("random", drawn(site), persistent=False)
        self.register_buffer("passes", torch.zeros(()), persistent=False)
        self.first_passes, self.cache = self.passes, Cache(site)

    def forward(self, x):
        self.passes = self.passes + 1
        return self.cache(x) + self.random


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


def holding(attributes=None, **buffers):
    module = torch.nn.Module()
    vars(module).update(attributes or {})
    for name, buffer in buffers.items():
        module.register_buffer(name, buffer, persistent=False)
    return module


def hand_over(peer, own):
    index, tensors = Unsaved([peer]).save()
    Unsaved([own]).load(*unpack(Packed(index, dict(enumerate(tensors))).whole()))
    return own


def in_a_cycle(number):
    cycle = [number]
    cycle.append(cycle)
    return cycle


KEYS = [int, str, torch.tensor, np.array, in_a_cycle, lambda n: {"n": (n,)}, lambda n: {n}, lambda n: types.SimpleNamespace(n=n)]


@pytest.mark.parametrize("key", KEYS)
@pytest.mark.parametrize(("length", "expected"), [(16, 0), (64, 1)])
def test_a_module_takes_its_peers_buffers_only_if_their_attributes_are_equal(key, length, expected):
    peer = holding({"key": key(64), "random_name": {object(): object()}, "device": torch.device("cpu", 0)}, table=torch.ones(3))
    own = holding({"key": key(length), "other": {object(): object()}, "device": torch.device("cpu", 1)}, table=torch.zeros(3))
    assert hand_over(peer, own.eval()).table.tolist() == [expected] * 3


@pytest.mark.parametrize("table", [None, torch.ones(1), torch.ones(8, dtype=torch.float64)])
def test_a_module_takes_all_of_its_peers_buffers_or_none(table):
    own = hand_over(holding(length=torch.tensor(8), table=torch.ones(8)), holding(length=torch.tensor(0), table=table))
    assert own.length == 0 and own.table is table


def test_a_shared_buffer_stays_if_any_of_its_modules_keeps_it():
    def layers(value):
        a, b, c = (torch.tensor(value) for _ in range(3))
        return torch.nn.Sequential(holding(b=b), holding(a=a, b=b), holding({"key": value}, a=a), holding(c=c))

    assert [int(buffer) for buffer in hand_over(layers(1), layers(0)).buffers()] == [0, 0, 1]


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

    own = hand_over(layers(1, ODD[kind]()), layers(0, odd := ODD[kind]()))
    assert own[0].odd is odd and [int(layer.number) for layer in own] == [0, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: unsaved-buffers-stay")
@pytest.mark.parametrize(("seed", "mean"), [(0, None), (1, torch.zeros(3))])
def test_a_module_that_is_unlike_its_peer_gets_what_is_no_cache(seed, mean):
    own = hand_over(holding({"seed": 0}, mean=torch.ones(3)), holding({"seed": seed}, mean=mean))
    assert own.mean is not None and own.mean.tolist() == [1] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: unsaved-buffers-stay")
def test_a_cache_stays_with_a_key_that_another_module_holds():
    def layers(key):
        return torch.nn.Sequential(holding({"key": key}), holding(cache=torch.tensor(key)))

    own = hand_over(layers(1), layers(0))
    assert own[1].cache == own[0].key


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
        self.site, self.wanted = site, 1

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
    sites.launch(with_a_key_elsewhere, diloco=diloco)
    sites.wait("stop")
    sites.kill("north")
    sites.launch(with_a_key_elsewhere, "north", diloco=diloco)
    assert sites.result() == ([], drawn("east").tolist())


class Member:
    """Its cache has a key in the given place. All else that it holds is its site's own."""

    PLACES = "root", "parent", "sibling", "child", "object", "object of its own", "dict", "other model"

    def __init__(self, site, place, kind):
        self.layer = holding({"settings": Settings()}, cache=torch.zeros(2), random=drawn(site))
        self.layer.child, sibling, other = holding(), holding(mask=torch.ones(1)), holding()
        parent = holding(count=torch.zeros(()))
        parent.layer, parent.sibling = self.layer, sibling
        root = holding({"site": site, "settings": Settings(pid=site, inner=[Settings()]), "notes": {}})
        root.features = self.features = holding(random=drawn(site))
        root.parent, self.count, self.kind = parent, parent.count, kind
        holders = root, parent, sibling, self.layer.child, root.settings.inner[0], self.layer.settings, root.notes, other
        holder = holders[self.PLACES.index(place)]
        self.holder, self.unsaved = holder if isinstance(holder, dict) else vars(holder), Unsaved([root, other])
        self.use(0)

    def use(self, key):
        self.key, self.holder["key"] = key, self.kind(key)
        self.layer.cache.fill_(key)

    def load(self, peer):
        index, tensors = peer.unsaved.save()
        self.unsaved.load(*unpack(Packed(index, dict(enumerate(tensors))).whole()))


@pytest.mark.parametrize("place", Member.PLACES)
def test_a_cache_keeps_to_its_key_through_drawn_returns(place):
    for seed in range(40):
        draw = random.Random(seed)
        kind = draw.choice([*KEYS, lambda n: Settings(n=n), lambda n: n or None, lambda n: {n: object()}])
        members = [Member(site, place, kind) for site in SITES]
        for member in members:
            member.load(members[0])
            assert [buffer.tolist() for buffer in member.layer.buffers()] == [[0, 0], drawn(SITES[0]).tolist()], seed
        for _ in range(12):
            own, peer = draw.sample(range(len(SITES)), 2)
            if draw.random() < 0.5:
                members[own].use(draw.randrange(3))
                members[own].count += draw.randrange(2)
                continue
            if draw.random() < 0.5:
                members[own] = Member(SITES[own], place, kind)
            before = [[buffer.tolist() for buffer in members[number].layer.buffers()] for number in (own, peer)]
            members[own].load(members[peer])
            assert [buffer.tolist() for buffer in members[own].layer.buffers()] in before, seed
            assert members[own].layer.cache.tolist() == [members[own].key] * 2, seed
            assert members[own].features.random.equal(drawn(SITES[0])), seed


def after_a_count(change):
    """What a new site has of a count that its peer keeps in a buffer."""
    peer, own = (Member(site, "root", int) for site in SITES[:2])
    peer.load(peer)
    peer.count += 1
    change(peer, own)
    own.load(peer)
    return int(own.count)


def test_what_has_been_written_is_taken_if_the_attributes_that_have_changed_are_equal():
    assert after_a_count(lambda peer, own: None) == 1
    assert after_a_count(lambda peer, own: (peer.use(1), own.use(1))) == 1


def test_a_site_that_keeps_its_own_says_why(caplog):
    assert after_a_count(lambda peer, own: peer.use(1)) == 0
    assert "parent.count" in caplog.text and "key" in caplog.text


def test_large_and_odd_attributes_do_not_stop_a_hand_over():
    odd = [weakref.proxy(Settings()), np.broadcast_to(0, (10**6, 10**6)), [0] * 10**6, {(1, object()): {object()}}]
    odd += [np.array([None]), *(ODD[kind]() for kind in ODD if kind != "mkldnn")]
    peer, own = (holding({"odd": Settings(odd=odd)}) for _ in range(2))
    peer.child, own.child = holding(count=torch.zeros(())), holding(count=torch.zeros(()))
    (unsaved := Unsaved([peer])).save()
    peer.child.count += 1
    index, tensors = unsaved.save()
    Unsaved([own]).load(index, dict(enumerate(tensors)))
    assert own.child.count == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: unsaved-buffers-stay")
def test_a_cache_stays_with_a_key_that_no_model_holds():
    peer, own = (Member(site, "root", int) for site in SITES[:2])
    peer.holder = {}
    peer.load(peer)
    peer.use(1)
    own.load(peer)
    assert own.layer.cache.tolist() == [own.key] * 2


class Counting(torch.nn.Module):
    def __init__(self, in_place=True):
        super().__init__()
        self.register_buffer("passes", torch.zeros(()), persistent=False)
        self.in_place = in_place

    def forward(self, x):
        self.passes = self.passes.add_(1) if self.in_place else self.passes + 1
        return x


def compiled(rank):
    trainer = Trainer(ddp(network().append(layer := Counting())))
    trainer.model = torch.compile(trainer.model, backend="eager")
    weights = trainer.join(3).train(6, stopping(rank))
    return int(layer.passes), weights


def test_a_compiled_ddp_gets_what_has_been_written(sites):
    sites.launch(compiled)
    sites.wait("stop")
    sites.kill("north")
    sites.launch(compiled, "north")
    assert sites.result()[0] == 6


def compiled_with_a_count(model):
    model.register_buffer("count", torch.zeros(()), persistent=False)
    model.register_forward_hook(lambda module, *unused: setattr(module, "count", module.count + 1))
    return torch.compile(model, backend="eager")


NO_KEYS = {
    "alias": lambda model: setattr(model, "to_log", {"passes": model[1].passes}),
    "alias beside it": lambda model: setattr(model[1], "to_log", {"passes": model[1].passes}),
    "view": lambda model: setattr(model, "to_log", Settings(passes=model[1].passes.view(1))),
    "spectral_norm": lambda model: model.insert(0, torch.nn.utils.spectral_norm(model.pop(0))),
    "weight_norm": lambda model: model.insert(0, torch.nn.utils.weight_norm(model.pop(0))),
    "prune": lambda model: model.insert(0, prune.identity(model.pop(0), "weight")),
    "lazy": lambda model: model.extend([torch.nn.LazyLinear(2), torch.nn.LazyBatchNorm1d(), torch.nn.LazyConv1d(2, 1)]),
    "compile": compiled_with_a_count,
    "masked": lambda model: vars(model[1]).update(odd=np.ma.masked),
    "huge": lambda model: vars(model[1]).update(odd=[n := 10**5000, (n,), {n}, {n: 0, (n,): 0}, range(n)]),
}


@pytest.mark.filterwarnings("ignore:.*weight_norm.*deprecated")
@pytest.mark.parametrize("in_place", [True, False])
@pytest.mark.parametrize("grad", [True, False])
@pytest.mark.parametrize("kind", NO_KEYS)
def test_what_is_no_key_stops_no_hand_over(kind, grad, in_place):
    def made():
        model = torch.nn.Sequential(torch.nn.Linear(2, 2), layer := Counting(in_place))
        return model, layer, Unsaved([NO_KEYS[kind](model) or model])

    (model, _, peer), (_, layer, own) = made(), made()
    peer.save()
    with torch.set_grad_enabled(grad):
        model(torch.ones(2, 2))
    own.load(*unpack(Packed((saved := peer.save())[0], dict(enumerate(saved[1]))).whole()))
    assert layer.passes == 1


@pytest.mark.parametrize("keys", [lambda m: (m.a, m.b), lambda m: m.a.view(2, 1), lambda m: (10**5000, 10**5000 + 1)])
def test_which_buffer_an_attribute_names_is_a_key_and_so_is_a_huge_number(keys):
    def made():
        root = holding(a=torch.arange(2), b=torch.arange(2))
        root.child, root.key = holding(cache=torch.zeros(())), keys(root)[0]
        return root, Unsaved([root])

    (root, peer), (own_root, own) = made(), made()
    peer.save()
    root.key, root.child.cache = keys(root)[1], torch.ones(())
    index, tensors = peer.save()
    own.load(index, dict(enumerate(tensors)))
    assert own_root.child.cache == 0


def test_a_long_text_is_not_read_whole(monkeypatch):
    sizes = []
    monkeypatch.setattr("braid.torch.elastic._keys.digest", lambda value: sizes.append(len(repr(value))) or 0)
    Keys([holding({"text": (text := "x" * 10**7), "bytes": text.encode(), "set": {text}})])
    assert 0 < max(sizes) < 10**6


def test_a_module_that_keeps_a_written_buffer_keeps_its_others_and_those_that_it_shares():
    def made(seed):
        root, random = holding({"key": 0}), torch.tensor(seed)
        root.layer, root.sharer = holding(random=random, cache=random.clone()), holding(random=random, other=random.clone())
        root.apart = holding(random=random.clone())
        return root, Unsaved([root])

    (root, peer), (own_root, own) = made(1), made(2)
    peer.save()
    root.key, root.layer.cache = 1, root.layer.random + 10
    index, tensors = peer.save()
    own.load(index, dict(enumerate(tensors)))
    assert [int(buffer) for buffer in own_root.buffers()] == [2, 2, 2, 1]


def with_an_aliased_key(seed, unlike=None, alias=lambda basis: basis):
    """The child's cache is made from its parent's buffer."""
    root = holding(basis=torch.tensor([seed]))
    root.child = holding({"basis": alias(root.basis)}, cache=-root.basis)
    if unlike is not None:
        root.get_submodule(unlike).seed = seed
    return root, Unsaved([root])


@pytest.mark.parametrize("alias", [lambda basis: basis, lambda basis: basis.view(1, 1)])
@pytest.mark.parametrize(("unlike", "expected"), [(None, 1), ("", 2), ("child", 2)])
def test_a_cache_and_the_buffer_that_is_its_key_travel_together_or_stay(unlike, expected, alias):
    (_, peer), (root, own) = (with_an_aliased_key(seed, unlike, alias) for seed in (1, 2))
    index, tensors = peer.save()
    own.load(index, dict(enumerate(tensors)))
    assert int(root.basis) == int(root.child.basis) == -int(root.child.cache) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: unsaved-buffers-stay")
def test_a_cache_stays_with_a_key_that_was_a_buffer_until_the_peer_replaced_it():
    (peers_root, peer), (root, own) = (with_an_aliased_key(seed) for seed in (1, 2))
    peer.save()
    peers_root.basis = torch.tensor([3])
    index, tensors = peer.save()
    own.load(index, dict(enumerate(tensors)))
    assert int(root.child.basis) == -int(root.child.cache)


def test_persistent_buffers_can_still_be_swapped():
    model = holding(positions=torch.arange(4))
    model.norm = torch.nn.BatchNorm1d(2)
    (unsaved := Unsaved([model])).save()
    torch.utils.swap_tensors(model.norm.running_mean, torch.ones(2))  # as load_state_dict() does under PyTorch's flag
    assert model.norm.running_mean.tolist() == [1, 1] and unsaved.save()[1]
