"""`braid trace` has what PyTorch's ranks did."""

import json
import os
import subprocess
from collections import Counter

import torch
import torch.distributed as dist
from conftest import PATIENT, SITES, each, eventually
from sites import sites  # noqa: F401

import braid.torch

STAGES = ["await the site", "reduce in the site", "bucket", "gather in the site"]


def timeline(lab, binary, *arguments):
    text, _ = lab.start(
        SITES[0], 0, [binary, "trace", "-o", "-", "--wait", "20s", *arguments], stdout=subprocess.PIPE
    ).communicate(timeout=PATIENT)
    return [event for event in json.loads(text)["traceEvents"] if event.get("cat") == "trainer"]


def two_steps(rank):
    job = braid.join(os.environ["BRAID_JOB"], timeout=PATIENT)
    sync = braid.torch.Sync(job, dist.group.WORLD)
    for size in 1000, 10:
        sync.begin()
        for _ in range(3):
            sync.all_reduce(torch.ones(size))
        sync.commit()
    sync.close()


def test_each_rank_has_its_buckets_and_its_work_inside_the_site(lab, binary, sites):  # noqa: F811
    sites.launch(two_steps, hosts=(0, 1))
    sites.result()
    events = timeline(lab, binary, sites.job)
    begun = [event for event in events if event["ph"] == "b"]
    assert Counter(event["name"] for event in begun) == {f"rank 0: {stage}": 3 * 6 for stage in STAGES}
    assert {event["args"]["bytes"] for event in begun if "bucket" in event["name"]} == {2000}
    ends = {event["id2"]["local"]: event["ts"] for event in events if event["ph"] == "e"}
    for host in {event["pid"] for event in begun}:
        times = [
            time for event in [e for e in begun if e["pid"] == host][::3] for time in (event["ts"], ends[event["id2"]["local"]])
        ]
        assert times == sorted(times) and times[0] >= 0, "the first bucket's stages follow each other"


def test_late_spans_go_to_their_own_step_and_senseless_ones_nowhere(lab, binary, team):
    def take_steps(job):
        first = job.step()
        first._spans += [
            (4, 0.0, 1.0, 0),
            (256, 0.0, 1.0, 0),
            (0, 1.0, 0.0, 0),
            (0, 0.0, 1e12, 0),
            (0, first._began, first._began, -1),
        ]
        first.commit()
        first._spans.append((3, first._began, first._began, 7))
        job.barrier()

    each(take_steps, team.join())
    eventually(lambda: len(timeline(lab, binary, team.name, "0")) >= 6)
    assert [(e["name"], e["args"]["bytes"]) for e in timeline(lab, binary, team.name, "0")[::2]] == [
        ("rank 0: gather in the site", 7)
    ] * 3
    assert not timeline(lab, binary, team.name, "1")
