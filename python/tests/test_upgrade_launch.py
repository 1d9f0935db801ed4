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


def test_a_restart_only_delays_the_making_of_a_world(lab, tmp_path):
    stages = ["mailbox", "run", "meeting", "cards", "world"]
    (script := tmp_path / "script.py").write_text(SCRIPT)
    env = {"BRAID_JOB": tmp_path.name, "BRAID_SITES": "east,west", "PYTHONPATH": PYTHON}
    ranks = [lab.start(site, 0, [sys.executable, script, tmp_path, *stages], env) for site in ("east", "west")]
    for stage in stages:
        eventually(lambda: (tmp_path / stage).exists() or any(rank.poll() for rank in ranks))
        assert not any(rank.poll() for rank in ranks), f"before the stage {stage}"
        with stopped(lab, "west/0"):
            (tmp_path / f"{stage} goes on").touch()
            time.sleep(0.5)  # for it to find the agent away
    eventually(lambda: any(rank.poll() for rank in ranks) or all(rank.poll() == 0 for rank in ranks))
    assert [rank.poll() for rank in ranks] == [0, 0]
