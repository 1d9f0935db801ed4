import os
import stat
import subprocess
import sys

import numpy as np
import pytest
from conftest import PYTHON, SITES, each, together

import braid
from braid import _connection


def data(rank, size, dtype=np.float32):
    return np.random.default_rng(rank).integers(1, 50, size).astype(dtype)


@pytest.mark.parametrize("dtype", [np.float32, np.float16])
def test_all_reduce(team, dtype):
    jobs = team.join()
    for size in [0, 1, 1001, (), (7, 5), 4_500_001]:
        for total in each(lambda job: job.all_reduce(np.asarray(data(job.rank, size, dtype))), jobs):
            assert total.dtype == dtype and np.array_equal(total, sum(data(rank, size, dtype) for rank in range(3)))
    for mean in each(lambda job: job.all_reduce(np.full(5, job.rank, dtype), "avg"), jobs):
        assert mean.tolist() == [1] * 5


def test_other_collectives_share_a_step(team):
    def rank(job):
        with job.step() as step:
            handles = [
                step.broadcast(data(job.rank, 9, np.int64), root=2),
                step.all_gather(data(job.rank, (2, 3), np.float64)),
                step.reduce_scatter(data(job.rank, 10)),
                step.barrier(),
            ]
        assert all(handle.done() for handle in handles) and job.commits == 1
        return [handle.wait() for handle in handles]

    results = each(rank, team.join())
    for copy, gathered, _, _ in results:
        assert np.array_equal(copy, data(2, 9, np.int64))
        assert np.array_equal(gathered, [data(rank, (2, 3), np.float64) for rank in range(3)])
    assert np.array_equal(np.concatenate([r[2] for r in results]), sum(data(rank, 10) for rank in range(3)))


def test_ranks_pair_up_by_host_and_local_rank(lab):
    def rank(seat):
        site, host, local_rank = seat
        with braid.join("pairs", agent=lab.env(site, host)["BRAID_AGENT"], local_rank=local_rank, local_size=2) as job:
            assert job.sites == SITES and job.site == site
            assert job.all_gather(np.array([host, local_rank])).tolist() == [[host, local_rank]] * 3

    each(rank, [(site, host, i) for site in SITES for host in range(2) for i in range(2)])


def test_non_contiguous_in_place(team):
    def rank(job):
        matrix = np.ones((4, 4), np.float32)
        job.all_reduce(matrix[:, 1], out=matrix[:, 1])
        assert matrix.tolist() == [[1, 3, 1, 1]] * 4

    each(rank, team.join())


def test_bad_input_is_explained_and_the_job_goes_on(team):
    def rank(job):
        with pytest.raises(TypeError, match="not uint32"):
            job.all_reduce(np.ones(3, np.uint32))
        with pytest.raises(TypeError, match="take the sum"):
            job.all_reduce(np.ones(3, np.int32), "avg")
        with pytest.raises(ValueError, match="shape"):
            job.all_reduce(np.ones(3, np.float32), out=np.ones(4, np.float32))
        with pytest.raises(braid.AbortedError):
            job.all_reduce(np.ones(3 + job.rank, np.float32))
        assert job.all_reduce(np.ones(1, np.float32)) == 3

    each(rank, team.join())


def test_one_ranks_abort_reaches_all_and_restores_inputs(team):
    jobs = team.join(local_size=2)

    def rank(job):
        gradient = data(job.rank, 100)
        step = job.step()
        try:
            step.all_reduce(gradient, out=gradient).wait()
            step.abort("no") if job is jobs[3] else step.commit()
        finally:
            assert np.array_equal(gradient, data(job.rank, 100))

    outcomes = together(rank, jobs)
    assert outcomes.pop(3) is None
    assert all(isinstance(outcome, braid.AbortedError) and outcome.site == "west" for outcome in outcomes), outcomes
    assert each(lambda job: job.all_reduce(np.ones(1, np.float32)).item(), jobs) == [3] * 6


def test_a_slow_rank_still_sees_each_abort(team):
    jobs = team.join(local_size=2)
    for _ in range(2):
        jobs[0].step().abort("early")
    for _ in range(2):
        assert all(isinstance(e, braid.AbortedError) for e in together(braid.Job.barrier, jobs[1:]))
    each(braid.Job.barrier, jobs)


def test_seats_are_guarded(team):
    team.join()
    with pytest.raises(braid.BraidError, match="taken"):
        team.join_one("east")
    team.options["local_size"] = 2
    with pytest.raises(braid.BraidError, match="other settings"):
        team.join_one("east", 1)


def test_socket_is_private_and_versioned(team, monkeypatch):
    assert stat.S_IMODE(os.stat(team.sockets["east"]).st_mode) == 0o600
    monkeypatch.setattr(_connection, "VERSION", 99)
    with pytest.raises(braid.BraidError, match="version 99"):
        team.join_one("east")


def test_missing_agent(tmp_path):
    with pytest.raises(braid.AgentError, match="BRAID_AGENT"):
        braid.join("lonely", agent=str(tmp_path / "nothing"))


def test_pip_installs_it(tmp_path):
    subprocess.run(["cp", "-r", PYTHON, tmp_path / "source"], check=True)
    pip = [sys.executable, "-m", "pip", "install", "-q", "--no-deps", "--no-build-isolation", "--no-index"]
    subprocess.run([*pip, "--target", tmp_path / "site", tmp_path / "source"], check=True)
    assert (tmp_path / "site/braid/py.typed").exists() and (tmp_path / "site/braid/torch/backend.py").exists()
