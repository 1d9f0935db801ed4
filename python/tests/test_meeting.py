"""Sites whose launches do not fit together."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import PATIENT, each, eventually, together

import braid
from braid.torch._layout import Card, Run


def test_a_site_with_an_older_package_is_named(team, monkeypatch):
    for name, value in {"BRAID_AGENT": team.sockets["west"], "BRAID_JOB": team.name, "BRAID_SITES": "east,west"}.items():
        monkeypatch.setenv(name, value)

    def older():  # as 0.1.0 meets
        own = np.frombuffer(json.dumps([["east", 0, "a@east/0:1"]]).encode(), np.uint8)
        job = braid.join(f"{team.name}/meeting", hosts={"east": [0], "west": [0]}, timeout=PATIENT, agent=team.sockets["east"])
        with job, job.step() as step:
            sizes = step.all_gather(np.array([own.size]).view(np.uint8)).wait().view(np.int64)
            step.all_gather(np.resize(own, sizes.max())).wait()

    _, error = together(lambda meet: meet(), [older, lambda: Run([0]).meet([Card("west", 0, "b@west/0:1")], PATIENT)])
    assert isinstance(error, braid.BraidError) and "east has another release" in str(error)


def test_only_a_running_elastic_job_may_list_a_site_that_has_been_removed(team, monkeypatch):
    for name, value in {"BRAID_AGENT": team.sockets["west"], "BRAID_SITES": "east,west,north,removed"}.items():
        monkeypatch.setenv(name, value)
    with pytest.raises(braid.BraidError, match="only sites of"):
        Run([0])
    run = Run([0], elastic=True)

    def join(name):
        return run.join(name, hosts={site: [host] for site, host in run.first_hosts.items()}, min_sites=2, timeout=PATIENT)

    def rejoins():  # so new a job may be in no table yet
        with ThreadPoolExecutor() as pool:
            joining = pool.submit(join, team.name)
            while not joining.done():  # until the members take another step, they may be about to close the job too
                together(braid.Job.barrier, [east, north])
        if not joining.exception():
            team.jobs.append(joining.result())
            return joining.result().behind

    assert 'no site is named "removed"' in str(together(join, [team.name])[0])
    east, west, north = team.join(min_sites=2)
    each(braid.Job.barrier, [east, west, north])
    west.close()
    eventually(lambda: together(braid.Job.barrier, [east, north]) == [None, None])
    eventually(rejoins)
