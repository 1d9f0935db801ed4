"""Braid loses nothing that autograd adds to a gradient, and never adds one model's gradient to another's."""

import itertools

import pytest
import torch
import torch.distributed as dist
from sites import failed, network
from worlds import TWO_BY_TWO, batch, check_like_gloo, results, run, shards, wrap


def penalized(kind, holds):
    model, gradients = wrap(network(), kind), []
    weights = list(model.parameters())
    for comes_first, passes in itertools.product((True, False), ([0], [1], [0, 1])):
        model.zero_grad()
        for i in range(2):
            model.set_requires_gradient_sync(i == 1 or not holds)
            terms = [lambda i=i: model(batch(i)).square().mean()]
            terms += [lambda: sum(weight.square().sum() for weight in weights).full_tensor()] * (i in passes)
            sum(term() for term in terms[:: -1 if comes_first else 1]).backward()
        gradients += shards(weight.grad for weight in weights)
    return gradients


@pytest.mark.parametrize("holds", [False, True], ids=["reduced", "held"])
@pytest.mark.parametrize("kind", ["hsdp", "without hsdp()", "sharded"])
def test_a_penalty_on_sharded_weights_keeps_its_gradient(lab, tmp_path, kind, holds):
    check_like_gloo(lab, tmp_path, penalized, TWO_BY_TWO, kind=kind, holds=holds)


def sharded_otherwise():
    model, gradients = wrap(network(), "hsdp"), []
    for penalty in lambda weight: weight.mean().square(), lambda weight: (weight @ weight.T).square().sum():
        model.zero_grad()
        (penalty(model[2].weight).full_tensor() + model(batch(0)).square().mean()).backward()
        gradients += shards([model[2].weight.grad])
    return gradients


def test_a_penaltys_gradient_need_not_be_sharded_as_its_weight_is(lab, tmp_path):
    check_like_gloo(lab, tmp_path, sharded_otherwise, TWO_BY_TWO)


def two_towers(kind, passes):
    towers = [wrap(network(), kind) for _ in range(2)][:: -1 if dist.get_rank() else 1]
    for some in [towers] if passes == 1 else zip(towers):
        sum(tower(batch(0)).sum() for tower in some).backward()


@pytest.mark.parametrize("passes", [1, 2])
@pytest.mark.parametrize("kind", ["hsdp", "ddp"])
def test_models_that_sites_run_in_different_orders_are_not_summed(lab, tmp_path, kind, passes):
    assert failed(run(lab, tmp_path, two_towers, kind=kind, passes=passes), "JobLostError", "same order")


def some_layers(paths):
    model = torch.nn.Sequential(*(torch.nn.Linear(8, 8) for _ in range(3)))
    for weight in model.parameters():
        torch.nn.init.ones_(weight)
    model.forward = lambda x: torch.nn.Sequential(*(model[i] for i in paths[dist.get_rank()]))(x)
    wrap(model, "hsdp")(batch(0)).sum().backward()


def test_layers_of_one_size_are_not_added_to_each_other(lab, tmp_path):
    for paths in ([0, 2], [1, 2]), ([0, 1, 2], [1, 0, 2]):
        assert failed(run(lab, tmp_path, some_layers, paths=paths), "JobLostError", "same order")
    results(lab, tmp_path, some_layers, paths=([1, 2], [1, 2]))


def seeded_by_site():
    wrap(network(dist.get_rank()), "without hsdp()")(batch(0)).sum().backward()


def test_weights_are_compared_without_hsdp(lab, tmp_path):
    assert failed(run(lab, tmp_path, seeded_by_site), "DivergedError", "weight")


def frozen_by_rank():
    model = torch.nn.parallel.DistributedDataParallel(network(), find_unused_parameters=True)
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    for i in range(3):
        for layer in 0, 1:
            model.module[2 * layer].requires_grad_((i + dist.get_rank()) % 2 == layer)
        optimizer.zero_grad()
        model(batch(i)).square().mean().backward()
        optimizer.step()
    return shards(model.parameters())


def test_ranks_may_freeze_different_layers(lab, tmp_path):
    check_like_gloo(lab, tmp_path, frozen_by_rank)
