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


def by_rounding_up(trainer, epoch):
    return trainer.elastic.attempts((trainer.elastic.iteration // STEPS + 1) * STEPS)


@pytest.mark.parametrize(("loop", "leaves_at"), [(by_adding, 8), (by_adding, 9), (by_rounding_up, 9)])
def test_a_site_returns_to_the_members_epoch(sites, loop, leaves_at):
    relaunch_north(sites, watched, loop=loop, leaves_at=leaves_at)
    assert sites.result()[0] == 4 and not sites.has("astray")


def test_a_site_without_the_checkpoint_begins_in_the_members_epoch(sites):
    sites.launch(watched, loop=by_adding, saved={"east": [2], "west": [2]})
    assert sites.result()[0] == 4 and not sites.has("astray")


def test_a_host_without_its_sites_checkpoint_begins_in_its_epoch(sites):
    sites.launch(watched, hosts=(0, 1), loop=by_adding, saved={"east": (2, 2), "west": (0, 1), "north": (2, 0)})
    assert sites.result()[0] == 4 and not sites.has("astray")


def by_adding_and_break(trainer, epoch):
    return by_remainder(trainer, epoch, trainer.elastic.iteration + 2 * STEPS)


def one_epoch(rank, loop):
    """The run that wrote the checkpoint had ended two epochs."""
    trainer = scheduled()
    first = 0 if rank.site == "north" else 2
    trainer.elastic.iteration = first * STEPS
    for epoch in range(first, 3):
        for attempt in loop(trainer, epoch):
            if trainer.take(attempt):
                return epoch


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: ends-added-after-a-break")
def test_a_site_without_the_checkpoint_gives_no_gradient_in_an_epoch_that_the_others_left_with_break(sites):
    sites.launch(one_epoch, loop=by_adding_and_break)
    assert sites.ends("north") == [2] or failed(sites.ends("north"), "BraidError", "")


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


def shorter_at_one_rank(rank):
    said = logging.handlers.BufferingHandler(100)
    braid.torch.elastic.log.addHandler(said)
    scheduled().train(STEPS if torch.distributed.get_rank() else 2 * STEPS)
    return [record.getMessage() for record in said.buffer]


def test_a_rank_that_passes_over_all_its_epochs_says_why(sites):
    sites.launch(shorter_at_one_rank, hosts=(0, 1))
    assert any("another rank of the site begins at a later one" in words for words in sites.end_of("east", 1))
