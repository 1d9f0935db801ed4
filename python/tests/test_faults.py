import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from conftest import SITES, each, eventually, together

import braid

SIZE = 2_200_000  # two pieces

DOOMED_RANK = f"""
import os, signal, sys, numpy, braid
job = braid.join(sys.argv[1], agent=sys.argv[2], local_rank=1, local_size=2, hosts={{s: [0] for s in {SITES}}})
job.all_reduce(numpy.ones({SIZE}, "f4"))
job.step().all_reduce(numpy.ones({SIZE}, "f4"))
os.kill(os.getpid(), signal.SIGKILL)
"""


def ones(job):
    return job.all_reduce(np.ones(SIZE, np.float32))


def until_committed(job):
    for _ in range(5):
        try:
            return ones(job)
        except braid.AbortedError:
            pass
    raise AssertionError("it keeps aborting")


def segments(lab, site):
    return Path(f"/proc/{lab.nodes()[f'host/{site}/0']['pid']}/maps").read_text().count("memfd:braid")


def test_a_dead_rank_aborts_everywhere_rejoins_and_leaks_nothing(lab, team):
    team.options["local_size"] = 2
    doomed = subprocess.Popen([sys.executable, "-c", DOOMED_RANK, team.name, team.sockets["west"]])
    jobs = each(lambda seat: team.join_one(*seat), [(s, i) for s in SITES for i in range(2) if (s, i) != ("west", 1)])
    each(ones, jobs)
    for error in together(ones, jobs):
        assert isinstance(error, braid.AbortedError) and error.site == "west", error
    assert doomed.wait() == -signal.SIGKILL

    successor, missed = team.join_one("west", 1), np.zeros(SIZE, np.float32)
    successor.fetch(missed)
    assert successor.commits == 1 and (missed == 3).all()
    assert all((total == 3).all() for total in each(ones, [*jobs, successor]))

    assert segments(lab, "west") > 0
    for job in team.jobs:
        job.close()
    eventually(lambda: not any(segments(lab, site) for site in SITES))


def test_a_rank_that_stays_away_aborts_the_next_steps(team):
    jobs = team.join(local_size=2, patience=2)
    jobs.pop().close()
    for _ in range(2):
        for error in together(braid.Job.barrier, jobs):
            assert isinstance(error, braid.AbortedError) and error.site == "north", error


def test_a_dead_agent_raises_and_its_successor_catches_up(lab, team):
    jobs = team.join()
    each(ones, jobs)
    orphan = jobs.pop()
    step = orphan.step()
    handle = step.all_reduce(np.ones(SIZE, np.float32))
    killed = lab.fault("kill", "host/north/0")
    with pytest.raises(braid.AgentError):
        handle.wait()

    lab.undo(killed)
    eventually(lambda: isinstance(together(braid.locate, [team.sockets["north"]])[0], tuple))
    successor, missed = team.join_one("north"), np.zeros(SIZE, np.float32)
    successor.fetch(missed)
    assert successor.commits == 1 and (missed == 3).all()
    assert all((total == 3).all() for total in each(until_committed, [*jobs, successor]))
    assert [job.commits for job in [*jobs, successor]] == [2, 2, 2]


def test_a_cut_off_site_is_in_doubt_until_it_reconnects(lab, team):
    jobs = team.join(patience=3)
    gradients = [np.ones(10, np.float32) for _ in jobs]
    steps = [job.step() for job in jobs]
    each(braid.Handle.wait, [step.all_reduce(g, out=g) for step, g in zip(steps, gradients)])

    isolated = lab.fault("isolate", "site/north")
    jobs[2].timeout = 2
    *majority, doubt = together(braid.Step.commit, steps)
    assert all(isinstance(error, braid.AbortedError) and error.site == "north" for error in majority), majority
    assert isinstance(doubt, braid.InDoubtError) and doubt.site in ("east", "west"), doubt
    with pytest.raises(braid.InDoubtError):
        jobs[2].step()

    jobs[2].timeout = jobs[0].timeout
    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(jobs[2].resolve)
        lab.undo(isolated)
        assert outcome.result() is False
    assert all((gradient == 1).all() for gradient in gradients)
    assert all((total == 3).all() for total in each(until_committed, jobs))


def test_an_abort_is_not_in_doubt_before_the_timeout(lab, team, monkeypatch):
    monkeypatch.setattr(braid.step, "_ABORT_TIMEOUT", 0.1)
    *_, job = team.join()
    lab.fault("isolate", "site/north")
    job.timeout, began = 5, time.monotonic()
    with pytest.raises(braid.InDoubtError):
        job.step().abort("no")
    assert time.monotonic() - began >= job.timeout


def test_a_timeout_blames_the_site_that_never_came(team):
    *prompt, idle = team.join()

    def rank(job):
        job.timeout = 1
        try:
            job.step().all_reduce(np.ones(10, np.float32)).wait()
        finally:
            job.timeout = idle.timeout

    for error in [*together(rank, prompt), *together(ones, [idle])]:
        assert isinstance(error, braid.AbortedError) and error.site == "north", error
    each(ones, [*prompt, idle])


def test_waiting_for_a_host_that_has_left_times_out(team):
    *jobs, leaver = team.join(patience=2)
    leaver.close()

    def rank(job):
        job.timeout = 3
        until_committed(job)

    for error in together(rank, jobs):
        assert isinstance(error, (braid.InDoubtError, AssertionError)), error
        assert getattr(error, "site", "north") == "north"


def test_a_site_that_was_cut_off_is_told_though_the_others_have_closed_the_job(lab, team):
    east, *others = team.join(patience=1)
    cut = lab.fault("isolate", "site/east")
    step = east.step()
    step.barrier()
    step.seal()
    assert all(isinstance(outcome, braid.AbortedError) for outcome in together(lambda job: job.barrier(), others))
    each(lambda job: job.close(), others)
    time.sleep(12)  # longer than an agent waits for a site to hear the last outcome
    lab.undo(cut)
    with pytest.raises(braid.AbortedError):
        step.commit()
