"""A script's own calls inside a backward pass."""

import functools
import os
import random
import weakref
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
import torch.distributed as dist
from faults import abort_at_call
from sites import failed, network
from torch.distributed._functional_collectives import all_gather_tensor_autograd
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint
from worlds import PAIR, TWO_BY_TWO, batch, check_like_gloo, on_braid, results, run, shards, wrap

import braid.torch
from braid.torch._compat.autograd import in_backward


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
        optimizer.zero_grad()
        loss = model(batch(i)).square().mean()
        if i < 3:
            loss.backward()
            optimizer.step()
        elif on_braid():
            with abort_at_call(1), pytest.raises(braid.JobLostError):
                loss.backward()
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


def stepping_layer(draw, gives_up):
    """It makes a step of its own each time that it runs, and aborts one in a backward pass for each item of the list."""
    is_async, reentrant = draw.random() < 0.5, draw.random() < 0.5

    def centre(x):
        if on_braid():
            braid.torch.begin()
        dist.all_reduce(total := x.detach().mean(0), async_op=on_braid())
        if gives_up and in_backward():
            braid.torch.abort(gives_up.pop())
        elif on_braid() and (work := braid.torch.commit(async_op=is_async)):
            work.wait()
        return (x - total).tanh()

    return lambda x: checkpoint(centre, x, use_reentrant=reentrant, **({} if reentrant else {"early_stop": False}))


def steps_inside_passes(kind):
    ends = []
    for seed in range(6):
        draw, gives_up, layers = random.Random(seed), [], network()
        layers[1].forward = stepping_layer(draw, gives_up)
        model = wrap(layers, kind)
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        for i in range(3):
            optimizer.zero_grad()
            model(batch(i)).square().mean().backward()
            optimizer.step()
        ends += shards(model.parameters())
    if on_braid():
        gives_up += ["drawn"] * (dist.get_rank() == 1)
        with pytest.raises(braid.JobLostError):
            model(batch(0)).square().mean().backward()
    return ends


@pytest.mark.parametrize("kind", ["hsdp", "ddp", "sharded"])
def test_a_commit_inside_a_models_pass_drops_no_gradient(lab, tmp_path, kind):
    check_like_gloo(lab, tmp_path, steps_inside_passes, TWO_BY_TWO if kind == "hsdp" else PAIR, kind=kind)


def aborts_in_a_hook(kind, layer, aborter):
    layers, outputs = network(), []
    for each in layers:
        each.register_forward_hook(lambda module, inputs, output: outputs.append(output))
    model = wrap(layers, kind)
    loss = model(batch(0)).square().mean()
    if dist.get_rank() == aborter:
        outputs[layer].register_hook(lambda gradient: braid.torch.abort("a NaN"))
    loss.backward()


@pytest.mark.parametrize(("kind", "layer", "aborter"), [("hsdp", 2, 0), ("hsdp", 0, 3), ("ddp", 2, 1), ("sharded", 1, 2)])
def test_an_abort_anywhere_in_a_models_pass_fails_it(lab, tmp_path, kind, layer, aborter):
    ends = run(lab, tmp_path, aborts_in_a_hook, TWO_BY_TWO, kind=kind, layer=layer, aborter=aborter)
    assert failed(ends, "JobLostError", "all-reduce a flag")


def uses_gradients_in_a_hook(use, layer):
    model = wrap(network(), "hsdp")
    weights = list(model[layer].parameters())
    optimizer = torch.optim.SGD(weights, 0.1)
    uses = {"step": optimizer.step, "clear": optimizer.zero_grad}
    uses["thread"] = lambda: ThreadPoolExecutor().submit(optimizer.step).result()
    uses["by hand"] = lambda: [w.data.sub_(w.grad) for w in weights if w.grad is not None]
    model[1].register_full_backward_hook(lambda *unused: (uses[use](), None)[1])
    model(batch(0)).sum().backward()
    return "grad" in vars(type(weights[0]))


@pytest.mark.parametrize("use", ["step", "clear", "by hand", "thread"])
def test_a_hook_cannot_use_a_gradient_whose_sum_is_under_way(lab, tmp_path, use):
    assert failed(run(lab, tmp_path, uses_gradients_in_a_hook, use=use, layer=2), "ValueError", "after backward()")


def test_it_can_use_one_that_the_pass_has_yet_to_reach(lab, tmp_path):
    assert results(lab, tmp_path, uses_gradients_in_a_hook, use="clear", layer=0) == [False, False]


def contrastive():
    model = DistributedDataParallel(network())
    own = model(batch(0))
    (own @ all_gather_tensor_autograd(own, 0, dist.group.WORLD).T).logsumexp(1).mean().backward()
    return shards(weight.grad for weight in model.parameters())


def test_a_passes_first_call_may_be_a_functional_collective(lab, tmp_path):
    check_like_gloo(lab, tmp_path, contrastive)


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
