"""DiLoCo's sites that leave their loops early have one model, and lose nothing that a checkpoint holds. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import contextlib
import copy
import itertools

import pytest
import torch
import torch.distributed as dist
from sites import ddp, failed, fsdp, sites  # noqa: F401
from test_diloco import Learner, alone, network

COUNT, LAST = 14, 7  # the last iteration before the break is amid a round, while a fragment travels


def leaving(rank, wrap, how):
    learner = Learner(wrap(network())).join()
    kept = learner.diloco.iterations(COUNT)  # as by a progress bar
    with contextlib.suppress(KeyError):
        for iteration in kept:
            learner.learn(iteration, [learner.diloco.rank])
            if iteration == LAST and how == "exception":
                raise KeyError
            if iteration == LAST:
                break
    return learner.weights()


@pytest.mark.parametrize("wrap, how", [(ddp, "break"), (fsdp, "break"), (fsdp, "exception")])
def test_sites_that_leave_their_loops_have_one_model(sites, wrap, how):
    sites.launch(leaving, hosts=(0, 1), wrap=wrap, how=how)
    assert sites.result() != Learner(network()).weights()


def stopping(rank, takes_it_early):
    learner, path = Learner(fsdp(network())).join(delay=1), rank.folder / f"{rank.site}-{dist.get_rank()}.pt"
    parts = learner.diloco, learner.optimizer, learner.schedule
    if path.exists():
        for part, state in zip(parts, torch.load(path)):
            part.load_state_dict(state)
        return learner.train(COUNT)
    for iteration in learner.diloco.iterations(COUNT):
        learner.learn(iteration, [learner.diloco.rank])
        early = [part.state_dict() for part in parts]
        if iteration == LAST:
            break
    return torch.save(early if takes_it_early else [part.state_dict() for part in parts], path)


@pytest.mark.parametrize("takes_it_early", [False, True])
def test_a_checkpoint_that_is_saved_after_a_break_has_all_the_training(sites, takes_it_early):
    for end in None, alone(COUNT, 2, delay=1):
        sites.job += "-next"
        sites.launch(stopping, hosts=(0, 1), takes_it_early=takes_it_early)
        assert sites.result() == end


def in_several_loops(rank, prunes):
    learner = Learner(network()).join()
    iterations = learner.diloco.iterations(COUNT)
    for _ in range(0, COUNT + 1, 4):
        for iteration in itertools.islice(iterations, 4):
            learner.learn(iteration, [learner.diloco.rank])
        if prunes:
            learner.model[0].weight.data[0] = 0
    return learner.weights()


def test_a_loop_that_is_taken_up_again_goes_on_with_the_sites_own_model(sites):
    sites.launch(in_several_loops, prunes=False)
    assert sites.result() == alone(COUNT)


def test_it_is_refused_if_the_weights_were_changed_meanwhile(sites):
    sites.launch(in_several_loops, prunes=True)
    assert failed(sites.ends(), "BraidError", "changed 0.weight")


def with_temperatures(rank, length, temperatures):
    learner, used = Learner(network()), []
    learner.model.register_buffer("temperature", torch.tensor(1.0))
    iterations = learner.join().diloco.iterations(length * len(temperatures) - 1)
    for temperature in temperatures:
        learner.model.temperature.fill_(temperature)
        used += {learner.model.temperature.item() for _ in itertools.islice(iterations, length)}
    return used


def test_a_buffer_that_is_set_between_loops_stays(sites):
    sites.launch(with_temperatures, length=6, temperatures=[1, 0.5, 0.25])
    assert sites.result() == [1, 0.5, 0.25]


def test_it_is_refused_if_the_script_saw_another_value_than_the_sites_own(sites):
    sites.launch(with_temperatures, length=2, temperatures=[0.5, 0.25])
    assert failed(sites.ends(), "BraidError", "changed temperature")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: buffer-set-between-loops")
def test_a_buffer_that_is_set_to_the_common_value_stays(sites):
    sites.launch(with_temperatures, length=2, temperatures=[0.5, 1])
    assert sites.result() == [0.5, 1]


def under_a_kept_zip(rank, wrap, then):
    learner = Learner(wrap(network())).join()
    best, iterations = copy.deepcopy(learner.model.state_dict()), learner.diloco.iterations(COUNT)
    kept = [zip(iterations, itertools.count())]
    for iteration, _ in kept[0]:
        learner.learn(iteration, [learner.diloco.rank])
        if iteration == LAST:
            break
    if then == "loads":
        learner.model.load_state_dict(best)
        kept.clear()
    if then == "writes data":
        for name, weight in learner.model.named_parameters():
            weight.data.copy_(best[name])
        kept.clear()
    if then == "goes on":
        for iteration in iterations:
            kept.clear()
            learner.learn(iteration, [learner.diloco.rank])
    return learner.weights()


@pytest.mark.parametrize("wrap", [ddp, fsdp])
def test_a_loop_that_is_closed_late_keeps_the_weights_that_were_loaded(sites, wrap):
    sites.launch(under_a_kept_zip, hosts=(0, 1), wrap=wrap, then="loads")
    assert sites.result() == Learner(network()).weights()


def test_a_loop_that_is_closed_late_leaves_the_next_alone(sites):
    sites.launch(under_a_kept_zip, wrap=torch.nn.Module.cpu, then="goes on")
    assert sites.result() == alone(COUNT)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: loop-that-is-closed-late")
def test_sites_that_break_under_a_kept_zip_have_one_model(sites):
    sites.launch(under_a_kept_zip, wrap=torch.nn.Module.cpu, then="returns")
    assert sites.result() != Learner(network()).weights()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: loop-that-is-closed-late")
def test_a_loop_that_is_closed_late_keeps_writes_that_pytorch_does_not_count(sites):
    sites.launch(under_a_kept_zip, wrap=torch.nn.Module.cpu, then="writes data")
    assert sites.result() == Learner(network()).weights()


def clamping(rank):
    learner = Learner(network()).join()
    for iteration in learner.diloco.iterations(COUNT):
        learner.learn(iteration, [learner.diloco.rank])
        own = learner.model[0].weight.detach().clamp_(-0.3, 0.3).clone()
        checkpoints = [learner.diloco.state_dict() for _ in range(2)]
        if iteration == LAST:
            break
    return [torch.equal(checkpoint["model"]["0.weight"], own) for checkpoint in checkpoints], learner.weights()


def test_every_checkpoint_before_a_break_keeps_the_sites_own_model(sites):
    sites.launch(clamping)
    assert sites.result()[0] == [True, True]


def failing_in_forward(rank):
    learner = Learner(fsdp(network())).join()
    with contextlib.suppress(ZeroDivisionError):
        learner.train(COUNT, lambda done: done == LAST and learner.model[1].register_forward_hook(lambda *unused: 1 / 0))
    return sorted(learner.diloco.state_dict()["model"]), learner.weights()


def test_an_exception_in_a_sharded_forward_pass_leaves_one_model_and_a_checkpoint(sites):
    sites.launch(failing_in_forward, hosts=(0, 1))
    assert sites.result()[0] == sorted(network().state_dict())


def behind_a_loader(rank):
    learner = Learner(network()).join()
    for _, iteration in zip(range(COUNT), learner.diloco.iterations(COUNT)):
        learner.learn(iteration, [learner.diloco.rank])
    return learner.weights()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: zip-drops-the-last-round")
def test_a_loader_that_ends_with_the_iterations_loses_no_round(sites):
    sites.launch(behind_a_loader)
    assert sites.result() == alone(COUNT)
