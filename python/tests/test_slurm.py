"""deploy/slurm/train.sbatch, under two Slurm clusters that are two sites."""

import re
import shutil
import tempfile
from pathlib import Path

import pytest
from conftest import each
from slurm import Slurm

from braid.lab import Lab


@pytest.fixture(scope="module")
def sites(triangle):
    if not shutil.which("sbatch"):
        pytest.skip("Slurm is not installed; make test-deps installs it")
    # pytest's own folders have paths too long for sockets.
    with tempfile.TemporaryDirectory() as folder, Lab(*triangle) as lab:
        if lab.env("east")["BRAID_LAB_ADDR"].startswith("127."):
            pytest.skip("the lab's nodes have no machines of their own")
        clusters = [Slurm(lab, site, Path(folder, site)) for site in ("east", "west")]
        try:
            yield clusters
        finally:
            each(Slurm.cancel_all, clusters)
            for file in sorted(Path(folder).glob("*/*.out")) + sorted(Path(folder).glob("*/daemons.log")):
                print(file, file.read_text(), sep="\n")  # which pytest shows after a failure


def weights_in(output):
    return re.findall(r"ends with weights (\w{16})", output)


def test_two_clusters_train_one_model(sites):
    jobs = {site: site.submit(2, "-m", "braid.example", "--sites", "east,west", "--steps", 10) for site in sites}
    weights = []
    for site, job in jobs.items():
        assert site.finish(job) == "COMPLETED", site.output(job)
        assert re.search("step 10: .* with east west", site.output(job))
        assert sorted(re.findall(r"ready. host=(\S+)", site.output(job))) == [f"host-{site.site}-{n}" for n in (0, 1)]
        assert not list((site.folder / "tmp").glob("braid-*")), "an agent has left its socket"
        weights += weights_in(site.output(job))
    assert len(weights) == 4 and len(set(weights)) == 1


def test_a_node_with_no_key_ends_the_job_and_says_why(sites):
    east = sites[0]
    job = east.submit(2, "--no-python", "sleep", 600, BRAID_FIRST_HOST=1)
    assert east.finish(job) == "FAILED"
    assert re.search("host-east-2.*braid export", east.output(job))
