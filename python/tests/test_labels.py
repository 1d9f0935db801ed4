"""Labels and typed causes, through the agent."""

import numpy as np
import pytest
from conftest import SITES, each, together

import braid
from braid import _connection


def outcomes(jobs, fill):
    """Each rank's error in one step, or None."""

    def take(rank):
        with jobs[rank].step() as step:
            step.all_reduce(np.ones(4))
            fill(rank, step)

    return together(take, range(len(jobs)))


def join(team, sites, **options):
    team.options.update(local_size=2, hosts={site: team.options["hosts"][site] for site in sites}, **options)
    return each(lambda seat: team.join_one(*seat), [(site, rank) for site in sites for rank in range(2)])


@pytest.mark.parametrize("sites", [1, 3])
@pytest.mark.parametrize("options", [{}, {"min_sites": 1}], ids=["fixed", "elastic"])
def test_one_ranks_label_stops_the_step_at_every_rank(team, sites, options):
    jobs = join(team, SITES[:sites], **options)
    for odd in range(len(jobs)):
        for text in ("iteration 8", ""):
            labels = [text if rank == odd else "iteration 7" for rank in range(len(jobs))]
            for error in outcomes(jobs, lambda rank, step, labels=labels: step.label(labels[rank])):
                assert isinstance(error, braid.MislabelledError) and error.cause == "mislabelled"
                assert f'"{text}"' in str(error) and '"iteration 7"' in str(error) and error.site == jobs[odd].site
    assert outcomes(jobs, lambda rank, step: step.label("iteration 7")) == [None] * len(jobs)


def test_a_whole_host_may_be_the_odd_one(team):
    jobs = join(team, SITES)
    errors = outcomes(jobs, lambda rank, step: step.label(str(jobs[rank].site == "west")))
    assert {(error.cause, error.site) for error in errors} == {("mislabelled", "west")}


def test_a_label_that_would_be_ignored_is_refused(team):
    def misuse(rank, step):
        with pytest.raises(ValueError, match="1024 bytes"):
            step.label("x" * 1025)
        step.seal()
        with pytest.raises(braid.BraidError, match="sealed"):
            step.label("late")

    assert outcomes(team.join(), misuse) == [None] * 3


def test_an_announcement_arrives_as_it_was_given(team):
    errors = outcomes(team.join(), lambda rank, step: rank == 1 and step.announce('left: "12"'))
    assert {(error.cause, error.announcement) for error in errors} == {("announced", 'left: "12"')}


def test_a_client_of_the_last_protocol_is_still_served(team, monkeypatch):
    assert _connection.VERSION > 2  # an agent of that one refuses any other, and would ignore a label
    monkeypatch.setattr(_connection, "VERSION", 2)
    assert outcomes(team.join(), lambda rank, step: None) == [None] * 3
