"""However a script writes its epochs, a site that returns comes to be in the others', or stops alone. See sites.py."""

import contextlib
import itertools
import math
import time

import pytest
import torch
from sites import Trainer, alone, failed, fsdp, network, sites  # noqa: F401

STEPS = 4


def scheduled(min_sites=3, model=None):
    trainer = Trainer(model)
    trainer.schedule = torch.optim.lr_scheduler.ExponentialLR(trainer.optimizer, 0.5)
    return trainer.join(min_sites, schedule=trainer.schedule)


def to_its_end(trainer, epoch):
    yield from trainer.elastic.attempts((epoch + 1) * STEPS)


def looking_after(trainer, epoch, end=math.inf, numbered=True):
    for attempt in trainer.elastic.attempts(end, epoch=epoch if numbered else None):
        yield attempt
        if attempt.committed and trainer.elastic.iteration >= (epoch + 1) * STEPS:
            break


def looking_before(trainer, epoch):
    yield from itertools.takewhile(lambda attempt: attempt.iteration < (epoch + 1) * STEPS, trainer.elastic.attempts(epoch=epoch))


def counting_commits(trainer, epoch):
    commits = 0
    for attempt in trainer.elastic.attempts(epoch=epoch):
        yield attempt
        commits += attempt.committed
        if commits == STEPS:
            break


def by_remainder(trainer, epoch, end=math.inf, numbered=False):
    for attempt in trainer.elastic.attempts(end, epoch=epoch if numbered else None):
        yield attempt
        if attempt.committed and trainer.elastic.iteration % STEPS == 0:
            break


def by_remainder_of_one_end(trainer, epoch):
    return by_remainder(trainer, epoch, 100, numbered=True)


def by_number(trainer, epoch):
    return by_remainder(trainer, epoch, numbered=True)


def train(rank, trainer, loop, epochs, end_epoch, leaves_at=9):
    for epoch in epochs:
        for attempt in loop(trainer, epoch):
            if rank.site == "north" and attempt.iteration == leaves_at:
                rank.stop_once(f"there-{trainer.elastic.rank % torch.distributed.get_world_size()}")
            trainer.take(attempt)
        end_epoch(epoch)


def relaunch_north(sites, script, hosts=(0,), **arguments):
    sites.launch(script, hosts=hosts, **arguments)
    for number in range(len(hosts)):
        sites.wait(f"there-{number}")
    sites.kill("north")
    sites.launch(script, "north", hosts=hosts, **arguments)


def as_documented(rank, loop, leaves_at):
    trainer = scheduled(model=fsdp(network()))

    def end_epoch(epoch):
        if not trainer.elastic.passed_over:
            trainer.schedule.step()
            trainer.model.state_dict()
            assert trainer.schedule.last_epoch == epoch + 1 == trainer.elastic.iteration / STEPS

    train(rank, trainer, loop, range(4), end_epoch, leaves_at)
    weights = trainer.train(4 * STEPS)
    return trainer.schedule.last_epoch, weights


@pytest.mark.parametrize(("loop", "leaves_at"), [(looking_after, 8), (looking_before, 9), (counting_commits, 9), (counting_commits, 13), (by_remainder_of_one_end, 9)])
def test_a_site_that_returns_ends_each_epoch_where_the_others_do(sites, loop, leaves_at):
    relaunch_north(sites, as_documented, hosts=(0, 1), loop=loop, leaves_at=leaves_at)
    assert sites.result()[0] == 4


def replaying_an_epochs_end(rank):
    """North loads a state of the first epoch until the others have begun the second. Its join needs them to take a step."""
    returned = rank.has("there-0") and rank.site == "north"
    if returned:
        rank.note("launched")
    trainer = scheduled(2)
    if returned:
        rank.note("joined")
        trainer.optimizer.register_load_state_dict_post_hook(lambda _: rank.wait("second epoch") and None)
    for epoch in range(3):
        for attempt in counting_commits(trainer, epoch):
            if attempt.iteration == 1 and not returned:
                rank.stop_once("there-0") if rank.site == "north" else rank.wait("launched")
            if attempt.iteration == 2:
                rank.wait("joined")
            if attempt.iteration > STEPS:
                rank.note("second epoch")
            time.sleep(0.3 * (rank.site != "north"))  # for North to be heard, and to gain on them
            trainer.take(attempt)
        if not trainer.elastic.passed_over:
            trainer.schedule.step()
    weights = trainer.train(3 * STEPS)
    return trainer.schedule.last_epoch, weights


def test_a_site_that_has_replayed_past_an_epochs_end_fetches_a_later_state(sites):
    relaunch_north(sites, replaying_an_epochs_end)
    assert sites.result()[0] == 3


def replaying_any_epochs_end(rank):
    """North's first load lasts until the others have ended an epoch. They all stop two epochs after it has got back."""
    returned, trainer = rank.has("there-0"), scheduled(2)

    def load_slowly(optimizer):
        if returned and not rank.has("loading"):
            rank.note("loading")
            rank.wait("further")

    trainer.optimizer.register_load_state_dict_post_hook(load_slowly)
    since_loading = 0
    for epoch in itertools.count():
        for attempt in counting_commits(trainer, epoch):
            if attempt.iteration == 1 and rank.site == "north":
                rank.stop_once("there-0")
            time.sleep(0.1 * (rank.site != "north"))
            if trainer.take(attempt) and returned and "north" in attempt.members and not rank.has("last"):
                rank.note("last", epoch + 2)
            since_loading += rank.has("loading")
            if since_loading > STEPS:
                rank.note("further")
        if not trainer.elastic.passed_over:
            trainer.schedule.step()
            assert trainer.schedule.last_epoch == epoch + 1 == trainer.elastic.iteration / STEPS
        if rank.has("last") and epoch == rank.wait("last"):
            return trainer.train(trainer.elastic.iteration)


def test_a_site_that_has_replayed_past_an_epochs_end_stays_in_step_for_two_more(sites):
    relaunch_north(sites, replaying_any_epochs_end)
    assert sites.result()


def counting_batches(rank):
    """An attempt that fails uses up a batch, so one that ends North's loop leaves it out of step again."""
    returned, trainer = rank.has("there-0"), scheduled(2)
    for epoch in itertools.count():
        for _, attempt in zip(range(STEPS), trainer.elastic.attempts(epoch=epoch)):
            if attempt.iteration == 1 and rank.site == "north":
                rank.stop_once("there-0")
            time.sleep(0.1 * (rank.site != "north"))
            if trainer.take(attempt) and returned and "north" in attempt.members and not rank.has("last"):
                rank.note("last", epoch + 3)
        if not trainer.elastic.passed_over:
            trainer.schedule.step()
        if rank.has("last") and epoch == rank.wait("last"):
            return trainer.train(trainer.elastic.iteration)


def test_a_site_that_counts_batches_follows_the_others_at_every_epochs_end(sites):
    relaunch_north(sites, counting_batches)
    assert sites.result()


def going_on_with_one_loop(rank, every, inside):
    """Every site has an exception now and then, and catches it inside its loop or around it."""
    trainer = scheduled()
    while True:
        with contextlib.suppress(OSError):
            for attempt in trainer.elastic.attempts(8):
                if inside and rank.site == "north" and attempt.iteration == 5:
                    rank.stop_once("there-0")
                with contextlib.suppress(OSError) if inside else contextlib.nullcontext():
                    if trainer.take(attempt) and trainer.elastic.iteration % every == 0:
                        raise OSError
            return trainer.weights()


@pytest.mark.parametrize("every", [1, 3])
def test_a_loop_that_is_taken_up_again_is_refused_with_advice_that_works(sites, every):
    sites.launch(going_on_with_one_loop, every=every, inside=False)
    assert failed(sites.ends(), "BraidError", "catch that inside it")
    sites.job += "-again"
    relaunch_north(sites, going_on_with_one_loop, every=every, inside=True)
    assert sites.result() == alone(8)


def the_oldest_site_leaves_alone(rank, end):
    """West and North have both been launched again, so only East has never fetched the state."""
    trainer = scheduled()
    for _ in range(2):
        for attempt in trainer.elastic.attempts(end):
            if attempt.iteration == {"west": 1, "north": 2}.get(rank.site):
                rank.stop_once(f"there-{rank.site}")
            if trainer.take(attempt) and (trainer.elastic.iteration == 8 or (rank.site == "east" and attempt.iteration == 4)):
                break
        if trainer.elastic.iteration == 8:
            return trainer.weights()


@pytest.mark.parametrize("end", [8, math.inf])
def test_no_site_follows_one_that_has_left_its_loop_and_changed_nothing(sites, end):
    sites.launch(the_oldest_site_leaves_alone, end=end)
    for site in "west", "north":
        sites.wait(f"there-{site}")
        sites.kill(site)
        sites.launch(the_oldest_site_leaves_alone, site, end=end)
    assert failed(sites.ends("east"), "BraidError", "is called again")
    sites.launch(the_oldest_site_leaves_alone, "east", end=end)
    assert sites.result() == alone(8)


def looking(rank, loop):
    trainer = scheduled()
    train(rank, trainer, loop, range(3), lambda epoch: trainer.elastic.passed_over or trainer.schedule.step())
    return trainer.train(3 * STEPS)


def past_the_end(rank):
    trainer = scheduled()
    train(rank, trainer, by_remainder, range(1), lambda epoch: None)
    trainer.train(STEPS - 1)


def test_a_site_that_has_gone_past_its_end_is_told(sites):
    sites.launch(past_the_end)
    assert failed(sites.ends(), "BraidError", "for longer than it was meant to")


def miscounting(rank):
    """North comes back with a script that ends each epoch twice."""
    returned, trainer = rank.has("there-0"), scheduled()

    def end_epoch(epoch):
        for _ in range(0 if trainer.elastic.passed_over else 1 + returned):
            trainer.schedule.step()

    train(rank, trainer, looking_after, range(3), end_epoch, leaves_at=5)


def test_a_site_whose_state_differs_after_its_own_break_stops_alone(sites):
    relaunch_north(sites, miscounting)
    assert failed(sites.ends("north"), "BraidError", "is not the members'")
    sites.launch(looking, "north", loop=looking_after)
    sites.ends("east", "west")
    assert sites.result("east", "west") is None


def leaving_the_loop_alone(rank, epoch):
    trainer = scheduled()
    for attempt in trainer.elastic.attempts(6, epoch=0):
        if trainer.take(attempt) and attempt.iteration > 2:
            rank.note("counted")
        if trainer.elastic.iteration == 3 and rank.site == "east" and torch.distributed.get_rank():
            return [trainer.take(attempt) for attempt in trainer.elastic.attempts(6, epoch=epoch)]


@pytest.mark.parametrize(("epoch", "words"), [(0, "is called again"), (1, "only some of its ranks")])
def test_no_gradient_counts_once_one_rank_has_left_its_loop_alone(sites, epoch, words):
    sites.launch(leaving_the_loop_alone, hosts=(0, 1), epoch=epoch)
    assert failed(sites.ends("east") if epoch else [sites.end_of("east", 1)], "BraidError", words) and not sites.has("counted")


def zipped(rank):
    """Each epoch's batches run out one before its end, as after an attempt that has failed."""
    trainer = scheduled()
    for epoch in range(3):
        for attempt in trainer.elastic.attempts((epoch + 1) * STEPS + 1):
            if rank.site == "north" and attempt.iteration == 2 * STEPS:
                rank.stop_once("there-0")
            assert attempt.iteration // STEPS == epoch
            if trainer.take(attempt) and trainer.elastic.iteration % STEPS == 0:
                break
    return trainer.train(3 * STEPS)


def test_loops_that_are_left_early_need_no_numbers_if_their_ends_differ(sites):
    relaunch_north(sites, zipped)
    assert sites.result() == alone(3 * STEPS)


def peeking(rank):
    """It gets the job's state before it trains, as to set up its data."""
    trainer = scheduled()
    next(trainer.elastic.attempts(STEPS))
    return trainer.train(STEPS, lambda attempt: rank.site == "north" and attempt.iteration == 2 and rank.stop_once("there-0"))


def test_a_look_at_the_first_attempt_is_no_loop(sites):
    relaunch_north(sites, peeking)
    assert sites.result() == alone(STEPS)


def the_example(rank, saved):
    """That of docs/elastic.md. The ``saved`` sites have a checkpoint from after two epochs."""
    trainer = scheduled()
    elastic = trainer.elastic
    if rank.site in saved:
        elastic.iteration, trainer.schedule.last_epoch = 2 * STEPS, 2
    for epoch in range(min(elastic.iteration // STEPS, 3), 4):
        for attempt in elastic.attempts((epoch + 1) * STEPS, epoch=epoch):
            if rank.site == "north" and attempt.iteration == 13:
                rank.stop_once("there-0")
            assert attempt.iteration // STEPS == epoch
            trainer.take(attempt)
        if elastic.passed_over:
            continue
        trainer.schedule.step()
        torch.save({"iteration": elastic.iteration, "model": trainer.model.state_dict()}, rank.folder / rank.site)
    return trainer.schedule.last_epoch, trainer.weights()


@pytest.mark.parametrize("saved", [(), ("east",)])
def test_the_documents_example_takes_a_site_back(sites, saved):
    relaunch_north(sites, the_example, saved=saved)
    assert sites.result()[0] == 4
