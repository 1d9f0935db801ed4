"""What is shorter than the timeout only delays a rank, even if it strikes the rank's own agent."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import PATIENT, SITES
from test_upgrade import restart
from test_upgrade_outage import outage

import braid
from braid._mail import Mailbox


@pytest.mark.parametrize("exits", [False, True], ids=["its sender stays", "its sender exits"])
def test_a_message_that_was_sent_outlasts_its_agent_in_an_outage(lab, team, exits):
    """A job of east alone waits for the next agent, which leaves this one five seconds once it has handed over."""
    with braid.join(team.name, hosts={"east": [0]}, rejoin=False, timeout=20, agent=team.sockets["east"]) as job:
        for job.timeout in PATIENT, 20:
            job.barrier()
        job.timeout = PATIENT
        sender, receiver = (Mailbox(PATIENT, team.sockets[site]) for site in ("east", "west"))
        data, got = np.arange(1000).view(np.uint8), []
        sender.wait(sender.send(0, 0, 1, receiver.address, 0, data), PATIENT)
        with ThreadPoolExecutor() as pool:
            fault = lab.fault("isolate", "site/east")
            sender.wait(sender.send(0, 0, 1, receiver.address, 1, data), PATIENT)
            if exits:
                sender.close(PATIENT)
            with outage(lab, pool.submit(restart, lab, "east/0"), 15):
                lab.undo(fault)
        receiver.wait(receiver.receive(0, 0, 1, got.append), PATIENT)
        assert (got[0] == data).all()
        job.barrier()
        sender.close(0)
        receiver.close(0)


def test_a_paused_agent_is_waited_for_as_long_as_the_job_would(lab, team):
    agent = team.sockets["east"]
    jobs = team.join()
    with ThreadPoolExecutor(len(SITES) + 3) as pool:
        fault = lab.fault("pause", "host/east/0")
        sums = [pool.submit(job.all_reduce, np.ones(1)) for job in jobs]  # each needs its first shared memory
        others = [
            pool.submit(lambda: braid.join("other", hosts={"east": [0]}, timeout=PATIENT, agent=agent).close()),
            pool.submit(lambda: Mailbox(PATIENT, agent).close(0)),
            pool.submit(braid.publish, "weights", 1, b"x", agent=agent),
        ]
        time.sleep(63)
        lab.undo(fault)
        assert [call.exception() for call in sums + others] == [None] * 6
        assert [call.result() for call in sums] == [3, 3, 3]
