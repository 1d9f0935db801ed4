"""After a numbered epoch that is passed over, ``elastic.iteration`` is where the members left it. See sites.py."""

import math

import pytest
from conftest import eventually
from sites import alone, failed, sites  # noqa: F401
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


def two_loops(rank, calls):
    trainer = scheduled()
    for loop, (end, number) in enumerate(calls):
        for attempt in trainer.elastic.attempts(end, epoch=number):
            if rank.site == "north" and attempt.iteration == STEPS + 1:
                rank.stop_once("there-0")
            if trainer.take(attempt) and attempt.iteration // STEPS != loop:
                rank.note("astray")
            if trainer.elastic.iteration >= (loop + 1) * STEPS:
                break
    return trainer.train(3 * STEPS)


def with_north_returning(sites, calls):
    sites.launch(two_loops, calls=calls)
    eventually(lambda: sites.has("there-0") or sites.has_ended("north"))
    if sites.has("there-0"):
        sites.kill("north")
        sites.launch(two_loops, "north", calls=calls)
    ends = sites.ends()
    assert not sites.has("astray")
    return ends


@pytest.mark.parametrize("calls", [[(math.inf, 0)] * 2, [(50, 0), (100, 0)], [(100, None)] * 2], ids=["number", "number and two ends", "end"])
def test_two_loops_with_one_name_are_refused_at_every_site(sites, calls):
    assert failed(with_north_returning(sites, calls), "BraidError", "is called again")


@pytest.mark.parametrize("calls", [[(100, 0), (100, 1)], [(100, None), (50, None)], [(math.inf, None), (math.inf, 0)]], ids=["numbers", "ends", "one number"])
def test_a_site_that_returns_gives_no_gradient_in_a_loop_that_the_others_have_left(sites, calls):
    assert with_north_returning(sites, calls) == [alone(3 * STEPS)] * 3
