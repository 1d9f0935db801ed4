"""deploy/slurm/train.sbatch, under two Slurm clusters that are two sites."""

import re
import shutil
import sys
import tempfile
from pathlib import Path

import pytest
from conftest import eventually, lacks
from slurm import TORCH_IN_LAB, Slurm

from braid.lab import Lab


@pytest.fixture(scope="module")
def sites(triangle):
    if not shutil.which("sbatch"):
        lacks("Slurm is not installed; make test-deps installs it")
    # pytest's own folders have paths too long for sockets.
    with tempfile.TemporaryDirectory() as folder, Lab(*triangle) as lab:
        if lab.env("east")["BRAID_LAB_ADDR"].startswith("127."):
            lacks("the lab's nodes have no machines of their own")
        clusters = [Slurm(lab, site, Path(folder, site)) for site in ("east", "west")]
        try:
            yield clusters
        finally:
            for cluster in clusters:
                cluster.close()
            for file in sorted(Path(folder).glob("*/*.out")) + sorted(Path(folder).glob("*/daemons.log")):
                print(file, file.read_text(), sep="\n")  # which pytest shows after a failure


def weights_in(output):
    return re.findall(r"ends with weights (\w{16})", output)


@pytest.mark.parametrize("listed", [False, True], ids=["all variables", "listed variables"])
def test_two_clusters_train_one_model(sites, listed):
    export = ",".join([*sites[0].env, "PYTHONPATH", "BRAID_SITES", "BRAID_FIRST_HOST=0"]) if listed else "ALL"
    jobs = {site: site.submit(2, "-m", "braid.example", "--steps", 10, export=export, BRAID_SITES="east,west") for site in sites}
    weights = []
    for site, job in jobs.items():
        assert site.finish(job) == "COMPLETED", site.output(job)
        assert re.search("step 10: .* with 4 ranks", site.output(job))
        assert sorted(re.findall(r"ready. host=(\S+)", site.output(job))) == [f"host-{site.site}-{n}" for n in (0, 1)]
        assert not list((site.folder / "tmp").glob("braid-*")), "an agent has left its socket"
        weights += weights_in(site.output(job))
    assert len(weights) == 4 and len(set(weights)) == 1


@pytest.mark.parametrize("first, keyless", [("1", "2"), ("010", "1[01]")])
def test_a_node_with_no_key_ends_the_job_and_says_why(sites, first, keyless):
    east = sites[0]
    job = east.submit(2, "--no-python", "sleep", 600, BRAID_FIRST_HOST=first)
    assert east.finish(job) == "FAILED"
    assert re.search(f"host-east-{keyless}.*braid export", east.output(job))


def steps_in(output):
    """By step, the weights' hash and the sites that took part."""
    return {int(step): (weights, sites) for step, weights, sites in re.findall(r"step (\d+): .* weights (\w+), with (.*)\n", output)}


def test_a_requeued_job_rejoins_from_another_machine(sites, tmp_path):
    east, west = sites
    lab, everyone = east.lab, "east west north"
    arguments = ["-m", "braid.example", "--min-sites=2", "--steps=100000", "--pause=0.2"]
    jobs = {site: site.submit(1, *arguments, BRAID_JOB="requeued") for site in sites}
    # Two sites cannot outvote a lost one, so there is a third, which needs no Slurm.
    agent = [lab.binary, "agent", "--config", lab.env("north")["BRAID_CONFIG"], "--"]
    alone = {"RANK": 0, "WORLD_SIZE": 1, "LOCAL_RANK": 0, "LOCAL_WORLD_SIZE": 1, "MASTER_ADDR": "127.0.0.1", "MASTER_PORT": 29500}
    alone["BRAID_JOB"] = "requeued"
    with open(tmp_path / "north.out", "w") as log:
        north = lab.start("north", 0, [*agent, sys.executable, *arguments], alone | TORCH_IN_LAB, stdout=log)

    def await_step(site, members, after):
        def found():
            return [step for step, (_, names) in steps_in(site.output(jobs[site])).items() if names == members and step > after]

        eventually(found, patience=300, pause=0.2)
        return found()[0]

    await_step(west, everyone, after=3)
    machine = west.machines(jobs[west])
    west.run("scontrol", "update", f"NodeName={machine}", "State=drain", "Reason=test")
    west.run("scontrol", "requeue", jobs[west])
    eventually(lambda: west.state(jobs[west]) == "PENDING", pause=0.5)
    without = await_step(east, "east north", after=max(steps_in(west.output(jobs[west]))))
    west.run("scontrol", "update", f"JobId={jobs[west]}", "StartTime=now")
    back = await_step(west, everyone, after=without)
    await_step(east, everyone, after=back + 3)
    assert west.machines(jobs[west]) != machine
    west.run("scontrol", "update", f"NodeName={machine}", "State=resume")
    north.terminate()
    for site, job in jobs.items():
        site.run("scancel", job)

    outputs = [site.output(job) for site, job in jobs.items()] + [(tmp_path / "north.out").read_text()]
    agreed = {}
    for output in outputs:
        for step, outcome in steps_in(output).items():
            assert agreed.setdefault(step, outcome) == outcome, f"the sites differ at step {step}"
    assert len({weights for weights, _ in agreed.values()}) == len(agreed)
