"""What a failed attempt has written to trained parameters is undone. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import contextlib
import copy
import random

import pytest
import torch
from faults import abort_at_call
from sites import Trainer, ddp, failed, fsdp, loss_on, network, sites  # noqa: F401

from braid import BraidError

COUNT = 6


class Taught(torch.nn.Module):
    """Its teacher requires gradients, and gets none."""

    def __init__(self, write):
        super().__init__()
        self.student, self.teacher, self.write = network(), network(1), write

    def forward(self, x):
        with torch.no_grad():
            for teacher, student in zip(self.teacher.parameters(), self.student.parameters(), strict=True):
                if self.write == "in place":
                    teacher.lerp_(student, 0.1)
                elif self.write == "data":
                    teacher.data.lerp_(student, 0.1)
                else:
                    teacher.data = teacher.lerp(student, 0.1)
            target = self.teacher(x)
        return self.student(x) - target


class Renormed(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.net, self.table = network(), torch.nn.Embedding(16, 8, max_norm=0.5)

    def forward(self, x):
        return self.net(x + self.table(torch.arange(16)))


@torch.no_grad()
def decay(model):
    for parameter in model.parameters():
        parameter.mul_(0.9)


def run(trainer, failures, how):
    """The weights that it adds to the trainer's, in so many more iterations, in which the given attempts fail."""
    model, optimizer, attempts, is_due = trainer.model, trainer.optimizer, 0, False
    for attempt in trainer.elastic.attempts(trainer.elastic.iteration + COUNT):
        iteration, attempts = attempt.iteration % COUNT, attempts + 1
        if how == "late step" and is_due:
            optimizer.step()
        if how == "decay":
            decay(model)
        optimizer.zero_grad()
        with abort_at_call(1, trainer.elastic.site == "north" and attempts in failures), attempt:
            if how == "perturb":  # as FGM, whose undoing an exception skips
                weight = next(model.parameters())
                backup, weight.data = weight.data, weight.data + 0.1
            loss_on(model, iteration, trainer.elastic.rank).backward()
            if how == "perturb":
                weight.data = backup
        is_due = attempt.committed
        if attempt.committed and how != "late step":
            optimizer.step()
    assert attempts == COUNT + len(failures)
    return trainer.weights()


def with_and_without_failures(rank, how, wrap):
    module = Taught(how) if how in ("in place", "data", "new memory") else Renormed() if how == "max_norm" else network()
    trainer = Trainer(wrap(module), torch.optim.SGD).join(3)
    trainer.train(0)
    start = copy.deepcopy(trainer.model.state_dict())
    smooth = run(trainer, [], how)
    trainer.model.load_state_dict(start)
    return smooth == run(trainer, random.Random(how).sample(range(1, COUNT + 1), 3), how)


@pytest.mark.parametrize("how", ["in place", "data", "new memory", "max_norm", "perturb", "decay", "late step"])
def test_failed_attempts_change_no_bit_of_the_run(sites, how):
    sites.launch(with_and_without_failures, how=how, wrap=ddp)
    assert sites.result()


def test_nor_of_a_sharded_one(sites):
    sites.launch(with_and_without_failures, hosts=(0, 1), how="decay", wrap=fsdp)
    assert sites.result()


class Tuned(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.net, self.norm, self.scale = network(), torch.nn.BatchNorm1d(8), 1.0
        self.register_buffer("mask", torch.ones(4))

    def forward(self, x):
        return self.net(self.norm(x)) * self.scale * self.mask


class Held:
    """No plain data, and no part of any state_dict()."""

    def __init__(self, layer):
        self.count, self.sum, self.random = 0, torch.zeros(()), random.Random(0)
        layer.register_forward_hook(self.keep)

    def keep(self, layer, inputs, output):
        self.count, self.output = self.count + 1, output
        self.sum += output.detach().sum() + self.random.gauss(0, 1)


class Stages:
    """It changes a module only when its stage does."""

    def __init__(self, module):
        self.module, self.stage, self.batches, self.drawn = module, 0, None, 0

    def is_new(self, stage):
        was, self.stage = self.stage, stage
        return was != stage

    def state_dict(self):
        return {"stage": self.stage}

    def load_state_dict(self, state):
        self.stage = state["stage"]


@contextlib.contextmanager
def around(how, trainer, iteration):
    """What a loop does before its `with` block and after it, in every attempt."""
    module, state, stages = trainer.model.module, trainer.optimizer.state, trainer.stages
    weight = module.net[0].weight
    if how == "noise" or how.endswith("after a write"):
        weight.data.add_(0.1)
    elif how == "copied back":
        state[weight]["old"] = weight.detach().clone()
        weight.data.add_(0.1)
    elif how == "halved":
        module.scale /= 2
        module.mask /= 2
    elif how == "hook":
        handle = module.net.register_forward_hook(lambda module, inputs, output: output + 1)
    elif how in ("stage", "stage beside a loader", "stage that holds nothing") and stages.is_new(iteration + 1):
        module.scale *= 0.9
        trainer.optimizer.param_groups[0]["lr"] *= 0.9
    elif how == "stage of a buffer" and stages.is_new(iteration + 1):
        module.mask.mul_(0.9)
    elif how == "own stage" and trainer.own.is_new(iteration + 1):
        module.scale *= 0.9
    elif how == "own stage of the rate" and trainer.own.is_new(iteration + 1):
        trainer.optimizer.param_groups[0]["lr"] *= 0.9
        stages.drawn += 1
    elif how == "rate in a tensor":
        halve(module)
        trainer.optimizer.param_groups[0]["lr"].mul_(0.9)
    elif how == "held count":
        module.scale = 1 / (1 + module.held.count)
    trainer.loader.drawn += how == "stage beside a loader"
    yield
    if how == "noise":
        weight.data.sub_(0.1)
    elif how == "copied back":
        weight.data.copy_(state[weight].pop("old"))
    elif how == "halved":
        module.scale *= 2
        module.mask *= 2
    elif how == "hook":
        handle.remove()
    elif how.startswith("late decay") or (how.startswith("late once") and trainer.own.is_new(iteration + 1)):
        halve(module)


def tuned(holds=True):
    module = Tuned()
    module.held, trainer = Held(module.net), Trainer(ddp(module), torch.optim.SGD)
    trainer.stages, trainer.loader = Stages(module if holds else None), Stages(None)
    trainer.loader.batches = iter(())
    trainer.join(3, stages=trainer.stages, loader=trainer.loader).train(0)
    return trainer


def take(trainer, attempt, how, fails):
    trainer.optimizer.zero_grad()
    with around(how, trainer, attempt.iteration % COUNT), abort_at_call(1, fails and trainer.elastic.site == "north"), attempt:
        loss_on(trainer.model, attempt.iteration % COUNT, trainer.elastic.rank).backward()
    assert attempt.committed != fails
    if attempt.committed:
        trainer.optimizer.step()


def bits(trainer):
    return trainer.model.module.scale, [tensor.tolist() for tensor in trainer.model.state_dict().values()]


def changed_by_failures(rank, forms):
    trainer = tuned("stage that holds nothing" not in forms)
    module, start = trainer.model.module, copy.deepcopy(trainer.model.state_dict())

    def once(how, failures):
        trainer.model.load_state_dict(start)
        module.scale, module.held.count, trainer.stages.stage, trainer.own = 1.0, 0, 0, Stages(None)
        trainer.optimizer.param_groups[0]["lr"] = torch.tensor(0.01) if how == "rate in a tensor" else 0.01
        for number, attempt in enumerate(trainer.elastic.attempts(trainer.elastic.iteration + COUNT)):
            take(trainer, attempt, how, number in failures)
        return bits(trainer)

    return [how for how in forms if once(how, []) != once(how, random.Random(how).sample(range(COUNT), 3))]


@pytest.mark.parametrize(
    "forms",
    [
        ["noise", "copied back", "halved", "hook", "late decay after a write"],
        ["only held objects", "own stage of the rate", "rate in a tensor"],
    ],
    ids=lambda forms: forms[0],
)
def test_nor_of_one_that_does_more_around_the_block(sites, forms):
    sites.launch(changed_by_failures, forms=forms)
    assert sites.result() == []


@pytest.mark.parametrize(
    ("how", "words"),
    [
        ("late once after a write", "not changed it again"),
        *((how, "which was not") for how in ("stage", "stage of a buffer", "stage beside a loader", "stage that holds nothing")),
    ],
)
def test_a_site_stops_if_what_was_undone_is_believed_done(sites, how, words):
    sites.launch(changed_by_failures, forms=[how])
    assert failed(sites.ends(), "BraidError", words)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: attempt-is-remembered-elsewhere")
@pytest.mark.parametrize("how", ["own stage", "held count"])
def test_nothing_outside_the_state_remembers_a_failed_attempt(sites, how):
    sites.launch(changed_by_failures, forms=[how])
    if (ends := sites.ends()) not in ([[]] * 3, [[how]] * 3):
        pytest.fail(str(ends))  # which is not the failure that is expected
    assert not any(ends)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: write-after-the-block-stays")
@pytest.mark.parametrize("how", ["late decay", "late once"])
def test_nor_does_a_write_after_its_block_stay(sites, how):
    sites.launch(changed_by_failures, forms=[how])
    if (ends := sites.ends()) not in ([[]] * 3, [[how]] * 3):
        pytest.fail(str(ends))  # which is not the failure that is expected
    assert not any(ends)


def left_after_a_failure(rank):
    trainer = tuned()
    elastic, start = trainer.elastic, bits(trainer)
    loop = elastic.attempts(epoch=1)
    for attempt in loop:
        take(trainer, attempt, "late decay after a write", True)
        assert trainer.model.module.norm.num_batches_tracked == 0  # as a checkpoint would have it
        break
    assert bits(trainer) == start
    with pytest.raises(BraidError, match="has aborted 10 times"):
        for attempt in elastic.attempts(epoch=2):
            halve(trainer.model)
            take(trainer, attempt, "halved", True)
    assert bits(trainer) == start
    return True


def test_a_loop_that_is_left_or_gives_up_leaves_no_trace(sites):
    sites.launch(left_after_a_failure)
    assert sites.result()


def outlived(rank, writes, is_dropped=False):
    trainer = tuned()
    pairs = enumerate(trainer.elastic.attempts(epoch=1))
    for _, attempt in pairs:
        if writes:
            halve(trainer.model)
        take(trainer, attempt, "", True)
        break
    halve(trainer.model)
    between = bits(trainer)
    if is_dropped:
        del pairs
    pairs = enumerate(trainer.elastic.attempts(1, epoch=2))
    next(pairs)
    return bits(trainer) == between


@pytest.mark.parametrize("writes", [False, True])
def test_an_iterator_that_outlives_its_loop_undoes_nothing_later(sites, writes):
    sites.launch(outlived, writes=writes)
    assert failed(sites.ends(), "BraidError", "drop the iterator") if writes else sites.result()


DROP_UNDOES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: undo-comes-before-the-scripts-own")


@pytest.mark.parametrize("writes", [False, pytest.param(True, marks=DROP_UNDOES)])
def test_nor_as_it_is_dropped(sites, writes):
    sites.launch(outlived, writes=writes, is_dropped=True)
    if not all(isinstance(end, bool) for end in sites.ends()):
        pytest.fail(str(sites.ends()))  # which is not the failure that is expected
    assert sites.result()


def unrepeatable(rank, steps):
    trainer = Trainer().join(3)
    for number, attempt in enumerate(trainer.elastic.attempts(3)):
        trainer.optimizer.zero_grad()
        if number == 1 and not steps:
            decay(trainer.model)
        with abort_at_call(1, rank.site == "north" and number == 1), attempt:
            if steps:
                with trainer.model.no_sync():
                    loss_on(trainer.model, 0, 0).backward()
                trainer.optimizer.step()
            loss_on(trainer.model, attempt.iteration, trainer.elastic.rank).backward()


@pytest.mark.parametrize(("steps", "words"), [(True, "an optimizer's state"), (False, "has not changed it again")])
def test_a_site_stops_if_the_next_attempt_would_not_be_the_same(sites, steps, words):
    sites.launch(unrepeatable, steps=steps)
    assert failed(sites.ends(), "BraidError", words)


class Switched(torch.optim.SGD):
    """As Schedule-Free's, its modes have different weights, and its groups say which they are in."""

    @torch.no_grad()
    def switch(self, mode, through_data):
        for group in self.param_groups:
            if group.get("mode", "train") != mode:
                for parameter in group["params"]:
                    (parameter.data if through_data else parameter).mul_(2 if mode == "train" else 0.5)
            group["mode"] = mode


class Notes:
    def __init__(self, **notes):
        vars(self).update(notes)

    def state_dict(self):
        return {}

    def load_state_dict(self, state):
        pass


def halve(model):
    for parameter in model.parameters():
        parameter.data.mul_(0.5)


def ends_the_same(rank, how, is_inside=False):
    """Whether a run does if its second iteration, which changes the weights, fails once."""
    probe, notes = network(1), Notes(done=[], shadow=torch.ones(1), batches=iter(()) if how == "loader" else None)
    side = torch.optim.SGD(probe.parameters(), lr=0.1)
    trainer = Trainer(optimizer=Switched)
    model, optimizer = trainer.model, trainer.optimizer
    trainer.join(3, probe=probe, side=side, notes=notes, scheduler=torch.optim.lr_scheduler.StepLR(optimizer, 1))
    trainer.train(0)
    start = copy.deepcopy([model.state_dict(), probe.state_dict()])

    def change(is_first):
        if how in ("mode", "mode through data"):
            optimizer.switch("train", how != "mode")
        elif how in ("note", "loader") and not notes.done:
            halve(model)
            notes.done.append(True)
        elif how == "once" and is_first:
            halve(model)
        elif how == "rate once":
            halve(model)
            optimizer.param_groups[0]["lr"] *= 1 + is_first
        elif how in ("shadow", "moment"):
            tensor = notes.shadow if how == "shadow" else optimizer.state[next(model.parameters())]["moment"]
            tensor.data.mul_(0.5)
            next(model.parameters()).data.mul_(tensor)
        elif how == "side step":
            side.zero_grad()
            loss_on(probe, 0, 0).backward()
            side.step()
        elif how == "before a late step":
            halve(model)
            if is_first:
                optimizer.step()

    def once(fails):
        model.load_state_dict(start[0])
        probe.load_state_dict(start[1])
        notes.done, notes.shadow, optimizer.param_groups[0]["lr"] = [], torch.ones(1), 0.01
        optimizer.state[next(model.parameters())]["moment"] = torch.ones(1)
        for number, attempt in enumerate(trainer.elastic.attempts(trainer.elastic.iteration + 3)):
            if attempt.iteration % 3 == 1 and not is_inside:
                change(number == 1)
            optimizer.zero_grad()
            with abort_at_call(1, fails and rank.site == "north" and number == 1), attempt:
                if attempt.iteration % 3 == 1 and is_inside:
                    change(number == 1)
                loss_on(model, attempt.iteration % 3, trainer.elastic.rank).backward()
            if attempt.committed:
                optimizer.step()
                if number == 0 and how.startswith("mode"):
                    optimizer.switch("eval", False)
        assert number == 2 + fails
        return trainer.weights(), [parameter.tolist() for parameter in probe.parameters()]

    return once(False) == once(True)


@pytest.mark.parametrize("is_inside", [False, True])
@pytest.mark.parametrize("how", ["mode", "mode through data", "note"])
def test_what_the_state_notes_of_the_weights_goes_back_with_them(sites, how, is_inside):
    sites.launch(ends_the_same, how=how, is_inside=is_inside)
    assert sites.result()


@pytest.mark.parametrize(
    ("how", "is_inside", "words"),
    [
        ("once", False, "has not changed it again"),
        ("once", True, "has not changed it again"),
        ("rate once", False, "has not changed it again"),
        ("shadow", False, "both trained parameters and `notes`"),
        ("loader", False, "both trained parameters and `notes`"),
        ("side step", True, "an optimizer's state, which cannot be put back"),
        ("side step", False, "has taken that step again"),
    ],
)
def test_a_site_stops_rather_than_tear_its_state(sites, how, is_inside, words):
    sites.launch(ends_the_same, how=how, is_inside=is_inside)
    assert failed(sites.ends(), "BraidError", words)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: failed-attempt-keeps-weights")
@pytest.mark.parametrize("how", ["moment", "before a late step"])
def test_no_write_of_a_failed_attempt_is_made_twice(sites, how):
    sites.launch(ends_the_same, how=how)
    assert sites.result()
