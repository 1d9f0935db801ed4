"""Versions and braid cp, through real agents."""

import os
import resource
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest
from conftest import PATIENT, SITES, eventually

import braid


def is_data(file):
    return file.is_file() and not file.parent.name.startswith(".braid-order-")


def test_subscribers_get_the_latest_version_whole(lab):
    agents = [lab.env(site)["BRAID_AGENT"] for site in SITES]
    own, *far = (braid.subscribe(SITES[0], "weights", agent=agent) for agent in agents)
    with pytest.raises(TimeoutError):
        far[0].next(timeout=0)
    weights = np.arange(300_000, dtype=np.float32).reshape(500, -1)
    sent = b"head" + weights.T.tobytes() + weights.tobytes()
    braid.publish("weights", 7, [b"head", b"", weights.T, weights], agent=agents[0])
    weights[:] = 0
    first = far[0].next(PATIENT)
    assert first == (7, sent)
    first.data[:4] = b"mine"
    assert own.next(PATIENT) == (7, sent)

    braid.publish("weights", 0, b"", agent=agents[0])
    for subscription in own, *far:
        with subscription:
            assert subscription.next(PATIENT) == (0, b"")
    assert first.data == b"mine" + sent[4:]
    braid.withdraw("weights", agent=agents[0])
    with braid.subscribe(SITES[0], "weights", agent=agents[0]) as late, pytest.raises(TimeoutError):
        late.next(timeout=0.2)


def test_a_subscription_that_is_dropped_hangs_up(lab):
    agent = lab.env(SITES[0], 1)["BRAID_AGENT"]
    braid.publish("brief", 1, b"x", agent=agent)
    subscription = braid.subscribe(f"{SITES[0]}/1", "brief", agent=agent)
    connection = subscription._connection
    assert subscription.next(PATIENT) == (1, b"x")
    del subscription
    eventually(lambda: connection._ended)
    connection.close()


def test_mistakes_are_named(lab):
    agent = lab.env(SITES[0])["BRAID_AGENT"]
    with braid.subscribe("atlantis", "weights", agent=agent) as nowhere, pytest.raises(braid.BraidError, match="no site"):
        nowhere.next(PATIENT)
    with pytest.raises(braid.BraidError, match="a name must be"):
        braid.publish("", 1, b"x", agent=agent)
    with pytest.raises(ValueError, match="a number from 0"):
        braid.publish("other", -1, b"x", agent=agent)
    with pytest.raises(TypeError, match="serialise"):
        braid.publish("other", 1, {"a": b"x"}, agent=agent)


def test_cp_with_an_agent_and_without(bare_lab, tmp_path):
    lab, data = bare_lab, os.urandom(1_000_000)
    (tmp_path / "model.pt").write_bytes(data)

    def cp(host, *words):
        program = lab.start(SITES[0], host, [lab.binary, "cp", tmp_path / "model.pt", *words], stderr=subprocess.PIPE)
        return program.communicate(timeout=PATIENT)[1], program.returncode

    with tempfile.TemporaryDirectory() as sockets:
        for site in SITES:
            (tmp_path / site).mkdir()
            flags = "--config", lab.env(site)["BRAID_CONFIG"], "--socket", Path(sockets, site)
            agent = lab.start(site, 0, [lab.binary, "agent", *flags, f"--offer=models={tmp_path / site}"], stderr=subprocess.PIPE)
            assert any("agent ready" in line for line in agent.stderr)
        assert cp(0, "*:models/run/", "--socket", Path(sockets, SITES[0]))[1] == 0
        assert cp(1, f"{SITES[1]}:models/renamed", "--config", lab.env(SITES[0], 1)["BRAID_CONFIG"])[1] == 0
        errors, status = cp(0, f"{SITES[1]}:modles", "--socket", Path(sockets, SITES[0]))
        assert status == 1 and 'no folder named "modles", only ["models"]' in errors
    copies = {str(file.relative_to(tmp_path)): file.read_bytes() for file in tmp_path.rglob("*") if is_data(file)}
    assert copies == dict.fromkeys(["model.pt", f"{SITES[1]}/renamed", *(f"{site}/run/model.pt" for site in SITES[1:])], data)


@pytest.fixture
def ends(bare_lab, tmp_path):
    """Starts two sites' agents, each after a script that may mount things. Returns cp, and the receiver's process id."""
    lab, binary = bare_lab, os.path.abspath(bare_lab.binary)
    (tmp_path / "in").mkdir()

    def start_agent(site, script):
        flags = "--config", lab.env(site)["BRAID_CONFIG"], "--socket", Path(sockets, site), "--offer=models=in"
        shell = "unshare", "--map-root-user", "--mount", "sh", "-ec", f'cd "$0"; {script}; echo $$; exec "$@"', tmp_path
        agent = lab.start(site, 0, [*shell, binary, "agent", *flags], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        assert any("agent ready" in line for line in agent.stderr)
        return int(agent.stdout.readline())

    def cp(*words, cwd=tmp_path):
        command = binary, "cp", "-q", "--socket", Path(sockets, SITES[0]), *words
        return subprocess.Popen(command, cwd=cwd, env={"PWD": str(cwd)}, stderr=subprocess.PIPE, text=True)

    def start(sender="true", receiver="true"):
        start_agent(SITES[0], sender)
        return cp, start_agent(SITES[1], receiver)

    with tempfile.TemporaryDirectory() as sockets:
        yield start


def errors_of(copy):
    errors = copy.communicate(timeout=PATIENT)[1]
    assert copy.returncode == bool(errors)
    return errors


def test_cp_sends_the_file_that_the_shell_would_open(ends, tmp_path):
    for folder in "private", "store/run/step", "runs":
        (tmp_path / folder).mkdir(parents=True)
    for name in "private/key", "private/weights", "store/run/config", "runs/config":
        (tmp_path / name).write_text(name)
    (tmp_path / "runs/latest").symlink_to("../store/run/step")
    for name in "key", "weights":
        (tmp_path / "store/run/step" / name).symlink_to(tmp_path / "private" / name)
    (tmp_path / "secret").symlink_to(tmp_path / "private/secret")
    cp, _ = ends(sender="mount -t tmpfs none private; echo agent | tee private/key > private/secret")
    to = f"{SITES[1]}:models/"

    assert not errors_of(cp("../config", to, cwd=tmp_path / "runs/latest"))
    assert not errors_of(cp("..", to, cwd=tmp_path / "runs/latest"))
    (tmp_path / "secret").rename(tmp_path / "store/secret")
    assert "store/secret: no such file" in errors_of(cp("store", to))
    assert "must be UTF-8" in errors_of(cp("runs/config", to.encode() + b"caf\xe9"))
    got = {str(file.relative_to(tmp_path / "in")): file.read_text() for file in (tmp_path / "in").rglob("*") if is_data(file)}
    config = "store/run/config"
    assert got == {"config": config, "run/config": config, "run/step/key": "private/key", "run/step/weights": "private/weights"}


def test_cp_refuses_a_mount_point_before_it_replaces_anything(ends, tmp_path):
    for top, text in ("run", "new"), ("in/run", "old"):
        (tmp_path / top / "model").mkdir(parents=True)
        for name in "config", "model/weights":
            (tmp_path / top / name).write_text(text)
    cp, _ = ends(receiver="mount --bind in/run/model in/run/model")
    assert "run/model is a mount point there" in errors_of(cp("run", f"{SITES[1]}:models/"))
    assert (tmp_path / "in/run/config").read_text() == "old"


def start_long_copy(cp, tmp_path, *flags):
    """Returns a copy that is under way, and the file that it is writing. The test must end it."""
    with open(tmp_path / "weights", "wb") as source:
        source.truncate(2 << 30)
    copy = cp(*flags, "weights", f"{SITES[1]}:models/")
    eventually(lambda: any(file.stat().st_size for file in tmp_path.glob("in/*/try*/data")))
    return copy, next(tmp_path.glob("in/*/try*/data"))


def test_cp_names_a_target_whose_disk_hangs(ends, tmp_path):
    copy, staged = start_long_copy(ends()[0], tmp_path, "--patience=8s")
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "pipe").rename(staged)  # nobody reads it, so opening it never ends
    assert f"copy to {SITES[1]}/0:models/: its disk has not answered for 8s" in errors_of(copy)


def test_cp_outlasts_a_lack_of_descriptors(ends, tmp_path):
    cp, receiver = ends()
    copy, staged = start_long_copy(cp, tmp_path)
    usual = resource.prlimit(receiver, resource.RLIMIT_NOFILE)
    resource.prlimit(receiver, resource.RLIMIT_NOFILE, (3, usual[1]))
    time.sleep(1)
    stored = staged.stat().st_blocks
    resource.prlimit(receiver, resource.RLIMIT_NOFILE, usual)
    eventually(lambda: copy.poll() or staged.stat().st_blocks > stored + 4000)
    copy.terminate()
    assert "interrupted" in errors_of(copy)
