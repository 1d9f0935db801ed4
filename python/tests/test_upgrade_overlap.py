"""This needs agents that have heard of no long timeout, and so a lab of its own."""

import itertools
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import SITES, each, eventually
from test_upgrade import restart, stopped

import braid


def test_an_agent_may_be_restarted_though_two_jobs_steps_always_overlap(lab, team):
    older = team.join(rejoin=False)
    team.name += "/other"
    newer = team.join(rejoin=False)
    for job in *older, *newer:
        job.timeout = 10

    def begin(jobs):
        steps = [job.step() for job in jobs]
        each(braid.Handle.wait, [step.all_reduce(np.ones(1)) for step in steps])
        return steps

    def restart():
        with stopped(lab, "north/0"):
            pass

    each(braid.Job.barrier, older)
    steps = begin(older)
    with ThreadPoolExecutor() as pool:
        restarting = pool.submit(restart)
        while True:
            over, last, steps = restarting.done(), steps, begin(newer)
            each(braid.Step.commit, last)
            older, newer = newer, older
            if over:
                return


@pytest.mark.parametrize(
    "sites, restarts, seals",
    [(SITES, [["east/0", "west/1"]], False), (["east"], [["east/1"]], False), (SITES, [["north/0"]], True)],
    ids=["three sites", "one site", "east seals"],
)
def test_steps_that_overlap_go_on_after_their_split_though_a_site_is_ahead(lab, sites, restarts, seals):
    """Every step has a result that is used, and one that is begun before or after the other job's. Two hosts of each site take part."""
    places, name, last = [(site, host) for site in sites for host in range(2)], uuid.uuid4().hex, [np.inf]
    done = [0] * len(places)

    def train(rank):
        (site, host), options = places[rank], {"rejoin": False, "timeout": 60, "agent": lab.env(*places[rank])["BRAID_AGENT"]}
        options["hosts"], k = {site: [0, 1] for site in sites}, len(sites)
        with braid.join(name, **options) as even, braid.join(f"{name}/odd", **options) as odd:
            older = None
            for n in itertools.count():
                if older and site == "east":
                    second = older.all_reduce(first + 1)
                    if seals:
                        older.seal()
                step = (even, odd)[n % 2].step()
                mine, ends = step.all_reduce(np.full(9, n + host)), step.all_reduce(np.array(int(n >= last[0])))
                if older and site != "east":
                    mine.wait()
                    second = older.all_reduce(first + 1)
                first, before = mine.wait(), n - 1 + host
                assert (first == k * (n + host)).all()
                if older:
                    older.commit()
                    assert (second.wait() == k * (k * before + 1)).all()
                older, done[rank] = step, n
                if ends.wait():
                    return step.commit()

    with ThreadPoolExecutor(len(places)) as pool:
        ranks = [pool.submit(train, rank) for rank in range(len(places))]
        try:
            for hosts in *restarts, []:
                before = max(done)
                eventually(lambda: min(done) > before + 2 or any(rank.done() for rank in ranks))
                began = time.monotonic()
                restart(lab, *hosts)
                assert time.monotonic() - began < 50, "an agent has waited for the ranks' timeout"
        finally:
            last[0] = max(done) + 20
        for rank in ranks:
            rank.result()
