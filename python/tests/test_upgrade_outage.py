"""Links fail amid an agent's restart, in jobs of two sites. The sleeps only aim the outage: if they miss, a test passes."""

import os
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from conftest import PATIENT, each, eventually, together
from test_upgrade import has_stopped_listening, restart

import braid


def joiner(lab, hosts):
    """Two seats at each site, and a function that joins one of them to a new job."""
    name, sockets = uuid.uuid4().hex, [lab.env(site, host)["BRAID_AGENT"] for site in hosts for host in hosts[site]]
    ranks = {site: (its * 2)[:2] for site, its in hosts.items()}
    seats = [(socket, i) for socket, size in zip(sockets, [2 // len(its) for its in hosts.values() for _ in its]) for i in range(size)]
    return seats, lambda seat: braid.join(name, ranks=ranks, rejoin=False, timeout=PATIENT, agent=seat[0], local_rank=seat[1])


def await_agent(lab, site):
    eventually(lambda: isinstance(together(braid.locate, [lab.env(site)["BRAID_AGENT"]])[0], tuple))


@contextmanager
def outage(lab, restarting, seconds):
    """Cut east off until the agents have been restarted, or for so long."""
    fault = lab.fault("isolate", "site/east")
    yield
    end = time.monotonic() + seconds
    eventually(lambda: restarting.done() or time.monotonic() > end)
    lab.undo(fault)
    restarting.result()


@pytest.mark.parametrize("hosts", [[0], [0, 1]], ids=["one host", "two hosts"])
def test_a_pause_that_the_other_site_has_not_heard_of_shows_as_no_abort(lab, hosts):
    """A step of another job delays the pause until east, which has answered the hold, is cut off."""
    jobs, others = (each(join, seats) for seats, join in [joiner(lab, {site: hosts, "west": hosts}) for site in ("east", "north")])
    for timeout in PATIENT, 20:  # a stopping agent stays for the longest, or for a quarter of the last
        for job in jobs:
            job.timeout = timeout
        each(braid.Job.barrier, jobs)
    steps = [job.step() for job in others]
    each(braid.Handle.wait, [step.barrier() for step in steps])
    socket = lab.env("west", hosts[-1])["BRAID_AGENT"]
    with ThreadPoolExecutor() as pool:
        restarting = pool.submit(restart, lab, *[f"west/{host}" for host in hosts])
        eventually(lambda: has_stopped_listening(socket))
        time.sleep(0.4)
        with outage(lab, restarting, 17):
            each(braid.Step.commit, steps)
    for job in jobs:
        job.timeout = PATIENT
    each(braid.Job.barrier, jobs)
    each(braid.Job.close, jobs + others)


def test_a_group_that_forms_as_links_fail_sees_no_abort(lab):
    """West has agreed to the job's first view, which east installs once its second host wakes."""
    await_agent(lab, "east")
    restart(lab, "east/0")  # its relays have now seen a process end
    await_agent(lab, "east")
    seats, join = joiner(lab, {"east": [0, 1], "west": [0]})
    sleeper = lab.nodes()["host/east/1"]["pid"]
    with ThreadPoolExecutor(len(seats) + 1) as pool:
        joining = [pool.submit(join, seat) for seat in seats[:2]]
        time.sleep(2)
        os.kill(sleeper, signal.SIGSTOP)
        joining += [pool.submit(join, seat) for seat in seats[2:]]
        time.sleep(1)
        fault = lab.fault("isolate", "site/east")
        os.kill(sleeper, signal.SIGCONT)
        restarting = pool.submit(restart, lab, "west/0")
        end = time.monotonic() + 10
        eventually(lambda: restarting.done() or time.monotonic() > end)
        lab.undo(fault)
        restarting.result()
        jobs = [job.result() for job in joining]
    each(braid.Job.barrier, jobs)
    each(braid.Job.close, jobs)
