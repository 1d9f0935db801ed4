"""Every test here runs real relays and agents, in a lab."""

import json
import os
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import braid
from braid.lab import Lab

PYTHON = Path(__file__).parent.parent
SITES = ["east", "west", "north"]
UNEQUAL = {"east": [1, 0, 1], "west": [0], "north": [1, 1]}  # the host of each rank
PATIENT = 120  # seconds: only a hang takes this long

# PyTorch would start a thread for each core, and they spin while they wait for each other. On a busy
# machine, a small reference model then took 1,000 s of CPU. It reads this when a test first imports it.
os.environ["OMP_NUM_THREADS"] = "1"


def pytest_addoption(parser):
    parser.addoption("--programs", type=int, default=200, help="how many programs test_programs.py draws")
    parser.addoption("--loops", type=int, default=60, help="how many training loops test_loops.py draws")
    parser.addoption("--first", type=int, default=1, help="the first one's seed")
    parser.addoption("--at-once", type=int, default=1, help="how many worlds of each layout share them")


def pytest_collection_modifyitems(items):
    """Put the longest files first, so that no worker is left with one at the end."""
    longest = (PYTHON / "tests" / "longest.txt").read_text().split()
    items.sort(key=lambda item: longest.index(item.path.name) if item.path.name in longest else len(longest))


@pytest.fixture(scope="session", autouse=True)
def binary(tmp_path_factory):
    os.environ["PYTHONPATH"] = str(PYTHON)
    if "BRAID_BINARY" not in os.environ:
        path = tmp_path_factory.mktemp("bin") / "braid"
        subprocess.run(["go", "build", "-buildvcs=false", "-o", path, "./cmd/braid"], cwd=PYTHON.parent, check=True)
        os.environ["BRAID_BINARY"] = str(path)
    return os.environ["BRAID_BINARY"]


@pytest.fixture(scope="session")
def triangle(tmp_path_factory):
    """The flags of a small lab: three sites of two relays and two hosts, on short, lossy links."""
    scenario = {
        "name": "triangle",
        "about": "Three near sites, for testing clients.",
        "period_s": 60,
        "sites": [{"name": site, "relays": 2, "hosts": 2} for site in SITES],
        "links": [
            {"from": a, "to": b, "rtt_ms": 10, "loss_pct": 0.1, "mbps": [[0, 200]]} for a in SITES for b in SITES if a != b
        ],
        "job": {"bytes": 4096, "dtype": "f32", "rings": 2, "steps": 1, "compute_s": 0},
    }
    path = tmp_path_factory.mktemp("scenario") / "triangle.json"
    path.write_text(json.dumps(scenario))
    return ["--scenario", path, "--scale", 1, "--relays", 2, "--hosts", 2]


@pytest.fixture(scope="module")
def lab(triangle):
    with Lab("--agents", *triangle) as running:
        yield running
        assert all(node.get("pid") for node in running.nodes().values()), "a node has died"


@pytest.fixture
def bare_lab(triangle):
    """A lab whose hosts run nothing."""
    with Lab(*triangle) as running:
        yield running


def lacks(why):
    """End a test that needs a tool or network namespaces. CI must not pass by leaving tests out."""
    if os.environ.get("CI") == "true":
        pytest.fail(f"CI may not skip this test: {why}")
    pytest.skip(why)


def together(function, items):
    """Call the function on every item at once. An exception is returned, not raised."""
    with ThreadPoolExecutor(len(items)) as pool:
        futures = [pool.submit(function, item) for item in items]
    return [future.exception() or future.result() for future in futures]


def each(function, items):
    """The same, but an exception is raised."""
    results = together(function, items)
    for result in results:
        if isinstance(result, BaseException):
            raise result
    return results


def eventually(condition, patience=PATIENT, pause=0.05):
    deadline = time.monotonic() + patience
    while not condition():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(pause)


def seats(hosts, ranks_per_host=1):
    """A layout of equal sites: by site, the host of each rank."""
    return {site: [host for host in range(hosts) for _ in range(ranks_per_host)] for site in SITES}


def run_ranks(lab, arguments, layout, patience=PATIENT, env=lambda rank: {}):
    """Run a script of this folder as a PyTorch world, adding RANK and WORLD to its arguments. See launch.py."""
    places = [(site, host) for site, hosts in layout.items() for host in hosts]
    command = [sys.executable, Path(__file__).parent / arguments[0], *arguments[1:]]
    common = {**os.environ, "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1", "PYTHONFAULTHANDLER": "1"}
    common["BRAID_SITES"] = ",".join(f"{site}/{hosts[0]}" for site, hosts in layout.items())
    in_site = [{"SITE_RANK": str(r), "SITE_SIZE": str(len(hosts))} for hosts in layout.values() for r in range(len(hosts))]
    ranks = [
        subprocess.Popen(map(str, [*command, r, len(places)]), env=common | in_site[r] | env(r) | lab.env(*place))
        for r, place in enumerate(places)
    ]
    try:
        eventually(lambda: any(rank.poll() for rank in ranks) or all(rank.poll() == 0 for rank in ranks), patience)
        assert [rank.returncode for rank in ranks] == [0] * len(ranks)
    finally:
        for rank in ranks:
            rank.kill()


class Team:
    """Joins ranks, which live in this process, to one job on the first host of each site."""

    def __init__(self, lab):
        self.name = uuid.uuid4().hex
        self.sockets = {site: lab.env(site)["BRAID_AGENT"] for site in SITES}
        self.options = {"hosts": {site: [0] for site in SITES}, "timeout": PATIENT}
        self.jobs = []

    def join_one(self, site, local_rank=0):
        job = braid.join(self.name, agent=self.sockets[site], local_rank=local_rank, **self.options)
        self.jobs.append(job)
        return job

    def join(self, local_size=1, **options):
        self.options.update(local_size=local_size, **options)
        return each(lambda seat: self.join_one(*seat), [(site, i) for site in SITES for i in range(local_size)])


@pytest.fixture
def team(lab):
    team = Team(lab)
    yield team
    lab.undo()
    for job in team.jobs:
        job.close()
    # An agent that has just been started again does not listen yet, and the next test's first join would fail there.
    eventually(lambda: not any(isinstance(place, Exception) for place in together(braid.locate, team.sockets.values())))
