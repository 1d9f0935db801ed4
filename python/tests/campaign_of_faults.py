"""A long campaign of test_elastic_drawn_faults.py's runs, which pytest collects only if it is named:

    pytest -s tests/campaign_of_faults.py --loops 1000 --first 10000 --at-once 4

Runs share a lab, which would otherwise take more processor time than they do. So each also meets the others' cuts, at any moment.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from sites import Sites
from test_elastic_drawn_faults import Plan, draw, draw_unequal, one_process, run

from braid.lab import Lab


def test_every_run_matches_one_process(lab: Lab, tmp_path_factory: pytest.TempPathFactory, pytestconfig: pytest.Config) -> None:
    first, count = pytestconfig.getoption("first"), pytestconfig.getoption("loops")
    plans = {seed: (draw if seed % 3 else draw_unequal)(seed) for seed in range(first, first + count)}

    def play(plan: Plan, folder: Path) -> tuple[list[list[str]], list[float]]:
        sites = Sites(lab, folder)
        try:
            return run(sites, plan)
        finally:
            sites.stop()

    failed = []
    with ThreadPoolExecutor(pytestconfig.getoption("at_once")) as pool:
        ends = {seed: pool.submit(play, plan, tmp_path_factory.mktemp(f"{seed}-")) for seed, plan in plans.items()}
        for seed, end in ends.items():
            verdict = "matches"
            if error := end.exception():
                verdict = f"failed: {error!r}"
            elif end.result()[1] != pytest.approx(one_process(plans[seed], end.result()[0]), abs=1e-7):
                verdict = "is wrong"
            print(f"seed {seed} {verdict}", flush=True)
            if verdict != "matches":
                failed.append(seed)
    assert not failed
