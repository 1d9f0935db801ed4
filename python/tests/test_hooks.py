"""A script's own calls inside a backward pass."""

import contextlib
import functools
import os
import weakref

import pytest
import torch
import torch.distributed as dist
from faults import abort_at_call
from sites import network
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint
from worlds import TWO_BY_TWO, batch, check_like_gloo, on_braid, results, shards

import braid.torch


def tied_stages():
    tied, works, message = torch.ones(8, 8, requires_grad=True), [], torch.empty(6, 8)
    tied.register_post_accumulate_grad_hook(lambda weight: works.append(dist.all_reduce(weight.grad, async_op=True)))
    if dist.get_rank() == 0:
        dist.send((hidden := batch(0) @ tied).detach(), 1)
        dist.recv(message, 1)
        hidden.backward(message)
    else:
        dist.recv(message, 0)
        (message.requires_grad_() @ tied).mean().backward()
        dist.send(message.grad, 0)
    works[0].wait()
    return tied.grad


def in_a_hook_or_afterwards():
    weight = torch.ones(3, requires_grad=True)
    if dist.get_rank() == 0:
        weight.register_post_accumulate_grad_hook(lambda weight: dist.all_reduce(weight.grad) or dist.all_reduce(weight.grad))
    weight.sum().backward()
    for _ in range(2 * dist.get_rank()):
        dist.all_reduce(weight.grad)
    return weight.grad


@pytest.mark.parametrize("script", [tied_stages, in_a_hook_or_afterwards])
def test_with_no_model_they_are_like_any_other(lab, tmp_path, script):
    check_like_gloo(lab, tmp_path, script)


def never_waited_for():
    weight = torch.ones(1, requires_grad=True)
    weight.register_post_accumulate_grad_hook(lambda weight: dist.all_reduce(weight.grad, async_op=True) and None)
    weight.sum().backward()
    return weight.grad.item()


def test_a_pass_waits_for_a_call_whose_handle_was_dropped(lab, tmp_path):
    assert results(lab, tmp_path, never_waited_for) == [2, 2]


def gathers_each_layer():
    """As ZeRO 3 does. Returns how many are still in memory as the pass ends."""
    x, layers, alive = torch.ones(1, requires_grad=True), [], []

    def gather(gradient):
        dist.all_gather_into_tensor(whole := torch.zeros(2), gradient)
        layers.append(weakref.ref(whole.untyped_storage()))
        alive.append(sum(layer() is not None for layer in layers))

    for _ in range(20):
        (x := x * 2).register_hook(gather)
    x.backward()
    return alive[-1]


def test_a_pass_keeps_no_output_that_the_script_has_dropped(lab, tmp_path):
    assert max(results(lab, tmp_path, gathers_each_layer)) <= 3


def recomputed():
    def route(x):
        dist.all_gather_into_tensor(counts := torch.zeros(2, dtype=torch.int64), torch.tensor([3]))
        return x.view(int(counts.sum()), 16).tanh()

    layers = network()
    layers[1].forward = lambda x: checkpoint(route, x, use_reentrant=False)
    model, optimizer = DistributedDataParallel(layers, bucket_cap_mb=1e-5), torch.optim.SGD(layers.parameters(), 0.1)
    for i in range(4):
        for fails in [True] * (on_braid() and i != 1) + [False]:
            braid.torch.iteration(i)
            optimizer.zero_grad()
            loss = model(batch(i)).square().mean()
            with abort_at_call(1, fails), pytest.raises(braid.AbortedError) if fails else contextlib.nullcontext():
                loss.backward()
        optimizer.step()
    return shards(layers.parameters())


def test_an_abort_is_raised_though_a_recomputed_layer_fails_without_its_result(lab, tmp_path):
    check_like_gloo(lab, tmp_path, recomputed)


def unused_beside_another_group():
    """A rank that leaves the last layer out has its first bucket ready before the hook's call, and its neighbour after."""
    os.environ["BRAID_SITE_REDUCE"] = "native"
    own, other, layers = dist.new_group(), dist.new_group(), network()

    def forward(x):
        hidden = layers[0](x)
        output = layers[2](hidden) if dist.get_rank() % 2 else hidden
        output.register_hook(lambda gradient: dist.all_reduce(torch.ones(1), group=other))
        return output.sum() * layers.scale

    layers.forward, layers.scale = forward, torch.nn.Parameter(torch.ones(()))
    model = DistributedDataParallel(layers, process_group=own, find_unused_parameters=True, bucket_cap_mb=1e-6)
    model(batch(0)).backward()
    return shards(weight.grad for weight in layers.parameters())


def test_a_bucket_does_not_wait_for_a_neighbour_that_uses_other_parameters(lab, tmp_path):
    check_like_gloo(lab, tmp_path, unused_beside_another_group, TWO_BY_TWO)


def beside_a_model(script):
    model, ends = DistributedDataParallel(network()), []
    for i in range(3):
        ends.append(script())
        loss = model(batch(i)).sum()
        ends.append(script())
        loss.backward()
    return ends + shards(weight.grad for weight in model.parameters())


@pytest.mark.parametrize("script", [tied_stages, in_a_hook_or_afterwards])
def test_a_call_beside_a_model_may_be_in_a_hook_or_afterwards(lab, tmp_path, script):
    check_like_gloo(lab, tmp_path, functools.partial(beside_a_model, script))


def in_a_models_pass():
    model = DistributedDataParallel(network())
    loss = model(batch(0)).sum()
    if dist.get_rank():
        dist.all_reduce(torch.ones(1))
    else:
        loss.register_hook(lambda gradient: dist.all_reduce(torch.ones(1)))
    loss.backward()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: calls-in-hooks-join-the-pass")
def test_a_call_may_be_in_a_models_pass_or_before_it(lab, tmp_path):
    results(lab, tmp_path, in_a_models_pass)
