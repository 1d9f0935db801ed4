"""A message that was sent arrives though its script has ended, and a reader is told when its sender's process has."""

import os
import signal
import sys
import time

import pytest
from conftest import PATIENT
from ending import Run


@pytest.mark.parametrize("most", [1, 10_000], ids=["one", "until the agent takes no more"])
def test_the_last_sends_outlast_an_outage(bare_lab, tmp_path, most):
    run = Run(bare_lab, tmp_path, "last_sends", ["east", "west"])
    run.hear("one has come")
    bare_lab.fault("isolate", "site/east")
    run.tell("go", most)
    sent = int(run.hear("east has finished"))
    time.sleep(7)  # longer than closing an endpoint waits by itself
    run.await_staying("east")
    assert "west/0" in run.log("east")
    bare_lab.undo()
    assert int(run.hear("west has finished")) == sent > 1
    assert run.statuses() == [0, 0]


def test_a_sender_hears_that_its_last_send_arrived_as_an_outage_began(bare_lab, tmp_path):
    run = Run(bare_lab, tmp_path, "last_sends", ["east", "west"])
    run.hear("one has come")
    run.signal("west", signal.SIGSTOP)
    run.tell("go", 1)
    sent = int(run.hear("east has finished"))
    time.sleep(1)  # the message and the stream's end reach the paused agent's socket
    bare_lab.fault("isolate", "site/east")
    run.signal("west", signal.SIGCONT)
    time.sleep(7)  # longer than closing an endpoint waits by itself
    bare_lab.undo()
    assert int(run.hear("west has finished")) == sent > 1
    assert run.statuses() == [0, 0], run.log("east") + run.log("west")


def test_a_reader_waits_for_a_paused_sender_and_is_told_of_a_killed_one(bare_lab, tmp_path):
    run = Run(bare_lab, tmp_path, "last_sends", ["east", "west"])
    run.hear("one has come")
    run.signal("east", signal.SIGSTOP)
    time.sleep(8)  # longer than any of its usual connections is waited for
    told_too_soon = (run.folder / "west has failed").exists()
    os.killpg(os.getpgid(run.pid("east")), signal.SIGKILL)
    assert not told_too_soon
    assert "has gone" in run.hear("west has failed")


@pytest.mark.xfail(strict=True, reason="known issue: death-that-no-relay-saw")
def test_a_reader_is_told_of_a_sender_that_died_while_its_relays_were_down(bare_lab, tmp_path):
    run = Run(bare_lab, tmp_path, "last_sends", ["east", "west"], timeout=15)
    run.hear("one has come")
    outage = bare_lab.fault("kill", "relay/east/*")
    os.killpg(os.getpgid(run.pid("east")), signal.SIGKILL)
    bare_lab.undo(outage)
    assert "has gone" in run.hear("west has failed")


def test_a_relative_socket_serves_a_command_that_changes_its_folder(bare_lab, tmp_path):
    agent = [bare_lab.binary, "agent", "--config", bare_lab.env("east")["BRAID_CONFIG"], "--socket", "here.sock", "--"]
    script = [sys.executable, "-c", "import os, braid; os.chdir('/'); braid.locate()"]
    assert bare_lab.start("east", 0, ["env", "-C", tmp_path, *agent, *script]).wait(PATIENT) == 0
