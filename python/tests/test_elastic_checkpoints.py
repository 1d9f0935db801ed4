"""Sites write no wrong checkpoint between epochs, and resume from whichever they have. See sites.py."""

import copy
import functools
import math

import pytest
import torch
from sites import failed, fsdp, network, sites  # noqa: F401
from test_elastic_epochs import STEPS, by_number, by_remainder, looking, looking_after, relaunch_north, scheduled, to_its_end, train

import braid.torch


def saving_blindly(rank, loop, save):
    trainer = scheduled()

    def end_epoch(epoch):
        trainer.schedule.step()
        save(trainer)
        assert trainer.schedule.last_epoch == epoch + 1 == trainer.elastic.iteration / STEPS

    train(rank, trainer, loop, range(3), end_epoch)
    return trainer.train(3 * STEPS)


def save_unwrapped(trainer):
    trainer.model.module.state_dict()


def save_optimizer(trainer):
    trainer.optimizer.state_dict()


def save_a_copy(trainer):
    copy.deepcopy(trainer.model.module)


@pytest.mark.parametrize("loop", [to_its_end, looking_after])
def test_no_checkpoint_is_written_unawares_in_an_epoch_that_is_passed_over(sites, loop):
    relaunch_north(sites, saving_blindly, loop=loop, save=save_unwrapped)
    assert failed(sites.ends("north"), "BraidError", "passed_over")
    for save in save_optimizer, save_a_copy:
        sites.launch(saving_blindly, "north", loop=loop, save=save)
        assert failed(sites.ends("north"), "BraidError", "passed_over")
    sites.launch(looking, "north", loop=loop)
    assert sites.result()


def resuming_at_the_end(rank):
    trainer = scheduled()
    trainer.elastic.iteration = STEPS
    trainer.train(STEPS)
    return len(trainer.model.state_dict())


def test_a_run_that_resumes_at_its_end_may_save_the_model(sites):
    sites.launch(resuming_at_the_end)
    assert sites.result() == 4


def with_the_last_checkpoint(rank, at, most):
    trainer = scheduled(2)
    trainer.schedule.last_epoch = 2 if rank.site == at else 1
    trainer.elastic.iteration = STEPS * trainer.schedule.last_epoch
    epochs = range(min(trainer.schedule.last_epoch, most), 2)
    train(rank, trainer, to_its_end, epochs, lambda epoch: trainer.elastic.passed_over or trainer.schedule.step())
    return trainer.schedule.last_epoch, trainer.weights()


@pytest.mark.parametrize("at", ["east", "north"])
def test_the_checkpoint_of_the_last_epoch_is_handed_on_or_missed_aloud(sites, at):
    sites.launch(with_the_last_checkpoint, hosts=(0, 1), at=at, most=2)
    assert failed(sites.ends(*{"east", "west", "north"} - {at}), "BraidError", f"{at} has a checkpoint of iteration 8")
    untrained = sites.result(at)
    sites.job += "-again"
    sites.launch(with_the_last_checkpoint, at=at, most=1)
    assert sites.result() == untrained


def late_with_the_newest_checkpoint(rank):
    """North's first life ends just after the start. Its second comes while the others wait for it, at the end of the epoch that it has saved."""
    trainer = scheduled(2)
    if rank.site == "north":
        if not rank.has("there-0"):
            trainer.train(STEPS, lambda attempt: rank.stop_once("there-0"))
        trainer.schedule.last_epoch, trainer.elastic.iteration = 1, STEPS
    for epoch in range(trainer.schedule.last_epoch, 2):
        trainer.train((epoch + 1) * STEPS, lambda attempt: attempt.iteration == STEPS - 1 and rank.note("closing"))
        if not trainer.elastic.passed_over:
            trainer.schedule.step()
    return trainer.schedule.last_epoch, trainer.weights()


def test_a_site_whose_script_is_past_the_epoch_that_the_others_are_closing_gets_in(sites):
    sites.launch(late_with_the_newest_checkpoint)
    sites.wait("there-0")
    sites.kill("north")
    sites.wait("closing")
    sites.launch(late_with_the_newest_checkpoint, "north")
    assert sites.result()[0] == 2


def with_a_checkpoint_at_one_host(rank, loop, at_first=False):
    returned, trainer = rank.has("there-0") or at_first, scheduled(model=fsdp(network()))
    if returned and rank.site == "north" and torch.distributed.get_rank() == 0:
        trainer.elastic.iteration = 2 * STEPS
    train(rank, trainer, loop, range(trainer.elastic.iteration // STEPS, 3), lambda epoch: trainer.elastic.passed_over or trainer.schedule.step())
    return trainer.schedule.last_epoch, trainer.weights()


def test_a_host_without_its_sites_checkpoint_passes_over_its_epochs(sites):
    relaunch_north(sites, with_a_checkpoint_at_one_host, hosts=(0, 1), loop=to_its_end)
    assert sites.result()[0] == 3


def after_a_barrier(trainer, epoch):
    braid.torch.elastic._member._PASSING_TIME = 1
    torch.distributed.barrier()
    return to_its_end(trainer, epoch)


def test_hosts_that_wait_for_each_other_in_different_epochs_stop(sites):
    relaunch_north(sites, with_a_checkpoint_at_one_host, hosts=(0, 1), loop=after_a_barrier)
    assert failed([sites.end_of("north", 0)], "BraidError", "begin at different epochs")


def test_hosts_that_have_missed_different_breaks_come_to_one_epoch(sites):
    relaunch_north(sites, with_a_checkpoint_at_one_host, hosts=(0, 1), loop=looking_after)
    assert sites.result()[0] == 3


def test_no_run_starts_from_shards_of_different_ages(sites):
    sites.launch(with_a_checkpoint_at_one_host, hosts=(0, 1), loop=to_its_end, at_first=True)
    assert failed(sites.ends(), "BraidError", "only some ranks of north")


def without_the_checkpoint(rank, numbered=False):
    """Only their numbers can tell North how many epochs the run that wrote the checkpoint ended."""
    trainer = scheduled(2)
    if rank.site != "north":
        trainer.schedule.last_epoch, trainer.elastic.iteration = 2, 2 * STEPS
    loop = functools.partial(looking_after, numbered=numbered)
    train(rank, trainer, loop, range(trainer.elastic.iteration // STEPS, 3 + numbered), lambda epoch: trainer.schedule.step(), leaves_at=None)
    return trainer.schedule.last_epoch, trainer.elastic.iteration, trainer.weights()


def test_a_site_whose_script_is_in_another_epoch_stops_alone(sites):
    sites.launch(without_the_checkpoint)
    assert failed(sites.ends("north"), "BraidError", "lacks the checkpoint")
    assert sites.result("east", "west")[:2] == (3, 3 * STEPS)


def test_a_site_without_the_checkpoint_passes_over_epochs_that_were_left_with_break(sites):
    sites.launch(without_the_checkpoint, numbered=True)
    assert sites.result()[:2] == (4, 4 * STEPS)


def with_older_checkpoints(rank, loop):
    trainer = scheduled(2)
    trainer.schedule.last_epoch = 2 if rank.site == "east" else 1
    trainer.elastic.iteration = STEPS * trainer.schedule.last_epoch

    def end_epoch(epoch):
        if not trainer.elastic.passed_over:
            trainer.schedule.step()
            save_optimizer(trainer)
            assert trainer.schedule.last_epoch == trainer.elastic.iteration / STEPS

    train(rank, trainer, loop, range(trainer.schedule.last_epoch, 4), end_epoch, leaves_at=None)
    weights = trainer.train(4 * STEPS)
    return trainer.elastic.iteration, trainer.schedule.last_epoch, weights


def keeping_the_generator(trainer, epoch, **arguments):
    trainer.kept = looking_after(trainer, epoch, **arguments)
    for attempt in trainer.kept:
        yield attempt
        if attempt.committed and trainer.elastic.iteration >= (epoch + 1) * STEPS:
            break


@pytest.mark.parametrize("loop", [looking_after, keeping_the_generator])
@pytest.mark.parametrize(("end", "words"), [(math.inf, "lacks the checkpoint"), (100, "a checkpoint could be wrong")])
def test_a_site_with_an_older_checkpoint_saves_nothing_after_a_break_that_is_not_the_others(sites, loop, end, words):
    sites.launch(with_older_checkpoints, loop=functools.partial(loop, end=end, numbered=False))
    assert failed(sites.ends("west", "north"), "BraidError", words)


def test_sites_with_an_older_checkpoint_do_not_go_on_with_the_wrong_number_of_the_epoch(sites):
    sites.launch(with_older_checkpoints, loop=by_remainder)
    assert failed(sites.ends("west", "north"), "BraidError", "how many came before")


def test_sites_with_an_older_checkpoint_pass_over_the_epochs_that_they_have_left_at_the_end(sites):
    sites.launch(with_older_checkpoints, loop=by_number)
    assert sites.result()[:2] == (4 * STEPS, 4)
