"""Jobs that lose sites and take them back."""

import contextlib
import json
import os
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import elastic_ranks
import like_cuda
import numpy as np
import pytest
import torch
from conftest import PATIENT, SITES, each, eventually, together

import braid
import braid.torch

INPUTS = {"east": 1, "west": 2, "north": 4}


def add(job):
    return job.all_reduce(np.full(50_000, INPUTS[job.site], np.float32))


def add_and_share(job):
    total = add(job)
    if job.state_wanted:
        job.share_state(np.arange(100_000) + job.commits, after=job.commits)
    return total


def test_a_step_is_finished_without_a_site_that_is_cut_off(lab, team):
    east, west, north = team.join(min_sites=2, patience=1)
    assert all((total == 7).all() for total in each(add, [east, west, north]))
    cut = lab.fault("isolate", "site/east")
    step = east.step()
    step.all_reduce(np.full(50_000, 1, np.float32))
    step.seal()
    assert all((total == 6).all() for total in each(add, [west, north]))
    assert west.members == north.members == ["west", "north"]
    lab.undo(cut)
    with pytest.raises(braid.ExcludedError):
        step.commit()
    assert east.behind and east.commits == 1

    def carry_on(job):
        if job.behind:
            state = job.catch_up().view(np.int64)
            assert (state == np.arange(100_000) + job.commits).all()
        while True:
            total = add_and_share(job)
            assert (total == sum(INPUTS[site] for site in job.members)).all()
            if job.members == SITES:
                return job.commits

    assert len(set(each(carry_on, [east, west, north]))) == 1


def test_a_site_that_is_in_doubt_while_it_catches_up_starts_again(lab, team):
    east, *members = team.join(min_sites=2, patience=PATIENT)
    each(add, [east, *members])
    with ThreadPoolExecutor() as pool:
        state = pool.submit(east.catch_up)
        while not state.done():
            each(add_and_share, members)
    cut = lab.fault("isolate", "site/east")
    each(add, members)
    east.timeout = 3
    with pytest.raises(braid.InDoubtError):
        while True:  # it may have fetched some results already
            add(east)
    lab.undo(cut)
    with pytest.raises(braid.ExcludedError):
        east.resolve(PATIENT)
    assert east.behind


def test_a_result_that_was_seen_is_not_replaced(team):
    east, west, north = team.join(min_sites=2)
    steps = [job.step() for job in (east, west, north)]
    handles = [step.all_reduce(np.ones(4, np.float32)) for step in steps]
    assert all((handle.wait() == 3).all() for handle in handles)
    north.close()
    for outcome in together(lambda step: step.commit(), steps[:2]):
        assert isinstance(outcome, braid.AbortedError) and outcome.site == "north"
    assert all((total == 3).all() for total in each(add, [east, west]))


def test_a_rank_that_dies_takes_its_site_out(team):
    jobs = team.join(local_size=2, min_sites=2)
    each(add, jobs)
    jobs[5]._connection.close(goodbye=False)
    assert all((total == 3).all() for total in each(add, jobs[:4]))
    with pytest.raises(braid.ExcludedError):
        add(jobs[4])
    jobs[5] = team.join_one("north", 1)
    assert jobs[5].behind

    def carry_on(job):
        if job.behind:
            job.catch_up()
        while add_and_share(job)[0] != 7:
            pass
        return job.commits

    assert len(set(each(carry_on, jobs))) == 1


def test_a_rank_that_dies_after_asking_to_commit_takes_its_site_out_at_once(team):
    """Or other sites would count on its state, and give up their own."""
    jobs = team.join(local_size=2, min_sites=2)
    dying, other = (job.step() for job in jobs[4:])
    for step in (dying, other):
        step.all_reduce(np.ones(4, np.float32))
    dying._ask(PATIENT)
    time.sleep(0.5)  # for the agent to read that
    jobs[4]._connection.close(goodbye=False)
    with pytest.raises(braid.ExcludedError):
        other.commit()  # though no other site has begun the step


def test_a_spare_takes_a_dead_hosts_place(lab, team):
    east, west, north = team.join(min_sites=2)
    each(add, [east, west, north])
    lab.fault("kill", "host/east/0")
    assert all((total == 6).all() for total in each(add, [west, north]))
    spare = braid.join(team.name, agent=lab.env("east", 1)["BRAID_AGENT"], spares={"east": {0: 1}}, **team.options)
    team.jobs.append(spare)

    def carry_on(job):
        if job.behind:
            job.catch_up()
        while add_and_share(job)[0] != 7:
            pass

    each(carry_on, [spare, west, north])
    lab.undo()
    eventually(lambda: not isinstance(together(braid.locate, [team.sockets["east"]])[0], Exception))


def test_a_wait_that_times_out_before_the_commit_still_brings_the_result_to_a_gpu(team, monkeypatch):
    monkeypatch.setattr(braid.torch._steps._pipeline, "Arrival", like_cuda.Arrival)

    def add_late(job):
        """North comes after the others' wait for the results has ended, but before their commit's deadline."""
        sync, gradients, late = braid.torch.Sync(job), [torch.ones(4), torch.ones(3 << 20)], job.site == "north"
        sync.barrier().wait()
        job.timeout = 6
        time.sleep(7 if late else 0)
        sync.begin()
        for gradient in gradients:
            sync.all_reduce(gradient)
        time.sleep(0 if late else 5)
        sync.commit()
        sync.close()
        return gradients

    for gradients in each(add_late, team.join(min_sites=2)):
        assert all((gradient == 3).all() for gradient in gradients)


class Run:
    """A PyTorch run of three sites, each a world of two ranks on two hosts."""

    def __init__(self, lab, kind, folder):
        self.lab, self.kind, self.folder, self.name = lab, kind, folder, uuid.uuid4().hex
        self.ranks = {}

    def start(self, site):
        script, store = Path(elastic_ranks.__file__), self.folder / uuid.uuid4().hex
        env = {**os.environ, "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
        command = [sys.executable, script, self.kind, self.name, self.folder, store]
        self.ranks[site] = [subprocess.Popen(map(str, [*command, r, 2]), env=env | self.lab.env(site, r)) for r in range(2)]

    def kill(self, site):
        for rank in self.ranks.pop(site):
            rank.kill()
            rank.wait()

    def commits(self, site, rank=0):
        log = self.folder / f"{site}-{rank}.log"
        lines = log.read_text().split("\n")[:-1] if log.exists() else []
        return [line for line in map(json.loads, lines) if line["committed"]]

    def await_members(self, *members):
        """Wait until three more iterations in a row have committed among these sites."""
        seen = len(self.commits(members[0]))

        def came():
            assert not any(rank.poll() for ranks in self.ranks.values() for rank in ranks), "a rank has failed"
            return [line["members"] for line in self.commits(members[0])[seen:][-3:]] == [list(members)] * 3

        eventually(came, patience=300)


@pytest.mark.parametrize("kind", ["ddp", "hsdp"])
def test_training_that_loses_and_regains_sites_ends_the_same_everywhere(lab, tmp_path, kind):
    run = Run(lab, kind, tmp_path)
    try:
        for site in SITES:
            run.start(site)
        run.await_members(*SITES)
        run.kill("east")
        run.await_members("west", "north")
        run.start("east")
        run.await_members(*SITES)
        lab.fault("isolate", "site/west")
        run.await_members("east", "north")
        lab.undo()
        run.await_members(*SITES)
        (tmp_path / "soon").write_text(str(run.commits("north")[-1]["iteration"] + 20))
        (tmp_path / "soon").rename(tmp_path / "end")
        assert [rank.wait(300) for ranks in run.ranks.values() for rank in ranks] == [0] * 6
    finally:
        lab.undo()
        for site in list(run.ranks):
            run.kill(site)

    ends = [torch.load(tmp_path / f"{site}-{rank}.pt") for site in SITES for rank in range(2)]
    assert all(torch.equal(end, ends[0]) for end in ends)
    story = {}
    for line in (line for site in SITES for rank in range(2) for line in run.commits(site, rank)):
        assert story.setdefault(line["iteration"], (line["members"], line["digest"])) == (line["members"], line["digest"])

    # One process, given the batches of each iteration's members, comes to the same model.
    model = elastic_ranks.new_model(0)
    optimizer, schedule = elastic_ranks.new_optimizer(model)
    for iteration in range(len(story)):
        optimizer.zero_grad()
        losses = [elastic_ranks.loss_on(model, iteration, site, rank) for site in story[iteration][0] for rank in range(2)]
        torch.stack(losses).mean().backward()
        optimizer.step()
        schedule.step()
    torch.testing.assert_close(ends[0], elastic_ranks.whole(model), atol=2e-3, rtol=0)


def test_a_rank_that_waits_for_a_result_has_it_passed_on_at_its_sites_other_hosts(lab):
    """Ranks put a result together from their shards, so one that waits needs its neighbours' too."""
    places, name = [(site, host) for site in SITES for host in range(2)], uuid.uuid4().hex
    jobs = each(lambda place: braid.join(name, min_sites=2, patience=PATIENT, agent=lab.env(*place)["BRAID_AGENT"]), places)
    try:
        steps = [job.step() for job in jobs]
        handles = [step.all_reduce(np.ones(4, np.float32)) for step in steps]
        for job in jobs:
            job.timeout = 20
        handles[0].wait()
        assert list(handles[1].arrivals())  # which does not itself ask for results before the commit
        each(lambda step: step.commit(), steps)
    finally:
        each(lambda job: job.close(), jobs)


def test_a_site_that_returns_with_another_local_size_is_refused(team):
    *members, north, neighbour = team.join(local_size=2, min_sites=2)
    each(lambda job: job.close(), [north, neighbour])
    with pytest.raises(braid.BraidError, match="this site has 1 ranks"):
        braid.join(team.name, agent=team.sockets["north"], **{**team.options, "local_size": 1})
    assert all((total == 3).all() for total in each(add, members))


def test_founders_with_different_states_are_refused(team):
    def is_refused(job):
        with job:
            try:
                while job.commits < 2:
                    with contextlib.suppress(braid.AbortedError):
                        job.barrier()
                    if job.state_wanted:
                        job.share_state(np.array([job.site == "north"]), after=job.commits)
            except braid.JobLostError as error:
                return "different states" in str(error)

    assert all(each(is_refused, team.join(min_sites=1, patience=PATIENT)))


def test_a_state_needs_its_date(team):
    job = each(lambda job: job.barrier() or job, team.join(min_sites=2, patience=PATIENT))[0]
    with pytest.raises(TypeError, match="after"):
        job.share_state(np.zeros(1))
    with pytest.raises(braid.BraidError, match="after 0 commits, and there are now 1"):
        job.share_state(np.zeros(1), after=0)
    assert job.state_wanted
