"""A new authority may give the sites other ids, and so another order."""

import uuid

import numpy as np
from conftest import PATIENT, SITES, each, together
from test_upgrade import restart

import braid
from braid import _lasting


def test_a_job_does_not_go_on_with_its_sites_in_another_order(lab, monkeypatch):
    name, read = uuid.uuid4().hex, _lasting.read

    def join(site):
        agent = lab.env(site)["BRAID_AGENT"]
        return braid.join(name, agent=agent, hosts={site: [0] for site in SITES}, rejoin=False, timeout=PATIENT)

    def renumbered(socket):
        reply = read(socket)
        return {**reply, "sites": reply["sites"][::-1]} if reply and reply.get("sites") else reply

    def gather(job):
        with job.step() as step:
            step.all_gather(np.full(1, float(job.rank)))

    jobs = each(join, SITES)
    try:
        each(gather, jobs)
        monkeypatch.setattr(_lasting, "read", renumbered)
        restart(lab, "north/0")
        error = together(gather, jobs)[-1]
        assert isinstance(error, braid.AgentError) and "order" in str(error)
    finally:
        for job in jobs:
            job.close()
