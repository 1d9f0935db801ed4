"""This needs agents that have heard of no long timeout, and so a lab of its own."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import each
from test_upgrade import stopped

import braid


@pytest.mark.xfail(strict=True, raises=braid.BraidError, reason="known issue: restart-finds-no-gap")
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
