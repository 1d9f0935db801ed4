"""docs/operating.md's upgrade of hosts, under PyTorch."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import SITES, eventually, run_ranks, seats


@pytest.mark.xfail(strict=True, reason="known issue: upgrade-ends-the-run")
def test_an_agent_may_be_restarted_between_two_steps(lab, tmp_path):
    def restart():
        eventually(lambda: len(list(tmp_path.glob("* is between steps"))) == len(SITES))
        lab.undo(lab.fault("kill", "host/north/0"))
        (tmp_path / "restarted").touch()

    with ThreadPoolExecutor() as pool:
        pool.submit(restart)
        run_ranks(lab, ["upgrade_ranks.py", tmp_path], seats(1))
