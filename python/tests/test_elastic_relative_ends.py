"""A script may work out an epoch's end from ``elastic.iteration``. See sites.py."""

import logging.handlers

import pytest
import torch
from sites import failed, sites  # noqa: F401
from test_elastic_epochs import STEPS, by_remainder, looking, relaunch_north, scheduled, to_its_end, train
from test_elastic_numbers import watched

import braid.torch


def by_adding(trainer, epoch):
    return trainer.elastic.attempts(trainer.elastic.iteration + STEPS)


def by_adding_and_number(trainer, epoch):
    return trainer.elastic.attempts(trainer.elastic.iteration + STEPS, epoch=epoch)


def by_rounding_up(trainer, epoch):
    return trainer.elastic.attempts((trainer.elastic.iteration // STEPS + 1) * STEPS)


@pytest.mark.parametrize(("loop", "leaves_at"), [(by_adding, 8), (by_adding, 9), (by_rounding_up, 9)])
def test_a_site_returns_to_the_members_epoch(sites, loop, leaves_at):
    relaunch_north(sites, watched, loop=loop, leaves_at=leaves_at)
    assert sites.result()[0] == 4 and not sites.has("astray")


def test_a_site_without_the_checkpoint_begins_in_the_members_epoch(sites):
    sites.launch(watched, loop=by_adding_and_number, saved={"east": [2], "west": [2]})
    assert sites.result()[0] == 4 and not sites.has("astray")


def test_a_host_without_its_sites_checkpoint_begins_in_its_epoch(sites):
    sites.launch(watched, hosts=(0, 1), loop=by_adding_and_number, saved={"east": (2, 2), "west": (0, 1), "north": (2, 0)})
    assert sites.result()[0] == 4 and not sites.has("astray")


def test_a_site_without_the_checkpoint_or_numbers_stops_alone(sites):
    sites.launch(watched, loop=by_adding, saved={"east": [2], "west": [2]})
    assert failed(sites.ends("north"), "BraidError", "lacks the checkpoint")
    sites.launch(watched, "north", loop=by_adding, saved={"north": [2]})
    assert sites.result()[0] == 4 and not sites.has("astray")


def test_a_host_without_its_sites_checkpoint_or_numbers_stops(sites):
    sites.launch(watched, hosts=(0, 1), loop=by_adding, saved={"east": (2, 2), "west": (0, 1), "north": (2, 0)})
    assert failed([sites.end_of("west", 0), sites.end_of("north", 1)], "BraidError", "lacks the checkpoint")
    assert not sites.has("astray")


def by_adding_and_break(trainer, epoch, number):
    return trainer.elastic.attempts(trainer.elastic.iteration + 2 * STEPS, epoch=epoch if number == "its own" else number)


def one_epoch(rank, number):
    """The run that wrote the checkpoint had ended two epochs, each with `break` half way."""
    trainer = scheduled()
    first = 0 if rank.site == "north" else 2
    trainer.elastic.iteration = first * STEPS
    for epoch in range(first, 3):
        for attempt in by_adding_and_break(trainer, epoch, number):
            if trainer.take(attempt):
                return epoch


@pytest.mark.parametrize("number", [None, 0, "its own"])
def test_a_site_without_the_checkpoint_gives_no_gradient_in_an_epoch_that_the_others_left_with_break(sites, number):
    sites.launch(one_epoch, number=number)
    assert sites.ends("north") == [2] if number == "its own" else failed(sites.ends("north"), "BraidError", "lacks the checkpoint")


def saving_all_the_same(rank, iteration_first):
    trainer = scheduled()
    parts = [lambda: trainer.elastic.iteration, lambda: int(trainer.optimizer.state_dict()["state"][0]["step"])]

    def end_epoch(epoch):
        if not trainer.elastic.passed_over:
            trainer.schedule.step()
        assert len({part() for part in parts[:: 1 if iteration_first else -1]}) == 1

    train(rank, trainer, to_its_end, range(3), end_epoch)
    return trainer.train(3 * STEPS)


def test_no_checkpoint_has_the_iteration_of_an_epoch_that_is_passed_over(sites):
    relaunch_north(sites, saving_all_the_same, iteration_first=True)
    assert failed(sites.ends("north"), "BraidError", "passed_over")
    sites.launch(saving_all_the_same, "north", iteration_first=False)
    assert failed(sites.ends("north"), "BraidError", "passed_over")
    sites.launch(looking, "north", loop=to_its_end)
    assert sites.result()


def shorter_at_one_rank(rank, saved):
    said, trainer = logging.handlers.BufferingHandler(100), scheduled()
    braid.torch.elastic._member.log.addHandler(said)
    trainer.elastic.iteration = 0 if torch.distributed.get_rank() else saved
    trainer.train(STEPS if torch.distributed.get_rank() else 2 * STEPS)
    return [record.getMessage() for record in said.buffer]


def test_a_rank_that_passes_over_all_its_epochs_says_why(sites):
    sites.launch(shorter_at_one_rank, hosts=(0, 1), saved=STEPS)
    assert any("another rank of the site begins at a later one" in words for words in sites.end_of("east", 1))


def test_ranks_with_one_checkpoint_and_different_calls_all_stop(sites):
    sites.launch(shorter_at_one_rank, hosts=(0, 1), saved=0)
    assert failed(sites.ends(), "BraidError", "begin at different epochs")


def ending_by_the_state(rank):
    """The checkpoint is from after two epochs. North passes over its first, and then works out the members' end."""
    trainer, first = scheduled(2), 0 if rank.site == "north" else 2
    (group,) = trainer.optimizer.param_groups
    group["done"] = trainer.elastic.iteration = first * STEPS
    for epoch in range(first, 3):
        for attempt in trainer.elastic.attempts(group["done"] + STEPS):
            if trainer.take(attempt):
                return epoch, attempt.members


def in_two_loops(rank, number):
    """The checkpoint is from after the first, which its run left with `break`."""
    trainer = scheduled(2)
    if rank.site == "north":
        for attempt in trainer.elastic.attempts(100, epoch=number):
            if trainer.take(attempt):
                return 1, attempt.members
    trainer.elastic.iteration = STEPS
    for attempt in trainer.elastic.attempts(100, epoch=number):
        if trainer.take(attempt):
            return 2, attempt.members


@pytest.mark.parametrize("script, more", [(ending_by_the_state, {}), (in_two_loops, {"number": None}), (in_two_loops, {"number": 0})])
def test_a_site_without_the_checkpoint_gives_no_gradient_in_a_loop_that_only_looks_like_the_members(sites, script, more):
    sites.launch(script, **more)
    assert failed(sites.ends("north"), "BraidError", "lacks the checkpoint"), sites.ends("north")
    assert sites.result("east", "west") == (2, ["east", "west"])


def in_two_phases(rank):
    """One statement makes both loops, and the checkpoint is from after the first, which its run left with `break`."""
    trainer, first = scheduled(2), int(rank.site != "north")
    trainer.elastic.iteration = first * STEPS
    for phase in range(first, 2):
        for attempt in trainer.elastic.attempts(100):
            if trainer.take(attempt):
                return phase, attempt.members


def test_a_site_without_the_checkpoint_enters_no_loop_that_lacks_a_number(sites):
    sites.launch(in_two_phases)
    assert failed(sites.ends("north"), "BraidError", "epoch=epoch")
    assert sites.result("east", "west") == (1, ["east", "west"])


def test_a_run_without_a_name_is_refused(sites):
    sites.job = ""
    sites.launch(in_two_phases)
    assert failed(sites.ends(), "BraidError", "BRAID_JOB")
