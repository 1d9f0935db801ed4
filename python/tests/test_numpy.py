import os
import stat
import sys

import numpy as np
import pytest
from conftest import PATIENT, SITES, each, together

import braid
from braid import _connection, _threads
from braid._mail import Mailbox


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


def test_ranks_pair_up_by_their_place_in_a_list(lab):
    ranks = {"east": [1, 0, 1], "west": [0, 0, 0], "north": [0, 1, 1]}

    def rank(seat):
        site, place = seat
        host = ranks[site][place]
        options = {"agent": lab.env(site, host)["BRAID_AGENT"], "local_rank": ranks[site][:place].count(host)}
        with braid.join("lists", ranks=ranks, **options) as job:
            assert job.all_gather(np.array(place)).tolist() == [place] * 3

    each(rank, [(site, place) for site in SITES for place in range(3)])


@pytest.mark.parametrize("codec", ["lossless", "int4"])
def test_other_reductions_are_exact(team, codec):
    jobs = team.join(codec=codec)
    cases = [(np.int64, "sum", np.add), (np.float64, "sum", np.add), (np.int8, "product", np.multiply)]
    cases += [(np.float32, "max", np.maximum), (np.float16, "min", np.minimum), (np.int32, "xor", np.bitwise_xor)]
    for dtype, op, combine in cases:
        want = combine.reduce([data(rank, 300_001, dtype) for rank in range(3)], dtype=dtype)
        for got in each(lambda job: job.all_reduce(data(job.rank, 300_001, dtype), op), jobs):
            assert np.array_equal(got, want), (dtype, op)


WITHOUT_PYTORCH = """
import sys
sys.modules["torch"] = None  # so that importing it fails
import numpy, pyarrow, braid

class OnlyDLPack:
    def __init__(self, array):
        self.__dlpack__, self.__dlpack_device__ = array.__dlpack__, array.__dlpack_device__

with braid.join("dlpack", hosts={"east": [0], "west": [0], "north": [0]}) as job:
    assert job.all_reduce(pyarrow.array([1.5, 2.5])).tolist() == [4.5, 7.5]
    matrix = numpy.ones((2, 2), numpy.float32)
    column = OnlyDLPack(matrix[:, 1])
    job.all_reduce(column, out=column)
    assert matrix.tolist() == [[1, 3], [1, 3]]
    try:
        job.all_reduce(numpy.ones(2), out=pyarrow.array([1.5, 2.5]))
    except ValueError as error:
        assert "writable" in str(error)
    else:
        sys.exit("it wrote to an immutable array")
"""


def test_threads_take_short_turns_only_while_a_step_is_open(team):
    _threads.haste.forget()  # any steps that other tests have left open
    jobs, usual = team.join(), sys.getswitchinterval()
    steps = [job.step() for job in jobs]
    assert sys.getswitchinterval() < usual / 10
    each(braid.Step.commit, steps)
    assert sys.getswitchinterval() == usual
    jobs[0].step()
    sys.setswitchinterval(0.25)
    jobs[0].close()
    chosen, _ = sys.getswitchinterval(), sys.setswitchinterval(usual)
    assert chosen == pytest.approx(0.25)


def test_dlpack_arrays_need_no_pytorch(lab):
    ranks = [lab.start(site, 0, [sys.executable, "-c", WITHOUT_PYTORCH]) for site in SITES]
    assert [rank.wait(PATIENT) for rank in ranks] == [0] * len(SITES)


def test_a_message_for_a_ports_last_mailbox_is_not_received(lab):
    sender, receiver = (Mailbox(PATIENT, lab.env(SITES[rank])["BRAID_AGENT"]) for rank in range(2))
    stale = sender.send(0, 0, 1, "0" * 32 + receiver.address[32:], 0, np.zeros(50 << 20, np.uint8))
    with pytest.raises(braid.BraidError, match="cannot send"):
        sender.wait(stale, PATIENT)
    received = []
    sender.send(0, 0, 1, receiver.address, 0, np.ones(1, np.uint8))
    receiver.wait(receiver.receive(0, 0, 0, received.append), PATIENT)
    assert received == [1]
    sender.close(PATIENT)
    with pytest.raises(braid.BraidError, match="has gone"):
        receiver.wait(receiver.receive(0, 0, 0, received.append), PATIENT)
    receiver.close(PATIENT)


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


def test_a_sealed_step_commits_while_its_rank_computes(team):
    busy, *others = team.join()
    step = busy.step()
    handle = step.all_reduce(data(0, 1001))
    step.seal()
    totals = each(lambda job: job.all_reduce(data(job.rank, 1001)), others)
    step.commit()
    for total in [handle.wait(), *totals]:
        assert np.array_equal(total, sum(data(rank, 1001) for rank in range(3)))
