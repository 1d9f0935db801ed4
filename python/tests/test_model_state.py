"""A try that is begun again finds its model as it was, or is refused."""

import types

import numpy as np
import pytest
import torch
import torch.distributed as dist
from faults import abort_at_call
from sites import failed, network
from worlds import batch, results, run, shards, wrap

import braid.torch

RESTORABLE = "renews_a_cache", "fills_a_buffer_that_was_none", "resizes_a_buffer", "registers_a_buffer", "counts_in_attributes"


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
        self.helper = types.SimpleNamespace(calls=0, total=torch.zeros(1))
        self.settings = types.SimpleNamespace(kind=None, inner=types.SimpleNamespace(calls=[]))
        self.listed = [torch.nn.BatchNorm1d(1, affine=False)]
        self.scripted = torch.jit.script(torch.nn.BatchNorm1d(1, affine=False)) if change == "runs_other_modules" else None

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

    def runs_other_modules(self):
        for norm in *self.listed, self.scripted:
            norm(torch.ones(2, 1))
        return (self.listed[0].running_mean + self.scripted.running_mean).sum()

    def writes_another_objects_tensor(self):
        return self.helper.total.add_(1).sum()

    def moves_frozen_weights(self):
        self.teacher.weight.data.add_(1)
        return 1

    def counts_in_another_object(self):
        self.helper.calls += 1
        return self.helper.calls

    def adds_a_hook(self):
        self.layers.register_forward_hook(lambda module, inputs, output: output / 2)
        return 1


def train(kind, change, fails_in):
    model = wrap(Stateful(change), kind)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for i in range(3):
        for fails in [True] * (i in fails_in) + [False]:
            braid.torch.iteration((change, len(fails_in), i))
            optimizer.zero_grad()
            loss = model(batch(i))
            if fails:
                with abort_at_call(1, dist.get_rank() == 0), pytest.raises(braid.AbortedError):
                    loss.backward()
        loss.backward()
        optimizer.step()
    return shards(model.state_dict().values())


def all_that_can_be_put_back(kind):
    changes = *RESTORABLE, "runs_other_modules"
    torch.testing.assert_close(*({change: train(kind, change, fails_in) for change in changes} for fails_in in ([0, 2], [])))


@pytest.mark.parametrize("kind", ["ddp", "hsdp"])
def test_buffers_and_attributes_are_put_back(lab, tmp_path, kind):
    results(lab, tmp_path, all_that_can_be_put_back, kind=kind)


@pytest.mark.parametrize("kind", ["ddp", "hsdp"])
@pytest.mark.parametrize(
    "change, words",
    [
        ("moves_frozen_weights", "even frozen"),
        ("counts_in_another_object", "SimpleNamespace.calls"),
        ("writes_another_objects_tensor", "SimpleNamespace.total"),
        ("adds_a_hook", "hooks"),
    ],
)
def test_what_cannot_be_put_back_is_refused(lab, tmp_path, kind, change, words):
    assert failed(run(lab, tmp_path, train, kind=kind, change=change, fails_in=[1]), "JobLostError", words)


def mixture_of_experts():
    from transformers import MixtralConfig, MixtralForCausalLM

    ends, sizes = [], {"vocab_size": 8, "hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1}
    config = MixtralConfig(**sizes, num_attention_heads=2, num_key_value_heads=2, output_router_logits=True)
    for tries in 1, 3:
        torch.manual_seed(0)
        model, tokens = wrap(MixtralForCausalLM(config), "ddp"), batch(0).argsort()
        for _ in range(tries):
            braid.torch.iteration(tries)
            model.zero_grad()
            (outputs := model(tokens, labels=tokens)).loss.backward()
        ends.append([outputs.router_logits, shards(weight.grad for weight in model.parameters())])
    torch.testing.assert_close(*ends)


def test_the_hooks_that_transformers_adds_in_a_first_pass_may_stay(lab, tmp_path):
    results(lab, tmp_path, mixture_of_experts, patience=300)


def classifier(kind):
    from transformers import BertConfig, BertForSequenceClassification

    ends, sizes = [], {"vocab_size": 8, "hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1}
    for tries in 1, 2:
        torch.manual_seed(0)
        module, tokens = BertForSequenceClassification(BertConfig(**sizes, num_attention_heads=2)).eval(), batch(0).argsort()
        model = wrap(module, kind)
        for _ in range(tries):
            braid.torch.iteration(tries)
            assert module.config.problem_type is None
            model.zero_grad()
            model(tokens, labels=tokens[:, 0] % 2).loss.backward()
        ends.append(shards(weight.grad for weight in model.parameters()))
    torch.testing.assert_close(*ends)


@pytest.mark.parametrize("kind", ["ddp", "hsdp"])
def test_what_a_first_pass_notes_in_a_configuration_is_put_back(lab, tmp_path, kind):
    results(lab, tmp_path, classifier, patience=300, kind=kind)


def beside_what_is_wrapped(kind):
    model = Stateful("moves_frozen_weights")
    if kind == "ddp":
        model._ddp_params_and_buffers_to_ignore = ["teacher.weight"]
        model = wrap(model, kind)
    else:
        wrap(model.layers, "without hsdp()")
        braid.torch.hsdp(model)
    for _ in range(2):
        braid.torch.iteration(0)
        model(batch(0)).backward()


@pytest.mark.parametrize("kind", ["ddp", "hsdp"])
def test_weights_that_the_wrapper_ignores_count_too(lab, tmp_path, kind):
    assert failed(run(lab, tmp_path, beside_what_is_wrapped, kind=kind), "JobLostError", "even frozen")


def averaged_by_hand(clears):
    model = network()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for _ in range(2):
        braid.torch.iteration(0)
        if clears:
            optimizer.zero_grad(set_to_none=False)
        model(batch(0)).sum().backward()
        for weight in model.parameters():
            dist.all_reduce(weight.grad)
    optimizer.step()


def test_gradients_that_are_averaged_by_hand_must_be_cleared_too(lab, tmp_path):
    assert failed(run(lab, tmp_path, averaged_by_hand, clears=False), "BraidError", "zero_grad")
    results(lab, tmp_path, averaged_by_hand, clears=True)
