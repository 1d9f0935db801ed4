"""DiLoCo's sites that leave their loops early have one model, and lose nothing that a checkpoint holds. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import contextlib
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
