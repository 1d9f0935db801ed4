"""An abort repeats only the sum, so it changes nothing, whatever a script does around its backward pass. See sites.py."""

# ruff: noqa: F811, E501 (the fixture is imported, and each form has one line)

import contextlib
import copy
import itertools
import time
import types

import pytest
import torch
from faults import abort_at_call
from sites import Trainer, alone, ddp, failed, fsdp, loss_on, network, sites  # noqa: F401
from torch.utils.checkpoint import checkpoint

import braid.torch

COUNT = 3


class Tuned(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.net, self.norm, self.scale = network(), torch.nn.BatchNorm1d(8), 1.0
        self.table, self.frozen = torch.nn.Embedding(16, 8, max_norm=0.5), torch.nn.Parameter(torch.ones(1), requires_grad=False)
        self.register_buffer("mask", torch.ones(4))

    def forward(self, x):
        self.meter.count += 1
        return self.net(self.norm(x + self.table(torch.arange(16)))) * self.scale * self.mask * self.frozen


class Stages:
    """A part of the state that holds a loader too."""

    def __init__(self):
        self.stage, self.tensor, self.batches = -1, torch.zeros(()), itertools.count()

    def is_new(self, stage):
        was, self.stage = self.stage, stage
        return was != stage

    def state_dict(self):
        return {"stage": self.stage, "tensor": self.tensor}

    def load_state_dict(self, state):
        self.stage, self.tensor = state["stage"], state["tensor"].clone()


def halve(model):
    for parameter in model.parameters():
        parameter.data.mul_(0.5)


def scale_by(run, factor):
    run.module.scale *= factor
    return True


def add_noise(run):
    run.old, run.weight.data = run.weight.data, run.weight.data + 0.1


# What a script does before its backward pass, and after it but outside `if attempt.committed`.
FORMS = {
    "decay": (lambda run: halve(run.module), None),
    "late decay": (None, lambda run: halve(run.module)),
    "late once": (None, lambda run: run.own.is_new(run.iteration) and halve(run.module)),
    "noise": (lambda run: run.weight.data.add_(0.1), lambda run: run.weight.data.sub_(0.1)),
    "new memory": (add_noise, lambda run: setattr(run.weight, "data", run.old)),
    "hook": (lambda run: setattr(run, "hook", run.module.net.register_forward_hook(lambda *a: a[2] + 1)), lambda run: run.hook.remove()),
    "stage": (lambda run: run.stages.is_new(run.iteration) and scale_by(run, 0.9), None),
    "stage of a buffer": (lambda run: run.stages.is_new(run.iteration) and run.module.mask.mul_(0.9), None),
    "stage in a tensor": (lambda run: run.stages.tensor != run.iteration and scale_by(run, 0.9) and run.stages.tensor.fill_(run.iteration), None),
    "stage beside a loader": (lambda run: next(run.stages.batches) + 1 and run.stages.is_new(run.iteration) and scale_by(run, 0.9), None),
    "own stage": (lambda run: run.own.is_new(run.iteration) and scale_by(run, 0.9), None),
    "flag": (lambda run: setattr(run.module.meter, "stop", run.iteration), lambda run: run.saved.append(run.module.meter.stop)),
    "held count": (lambda run: setattr(run.module, "scale", 1 / (1 + run.module.meter.count)), None),
    "statistics": (lambda run: run.stages.is_new(run.iteration) and run.module.norm.reset_running_stats(), None),
    "draw and write": (lambda run: scale_by(run, 1 / (1 + next(run.stages.batches))) and halve(run.module.net), None),
    "merged into frozen": (lambda run: run.module.train().frozen.data.mul_(0.5), lambda run: run.module.eval().frozen.data.mul_(2)),
    "moment": (lambda run: [each["momentum_buffer"].data.mul_(0.5) for each in run.optimizer.state.values()], None),
    "rate": (lambda run: run.optimizer.param_groups[0].update(lr=0.9 * run.optimizer.param_groups[0]["lr"]), None),
    "checkpoint": (lambda run: run.module.mask.mul_(0.5), lambda run: run.saved.append(run.model.state_dict()["module.mask"].tolist())),
}


def changed_by_aborts(rank):
    module, stages = Tuned(), Stages()
    module.table.weight.requires_grad_(False)
    trainer = Trainer(ddp(module), lambda weights, lr: torch.optim.SGD(weights, lr, momentum=0.9))
    trainer.join(3, {"reproducible": True}, stages=stages).train(0)
    model, optimizer, elastic = trainer.model, trainer.optimizer, trainer.elastic
    start = copy.deepcopy([model.state_dict(), optimizer.state_dict()])

    def once(form, aborts):
        model.train().load_state_dict(start[0])
        optimizer.load_state_dict(copy.deepcopy(start[1]))
        module.scale, module.meter, failures = 1.0, types.SimpleNamespace(count=0), elastic._sync.failures
        stages.__init__()
        run = types.SimpleNamespace(model=model, module=module, optimizer=optimizer, stages=stages, own=Stages(), saved=[])
        run.weight, (before, after) = module.net[0].weight, FORMS[form]
        for run.iteration, attempt in enumerate(elastic.attempts(elastic.iteration + COUNT)):
            optimizer.zero_grad()
            before and before(run)
            with abort_at_call(1 + run.iteration, aborts and rank.site == "north"), attempt:
                loss_on(model, run.iteration, elastic.rank).backward()
            after and after(run)
            assert attempt.committed
            optimizer.step()
        assert (run.iteration + 1, elastic._sync.failures - failures) == (COUNT, COUNT * aborts)
        return module.scale, [tensor.tolist() for tensor in model.state_dict().values()], run.saved

    return [form for form in FORMS if once(form, False) != once(form, True)]


def test_aborts_change_no_bit_of_a_run(sites):
    sites.launch(changed_by_aborts)
    assert sites.result() == []


class Recomputed(torch.nn.Sequential):
    def forward(self, x):
        return checkpoint(lambda y: self[2](self[1](y)), self[0](x), use_reentrant=True)


def sharded_by_layer(module):
    fsdp(module[2])
    return fsdp(module)


def with_views(module):
    return torch.nn.parallel.DistributedDataParallel(module, find_unused_parameters=True, gradient_as_bucket_view=True)


def bare(rank, wrap, kind=torch.nn.Sequential):
    trainer, given = Trainer(wrap(kind(*network()))).join(3), []
    for iteration in trainer.elastic.iterations(4):
        given.append(iteration)
        trainer.optimizer.zero_grad()
        with abort_at_call(1 + iteration % 3, rank.site == "north" and torch.distributed.get_rank() == iteration % 2):
            loss_on(trainer.model, iteration, trainer.elastic.rank).backward()
        trainer.optimizer.step()
    return given, trainer.elastic._sync.failures, trainer.weights()


@pytest.mark.parametrize(("wrap", "kind"), [(with_views, torch.nn.Sequential), (sharded_by_layer, Recomputed)])
def test_a_loop_with_no_block_is_given_each_iteration_once(sites, wrap, kind):
    sites.launch(bare, hosts=(0, 1), wrap=wrap, kind=kind)
    assert sites.result() == ([0, 1, 2, 3], 4, alone(4, ranks=6))


def aborting_late(rank):
    """Returns the gradient as the step has aborted, when its sum had been complete for a while."""
    trainer, seen = Trainer(with_views(network())).join(3), []
    elastic, end = trainer.elastic, trainer.elastic._sync._pipeline.end

    def abort_once(attempt, abort):
        time.sleep(0 if seen else 0.5)
        end(attempt, abort if seen or rank.site != "north" else "placed")

    elastic._note_failure = lambda error: seen.append(next(trainer.model.parameters()).grad.clone())
    for iteration in elastic.iterations(1):
        elastic._sync._pipeline.end = abort_once
        loss_on(trainer.model, iteration, elastic.rank).backward()
    loss_on(own := network(), 0, elastic.rank).backward()
    return torch.equal(seen[0], own[0].weight.grad)


def test_a_sum_that_was_complete_as_its_step_aborted_is_not_written(sites):
    sites.launch(aborting_late)
    assert sites.result()


def cut_once(rank):
    trainer, given = Trainer().join(2, {"patience": 1, "keep_place": False}), []
    for attempt in trainer.elastic.attempts(6):
        given.append(attempt.iteration)
        if attempt.iteration == 2:
            rank.note(f"{rank.site} waits")
            rank.wait("cut")
        elif attempt.iteration == 5:
            rank.note("gone on")
        if not trainer.take(attempt):
            with pytest.raises(braid.BraidError, match="only `if attempt.committed`"):
                trainer.model.state_dict()
            halve(trainer.model)
    return given, trainer.weights()


def test_a_site_that_was_left_out_saves_nothing_until_it_has_the_members_state(sites):
    sites.launch(cut_once)
    for site in ("east", "west", "north"):
        sites.wait(f"{site} waits")
    sites.lab.fault("isolate", "site/north")
    sites.note("cut")
    sites.wait("gone on")
    sites.lab.undo()
    (given, weights), (all_given, theirs) = sites.result("north"), sites.result("east", "west")
    assert weights == theirs and all_given == list(range(6)) and given == sorted(set(given)) and 3 not in given


def cut_with_no_block(rank):
    trainer, given = Trainer().join(2, {"patience": 1}), []
    for iteration in trainer.elastic.iterations(6):
        given.append(iteration)
        if iteration == 2:
            rank.note(f"{rank.site} waits")
            rank.wait("cut")
        elif iteration == 5:
            rank.note("gone on")
        trainer.optimizer.zero_grad()
        loss_on(trainer.model, iteration, trainer.elastic.rank).backward()
        trainer.optimizer.step()
    return given, trainer.weights()


def test_a_site_that_was_briefly_silent_is_given_every_iteration_with_no_new_launch(sites):
    sites.launch(cut_with_no_block)
    for site in ("east", "west", "north"):
        sites.wait(f"{site} waits")
    sites.lab.fault("isolate", "site/north")
    sites.note("cut")
    sites.wait("gone on")
    sites.lab.undo()
    given, _ = sites.result()
    assert given == list(range(6))


def withdrawing(rank):
    """North is left out of a sum that the others cannot commit without it."""
    trainer, given = Trainer(fsdp(network())).join(3), []
    elastic, settle = trainer.elastic, trainer.elastic._settle
    if rank.site == "north" and torch.distributed.get_rank() == 1:
        elastic._settle = lambda error: settle(braid.ExcludedError("placed") if getattr(error, "cause", "") == "requested" else error)
    for iteration in elastic.iterations(4):
        given.append(iteration)
        trainer.optimizer.zero_grad()
        with abort_at_call(2, rank.site == "west" and iteration == 2):
            loss_on(trainer.model, iteration, elastic.rank).backward()
        trainer.optimizer.step()
    return given, trainer.weights()


def test_a_site_that_is_back_within_its_iteration_goes_on_with_it(sites):
    sites.launch(withdrawing, hosts=(0, 1))
    assert sites.result() == ([0, 1, 2, 3], alone(4, ranks=6))


def raising_amid_a_pass(rank):
    def fail(gradient):
        raise ZeroDivisionError

    braid.torch.elastic._member._LINGER = 0
    trainer = Trainer(sharded_by_layer(network())).join(2)
    if rank.site == "north":
        trainer.model[0].register_forward_hook(lambda layer, inputs, output: output.register_hook(fail) and None)
    for iteration in trainer.elastic.iterations(3):
        trainer.optimizer.zero_grad()
        with contextlib.suppress(ZeroDivisionError):
            loss_on(trainer.model, iteration, trainer.elastic.rank).backward()
            trainer.optimizer.step()
    return trainer.weights()


def test_an_exception_amid_a_pass_takes_its_site_out(sites):
    sites.launch(raising_amid_a_pass)
    assert failed(sites.ends("north"), "BraidError", "has cut a backward pass") and sites.result("east", "west") == alone(3, ranks=2)


class Scaled(torch.nn.Sequential):
    def __init__(self):
        super().__init__(*network())
        self.settings, self.passes = types.SimpleNamespace(scale=1.0), 0

    def forward(self, x):
        self.passes, self.last_input = self.passes + 1, float(x.sum())
        return super().forward(x) * self.settings.scale


def decaying(rank, how):
    module = Scaled()
    more = {"attributes": braid.torch.Attributes(module, "settings.scale")} if how == "declared" else {}
    trainer = Trainer(ddp(module)).join(3, **more)
    trainer.elastic.ignore("passes")
    for attempt in trainer.elastic.attempts(4):
        module.settings.scale = 0.9 ** (attempt.iteration + 1) if how == "worked out" else 0.9 * module.settings.scale
        if rank.site == "north" and attempt.iteration == 2:
            rank.stop_once("there")
        if how == "undeclared" and rank.has("stopped"):
            module.settings.scale = 0.9 * 0.9 * 0.9 if attempt.iteration == 2 else module.settings.scale
        trainer.take(attempt)
    return trainer.weights()


@pytest.mark.parametrize("how", ["declared", "worked out", "undeclared"])
def test_a_site_that_returns_has_the_members_attributes_or_stops_alone(sites, how):
    sites.launch(decaying, how=how)
    sites.wait("there")
    sites.kill("north")
    sites.launch(decaying, "north", how=how)
    if how == "undeclared":
        assert failed(sites.ends("north"), "BraidError", "braid.torch.Attributes(model, 'settings.scale')")
        sites.note("stopped")
        sites.launch(decaying, "north", how=how)
    trainer = Trainer(Scaled())
    for iteration in range(4):
        trainer.model.settings.scale *= 0.9
        trainer.optimizer.zero_grad()
        (sum(loss_on(trainer.model, iteration, rank) for rank in range(3)) / 3).backward()
        trainer.optimizer.step()
    assert sites.result() == pytest.approx(trainer.weights(), abs=1e-4)
