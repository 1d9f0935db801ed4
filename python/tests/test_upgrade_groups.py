"""A script makes a process group while an agent is being restarted. See setback_ranks.py."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from conftest import SITES, eventually, run_ranks, seats
from test_upgrade import has_stopped_listening

HOST = "host/north/0"


def restart_during(lab, tmp_path, case):
    def restart():
        eventually(lambda: len(list(tmp_path.glob("ready-*"))) == len(SITES))
        os.kill(lab.nodes()[HOST]["pid"], signal.SIGTERM)
        eventually(lambda: has_stopped_listening(lab.env("north")["BRAID_AGENT"]))
        (tmp_path / "stopping").touch()
        eventually(lambda: not lab.nodes()[HOST].get("pid"))
        lab.undo(lab.fault("kill", HOST))
        (tmp_path / "restarted").touch()

    with ThreadPoolExecutor() as pool:
        ranks = pool.submit(run_ranks, lab, ["setback_ranks.py", case, tmp_path / "store"], seats(1), env=lambda rank: {"BRAID_JOB": case})
        restart()
        ranks.result()


def test_a_group_is_made_after_a_forward_pass_that_has_calls(lab, tmp_path):
    restart_during(lab, tmp_path, "a_group_is_made_after_a_forward_pass")


def test_a_group_is_made_between_begin_and_commit(lab, tmp_path):
    restart_during(lab, tmp_path, "a_group_is_made_inside_a_step")


def test_a_group_was_being_made_there_already(lab, tmp_path):
    restart_during(lab, tmp_path, "a_group_is_being_made_inside_a_step")
