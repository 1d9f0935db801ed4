"""An agent is restarted at each stage of init_process_group."""

import sys
import time

from conftest import PYTHON, eventually
from test_upgrade import stopped

# For each stage it makes a world, in which west waits at that stage until its agent has stopped.
SCRIPT = """
import os, sys, time, pathlib, torch, torch.distributed as dist
from braid.torch import _layout
from braid import Job

folder, west = pathlib.Path(sys.argv[1]), os.environ["BRAID_SITE"] == "west"
stages = {"mailbox": (_layout, "Mailbox"), "run": (_layout, "Run"), "meeting": (_layout.Run, "join"), "cards": (Job, "step"), "world": (_layout.Layout, "join")}

for stage in sys.argv[2:]:
    owner, name = stages[stage]
    real = getattr(owner, name)

    def delayed(*arguments, **options):
        setattr(owner, name, real)
        (folder / stage).touch()
        while not (folder / f"{stage} goes on").exists():
            time.sleep(0.02)
        return real(*arguments, **options)

    if west:
        setattr(owner, name, delayed)
    dist.init_process_group("braid", store=dist.HashStore(), rank=0, world_size=1)
    dist.all_reduce(total := torch.ones(1))
    assert total == 2
    dist.destroy_process_group()
"""


def launch(lab, folder, site, *stages):
    (script := folder / f"{site}.py").write_text(SCRIPT)
    return lab.start(site, 0, [sys.executable, script, folder, *stages], {"BRAID_JOB": folder.name, "BRAID_SITES": "east,west", "PYTHONPATH": PYTHON})


def restart_at_each(lab, folder, *stages):
    """Returns whether both ranks succeeded."""
    ranks = [launch(lab, folder, site, *stages) for site in ("east", "west")]
    for stage in stages:
        eventually(lambda: (folder / stage).exists() or any(rank.poll() for rank in ranks))
        assert not any(rank.poll() for rank in ranks), f"before the stage {stage}"
        with stopped(lab, "west/0"):
            (folder / f"{stage} goes on").touch()
            time.sleep(0.5)  # for it to find the agent away
    eventually(lambda: any(rank.poll() for rank in ranks) or all(rank.poll() == 0 for rank in ranks))
    succeeded = not any(rank.poll() for rank in ranks)
    for rank in ranks:
        rank.terminate()
    return succeeded


def test_a_restart_only_delays_the_sites_meeting(lab, tmp_path):
    assert restart_at_each(lab, tmp_path, "mailbox", "run", "meeting", "cards")


def test_a_site_that_is_launched_again_as_its_agent_restarts_meets_the_others(lab, tmp_path):
    east, west = (launch(lab, tmp_path, site, "cards") for site in ("east", "west"))
    eventually((tmp_path / "cards").exists)
    with stopped(lab, "west/0"):
        west.terminate()
        west.wait()
    (tmp_path / "cards goes on").touch()
    west = launch(lab, tmp_path, "west", "cards")
    assert (east.wait(60), west.wait(60)) == (0, 0)


def test_a_restart_only_delays_the_joining_of_the_world(lab, tmp_path):
    assert restart_at_each(lab, tmp_path, "world")


def test_a_new_launch_does_not_pass_for_that_restart(lab, tmp_path):
    east, west = (launch(lab, tmp_path, site, "world") for site in ("east", "west"))
    eventually((tmp_path / "world").exists)
    with stopped(lab, "west/0"):
        west.terminate()
        west.wait()
    west = launch(lab, tmp_path, "west", "world")
    try:
        assert east.wait(120) == 1
    finally:
        for rank in east, west:
            rank.terminate()
