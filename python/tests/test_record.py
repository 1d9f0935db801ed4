"""A host's counters and its step log equal what its ranks saw, though the agent takes steps of its own."""

import json
import re
import subprocess
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from conftest import SITES, each, eventually
from test_upgrade import restart

import braid


@pytest.fixture(scope="module")
def triangle(triangle, tmp_path_factory):
    """With shorter links, so that many steps take little time."""
    flag, file, *rest = triangle
    scenario = json.loads(file.read_text())
    for link in scenario["links"]:
        link["rtt_ms"] = 1
    nearer = tmp_path_factory.mktemp("scenario") / file.name
    nearer.write_text(json.dumps(scenario))
    return [flag, nearer, *rest]


@pytest.fixture(scope="module", autouse=True)
def step_logs(lab, tmp_path_factory):
    hosts = [f"host/{site}/0" for site in SITES]
    for host in hosts:
        with open(lab.nodes()[host]["config"], "a") as file:
            file.write(f"step_log: {tmp_path_factory.mktemp('log')}/steps.jsonl\n")  # the lab empties a node's own disk
    lab.undo(lab.fault("kill", *hosts))
    eventually(lambda: all(Path(lab.env(site)["BRAID_AGENT"]).exists() for site in SITES))


def logged(lab, job, name):
    settings = Path(lab.nodes()[f"host/{job.site}/0"]["config"]).read_text()
    text = Path(re.search("step_log: (.*)", settings)[1]).read_text()
    lines = [json.loads(line) for line in text.split("\n")[:-1]]
    return [(line["outcome"], line.get("cause", "")) for line in lines if line["job"] == name]


def counted(lab, job, name):
    url = lab.nodes()[f"host/{job.site}/0"]["admin"] + "/metrics"
    text, _ = lab.start(job.site, 0, ["curl", "-s", "--noproxy", "*", url], stdout=subprocess.PIPE).communicate()
    samples = re.findall(rf'braid_job_steps_total.*job_name="{name}",outcome="(\w+)",cause="(.*)"}} (\d+)', text)
    return Counter({(outcome, cause): int(count) for outcome, cause, count in samples if outcome != "internal"})


def take_step(job, fails=False):
    try:
        with job.step() as step:
            step.all_reduce(np.ones(4))
            if fails:
                step.request_abort("on purpose")
    except braid.AbortedError as error:
        return "aborted", error.cause
    except braid.ExcludedError:
        return "excluded", ""
    return "committed", ""


def check(lab, name, job, seen, since=0):
    eventually(lambda: sum(outcome != "internal" for outcome, _ in logged(lab, job, name)) >= len(seen))
    assert [line for line in logged(lab, job, name) if line[0] != "internal"] == seen
    assert counted(lab, job, name) == Counter(seen[since:])


def test_2000_steps_through_faults_and_restarts(lab, team):
    jobs = team.join(local_size=2, rejoin=False)
    seen = [[] for _ in jobs]

    def train(steps):
        each(lambda rank: seen[rank].extend(take_step(jobs[rank], i % 101 == rank) for i in range(steps)), range(len(jobs)))

    train(700)
    faults = [lab.fault("kill", "controller"), lab.fault("kill", "relay/west/0")]
    train(600)
    for fault in faults:
        lab.undo(fault)
    restart(lab, "north/0")
    train(700)
    for job, outcomes in zip(jobs, seen, strict=True):
        assert len(outcomes) == 2000 and ("aborted", "requested") in outcomes
        check(lab, team.name, job, outcomes, since=1300 if job.site == "north" else 0)
        assert ("internal", "paused") in logged(lab, job, team.name)


def test_an_elastic_site_that_is_left_out(lab, team):
    jobs = team.join(min_sites=2, patience=2)
    first = each(take_step, jobs)
    fault = lab.fault("pause", "host/north/0")
    second = each(take_step, jobs[:2])
    lab.undo(fault)
    second.append(take_step(jobs[2]))
    assert [outcome for outcome, _ in second] == ["committed", "committed", "excluded"]
    for job, *outcomes in zip(jobs, first, second, strict=True):
        check(lab, team.name, job, outcomes)
