"""After a numbered epoch that is passed over, ``elastic.iteration`` is where the members left it. See sites.py."""

import math

import pytest
from sites import failed, sites  # noqa: F401
from test_elastic_epochs import STEPS, relaunch_north, scheduled


def from_each_start(rank, most, saved=(), leaves_at=None):
    """The ``saved`` sites have a checkpoint from after two epochs, so nobody knows where the first one ended."""
    trainer = scheduled()
    elastic, first = trainer.elastic, 2 * (rank.site in saved)
    elastic.iteration = first * STEPS
    for epoch in range(first, 4):
        start = elastic.iteration
        assert start == epoch * STEPS or (saved and epoch == 1), f"epoch {epoch} begins at {start}"
        for attempt in elastic.attempts(start + most, epoch=epoch):
            if rank.site == "north" and attempt.iteration == leaves_at:
                rank.stop_once("there-0")
            if trainer.take(attempt) and elastic.iteration >= start + STEPS:
                break
    return trainer.train(4 * STEPS)


@pytest.mark.parametrize(("most", "saved", "leaves_at"), [(math.inf, (), 9), (STEPS + 2, (), 9), (math.inf, ("east",), 13)])
def test_a_site_that_returns_sees_where_each_epoch_began(sites, most, saved, leaves_at):
    relaunch_north(sites, from_each_start, most=most, saved=saved, leaves_at=leaves_at)
    assert not failed(sites.ends("north"), "AssertionError", "begins at")
    assert sites.result()


def two_loops_with_one_number(rank):
    """Returns the loop in which it took the iteration at which north returns."""
    trainer, loops = scheduled(), {}
    for loop in range(2):
        for attempt in trainer.elastic.attempts(epoch=0):
            if rank.site == "north" and attempt.iteration == STEPS + 1:
                rank.stop_once("there-0")
            loops[attempt.iteration] = loop
            if trainer.take(attempt) and trainer.elastic.iteration >= (loop + 1) * STEPS:
                break
    trainer.train(3 * STEPS)
    return loops[STEPS + 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: two-loops-with-one-number")
def test_a_site_that_returns_gives_no_gradient_in_a_loop_that_the_others_have_left(sites):
    relaunch_north(sites, two_loops_with_one_number)
    assert sites.ends("north") == [1] or failed(sites.ends("north"), "BraidError", "")
