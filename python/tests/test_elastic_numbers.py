"""No gradient counts, and no checkpoint is written, while a site's script is in another epoch than the members'. See sites.py."""

import itertools
import time

import pytest
import torch
from sites import alone, failed, fsdp, network, sites  # noqa: F401
from test_elastic_epochs import STEPS, by_number, by_remainder, looking_after, relaunch_north, scheduled


def by_number_and_one_end(trainer, epoch):
    return by_remainder(trainer, epoch, 4 * STEPS, numbered=True)


def by_number_looking_before(trainer, epoch):
    trainer.kept = trainer.elastic.attempts(epoch=epoch)
    return itertools.takewhile(lambda attempt: attempt.iteration < (epoch + 1) * STEPS, trainer.kept)


def by_adding_to_the_state(trainer, epoch):
    taken = max((int(state["step"]) for state in trainer.optimizer.state.values()), default=0)
    return trainer.elastic.attempts(taken + STEPS)


def by_no_end(trainer, epoch):
    return looking_after(trainer, epoch, numbered=False)


def by_its_own_end(trainer, epoch):
    return by_remainder(trainer, epoch, (epoch + 1) * STEPS + 1)


def by_one_end(trainer, epoch):
    return by_remainder(trainer, epoch, 100)


def by_one_end_and_kept(trainer, epoch):
    trainer.kept = trainer.elastic.attempts(100)
    return itertools.islice(trainer.kept, STEPS)


def by_one_generator(trainer, epoch):
    trainer.kept = trainer.kept if epoch else trainer.elastic.attempts(100)
    return itertools.islice(trainer.kept, STEPS)


def watched(rank, loop, saved=None, min_sites=3, leaves_at=None):
    """``saved`` has the epoch of the checkpoint at each rank of a site. It notes whatever is done in the wrong epoch."""
    trainer, number = scheduled(min_sites, fsdp(network())), torch.distributed.get_rank()
    first = trainer.schedule.last_epoch = (saved or {}).get(rank.site, (0, 0))[number]
    trainer.elastic.iteration = first * STEPS
    for epoch in range(first, 4):
        for attempt in loop(trainer, epoch):
            if rank.site == "north" and attempt.iteration == leaves_at:
                rank.stop_once(f"there-{number}")
            if trainer.take(attempt) and rank.site in attempt.members and attempt.iteration // STEPS != epoch:
                rank.note("astray")
        if not trainer.elastic.passed_over:
            trainer.schedule.step()
            if not trainer.schedule.last_epoch == epoch + 1 == trainer.elastic.iteration / STEPS:
                rank.note("astray")
    weights = trainer.train(4 * STEPS)
    return trainer.schedule.last_epoch, weights


@pytest.mark.parametrize("loop", [by_number, by_number_and_one_end, by_number_looking_before])
def test_sites_and_hosts_that_lack_the_checkpoint_pass_over_numbered_epochs(sites, loop):
    sites.launch(watched, hosts=(0, 1), loop=loop, saved={"east": (1, 0), "west": (2, 2)})
    assert sites.result()[0] == 4 and not sites.has("astray")


def test_a_site_without_the_checkpoint_returns_to_a_numbered_epoch(sites):
    relaunch_north(sites, watched, loop=by_number, saved={"east": [1]}, leaves_at=13)
    assert sites.result()[0] == 4 and not sites.has("astray")


def test_a_site_that_cannot_know_its_epoch_gives_no_gradient(sites):
    sites.launch(watched, loop=by_no_end, saved={"east": [3], "west": [3]})
    assert failed(sites.ends("north"), "BraidError", "lacks the checkpoint") and not sites.has("astray")
    sites.launch(watched, "north", loop=by_no_end, saved={"north": [3]})
    assert sites.result()[0] == 4 and not sites.has("astray")


def test_a_site_whose_checkpoint_is_ahead_of_the_job_gives_no_gradient(sites):
    sites.launch(ahead_of_the_job, ahead=False)
    sites.wait("there")
    sites.kill("north")
    sites.launch(ahead_of_the_job, "north", ahead=True)
    assert failed(sites.ends("north"), "BraidError", "the job began without it")
    sites.launch(ahead_of_the_job, "north", ahead=False)
    assert sites.result() == alone(8)


def ahead_of_the_job(rank, ahead):
    trainer = scheduled()
    if ahead:  # and so it draws other data
        trainer.elastic.iteration, trainer.elastic.rank = 7, 100
    return trainer.train(8, lambda attempt: rank.site == "north" and attempt.iteration == 2 and rank.stop_once("there"))


@pytest.mark.parametrize("leaves_at", [5, 8, 9])
def test_a_site_that_returns_with_another_end_of_the_epoch_stops_alone(sites, leaves_at):
    relaunch_north(sites, watched, loop=by_adding_to_the_state, leaves_at=leaves_at)
    assert failed(sites.ends("north"), "BraidError", "where the members called attempts(8)") and not sites.has("astray")


@pytest.mark.parametrize(("loop", "words"), [(by_no_end, "is called again"), (by_one_end, "is called again"), (by_one_end_and_kept, "is called again"), (by_one_generator, "a second loop")])
def test_epochs_that_no_returning_site_could_tell_apart_are_refused(sites, loop, words):
    sites.launch(watched, loop=loop)
    assert failed(sites.ends(), "BraidError", words)


def misnumbering(rank):
    trainer = scheduled()
    elastic = trainer.elastic
    list(elastic.attempts(0, epoch=3))
    with pytest.raises(ValueError, match="may not go back"):
        elastic.attempts(epoch=2)
    for epoch in range(2):
        for attempt in by_no_end(trainer, epoch):
            trainer.take(attempt)


def test_numbers_neither_go_back_nor_stop(sites):
    sites.launch(misnumbering)
    assert failed(sites.ends(), "BraidError", "is called again")


def given_an_older_state(rank, loop):
    """North never ends its second load, so the state is kept for it. West comes back in the next epoch, with its checkpoint."""
    returned = rank.has(f"there-{rank.site}")
    trainer = scheduled(1)
    if returned and rank.site == "north":
        trainer.optimizer.register_load_state_dict_post_hook(lambda _: rank.stop_once("loading"))
    if returned and rank.site == "west":
        trainer.elastic.iteration = rank.wait("there-west")
    for epoch in itertools.count(trainer.elastic.iteration // STEPS):
        for attempt in loop(trainer, epoch):
            if rank.site == "north":
                rank.stop_once("there-north")
            time.sleep(0.1 * (not returned))
            if trainer.take(attempt) and returned and "west" in attempt.members and not rank.has("last"):
                rank.note("last", epoch + 1)
        if trainer.elastic.passed_over:
            continue
        assert trainer.elastic.iteration == (epoch + 1) * STEPS
        if rank.site == "west" and not returned and rank.has("loading"):
            rank.note("there-west", trainer.elastic.iteration), rank.wait("never")
        if rank.has("last") and epoch == rank.wait("last"):
            return trainer.weights()


@pytest.mark.parametrize("loop", [looking_after, by_number, by_its_own_end])
def test_a_site_replays_no_epoch_that_its_script_has_ended(sites, loop):
    sites.launch(given_an_older_state, loop=loop)
    for site in "north", "west":
        sites.wait(f"there-{site}")
        sites.kill(site)
        sites.launch(given_an_older_state, site, loop=loop)
    assert sites.result("west") == sites.result("east")
