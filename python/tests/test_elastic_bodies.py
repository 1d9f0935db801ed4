"""What a loop's body does around a `with` block that fails, and what the state's other parts note of it. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import contextlib
import copy
import itertools

import pytest
import torch
from faults import abort_at_call
from sites import Failure, Trainer, ddp, failed, loss_on, sites  # noqa: F401
from test_elastic_traces import Notes, Stages, Tuned, bits, halve

from braid.torch._compat.modules import RECORDERS_MARK


@contextlib.contextmanager
def body(how, trainer, iteration, is_first):
    """``is_first`` is of the attempts at the second iteration."""
    module, stages, loader = trainer.model.module, trainer.stages, trainer.loader
    if how in ("draw", "draw and write", "ramp"):
        if stages.is_new(iteration + 1):
            stages.drawn = next(loader.batches)
            loader.size *= 2 if how == "ramp" else 1
        module.scale = 1 / (loader.size + 1 + stages.drawn)
        if how == "draw and write":
            halve(module.net)
    elif how == "flag":
        module.scale, stages.drawn = 1 / (2 + iteration), stages.drawn + is_first
    elif how == "mark" and iteration == loader.size == 1:
        loader.size = 2
        setattr(module, RECORDERS_MARK, True)
    elif how == "stage" and stages.is_new(iteration):
        module.scale *= 0.9
    elif how == "stage in a tensor" and loader.stage != iteration:
        loader.stage.fill_(iteration)
        module.scale *= 0.9
    elif how == "validation" and stages.is_new(iteration):
        module.total = torch.zeros(())  # as a metric's reset()
    elif how == "statistics" and iteration == 1 and stages.is_new(1):
        module.norm.reset_running_stats()
    elif how == "restart":
        if iteration == 1 and stages.is_new(1):
            module.mask.fill_(1)
        module.mask *= 0.9
    elif how == "checkpoint":
        module.scale *= 0.5
        module.mask *= 0.5
    elif how == "counted":
        loader.size += 1
    if how.startswith("merged") and not module.training:
        module.train()
        (module.frozen if how == "merged into frozen" else module.net[0].weight).data.mul_(0.5)
    yield
    if how == "checkpoint":
        trainer.saved.add(module.scale == module.mask[0].item())
    elif how.startswith("merged") and iteration == 1:
        module.eval()
        (module.frozen if how == "merged into frozen" else module.net[0].weight).data.mul_(2)
    elif how in ("frozen", "rounded", "counted") and is_first:
        (module.frozen if how == "frozen" else module.spare).data.add_(1e-6)


def outcomes(rank, forms):
    """For each, whether the model is the same if the second attempt fails."""
    module = Tuned()
    module.frozen, module.spare = torch.nn.Parameter(torch.ones(1), requires_grad=False), torch.nn.Parameter(torch.ones(1))
    module.total, trainer = torch.zeros(()), Trainer(ddp(module), torch.optim.SGD)
    trainer.stages, trainer.loader = Stages(module), Notes()
    trainer.join(3, stages=trainer.stages, loader=trainer.loader).train(0)
    start = copy.deepcopy(module.state_dict())

    def once(how, fails):
        module.load_state_dict(start)
        vars(module).pop(RECORDERS_MARK, None)
        vars(trainer.loader).update(batches=itertools.count(), size=1, stage=torch.zeros(()))
        module.scale, trainer.stages.stage, trainer.saved = 1.0, 0, set()
        for number, attempt in enumerate(trainer.elastic.attempts(trainer.elastic.iteration + 3)):
            trainer.optimizer.zero_grad()
            aborts = abort_at_call(1, fails and number == 1 and rank.site == "north")
            with body(how, trainer, attempt.iteration % 3, number == 1), aborts, attempt:
                loss_on(trainer.model, attempt.iteration % 3, trainer.elastic.rank).backward()
            if attempt.committed:
                trainer.optimizer.step()
        if number != 2 + fails:
            raise RuntimeError(f"{number + 1} attempts")
        return bits(trainer), trainer.saved

    return [once(how, False) == once(how, True) for how in forms]


@pytest.mark.parametrize(
    "forms", [["draw", "ramp"], ["flag"], ["mark"], ["frozen", "rounded", "counted"], ["merged"]], ids=lambda forms: forms[0]
)
def test_one_failure_changes_nothing(sites, forms):
    sites.launch(outcomes, forms=forms)
    assert sites.result() == [True] * len(forms)


def keeps_its_last_write(rank, evaluates):
    trainer = Trainer().join(3)
    for attempt in trainer.elastic.attempts():
        with abort_at_call(1, rank.site == "north"), attempt:
            loss_on(trainer.model, 0, trainer.elastic.rank).backward()
        halve(trainer.model.train(not evaluates))
        last = trainer.weights()
        break
    return [not attempt.committed and trainer.weights() == last]


def test_weights_that_are_loaded_before_a_break_stay(sites):
    sites.launch(keeps_its_last_write, evaluates=False)
    assert sites.result() == [True]


def expect_right(ends, known_stop=None):
    if ends != [[True]] * 3 and not (failed(ends, "BraidError", known_stop) if known_stop else ends == [[False]] * 3):
        pytest.fail(str(ends))  # which is not the failure that is expected
    assert not any(isinstance(end, Failure) or end == [False] for end in ends)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: failed-body-is-saved-or-undone")
def test_so_do_they_in_eval_mode(sites):
    sites.launch(keeps_its_last_write, evaluates=True)
    expect_right(sites.ends())


def known(how, reason, stop=None):
    return pytest.param(how, stop, id=how, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize(
    ("how", "stop"),
    [
        known("checkpoint", "known issue: failed-body-is-saved-or-undone"),
        known("draw and write", "known issue: part-goes-back-without-its-loader"),
        known("statistics", "known issue: buffer-reset-is-lost"),
        known("restart", "known issue: buffer-reset-is-lost"),
        known("stage in a tensor", "known issue: buffer-reset-is-lost"),
        known("stage", "known issue: torn-check-stops-right-programs", "which was not"),
        known("validation", "known issue: torn-check-stops-right-programs", "which was not"),
        known("merged into frozen", "known issue: write-after-the-block-stops-the-site", "a frozen parameter"),
    ],
)
def test_nor_does_one_here(sites, how, stop):
    sites.launch(outcomes, forms=[how])
    expect_right(sites.ends(), stop)
