"""Installing and starting: what works, and that each mistake's error names its fix."""

import os
import resource
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from conftest import PATIENT, PYTHON, eventually

import braid
from braid import _memory

PIPES = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}


def test_pip_installs_the_package_and_the_command(tmp_path):
    pip = [sys.executable, "-m", "pip", "install", "-q", "--no-deps", "--no-build-isolation", "--no-index"]
    subprocess.run([*pip, "--target", tmp_path, PYTHON.parent], check=True)
    assert (tmp_path / "braid/py.typed").exists() and (tmp_path / "braid/torch/backend.py").exists()
    version = subprocess.check_output([tmp_path / "bin/braid", "version"], text=True).split()[1].removeprefix("v")
    assert (tmp_path / f"braid_net-{version}.dist-info").exists()
    assert f"## {version}\n" in (PYTHON.parent / "CHANGELOG.md").read_text()
    assert f"version: {version}\n" in (PYTHON.parent / "deploy/helm/braid/Chart.yaml").read_text()


def start_agent(lab, script, host=0, machine=0):
    """Run a shell script under an agent of east, which has one host's folder and may be on another's machine."""
    folder = Path(lab.env("east")["BRAID_CONFIG"]).parent.with_name(f"host-east-{host}")
    command = [lab.binary, "agent", "--config", folder / "node.yaml", "--admin", "127.0.0.1:0", "--", "sh", "-c", script]
    return lab.start("east", machine, command, **PIPES)


def await_line(program, prefix):
    return next(line for line in program.stdout if line.startswith(prefix)).strip()


def failure_of(program):
    output, _ = program.communicate(timeout=PATIENT)
    assert program.returncode == 1, output
    return output


def test_the_agent_outlives_its_command_and_exits_as_it_does(bare_lab):
    last_words = f"{sys.executable} -c \"import braid; print(braid.locate())\"; exit 7"
    agent = start_agent(bare_lab, f"trap '{last_words}' TERM; echo $BRAID_AGENT; while sleep 0.1; do :; done")
    socket = Path(await_line(agent, "/"))
    agent.send_signal(signal.SIGTERM)
    assert await_line(agent, "(") == "('east', 0)"
    assert agent.wait(PATIENT) == 7
    assert not socket.parent.exists()


def await_status(lab, words):
    eventually(lambda: words in lab.start("east", 0, [lab.binary, "status", "--json"], **PIPES).communicate()[0], pause=0.2)


def test_a_taken_host_number(bare_lab):
    holder = start_agent(bare_lab, "exec sleep 600")
    await_status(bare_lab, '"hosts_up":1')
    output = failure_of(start_agent(bare_lab, "true", machine=1))
    assert "host-east-0 is taken" in output and "a host number that is free" in output
    holder.terminate()
    assert start_agent(bare_lab, "true", machine=1).wait(PATIENT) == 0


def test_a_frozen_host_can_be_replaced_and_is_named_if_it_wakes(bare_lab):
    first = int(await_line(start_agent(bare_lab, "echo agent $PPID; exec sleep 600"), "agent ").split()[1])
    await_status(bare_lab, '"hosts_up":1')
    os.kill(first, signal.SIGSTOP)
    try:
        await_line(start_agent(bare_lab, "echo running; exec sleep 600", machine=1), "running")
    finally:
        os.kill(first, signal.SIGCONT)
    await_status(bare_lab, "host_taken")


def test_missing_keys(bare_lab):
    assert "raise the site's hosts" in failure_of(start_agent(bare_lab, "true", host=2))
    Path(bare_lab.env("east")["BRAID_CONFIG"]).with_name("key.pem").unlink()
    output = failure_of(start_agent(bare_lab, "true"))
    assert "key.pem" in output and "braid export" in output


def test_a_closed_port(bare_lab):
    bare_lab.fault("kill", "relay/east/*")
    output = failure_of(start_agent(bare_lab, "true"))
    assert "no relay of east answers" in output and "firewall" in output


@pytest.mark.parametrize(
    "line, folder, files",
    [
        ("0::/job/task", "job", {"memory.max": 100 << 20, "memory.current": 90 << 20, "memory.stat": f"inactive_file {10 << 20}"}),
        ("4:memory:/job/task", "memory/job", {"memory.limit_in_bytes": 100 << 20, "memory.usage_in_bytes": 80 << 20}),
    ],
)
def test_a_control_group_with_too_little_memory(tmp_path, monkeypatch, team, line, folder, files):
    files = {f"sys/fs/cgroup/{folder}/{name}": text for name, text in files.items()} | {"proc/self/cgroup": line}
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    monkeypatch.setattr(_memory, "ROOT", tmp_path)
    with pytest.raises(braid.BraidError, match="has 20 MiB left.*--mem"):
        team.join()[0].all_reduce(np.ones(32 << 20 >> 2, np.float32))


def test_too_little_address_space(team):
    job, gradient = team.join()[0], np.zeros(1 << 30 >> 2, np.float32)
    used = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    limits = resource.getrlimit(resource.RLIMIT_AS)
    resource.setrlimit(resource.RLIMIT_AS, (used + (512 << 20), limits[1]))
    try:
        with pytest.raises(braid.BraidError, match="ulimit -v"):
            job.all_reduce(gradient, out=gradient)
    finally:
        resource.setrlimit(resource.RLIMIT_AS, limits)
