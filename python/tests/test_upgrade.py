"""docs/operating.md's upgrade of hosts, under PyTorch and under ranks that never rest."""

import itertools
import os
import signal
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import numpy as np
import pytest
from conftest import PATIENT, SITES, each, eventually, run_ranks, seats, together

import braid
from braid._connection import _open, connect
from braid._mail import Mailbox


@contextmanager
def stopped(lab, *hosts):
    """Stop agents as a service manager does, and start them again afterwards."""
    for pid in [lab.nodes()[f"host/{host}"]["pid"] for host in hosts]:
        os.kill(pid, signal.SIGTERM)
    eventually(lambda: not any(lab.nodes()[f"host/{host}"].get("pid") for host in hosts))
    try:
        yield
    finally:
        for host in hosts:
            lab.undo(lab.fault("kill", f"host/{host}"))  # there is nothing to kill, and undoing it starts the node


def restart(lab, *hosts):
    with stopped(lab, *hosts):
        pass


def has_stopped_listening(socket):
    return isinstance(together(lambda path: connect(path).close(), [socket])[0], OSError)


def test_an_agent_may_be_restarted_between_two_steps(lab, tmp_path):
    def restart():
        eventually(lambda: len(list(tmp_path.glob("* is between steps"))) == len(SITES))
        with stopped(lab, "north/0"):
            pass
        (tmp_path / "restarted").touch()

    with ThreadPoolExecutor() as pool:
        pool.submit(restart)
        run_ranks(lab, ["upgrade_ranks.py", tmp_path], seats(1))


def test_ranks_that_never_rest_see_no_abort_and_lose_no_message(lab):
    places = [(site, host, local) for site in SITES for host in range(2) for local in range(2)]
    sockets, name = [lab.env(site, host)["BRAID_AGENT"] for site, host, _ in places], uuid.uuid4().hex
    mailboxes = [Mailbox(PATIENT, socket) for socket in sockets]
    steps, last = [0] * len(places), [np.inf]

    def train(rank):
        mailbox, ahead, behind = mailboxes[rank], (rank + 5) % len(places), (rank - 5) % len(places)
        with braid.join(name, local_rank=places[rank][2], local_size=2, rejoin=False, timeout=PATIENT, agent=sockets[rank]) as job:
            for n in itertools.count():
                sent, got = mailbox.send(0, rank, ahead, mailboxes[ahead].address, 0, np.full(5000, n).view(np.uint8)), []
                with job.step() as step:
                    first = step.all_reduce(np.full(1000, n + rank % 4, np.float64)).wait()  # which needs only some of the hosts
                    time.sleep(0.02 * places[rank][1])
                    second = step.all_reduce(first + 1)
                assert (first == 3 * (n + rank % 4)).all() and (second.wait() == 3 * (first + 1)).all() and job.commits == 2 * n + 1
                mailbox.wait(sent, PATIENT)
                mailbox.wait(mailbox.receive(0, behind, 0, got.append), PATIENT)
                assert (got[0].view(int) == n).all()
                steps[rank] = n
                if job.all_reduce(np.array(int(n >= last[0])))[()]:
                    return

    with ThreadPoolExecutor(len(places)) as pool:
        ranks = [pool.submit(train, rank) for rank in range(len(places))]

        def goes_on():
            before = max(steps)
            eventually(lambda: min(steps) > before + 2 or any(rank.done() for rank in ranks))

        try:
            goes_on()
            with stopped(lab, "east/0"), stopped(lab, "west/0"), stopped(lab, "north/0"):  # the last with no majority left
                pass
            for hosts in [["north/1"], ["east/0", "east/1", "west/0"], [f"{site}/{host}" for site in SITES for host in range(2)]]:
                goes_on()
                with stopped(lab, *hosts):
                    pass
            goes_on()
        finally:
            last[0] = max(steps) + 20
        for rank in ranks:
            rank.result()
    each(lambda mailbox: mailbox.close(PATIENT), mailboxes)


def test_ranks_that_go_while_their_agent_is_away_are_not_waited_for(lab, team):
    *others, sibling, north = team.join(local_size=2, rejoin=False)
    with stopped(lab, "north/0"):
        north.close()
    for error in together(braid.Job.barrier, others):
        assert isinstance(error, braid.AbortedError) and (error.site, error.cause) == ("north", "restarted"), error
    with pytest.raises(braid.AgentError, match="cannot go on"):
        sibling.barrier()


def test_ranks_that_come_back_at_another_step_commit_nothing(lab, team):
    jobs = team.join(rejoin=False)
    move = jobs[2]._connection._move
    jobs[2]._connection._move = lambda ticket: move({**ticket, "outcomes": ticket["outcomes"] + 1})
    with stopped(lab, "north/0"):
        pass
    for _ in range(2):
        for error in together(braid.Job.barrier, jobs):
            assert isinstance(error, braid.AbortedError) and error.cause == "restarted", error


def test_a_step_that_needs_another_jobs_steps_is_let_end(lab, team):
    outer = team.join(rejoin=False)
    team.name += "/inner"
    inner, ones = team.join(rejoin=False), np.ones(1)
    steps = [job.step() for job in outer]
    each(braid.Handle.wait, [step.all_reduce(ones) for step in steps])

    def restart():
        with stopped(lab, "north/0"):
            pass

    with ThreadPoolExecutor() as pool:
        restarting = pool.submit(restart)
        eventually(lambda: isinstance(together(lambda path: connect(path).close(), [team.sockets["north"]])[0], OSError))
        for _ in range(20):
            nested = [job.step() for job in inner]
            each(braid.Handle.wait, [step.all_reduce(ones) for step in nested])
            each(braid.Step.commit, nested)
        each(braid.Step.commit, steps)
        restarting.result()
    for jobs in outer, inner:
        assert each(lambda job: job.all_reduce(ones), jobs) == [3] * 3


def test_a_rank_that_is_slow_to_come_back_is_waited_for_and_so_is_a_second_restart(lab, team):
    jobs, back = team.join(local_size=2, rejoin=False), threading.Event()
    slow = jobs[-1]._connection
    move, slow._move = slow._move, lambda ticket: (back.wait(), move(ticket))
    with stopped(lab, "north/0"):
        pass
    with ThreadPoolExecutor(len(jobs)) as pool:
        steps = [pool.submit(job.barrier) for job in jobs]
        time.sleep(16)  # in which the others ask after it, once its ten seconds are over
        with stopped(lab, "north/0"):  # while the other rank there is joining
            back.set()
        for step in steps:
            step.result()


def test_a_sender_that_goes_while_its_receivers_agent_is_away_is_missed(lab):
    sender, receiver = (Mailbox(PATIENT, lab.env(site)["BRAID_AGENT"]) for site in ("east", "west"))
    sender.send(0, 0, 1, receiver.address, 0, np.ones(1, np.uint8))
    receiver.wait(receiver.receive(0, 0, 0, print), PATIENT)
    with stopped(lab, "west/0"):
        sender.close(0)
    with pytest.raises(braid.BraidError, match="has gone"):
        receiver.wait(receiver.receive(0, 0, 0, print), 60)
    receiver.close(0)


def test_a_job_of_one_site_goes_on_only_if_its_hosts_agree(lab):
    name, sockets = uuid.uuid4().hex, [lab.env("east", host)["BRAID_AGENT"] for host in range(2)]
    jobs = each(lambda agent: braid.join(name, hosts={"east": [0, 1]}, rejoin=False, timeout=PATIENT, agent=agent), sockets)
    with stopped(lab, "east/1"):
        pass
    each(braid.Job.barrier, jobs)
    move = jobs[1]._connection._move
    jobs[1]._connection._move = lambda ticket: move({**ticket, "outcomes": 0})
    with stopped(lab, "east/1"):
        pass
    assert all(isinstance(error, braid.AbortedError) for error in together(braid.Job.barrier, jobs))
    each(braid.Job.close, jobs)


@pytest.mark.parametrize("options", [{"rejoin": False}, {}, {"min_sites": 2}], ids=str)
def test_a_join_that_is_waiting_goes_on_at_the_next_agent(lab, team, options):
    team.options |= options
    with ThreadPoolExecutor() as pool:
        joining = [pool.submit(team.join_one, site) for site in SITES[1:]]
        eventually(lambda: sum(r.kind == "join" for c in list(_open) for r in list(c._unanswered.values()) if not c._ended) == 2)
        time.sleep(1)  # for the agent to read it
        with stopped(lab, "north/0"):
            pass
        joining.append(pool.submit(team.join_one, "east"))
        each(braid.Job.barrier, [job.result() for job in joining])


def test_an_abort_that_is_asked_for_during_the_handover_keeps_its_reason(lab, team):
    """The job is paused for west, so that only north's ticket can carry the abort."""
    jobs = team.join(rejoin=False)
    with stopped(lab, "west/0"):
        step = jobs[2].step()
        step.request_abort("its own reason")
        with stopped(lab, "north/0"):
            pass
    for error in together(lambda end: end(), [jobs[0].barrier, jobs[1].barrier, step.commit]):
        assert isinstance(error, braid.AbortedError) and "its own reason" in str(error), error


def test_a_host_whose_ranks_wait_for_another_hosts_result_takes_part_in_the_handover(lab):
    """As in a broadcast under PyTorch, where one rank of a site fetches for all."""
    name, sockets = uuid.uuid4().hex, [lab.env(site, host)["BRAID_AGENT"] for site in SITES for host in range(2)]
    jobs = each(lambda agent: braid.join(name, rejoin=False, timeout=30, agent=agent), sockets)
    restart(lab, "north/0")
    steps = [job.step() for job in jobs[::2]]
    each(braid.Handle.wait, [step.broadcast(np.ones(1)) for step in steps])
    each(braid.Step.commit, steps + [job.step() for job in jobs[1::2]])
    each(braid.Job.close, jobs)


def test_a_job_that_a_site_has_finished_with_does_not_hold_up_the_others(lab, team):
    team.join(rejoin=False)[2].close()
    team.name += "/subgroup"
    team.options["hosts"].pop("north")
    jobs = each(team.join_one, SITES[:2])
    each(braid.Job.barrier, jobs)
    restart(lab, "east/0")
    each(braid.Job.barrier, jobs)


def test_a_step_that_aborts_while_its_results_are_held_ends(lab, team):
    """West's agent stops, and has the second job held while it waits for a step of the first."""
    slow = team.join(rejoin=False)
    team.name += "/held"
    jobs = team.join(rejoin=False, timeout=30)
    with ThreadPoolExecutor() as pool:
        steps = [job.step() for job in slow]
        each(braid.Handle.wait, [step.barrier() for step in steps])
        restarting = pool.submit(restart, lab, "west/0")
        eventually(lambda: has_stopped_listening(team.sockets["west"]))
        time.sleep(0.3)
        held = [job.step() for job in jobs]
        handles = [step.barrier() for step in held]
        time.sleep(0.2)
        held[0].request_abort("its own reason")
        time.sleep(0.1)
        each(braid.Step.commit, steps)
        began = time.monotonic()
        together(braid.Handle.wait, handles)
        assert all("its own reason" in str(error) for error in together(braid.Step.commit, held)) and time.monotonic() - began < 30
        restarting.result()
    each(braid.Job.barrier, jobs)


def test_an_elastic_jobs_rank_outlasts_a_restart_of_its_agent(lab, team):
    north = team.join(min_sites=2)[2]
    with stopped(lab, "north/0"):
        pass
    eventually(lambda: isinstance(together(braid.locate, [team.sockets["north"]])[0], tuple))
    with pytest.raises(braid.ExcludedError):
        north.barrier()


def test_an_agent_that_dies_is_not_waited_for(lab, team):
    *others, north = team.join(rejoin=False)
    lab.fault("kill", "host/north/0")
    with pytest.raises(braid.AgentError, match="gone away"):
        north.barrier()
    for error in together(braid.Job.barrier, others):
        assert isinstance(error, braid.AbortedError) and (error.site, error.cause) == ("north", "restarted"), error


def test_a_rank_whose_agent_was_away_as_its_elastic_job_ended_is_told(lab, team):
    *others, north = team.join(min_sites=2, timeout=30)
    each(braid.Job.barrier, team.jobs)
    with stopped(lab, "north/0"):
        each(braid.Job.barrier, others)
        each(braid.Job.finish, others)
        time.sleep(1)  # for their agents to close it
    with pytest.raises(braid.JobEndedError):
        with suppress(braid.ExcludedError):
            north.barrier()
        north.catch_up()
