"""A first message to or from a rank that has died is an error, and no wait."""

import os
import signal
import subprocess
import sys

import numpy as np
import pytest
from conftest import PYTHON, eventually

import braid
from braid._mail import Mailbox

SOON = 30  # seconds, where the timeout is half an hour
SCRIPT = """
import os, sys, time, torch, torch.distributed as dist, braid.torch
dist.init_process_group('braid', store=dist.HashStore(), rank=0, world_size=1)
dist.barrier()
if dist.get_rank() == 1:
    os._exit(9)
time.sleep(8)  # until its agent has ended too
try:
    getattr(dist, sys.argv[1])(torch.ones(1), 1)
except braid.BraidError as error:
    dist.destroy_process_group()
    sys.exit("died" not in str(error))
sys.exit(1)
"""


def stalled_mailbox(lab):
    """It has had time to ask its agent for a stream."""
    script = "import time, braid._mail as m; box = m.Mailbox(60); time.sleep(1); print(box.address, flush=True); time.sleep(60)"
    peer = subprocess.Popen([sys.executable, "-c", script], env=os.environ | lab.env("west"), stdout=subprocess.PIPE, text=True)
    address = peer.stdout.readline().strip()
    peer.send_signal(signal.SIGSTOP)
    os.waitpid(peer.pid, os.WUNTRACED)
    return peer, address


@pytest.mark.parametrize("call", ["send", "recv"])
def test_a_rank_dies_while_its_first_message_is_waited_for(lab, call):
    peer, address = stalled_mailbox(lab)
    mailbox = Mailbox(SOON, lab.env("east")["BRAID_AGENT"])
    try:
        delivery = mailbox.send(0, 0, 1, address, 0, np.zeros(1, np.uint8)) if call == "send" else mailbox.receive(0, 1, 0, print, address)
        assert not mailbox.changes.wait(lambda: delivery.done, 3), "a pause is no death"
        peer.kill()
        with pytest.raises(braid.BraidError, match="cannot send|has gone"):
            mailbox.wait(delivery, SOON)
    finally:
        peer.kill()
        mailbox.close(0)


@pytest.mark.parametrize("call", ["send", "recv"])
def test_a_rank_and_its_agent_have_ended_before_its_first_message(bare_lab, tmp_path, call):
    env = {"BRAID_JOB": tmp_path.name, "BRAID_SITES": "east/0,north/0", "PYTHONPATH": PYTHON}

    def launch(site):
        agent = [bare_lab.binary, "agent", "--config", bare_lab.env(site)["BRAID_CONFIG"], "--admin", "127.0.0.1:0", "--"]
        return bare_lab.start(site, 0, [*agent, sys.executable, "-c", SCRIPT, call], env)

    survivor, dead = launch("east"), launch("north")
    eventually(lambda: dead.poll() is not None)
    assert survivor.wait(SOON) == 0
