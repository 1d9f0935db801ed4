"""A try that is begun again leaves a gradient only where a run without it has one, so an optimizer moves the same weights."""

import contextlib
import random

import pytest
import torch
import torch.distributed as dist
from faults import abort, at_vote, failing_try
from torch.nn.parallel import DistributedDataParallel
from worlds import TWO_BY_TWO, batch, on_braid, results, shards, wrap

import braid.torch

LAYERS = 4


class Optional(torch.nn.Module):
    """Its own parameters are of one unit, and each of its layers is another."""

    def __init__(self):
        super().__init__()
        self.first = torch.nn.Linear(8, 8)
        self.layers = torch.nn.ModuleList(torch.nn.Linear(8, 8) for _ in range(LAYERS // 2))
        self.scales = torch.nn.ParameterList(torch.ones(size) for size in (8, 1))

    def forward(self, x, used):
        x = self.first(x)
        for layer, is_used in zip([*self.layers, *(scale.mul for scale in self.scales)], used):
            x = layer(x).tanh() if is_used else x
        return x.square().mean()


def aborting(fails=True):
    return at_vote(1, abort, fails and dist.get_rank() == 0)


def drawn_loop(seed, kind):
    """Each try draws the layers that it uses, as LayerDrop does. Gloo makes only those that succeed."""
    draw = random.Random(seed)
    passes, clears_late, to_none, has_views = draw.randint(1, 3), draw.random() < 0.4, draw.random() < 0.25, draw.random() < 0.5
    torch.manual_seed(seed)
    if kind == "ddp":
        model = DistributedDataParallel(Optional(), find_unused_parameters=True, gradient_as_bucket_view=has_views)
    else:
        model = wrap(Optional(), kind)
    optimizer, nones = torch.optim.AdamW(model.parameters(), lr=0.05, weight_decay=0.1), []

    def a_try(iteration, number, chance, made, fails):
        if on_braid():
            braid.torch.iteration((seed, iteration))
        own = random.Random(f"{seed} {iteration} {number} {kind == 'ddp' and dist.get_rank()}")
        used = [own.random() < chance for _ in range(LAYERS)]
        if not clears_late:
            optimizer.zero_grad(to_none)
        for part in range(made):
            is_last = part == passes - 1
            if kind != "ddp":
                model.set_requires_gradient_sync(is_last)
            with model.no_sync() if kind == "ddp" and not is_last else contextlib.nullcontext():
                loss = model(batch(3 * iteration + part), used)
                if clears_late and not part:
                    optimizer.zero_grad(to_none)
                with aborting(fails and is_last):
                    loss.backward()

    for iteration in range(3):
        for number in range(1, draw.randint(1, 3)):
            made, fails_in_pass = draw.randint(1, passes), draw.random() < 0.5
            if on_braid():
                with pytest.raises(braid.AbortedError):
                    a_try(iteration, number, 0.5, made, fails_in_pass)
                    with aborting():
                        dist.barrier()
        a_try(iteration, 0, 0.1, passes, False)
        nones.append([parameter.grad is None for parameter in model.parameters()])
        optimizer.step()
    return nones, shards(model.parameters())


def drawn_loops(kind, first):
    return {seed: drawn_loop(seed, kind) for seed in range(first, first + 4)}


@pytest.mark.parametrize("first", range(0, 16, 4))
@pytest.mark.parametrize("kind", ["ddp", "hsdp", "sharded"])
def test_drawn_retries_give_gradients_to_the_same_weights_as_gloo(lab, tmp_path, kind, first):
    ends = (results(lab, tmp_path, drawn_loops, TWO_BY_TWO, backend, kind=kind, first=first) for backend in ("braid", "gloo"))
    torch.testing.assert_close(*ends)


def leaving_a_model_out(kind):
    model = wrap(torch.nn.Sequential(torch.nn.Linear(8, 8)), kind)
    optimizer, before = torch.optim.AdamW(model.parameters(), weight_decay=0.1), shards(model.parameters())
    with failing_try():
        model(batch(0)).sum().backward()
        with aborting():
            dist.barrier()
    optimizer.zero_grad(set_to_none=False)
    optimizer.step()
    return all(map(torch.equal, before, shards(model.parameters())))


@pytest.mark.parametrize("kind", ["ddp", "hsdp"])
def test_a_model_that_only_the_failed_try_has_used_is_not_decayed(lab, tmp_path, kind):
    assert all(results(lab, tmp_path, leaving_a_model_out, kind=kind))
