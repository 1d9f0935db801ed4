"""A daemon is frozen, another takes its host's place, and the first wakes."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from conftest import PATIENT, PYTHON, eventually, together
from test_forward import forward
from test_launch import await_line

import braid

TUNNEL = 15212


class Daemon:
    """One that runs as east/0, and has been heard by west. Its tunnel is refused there."""

    def __init__(self, lab, role, machine):
        config, self.lab, self.machine = Path(lab.env("east")["BRAID_CONFIG"]), lab, machine
        self.address, self.socket = f"127.0.0.1:{TUNNEL + machine}", str(config.with_name(f"{machine}.sock"))
        tunnel = f'{{listen: "{self.address}", via: west/0, to: "127.0.0.1:1"}}'
        own = config.with_name(f"{machine}.yaml")
        own.write_text(config.read_text() + f"forward: {{tunnels: [{tunnel}]}}\n")
        flags = ["--socket", self.socket, "--admin", "127.0.0.1:0"] if role == "agent" else []
        command = ["sh", "-c", 'echo pid $$; exec "$@"', "sh", lab.binary, role, "--config", own, *flags]
        self.process = lab.start("east", machine, command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.pid = int(await_line(self.process, "pid ").split()[1])
        self.await_log("tunnel open")
        self.knock()
        self.await_log("forward.allow")

    def await_log(self, words):
        assert any(words in line for line in self.process.stdout)

    def knock(self):
        self.lab.start("east", self.machine, ["curl", "-s", "-m", PATIENT, "--noproxy", "*", self.address])


@pytest.mark.parametrize("role", ["agent", "forward"])
def test_a_daemon_that_has_been_replaced_ends_and_is_not_started_again(bare_lab, role):
    forward(bare_lab, "west", "agent")
    first = Daemon(bare_lab, role, 0)
    rank = braid.join("alone", hosts={"east": [0]}, rejoin=False, agent=first.socket) if role == "agent" else None
    os.kill(first.pid, signal.SIGSTOP)
    try:
        Daemon(bare_lab, "agent", 1)
    finally:
        os.kill(first.pid, signal.SIGCONT)
    first.knock()
    if rank:
        eventually(lambda: "taken this one's place" in str(together(braid.Job.barrier, [rank])[0]))
        rank.close()
    first.process.wait(PATIENT)
    first.await_log("braid: another process has taken this one's place")
    unit = (PYTHON.parent / "deploy/systemd/braid-agent.service").read_text()
    assert f"RestartPreventExitStatus={first.process.returncode}\n" in unit
