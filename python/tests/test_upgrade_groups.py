"""A script makes a process group while an agent is being restarted. See setback_ranks.py."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import SITES, eventually, run_ranks, seats
from test_upgrade import has_stopped_listening

HOST = "host/north/0"


def restart_during(lab, tmp_path, case, patience):
    """Returns whether the old agent ended in time."""

    def restart():
        eventually(lambda: len(list(tmp_path.glob("ready-*"))) == len(SITES))
        os.kill(lab.nodes()[HOST]["pid"], signal.SIGTERM)
        eventually(lambda: has_stopped_listening(lab.env("north")["BRAID_AGENT"]))
        (tmp_path / "stopping").touch()
        try:
            eventually(lambda: not lab.nodes()[HOST].get("pid"), patience)
        except AssertionError:
            (tmp_path / "shown").touch()
            eventually(lambda: ranks.done())
        lab.undo(lab.fault("kill", HOST))

    with ThreadPoolExecutor() as pool:
        ranks = pool.submit(run_ranks, lab, ["setback_ranks.py", case, tmp_path / "store"], seats(1), env=lambda rank: {"BRAID_JOB": case})
        restart()
        ranks.result()
    return not (tmp_path / "shown").exists()


def test_a_group_is_made_after_a_forward_pass_that_has_calls(lab, tmp_path):
    assert restart_during(lab, tmp_path, "a_group_is_made_after_a_forward_pass", 120)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: new-group-inside-an-open-step")
def test_a_group_is_made_between_begin_and_commit(lab, tmp_path):
    if not restart_during(lab, tmp_path, "a_group_is_made_inside_a_step", 3):
        pytest.fail("the agent waited for the step, and the ranks for the agent")
