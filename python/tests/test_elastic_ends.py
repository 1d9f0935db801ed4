"""How an elastic run starts, waits and ends when sites fail. See sites.py."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import SITES, eventually
from sites import Trainer, alone, ddp, failed, network, sites  # noqa: F401
from torch.nn.parallel import DistributedDataParallel

import braid.torch

QUICK = {"patience": 0.5}


def from_easts_weights(rank):
    trainer = Trainer(ddp(network(SITES.index(rank.site)))).join(2)
    if rank.site == "east":
        rank.stop_once("there")
    for _ in trainer.elastic.attempts():
        return trainer.weights()


def test_the_start_waits_for_a_first_site_that_is_lost(sites):
    sites.launch(from_easts_weights)
    sites.wait("there")
    sites.kill("east")
    sites.launch(from_easts_weights, "east")
    assert sites.result("west", "north") == alone(0)


def through_an_outage(rank):
    def count_failure(error):
        if trainer.elastic._sync.failures == 12:
            rank.note("long enough")
        note_failure(error)

    trainer = Trainer().join(3, QUICK)
    note_failure, trainer.elastic._note_failure = trainer.elastic._note_failure, count_failure
    for attempt in trainer.elastic.attempts(4):
        if attempt.iteration == 2:
            rank.note(f"there-{rank.site}")
            rank.wait("cut")
        trainer.take(attempt)
    return trainer.weights()


def cut_off(sites, site):
    for name in SITES:
        sites.wait(f"there-{name}")
    sites.lab.fault("isolate", f"site/{site}")
    sites.note("cut")


def test_an_outage_that_leaves_too_few_sites_is_waited_out(sites):
    sites.launch(through_an_outage)
    cut_off(sites, "north")
    eventually(lambda: sites.has("long enough") or sites.has_ended("east"))
    sites.lab.undo()
    assert sites.result() == alone(4)


def cut_near_the_end(rank, linger=braid.torch.elastic._member._LINGER):
    braid.torch.elastic._member._LINGER = linger
    trainer = Trainer().join(2, {"patience": 2})
    for attempt in trainer.elastic.attempts(4):
        if attempt.iteration == 2:
            rank.note(f"there-{rank.site}")
            rank.wait("cut")
        if trainer.take(attempt) and attempt.iteration == 3:
            rank.note("trained")
    return trainer.weights()


def test_a_site_that_is_left_out_near_the_end_gets_the_model(sites):
    sites.launch(cut_near_the_end)
    cut_off(sites, "east")
    sites.wait("trained")
    sites.lab.undo()
    assert sites.result()


def test_a_site_that_comes_back_too_late_is_told_that_the_run_has_ended(sites):
    sites.launch(cut_near_the_end, linger=0)
    cut_off(sites, "east")
    assert sites.result("west", "north")
    sites.lab.undo()
    assert failed(sites.ends("east"), "JobEndedError", "finished the job")


def lost_in_the_second_epoch(rank):
    braid.torch.elastic._member._LINGER = 0
    trainer = Trainer().join(2, {"patience": 2})
    trainer.train(4, lambda attempt: attempt.iteration == 2 and (rank.note(f"there-{rank.site}"), rank.wait("cut")))
    trainer.train(8, lambda attempt: attempt.iteration == 5 and rank.stop_once(f"later-{rank.site}"))


def test_a_run_that_is_lost_in_a_later_epoch_is_not_called_finished(sites):
    sites.launch(lost_in_the_second_epoch)
    cut_off(sites, "east")
    sites.wait("later-west"), sites.wait("later-north")
    sites.kill("west"), sites.kill("north")
    sites.lab.undo()
    assert failed(sites.ends("east"), "JobLostError", "")


def failing_between_epochs(rank):
    braid.torch.elastic._member._LINGER = 0
    trainer = Trainer().join(2, {"patience": 2})
    try:
        trainer.train(4, lambda attempt: attempt.iteration == 2 and (rank.note(f"there-{rank.site}"), rank.wait("cut")))
        raise OSError("the disk is full")
    finally:
        trainer.elastic.close()


def test_a_run_that_closes_on_its_way_out_of_a_failure_is_not_called_finished(sites):
    sites.launch(failing_between_epochs)
    cut_off(sites, "east")
    assert failed(sites.ends("west"), "OSError", "") and failed(sites.ends("north"), "OSError", "")
    sites.lab.undo()
    assert failed(sites.ends("east"), "JobLostError", "")


def closing(rank, finishes):
    braid.torch.elastic._member._LINGER = 0
    trainer = Trainer().join(2, {"patience": 2})
    trainer.train(4, lambda attempt: attempt.iteration == 2 and (rank.note(f"there-{rank.site}"), rank.wait("cut")))
    if finishes:
        trainer.elastic.finish()
    trainer.elastic.close()


@pytest.mark.parametrize(("finishes", "error"), [(True, "JobEndedError"), (False, "JobLostError")])
def test_a_run_that_closes_is_called_finished_only_if_it_says_so(sites, finishes, error):
    sites.launch(closing, finishes=finishes)
    cut_off(sites, "east")
    sites.result("west", "north")
    sites.lab.undo()
    assert failed(sites.ends("east"), error, "finished")


WHOLE_SCRIPT = """
import sys, torch.distributed as dist, sites, test_elastic_ends
folder, site = test_elastic_ends.Path(sys.argv[1]), sys.argv[2]
dist.init_process_group("gloo", f"file://{folder / site}", world_size=1, rank=0)
test_elastic_ends.cut_near_the_end(sites.Rank(folder, site), linger=0)
"""


def as_a_process(rank, ending):
    return subprocess.run([sys.executable, "-c", WHOLE_SCRIPT + ending, rank.folder, rank.site], cwd=Path(__file__).parent).returncode


@pytest.mark.parametrize(("ending", "status", "error"), [("", 0, "JobEndedError"), ("sys.exit(1)", 1, "JobLostError")])
def test_a_run_is_called_finished_only_if_its_script_ran_to_the_end(sites, ending, status, error):
    sites.launch(cut_near_the_end, "east", linger=0)
    sites.launch(as_a_process, "west", "north", ending=ending)
    cut_off(sites, "east")
    assert sites.result("west", "north") == status
    sites.lab.undo()
    assert failed(sites.ends("east"), error, "")


def dying_at_the_end(rank):
    braid.torch.elastic._member._LINGER = 0
    trainer = Trainer().join(3, QUICK)
    for attempt in trainer.elastic.attempts(2):
        if trainer.take(attempt) and attempt.iteration == 1 and rank.site == "north":
            rank.stop_once("there")
    return trainer.weights()


def test_a_run_that_is_trained_ends_though_too_few_sites_remain(sites):
    sites.launch(dying_at_the_end)
    sites.wait("there")
    sites.kill("north")
    assert sites.result("east", "west") == alone(2)


def one_run(rank, seed):
    """East stays in the first run until the others have joined what they take for the second, or have waited a while to."""
    braid.torch._layout._QUIET_WAIT = 2
    braid.torch._layout.log.warning = lambda *words: rank.note(f"joined-{seed}-{rank.site}")
    trainer = Trainer(ddp(network(seed))).join(3)
    rank.note(f"joined-{seed}-{rank.site}")
    weights = trainer.train(2)
    if rank.site == "east":
        rank.wait("joined-1-west"), rank.wait("joined-1-north")
    return weights


def test_the_next_run_does_not_end_with_the_last(sites):
    sites.launch(one_run, hosts=(0, 0), seed=0)
    assert sites.result("west", "north") == alone(2, ranks=6)
    sites.launch(one_run, "west", "north", hosts=(0, 0), seed=1)
    assert sites.result("east")
    sites.launch(one_run, "east", hosts=(0, 0), seed=1)
    assert sites.result() == alone(2, seed=1, ranks=6)


def hanging(rank, amid):
    """North freezes, before an attempt or with part of its gradients sent. The others are patient except in that iteration."""
    model = network()
    trainer = Trainer(DistributedDataParallel(model, find_unused_parameters=True, bucket_cap_mb=1e-5)).join(2)

    def freeze(gradient=None):
        os.kill(os.getpid(), signal.SIGSTOP)

    for attempt in trainer.elastic.attempts():
        if attempt.iteration == 2 and rank.site == "north":
            model[0].weight.register_hook(lambda gradient: time.sleep(0.5) or freeze()) if amid else freeze()
        trainer.elastic._job.timeout = 5 if attempt.iteration == 2 else 120
        if trainer.take(attempt) and attempt.iteration == 3:
            return attempt.members


@pytest.mark.parametrize("amid", [False, True])
def test_a_site_that_hangs_is_left_out_at_the_timeout(sites, amid):
    sites.launch(hanging, amid=amid)
    assert sites.result("east", "west") == ["east", "west"]


def late_together(rank):
    braid.torch.elastic._member._LINGER = 0
    trainer = Trainer().join(2)
    for attempt in trainer.elastic.attempts(4):
        if attempt.iteration == 2:
            rank.note(f"there-{rank.site}")
            if rank.site == "east":
                rank.wait("there-west"), rank.wait("there-north")
                trainer.elastic._job.timeout = 2
            else:
                rank.wait("awake")
        trainer.take(attempt)
    return trainer.weights()


def test_sites_that_are_late_together_keep_the_job(sites):
    sites.launch(late_together)
    assert failed(sites.ends("east"), "BraidError", "has not committed")
    sites.note("awake")
    assert sites.result("west", "north")


def on_a_spare(rank, options=None):
    trainer = Trainer().join(3, options)
    return trainer.train(4, lambda attempt: rank.site == "north" and attempt.iteration == 2 and rank.stop_once("there"))


def test_a_spare_needs_no_list_of_hosts(sites):
    sites.launch(on_a_spare)
    sites.wait("there")
    sites.kill("north")
    with sites.host_killed("north", 0):
        sites.launch(on_a_spare, "north", hosts=(1,), options={"spares": {"north": {0: 1}}})
        assert sites.result("north") == sites.result() == alone(4)


def outliving_the_others(rank):
    def wait(attempt):
        if attempt.iteration == 2 and not rank.has("killed"):
            rank.note(f"there-{rank.site}-{trainer.elastic.rank % 2}")
            rank.wait("killed")

    trainer = Trainer().join(3)
    return trainer.train(4, wait)


def test_a_run_that_needs_every_site_outlives_the_first_hosts_of_most(sites):
    sites.launch(outliving_the_others, hosts=(0, 1))
    for site in SITES:
        sites.wait(f"there-{site}-0"), sites.wait(f"there-{site}-1")
    with sites.host_killed("east", 0), sites.host_killed("west", 0):
        sites.kill("east"), sites.kill("west")
    sites.note("killed")
    sites.launch(outliving_the_others, "east", "west", hosts=(0, 1))
    assert sites.result() == alone(4, ranks=6)


def from_wherever_the_job_is(rank):
    trainer = Trainer().join(2)
    for attempt in trainer.elastic.attempts():
        if rank.has("killed"):
            return attempt.iteration
        if attempt.iteration == 2:
            rank.note(f"there-{rank.site}-{trainer.elastic.rank % 2}")
            rank.wait("killed")
        trainer.take(attempt)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: every-site-loses-a-rank")
def test_a_run_outlives_the_loss_of_another_rank_at_every_site(sites):
    sites.launch(from_wherever_the_job_is, hosts=(0, 1))
    for site in SITES:
        sites.wait(f"there-{site}-0"), sites.wait(f"there-{site}-1")
    for number, site in enumerate(SITES):
        sites._launches[site][1][number % 2].kill()
    sites.note("killed")
    eventually(lambda: all(map(sites.has_ended, SITES)))
    sites.launch(from_wherever_the_job_is, hosts=(0, 1))
    assert sites.result() == 2


def finishing_early(rank):
    trainer = Trainer().join(3, {"patience": 1})
    trainer.train(2)
    if rank.site == "north" and not rank.has("finished"):
        rank.note("finished")
        return trainer.elastic.finish()
    return trainer.train(4)


def test_a_site_that_has_called_the_run_finished_returns_to_others_that_wait_for_it(sites):
    sites.launch(finishing_early)
    sites.ends("north")
    sites.launch(finishing_early, "north")
    assert sites.result() == alone(4)


def of_two_sites(rank):
    os.environ["BRAID_SITES"] = "east,west"
    trainer = Trainer().join(1)
    trainer.train(4, lambda attempt: attempt.iteration == 2 and (rank.note(f"there-{rank.site}-{trainer.elastic.rank % 2}"), rank.wait("killed")))


def test_a_rank_whose_agent_has_died_raises(sites):
    sites.launch(of_two_sites, "east", "west", hosts=(0, 1))
    sites.wait("there-east-0"), sites.wait("there-east-1")
    with sites.host_killed("east", 0):
        sites.note("killed")
        assert failed([sites.end_of("east", 0)], "AgentError", "")


def too_late(rank):
    braid.torch._layout._QUIET_WAIT = 0.1
    braid.torch._layout.log.warning = lambda text, *values: rank.note("warning", text % values)
    Trainer().join(2)


def test_a_site_that_is_launched_after_the_end_says_why_it_may_wait(sites):
    sites.launch(too_late, "north")
    assert "have finished that run" in sites.wait("warning")


def with_a_slow_batch(rank):
    def dawdle(attempt):
        if attempt.iteration == 2 and rank.site == "east" and not rank.has("killed"):
            time.sleep(1)  # for the others to be in the step
            rank.note("there"), rank.wait("never")

    return Trainer().join(1, {"patience": 1.5, "timeout": 60}).train(4, dawdle)


def test_a_run_is_launched_again_just_after_its_first_hosts_have_crashed(sites):
    sites.launch(with_a_slow_batch, hosts=(0, 1))
    sites.wait("there")
    with sites.host_killed("east", 0), sites.host_killed("west", 0), sites.host_killed("north", 0):
        sites.stop()
        sites.note("killed")
    sites.launch(with_a_slow_batch, hosts=(0, 1))
    assert sites.result()
