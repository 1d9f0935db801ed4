"""FSDP2 sharded across sites sends early, and commits once for a pass. Its model is Gloo's, or else the job is lost."""

import contextlib
import functools
import os
import random
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENT, each
from faults import abort, abort_at_call, at_vote
from sites import Notes, failed
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import CPUOffloadPolicy, MixedPrecisionPolicy, fully_shard
from torch.utils.checkpoint import checkpoint
from worlds import PAIR, batch, check_like_gloo, results, run, shards

import braid.torch
from braid.torch._models import _across

LAYERS = 4
PRECISIONS = (None, None), (None, None), (None, torch.float16), (None, torch.bfloat16), (torch.bfloat16, torch.float32)


class Network(nn.Module):
    """Its sizes do not divide evenly, and its last bias leaves some ranks an empty shard."""

    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.first, self.last = nn.Linear(8, 7), nn.Linear(7, 1)
        self.layers = nn.ModuleList(nn.Sequential(nn.Linear(7, 7), nn.Tanh()) for _ in range(LAYERS))
        self.path, self.reentrant, self.midway = range(LAYERS), None, lambda x: x

    def forward(self, x):
        x = self.first(x)
        for place, number in enumerate(self.path):
            x = self.midway(x) if place == 2 else x
            layer = self.layers[number]
            x = layer(x) if self.reentrant is None else checkpoint(layer, x, use_reentrant=self.reentrant)
        return self.last(x).float().square().mean()


def sharded(model=None, device="cpu", **options):
    model, mesh = (model or Network()).to(device), init_device_mesh(device, (dist.get_world_size(),))
    for module in (*model.layers, model):
        fully_shard(module, mesh=mesh, **options)
    return model, torch.optim.SGD(model.parameters(), 0.1, momentum=0.5)


def iterate(model, optimizer, number=0):
    optimizer.zero_grad()
    model(batch(number)).backward()
    optimizer.step()


def step_in_backward(model):
    for weight in model.parameters():
        if weight.requires_grad:
            optimizer = torch.optim.SGD([weight], 0.1)
            weight.register_post_accumulate_grad_hook(lambda weight, own=optimizer: own.step() or own.zero_grad())


def average(x):
    dist.all_reduce(total := x.detach().clone())
    return x + total / dist.get_world_size()


def drawn(seed, device):
    draw, model = random.Random(seed), Network()
    draw.choice(model.layers)[0].requires_grad_(draw.random() < 0.7)
    draw.choice(model.layers)[0].bias.requires_grad_(draw.random() < 0.7)
    model.reentrant = draw.choice([None, None, False, True])
    precision = MixedPrecisionPolicy(*draw.choice(PRECISIONS))
    offload = {"offload_policy": CPUOffloadPolicy(pin_memory=device == "cuda")} if draw.random() < 0.2 else {}
    model, optimizer = sharded(model, device, reshard_after_forward=draw.random() < 0.5, mp_policy=precision, **offload)
    passes, holds, clips, wanders, evaluates, hooks = draw.randint(1, 3), *(draw.random() < 0.4 for _ in range(5))

    def shrink(x):
        with torch.no_grad():
            for weight in optimizer.param_groups[0]["params"]:
                weight.mul_(0.99)
        return x

    model.midway = draw.choice([model.midway, model.midway, average, shrink])
    if hooks:
        step_in_backward(model)
    if draw.random() < 0.2:
        model.layers[0].set_modules_to_forward_prefetch(list(model.layers)[1:3])
    if draw.random() < 0.2:
        model.layers[1].set_all_reduce_hook(lambda total: total.mul_(0.5))
    for layer in model.layers if draw.random() < 0.2 else []:
        layer.set_force_sum_reduction_for_comms(True)
        layer.set_gradient_divide_factor(3)
    ends, repeats = [], model.reentrant is None and not (hooks and holds)  # see too_soon()
    with mock.patch.object(_across, "_WINDOW", draw.choice([1, 600, 1 << 20])):
        for i in range(3):
            optimizer.zero_grad(draw.random() < 0.5)
            for number in range(passes):
                is_last = number == passes - 1
                model.set_requires_gradient_sync(is_last or not holds)
                model.set_reshard_after_backward(is_last or not holds or seed % 2 == 0)
                if wanders and not number:
                    model.path = draw.sample(range(LAYERS), draw.randint(3, LAYERS)) + [0] * repeats
                model(batch(10 * i + number).to(device)).backward()
            if clips and not hooks and not offload:
                ends.append(nn.utils.clip_grad_norm_(model.parameters(), 0.1).full_tensor())
            optimizer.step()
            if evaluates:
                with torch.no_grad():
                    ends.append(model(batch(i).to(device)))
                for module in (*model.layers, model):
                    module.reshard()
    is_exact = precision.reduce_dtype is None
    return is_exact, [end.cpu() for end in ends + shards(model.parameters())]


def all_drawn(seeds, device):
    return {seed: print("seed", seed, flush=True) or drawn(seed, device) for seed in seeds}


def check_drawn(lab, folder, layout, seeds, device="cpu"):
    run_on = functools.partial(results, lab, folder, all_drawn, layout, patience=PATIENT + 10 * len(seeds), seeds=seeds)
    for got, want in zip(run_on("braid", device=device), run_on("gloo", device="cpu"), strict=True):
        for seed, (is_exact, ends) in want.items():
            tolerance = 1e-5 if is_exact or (layout, device) == (PAIR, "cpu") else 1e-2  # two addends have one sum, in any order
            torch.testing.assert_close({seed: got[seed][1]}, {seed: ends}, atol=tolerance, rtol=tolerance)


@pytest.mark.parametrize("nth, layout", [(0, PAIR), (1, {"east": [0, 0], "west": [0]})], ids=["pair", "unequal"])
def test_drawn_scripts_give_gloos_model(lab, tmp_path, pytestconfig, nth, layout):
    first, count = pytestconfig.option.first, pytestconfig.option.loops // 30
    check_drawn(lab, tmp_path, layout, range(first + nth * count, first + (nth + 1) * count))


def counts(reshards, window):
    """Once it has learnt the path: the gathers sent as each layer runs, the gradients under way, the commits and the calls."""
    model, optimizer = sharded(reshard_after_forward=reshards)
    model.path = [2, 0, 3, 1]
    group, sent, scatters = dist.group.WORLD, [], []
    with mock.patch.object(_across, "_WINDOW", window):
        iterate(model, optimizer)
        calls, commits = group.collectives, group.sync.job.commits
        for layer in model.layers:
            layer.register_forward_hook(lambda *unused: sent.append(group.collectives - calls))
        under_way = group.fsdp_traffic._scatters
        model.first.register_forward_hook(lambda _, x, y: y.register_hook(lambda _: scatters.append(len(under_way))) and None)
        iterate(model, optimizer)
    return sent, scatters, group.sync.job.commits - commits, group.collectives - calls


def all_counts():
    return [counts(False, 1 << 20), counts(True, 1 << 20), counts(True, 1)]


def test_a_pass_sends_ahead_within_its_window_and_is_one_step(lab, tmp_path):
    zero2, zero3, narrow = results(lab, tmp_path, all_counts)[0]
    assert zero2 == ([5, 5, 5, 5], [4], 2, 10)
    assert zero3 == ([5, 5, 5, 5], [4], 2, 15)
    assert narrow == ([3, 4, 5, 5], [2], 2, 15)


def with_a_teacher(prefetch, frozen):
    """As MoCo updates its own, amid the student's forward pass."""
    os.environ["BRAID_PREFETCH"] = prefetch
    model, optimizer = sharded()
    model.path, teacher = [0, 1, 2], list(model.layers[3].parameters())

    def teach(x):
        for weight in teacher:
            weight.data.mul_(0.5)
        with torch.set_grad_enabled(not frozen):
            target = model.layers[3](x)
        return x + target

    model.midway = teach
    for number in range(3):
        iterate(model, optimizer, number)
    return shards(model.parameters())


def test_weights_that_change_unseen_amid_a_pass_are_never_stale(lab, tmp_path):
    check_like_gloo(lab, tmp_path, with_a_teacher, prefetch="1", frozen=True)
    check_like_gloo(lab, tmp_path, with_a_teacher, prefetch="0", frozen=False)
    assert failed(run(lab, tmp_path, with_a_teacher, prefetch="1", frozen=False), "JobLostError", "")


def fail(*unused):
    raise ZeroDivisionError


def unusual_forward_passes():
    with torch.inference_mode():
        ends = [sharded()[0](batch(0)).clone()]

    model, _ = sharded(reshard_after_forward=True)
    model.path, optimizer = [2, 0, 1], torch.optim.SGD(model.parameters(), 0.1, foreach=True)
    for module in (model.first, model.last):  # a root that stayed gathered would miss the optimizer's step
        module.requires_grad_(False)
    model(batch(0)).backward()
    with mock.patch.object(model, "midway", fail), pytest.raises(ZeroDivisionError):
        model(batch(1))
    optimizer.step()
    iterate(model, optimizer)

    with torch.set_grad_enabled(dist.get_rank() == 0):
        return [*ends, model(batch(2)).detach()]


def test_a_forward_pass_may_be_for_inference_or_raise_or_have_gradients_at_one_rank(lab, tmp_path):
    check_like_gloo(lab, tmp_path, unusual_forward_passes)


@contextlib.contextmanager
def other_path(model, here):
    model.path = [0, 2, 1, 3] if here else model.path
    yield


@contextlib.contextmanager
def raising(model, here, in_backward):
    """The rank catches it, and begins again."""
    if here:
        model.midway = (lambda x: x.register_hook(fail) and x) if in_backward else fail
        with pytest.raises(ZeroDivisionError):
            model(batch(9)).backward()
        model.midway = lambda x: x
    yield


FAULTS = {
    "abort amid the forward pass": lambda model, here: abort_at_call(4, here),
    "abort at its vote": lambda model, here: at_vote(1, abort, here),
    "abort amid the backward pass": lambda model, here: abort_at_call(12, here),
    "abort at the last vote": lambda model, here: at_vote(2, abort, here),
    "another order of layers": other_path,
    "an exception in the forward pass": lambda model, here: raising(model, here, False),
    "an exception in the backward pass": lambda model, here: raising(model, here, True),
}


def failing(fault):
    """Whether the weights are as they were, though the optimizer runs inside backward()."""
    model, _ = sharded(reshard_after_forward=True)
    weights = list(model.parameters())
    step_in_backward(model)
    model.layers[3].set_all_reduce_hook(lambda total: None)  # so that it waits for its sum
    model(batch(0)).backward()
    before = shards(weights)
    with pytest.raises(braid.JobLostError), FAULTS[fault](model, dist.get_rank() == dist.get_world_size() - 1):
        model(batch(1)).backward()
    return all(map(torch.equal, before, shards(weights)))


@pytest.mark.parametrize("fault", FAULTS)
def test_no_weight_is_updated_by_a_pass_that_fails(lab, tmp_path, fault):
    assert results(lab, tmp_path, failing, fault=fault) == [True, True]


def interrupted(notes, dies):
    """The last rank stops amid a backward pass, with gradients under way, until the test has struck."""
    model, optimizer = sharded(reshard_after_forward=False)
    weights = list(model.parameters())
    iterate(model, optimizer)

    def stop(gradient):
        notes.note("amid")
        notes.wait("struck")
        if dies:
            notes.note(f"{os.environ['BRAID_JOB']}-1", None)
            os._exit(0)

    if notes and dist.get_rank() == 1:
        model.midway = lambda x: x.register_hook(stop) and x
    before = shards(weights)
    with pytest.raises(braid.JobLostError) if dies else contextlib.nullcontext():
        for number in (1, 2):
            iterate(model, optimizer, number)
    return all(map(torch.equal, before, shards(weights))) if dies else shards(weights)


def struck(lab, folder, relays, dies):
    notes = Notes(folder)

    def strike():
        notes.wait("amid")
        for relay in relays:
            lab.fault("kill", f"relay/{relay}")
        notes.note("struck")

    try:
        return each(lambda task: task(), [strike, lambda: results(lab, folder, interrupted, notes=notes, dies=dies)])[1]
    finally:
        lab.undo()


def test_a_site_that_dies_amid_a_pass_leaves_the_weights_as_they_were(lab, tmp_path):
    assert struck(lab, tmp_path, [], dies=True) == [True, None]


def test_killed_relays_change_no_bit(lab, tmp_path):
    want = results(lab, tmp_path, interrupted, backend="gloo", notes=None, dies=False)
    torch.testing.assert_close(struck(lab, tmp_path, ["east/0", "west/1"], dies=False), want, atol=0, rtol=0)


def too_soon(twice):
    model, optimizer = sharded()
    step_in_backward(model)
    braid.torch.begin()
    with pytest.raises(ValueError, match="before its sum has committed"):
        model(batch(0)).backward()
    braid.torch.commit()
    model, optimizer = sharded()
    if twice:
        step_in_backward(model)
        model.path = [0, 0]
        model.set_requires_gradient_sync(False)
        model(batch(0)).backward()
        model.set_requires_gradient_sync(True)
    else:
        model.midway = lambda x: x.register_hook(lambda gradient: optimizer.step()) and x
    with pytest.raises(ValueError, match="reduced twice" if twice else "after backward"):
        model(batch(0)).backward()


@pytest.mark.parametrize("twice", [False, True])
def test_an_optimizer_cannot_step_before_the_commit(lab, tmp_path, twice):
    results(lab, tmp_path, too_soon, twice=twice)
