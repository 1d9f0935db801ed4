"""docs/operating.md's upgrade of hosts, under an elastic job."""

import contextlib
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import PATIENT, SITES, each, eventually, together
from sites import Trainer, sites  # noqa: F401 (a fixture)
from test_upgrade import has_stopped_listening, restart, stopped

import braid


def test_ranks_that_never_rest_are_excluded_only_from_steps_that_they_had_no_part_in(lab):
    places = [(site, host, local) for site in SITES for host in range(2) for local in range(2)]
    name, last = uuid.uuid4().hex, [np.inf]
    seen = [{} for _ in places]  # by the number of the commit: its members, and the state after it

    def train(rank):
        site, host, local = places[rank]
        agent, state = lab.env(site, host)["BRAID_AGENT"], np.zeros(1000, np.int64)
        with braid.join(name, local_rank=local, local_size=2, min_sites=1, patience=10, timeout=PATIENT, agent=agent) as job:
            while job.commits < last[0]:
                if job.behind:
                    state = job.catch_up().view(np.int64)
                with contextlib.suppress(braid.AbortedError, braid.ExcludedError):
                    state = job.all_reduce(state * 3 + rank)
                    seen[rank][job.commits] = job.members, state[0]
                if job.state_wanted:
                    job.share_state(state, after=job.commits)

    with ThreadPoolExecutor(len(places)) as pool:
        ranks = [pool.submit(train, rank) for rank in range(len(places))]

        def all_take_part():
            before = max(max(list(each), default=0) for each in seen)
            eventually(lambda: all(any(n > before and m == SITES for n, (m, _) in list(s.items())) for s in seen) or any(r.done() for r in ranks))

        try:
            for round in [["north/1"]], [["east/0"], ["east/1"], ["east/0"]], [["west/0", "west/1"], ["north/0"], ["east/1"]]:
                all_take_part()
                for hosts in round:  # with no wait for the site to catch up
                    restart(lab, *hosts)
            all_take_part()
        finally:
            last[0] = max(max(list(each), default=0) for each in seen) + 20
        for rank in ranks:
            rank.result()
    for rank, commits in enumerate(seen):
        for n, (members, state) in commits.items():
            for peer in range(rank % 4, len(places), 4):
                assert seen[peer].get(n) == (members, state) or (n not in seen[peer] and places[peer][0] not in members), (rank, peer, n)


def test_a_rank_that_has_voted_is_told_the_outcome_before_its_agent_goes(lab, team):
    *others, north = team.join(min_sites=2, patience=PATIENT)
    step = north.step()
    step.seal()
    time.sleep(0.5)  # for the agent to read it
    with ThreadPoolExecutor() as pool:
        restarting = pool.submit(restart, lab, "north/0")
        eventually(lambda: has_stopped_listening(team.sockets["north"]))
        time.sleep(0.5)
        each(braid.Job.barrier, others)
        step.commit()
        restarting.result()
    assert north.members == SITES


def test_ranks_do_not_go_on_in_a_job_that_has_been_founded_anew(lab, team):
    jobs = team.join(min_sites=2)
    each(braid.Job.barrier, jobs)
    with stopped(lab, *(f"{site}/0" for site in SITES)):
        pass
    for error in together(braid.Job.barrier, jobs):
        assert isinstance(error, braid.JobLostError), error


def train_until_told(rank):
    trainer = Trainer().join()
    for attempt in trainer.elastic.attempts():
        if rank.has("end") and attempt.iteration >= rank.wait("end"):
            return trainer.weights()
        if trainer.take(attempt) and attempt.members == SITES:
            rank.note("whole", attempt.iteration)
        time.sleep(0.02)


@pytest.mark.parametrize("largest", [(0, 1), (0, 0, 1, 1)])
def test_a_pytorch_run_outlasts_the_restart_of_its_agents(lab, sites, largest):  # noqa: F811
    sites.launch(train_until_told, "east", "west", hosts=(0, 1))
    sites.launch(train_until_told, "north", hosts=largest)
    for hosts in ["east/0", "east/1"], ["west/1"], []:
        before = sites.wait("whole")
        eventually(lambda: sites.wait("whole") > before + 1 or any(map(sites.has_ended, SITES)))
        for host in hosts:
            restart(lab, host)
    sites.note("end", sites.wait("whole") + 20)
    sites.result()


def test_the_last_member_stays_for_a_site_whose_ranks_are_still_computing(lab, team):
    team.options["hosts"].pop("north")
    team.options["min_sites"] = 1
    east, west = each(team.join_one, SITES[:2])
    each(braid.Job.barrier, team.jobs)  # so that east needs a state
    restart(lab, "east/0")
    with ThreadPoolExecutor() as pool:
        restarting = pool.submit(restart, lab, "west/0")
        time.sleep(12)  # more than it takes ranks to find their next agent

        def train(job):
            while True:
                if job.behind:
                    job.catch_up()
                with contextlib.suppress(braid.AbortedError, braid.ExcludedError):
                    if job.all_reduce(np.array([int(restarting.done())]), "min")[0] and job.members == SITES[:2]:
                        return job.close()
                if job.state_wanted:
                    job.share_state(np.ones(1), after=job.commits)

        each(train, [east, west])
