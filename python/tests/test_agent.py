"""The NumPy client and its agent, at their edges."""

import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from conftest import PATIENT, SITES, each, eventually

import braid
from braid._connection import Connection


def test_a_rank_that_dies_before_the_founding_takes_its_site_out(team):
    team.options.update(local_size=2, min_sites=2, patience=2)
    spec = {"name": team.name, "local_size": 2, "hosts": team.options["hosts"], "min_sites": 2, "patience_ms": 2000, "codec": "lossless"}

    def ask(local_rank):
        connection = Connection(team.sockets["north"])
        return connection, connection.send("join", job=spec, local_rank=local_rank)

    def take_place(local_rank):
        """A join is not answered until the founding. But of two for one place, the second is refused at once."""
        both = [ask(local_rank), ask(local_rank)]
        eventually(lambda: any(request.failed for _, request in both))
        (holder, _), (refused, _) = sorted(both, key=lambda pair: pair[1].failed)
        refused.close()
        return holder

    lives, dies = take_place(0), take_place(1)
    dies.close(goodbye=False)
    try:
        jobs = each(lambda seat: team.join_one(*seat), [(site, rank) for site in SITES[:2] for rank in range(2)])
        for job in jobs:
            job.timeout = 20
        assert all((total == 2).all() for total in each(lambda job: job.all_reduce(np.ones(4)), jobs))
    finally:
        lives.close()


def test_a_lone_call_that_was_in_doubt_still_gives_its_result(team):
    east, *others = team.join()
    with ThreadPoolExecutor() as pool:
        doubt = pool.submit(doubted_sum, east)
        each(lambda job: job.all_reduce(np.ones(4)), others)
    assert east.resolve() and (doubt.result().result == 3).all()
    del east._connection.send


def doubted_sum(job):
    """The agent's first answer is replaced, since no fault can be timed to fall between a vote and its outcome."""
    send = job._connection.send

    def lose_the_outcome(kind, *arguments, **fields):
        if kind != "commit":
            return send(kind, *arguments, **fields)
        del job._connection.send
        outcome, doubt = send(kind, *arguments, **fields), braid._connection.Request()
        doubt.reply = {"error": {"kind": "in_doubt", "message": "in doubt", "step": 0}}
        job._connection.send = lambda *arguments, **fields: outcome
        return doubt

    job._connection.send = lose_the_outcome
    with pytest.raises(braid.InDoubtError) as raised:
        job.all_reduce(np.ones(4))
    return raised.value


def test_a_wait_that_times_out_in_an_outage_does_not_blame_its_own_rank(lab, team):
    _, west, _ = team.join(min_sites=2, patience=PATIENT)
    cut = lab.fault("isolate", "site/west")
    west.timeout = 1
    step = west.step()
    with pytest.raises(braid.InDoubtError):
        step.all_reduce(np.ones(4)).wait()
    lab.undo(cut)
    assert not west.resolve(PATIENT)
    with pytest.raises(braid.AbortedError) as raised:
        step.commit()
    assert raised.value.cause in ("late", "silent") and raised.value.site != "west"


def agents_shared_bytes(lab):
    maps = Path(f"/proc/{lab.nodes()['host/east/0']['pid']}/smaps").read_text().split("memfd:braid")[1:]
    return sum(int(text.split("Rss:")[1].split()[0]) << 10 for text in maps)


def test_steps_that_grow_give_back_what_they_have_outgrown(lab):
    size = 64 << 20
    with braid.join(uuid.uuid4().hex, hosts={"east": [0]}, agent=lab.env("east")["BRAID_AGENT"]) as job:
        before = agents_shared_bytes(lab)
        for step in range(1, 9):
            array = np.full(size + (step << 22), step, np.uint8)
            assert (job.all_reduce(array) == step).all()
        assert agents_shared_bytes(lab) - before <= 4 * array.size
