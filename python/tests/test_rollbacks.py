"""Drawn scripts that write to every weight between steps, and go back. See journal/bugs/going-back-repeats-a-message.md."""

import random
import threading

import pytest
import torch
from sites import failed
from test_refused_retries import going_back
from worlds import results, run

import braid
from braid.torch._steps import _position

SMOOTH = {
    "decay": lambda weight: weight.mul_(0.999),
    "strong decay": lambda weight: weight.mul_(0.98),
    "normalisation": lambda weight: weight.div_(weight.norm()),
    "shrinkage": lambda weight: weight.sub_(weight.sign(), alpha=1e-4),
}
WRITES = SMOOTH | {
    "none": lambda weight: None,
    "faint noise": lambda weight: weight.add_(torch.randn_like(weight), alpha=1e-6),
    "noise": lambda weight: weight.add_(torch.randn_like(weight), alpha=1e-2),
    "rounding": lambda weight: weight.copy_(weight.half()),
}


def quantized(weight, levels, rounding=torch.round):
    scale = weight.abs().max() / levels
    return rounding(weight / scale) * scale


CHECKPOINTS = {
    "exact": torch.clone,
    "half": torch.Tensor.half,
    "bfloat16": torch.Tensor.bfloat16,
    "8 bits": lambda weight: quantized(weight, 127),
    "truncated": lambda weight: quantized(weight, 127, torch.trunc),
    "4 bits": lambda weight: quantized(weight, 7),
}


@pytest.fixture(autouse=True)
def own_position(monkeypatch):
    monkeypatch.setattr(_position, "_running", threading.local())


def is_refused(seed, write, save, sizes, rates):
    """With ``save``, it puts back the weights of some iteration that it has gone back over, and may pass over others."""
    draw, position = random.Random(seed), _position.Position()
    torch.manual_seed(seed)
    position.follow_this_thread()
    weights = [torch.randn(draw.choice(sizes), dtype=torch.float64).mul_(0.1).requires_grad_() for _ in range(draw.randint(1, 5))]
    if save and draw.random() < 0.2:
        weights = [torch.ones_like(weight, requires_grad=True) for weight in weights]
    optimizer = draw.choice([torch.optim.SGD, torch.optim.Adam])(weights, draw.choice(rates))
    back = draw.randint(2, 6)
    end, writes_first, loads_early = back + draw.randint(2, 20), draw.random() < 0.5, draw.random() < 0.5
    loaded, resumed = sorted(draw.choices(range(back, end), k=2)) if save and draw.random() < 0.3 else (back, back)
    unfrozen, checkpoints = draw.randrange(2 * end) if save else 0, {}
    targets = [torch.randn_like(weight) if draw.random() < 0.8 or not save else torch.zeros_like(weight) for weight in weights]

    def train(i):
        checkpoints[i] = [(save or torch.clone)(weight.detach()) for weight in weights]
        weights[-1].requires_grad_(max(checkpoints) >= unfrozen or len(weights) == 1)
        for weight, target in zip(weights, targets, strict=True):
            weight.grad = weight.detach() - target if weight.requires_grad else None
            if writes_first:
                write(weight.data)
        optimizer.step()
        for weight in [] if writes_first else weights:
            write(weight.data)

    def load():
        for weight, saved in zip(weights, checkpoints[loaded], strict=True):
            weight.data.copy_(saved)

    for i in range(end):
        position.begin(str(i))
        train(i)
    if save and loads_early:
        load()
    position.has_failed = True
    for i in range(back, resumed + 1):
        position.begin(str(i))
    if save and not loads_early:
        load()
    try:
        train(resumed)
    except braid.JobLostError:
        return True
    return False


@pytest.mark.parametrize("write", [*SMOOTH, "faint noise"])
def test_a_write_to_every_weight_is_no_load(write):
    assert [seed for seed in range(40) if not is_refused(seed, WRITES[write], None, [30, 100, 1000], [1e-3, 1e-2])] == []


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("save", CHECKPOINTS)
def test_a_load_passes_whatever_else_writes(write, save):
    sizes, rates = [1, 2, 5, 12, 30, 1000], [1e-6, 1e-5, 1e-4, 1e-3, 1e-2]
    assert [seed for seed in range(40) if is_refused(seed, WRITES[write], CHECKPOINTS[save], sizes, rates)] == []


BY_CHANCE = pytest.mark.xfail(strict=True, raises=braid.JobLostError, reason="known issue: right-rollback-is-refused")


@pytest.mark.parametrize("first", [1.3, pytest.param(1, marks=BY_CHANCE)])
def test_a_load_passes_though_one_element_is_rounded_to_its_later_value(first):
    """From 1 + 5/2**12 the first element ends at 1, to which bfloat16 rounds it all along. The other 29 go far."""
    position, checkpoints = _position.Position(), {}
    position.follow_this_thread()
    weight = torch.linspace(first + 5 / 2**12, 2.1, 30, dtype=torch.float64, requires_grad=True)
    optimizer, weight.grad = torch.optim.SGD([weight], 1), torch.tensor([2**-12] + [0.0371] * 29, dtype=torch.float64)
    for i in range(5):
        position.begin(str(i))
        checkpoints[i] = weight.detach().bfloat16()
        optimizer.step()
    weight.data.copy_(checkpoints[2])
    position.has_failed = True
    position.begin("2")
    optimizer.step()


def decaying(reloads):
    weight, checkpoints = torch.linspace(1, 2, 30, requires_grad=True), {}
    optimizer, last = torch.optim.SGD([weight], 0.1), -1
    for i in going_back():
        if reloads and 0 < i < last:
            weight.data.copy_(checkpoints[i])
        checkpoints[i], last, weight.grad = weight.detach().bfloat16(), i, -torch.ones(30)
        optimizer.step()
        weight.data.mul_(0.99)


def test_a_decay_by_hand_hides_no_repeated_update(lab, tmp_path):
    results(lab, tmp_path, decaying, reloads=True)
    assert failed(run(lab, tmp_path, decaying, reloads=False), "JobLostError", "made it again")
