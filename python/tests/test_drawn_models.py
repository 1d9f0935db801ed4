"""Drawn scripts give Gloo's weights and buffers, whether or not their steps are in doubt.

They have penalties, frozen and moved weights, buffers that appear or grow, several models, calls in hooks,
recomputed layers and sends that time out.
"""

import contextlib
import random
import types
from datetime import timedelta

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import PATIENT
from faults import at_vote, doubt, stalled_sends
from sites import network
from torch.utils.checkpoint import checkpoint
from worlds import PAIR, TWO_BY_TWO, batch, check_like_gloo, on_braid, shards, wrap

import braid.torch

CHANGES = "renews_a_cache", "fills_a_buffer_that_was_none", "resizes_a_buffer", "registers_a_buffer", "counts_in_attributes"


class Stateful(torch.nn.Module):
    """Each method changes something in a forward pass, and returns what the loss is to be scaled by."""

    def __init__(self, change):
        super().__init__()
        self.layers, self.change = network(), change
        self.teacher = torch.nn.Linear(1, 1).requires_grad_(False)
        self.register_buffer("cache", torch.ones(1), persistent=False)
        self.register_buffer("none", None)
        self.register_buffer("empty", torch.empty(0))
        self.length, self.history, self.plain, self.array = 1, {"calls": []}, torch.ones(1), np.ones(1)
        self.settings = types.SimpleNamespace(kind=None, inner=types.SimpleNamespace(calls=[]))

    def forward(self, x):
        return getattr(self, self.change)() * self.layers(x).square().mean()

    def renews_a_cache(self):
        if self.length < 3:
            self.register_buffer("cache", torch.ones(3), persistent=False)
            self.length = 3
        return self.cache.sum()

    def fills_a_buffer_that_was_none(self):
        self.none = torch.zeros(1) if self.none is None else self.none
        return self.none.add_(1).sum()

    def resizes_a_buffer(self):
        return self.empty.resize_(len(self.empty) + 1).fill_(1).sum()

    def registers_a_buffer(self):
        if not hasattr(self, "new"):
            self.register_buffer("new", torch.zeros(1))
        return self.new.add_(1).sum()

    def counts_in_attributes(self):
        self.length += 1
        self.history["calls"].append(None)
        self.array += 1
        self.settings.kind = self.settings.kind or self.length
        self.settings.inner.calls.append(None)
        self.length += self.settings.kind + len(self.settings.inner.calls) > 4
        return (self.length + len(self.history["calls"]) + self.plain.add_(1).sum() + self.array.sum()) / 10


def average(tensor):
    dist.all_reduce(tensor := tensor.clone())
    return tensor / dist.get_world_size()


class Model:
    def __init__(self, draw, kind):
        self.kind, self.module = kind, Stateful(draw.choice(CHANGES))
        first, middle, _ = self.module.layers
        first.bias.requires_grad = draw.random() < 0.7
        if (reentrant := draw.choice([None, None, False, True])) is not None:
            middle.forward = lambda x: checkpoint(lambda x: (x + average(x.detach())).tanh(), x, use_reentrant=reentrant)
        if draw.random() < 0.3:
            middle.register_forward_hook(lambda module, inputs, output: output.register_hook(average) and None)
        self.wrapped = wrap(self.module, kind)
        self.weights = [weight for weight in self.wrapped.parameters() if weight.requires_grad]

    def holding(self, holds):
        if self.kind == "ddp":
            return self.wrapped.no_sync() if holds else contextlib.nullcontext()
        self.wrapped.set_requires_gradient_sync(not holds)
        return contextlib.nullcontext()

    def penalty(self):
        total = sum(weight.square().sum() for weight in self.weights) / 10
        return total if self.kind == "ddp" else total.full_tensor()

    def loss(self, number, penalty):
        early = self.penalty() if penalty == "early" else 0
        return early + self.wrapped(batch(number)) + (self.penalty() if penalty == "late" else 0)


def send_and_go_on(tensor, draw, tag):
    """The sender changes its tensor as soon as the call has ended, though that may have timed out. The receiver adds it."""
    (sender, receiver), times_out = draw.sample(range(dist.get_world_size()), 2), draw.random() < 0.5
    if dist.get_rank() == receiver:
        dist.recv(message := torch.empty_like(tensor), sender, tag=tag)
        tensor += message
    elif dist.get_rank() == sender and times_out and on_braid():
        with stalled_sends():
            with pytest.raises(braid.BraidError, match="Timed out"):
                dist.isend(tensor, receiver, tag=tag).wait(timedelta(milliseconds=1))
            tensor.neg_()
            with pytest.raises(braid.BraidError, match="another tag"):
                dist.send(tensor, receiver, tag=tag)
    elif dist.get_rank() == sender:
        dist.send(tensor, receiver, tag=tag)
        tensor.neg_()


def train(seed):
    draw, between = random.Random(seed), random.Random(f"between {seed}")
    notes = batch(seed)
    kind = draw.choice(["ddp", "hsdp", "hsdp", "sharded"])
    models = [Model(draw, kind) for _ in range(draw.choice([1, 1, 2]))]
    optimizer = torch.optim.SGD([weight for model in models for weight in model.weights], 0.01, momentum=0.5)
    passes, holds, to_none, fails = draw.randint(1, 3), *(draw.random() < 0.6 for _ in range(3))
    for i in range(3):
        penalties = draw.choices([None, "early", "late"], k=passes)
        nth, rank = draw.randint(1, 5), draw.randrange(dist.get_world_size())
        with at_vote(nth, doubt, fails and on_braid() and rank == dist.get_rank()):
            braid.torch.iteration((seed, i))
            optimizer.zero_grad(to_none)
            for number, penalty in enumerate(penalties, 1):
                with contextlib.ExitStack() as stack:
                    for model in models:
                        stack.enter_context(model.holding(holds and number < passes))
                    sum(model.loss(10 * i + number, penalty) for model in models).backward()
        optimizer.step()
        for model in models:
            model.module.teacher.weight.detach().mul_(0.9)
        braid.torch.iteration((seed, i, "after"))
        if between.random() < 0.5:
            send_and_go_on(notes, between, 3 * seed + i)
    return [notes, *(shards(model.module.state_dict().values()) for model in models)]


def train_all(seeds):
    return {seed: print("seed", seed, flush=True) or train(seed) for seed in seeds}


def test_drawn_scripts_agree_with_gloo(lab, tmp_path, pytestconfig):
    first, count = pytestconfig.option.first, pytestconfig.option.loops
    for parity, layout in enumerate([PAIR, TWO_BY_TWO]):
        seeds = [seed for seed in range(first, first + count) if seed % 2 == parity]
        check_like_gloo(lab, tmp_path, train_all, layout, patience=PATIENT + 10 * count, seeds=seeds)
