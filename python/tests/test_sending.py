"""Versions and braid cp, through real agents."""

import os
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest
from conftest import PATIENT, SITES, eventually

import braid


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
    copies = {str(file.relative_to(tmp_path)): file.read_bytes() for file in tmp_path.rglob("*") if file.is_file()}
    assert copies == dict.fromkeys(["model.pt", f"{SITES[1]}/renamed", *(f"{site}/run/model.pt" for site in SITES[1:])], data)
