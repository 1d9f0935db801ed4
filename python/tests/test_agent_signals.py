"""The command of braid agent gets each signal once, whoever else it was sent to."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest
from conftest import PATIENT, eventually
from ending import Run


@pytest.mark.parametrize(
    "case, number, reach",
    [
        ("signals", signal.SIGINT, "every process"),  # as Slurm does; to the command, a terminal looks the same
        ("signals_in_its_own_group", signal.SIGTERM, "every process"),
        ("signals", signal.SIGUSR1, "every process of the binary"),
    ],
)
def test_the_command_gets_each_signal_once(bare_lab, tmp_path, case, number, reach):
    run = Run(bare_lab, tmp_path, case, ["east"])
    run.hear("ready")
    agent = run.pid("east")
    children = [int(pid) for file in Path(f"/proc/{agent}/task").glob("*/children") for pid in file.read_text().split()]
    for pid in [*children, agent]:
        if reach == "every process" or os.path.samefile(f"/proc/{pid}/exe", f"/proc/{agent}/exe"):
            os.kill(pid, number)
    assert run.hear("got") == number.name
    assert run.statuses() == [0]


@pytest.mark.parametrize("sender", ["timeout", "pkill -f ending_ranks.py", "pkill -f exec"])
def test_a_sender_that_reaches_the_command_too_is_not_echoed(bare_lab, tmp_path, sender):
    """The command is a shell that has called exec, so the last sender finds the agent, and not the script."""
    run = Run(bare_lab, tmp_path, "signals", ["east"])
    run.hear("ready")
    agent = run.pid("east")

    def words():
        with suppress(OSError):  # a witness has just been replaced
            children = [pid for file in Path(f"/proc/{agent}/task").glob("*/children") for pid in file.read_text().split()]
            return {int(pid): Path(f"/proc/{pid}/cmdline").read_text() for pid in children}
        return {}

    eventually(lambda: sum("ending_ranks.py" in line and "PPID" not in line for line in words().values()) == 2)
    time.sleep(0.5)  # for the last witness to set its traps
    children = words()
    os.kill(agent, signal.SIGTERM)
    if sender == "timeout":  # which signals its child, and then the group
        time.sleep(0.002)
        os.kill(agent, signal.SIGTERM)
    for pid in children:
        if sender == "timeout" or sender.split()[-1] in children[pid]:
            os.kill(pid, signal.SIGTERM)
    assert run.hear("got") == "SIGTERM"


def test_the_agent_outlasts_the_reader_of_its_log(bare_lab):
    script = "import braid; input(); braid.join('save', hosts={'east': [0]}).barrier()"
    command = [bare_lab.binary, "agent", "--config", bare_lab.env("east")["BRAID_CONFIG"], "--admin", "127.0.0.1:0", "--", sys.executable, "-c", script]
    agent = bare_lab.start("east", 0, command, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    next(line for line in agent.stderr if "agent ready" in line)
    agent.stderr.close()
    print(file=agent.stdin, flush=True)
    assert agent.wait(PATIENT) == 0
