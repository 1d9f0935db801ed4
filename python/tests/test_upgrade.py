"""docs/operating.md's upgrade of hosts, under PyTorch."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from conftest import SITES, eventually, run_ranks, seats


@contextmanager
def stopped(lab, *hosts):
    """Stop agents as a service manager does, and start them again afterwards."""
    for pid in [lab.nodes()[f"host/{host}"]["pid"] for host in hosts]:
        os.kill(pid, signal.SIGTERM)
    eventually(lambda: not any(lab.nodes()[f"host/{host}"].get("pid") for host in hosts))
    try:
        yield
    finally:
        for host in hosts:
            lab.undo(lab.fault("kill", f"host/{host}"))  # there is nothing to kill, and undoing it starts the node


@pytest.mark.xfail(strict=True, reason="known issue: upgrade-ends-the-run")
def test_an_agent_may_be_restarted_between_two_steps(lab, tmp_path):
    def restart():
        eventually(lambda: len(list(tmp_path.glob("* is between steps"))) == len(SITES))
        with stopped(lab, "north/0"):
            pass
        (tmp_path / "restarted").touch()

    with ThreadPoolExecutor() as pool:
        pool.submit(restart)
        run_ranks(lab, ["upgrade_ranks.py", tmp_path], seats(1))
