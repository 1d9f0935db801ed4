"""Whatever of PyTorch's own distributed tests Gloo passes, Braid passes, but for those listed here."""

import json
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

EXCEPTIONS = {
    "test_sparse_all_reduce_sum": "a sparse result's size is not known beforehand, so an abort could not put it back",
}

LAYOUTS = {
    "three sites": [("east", 0), ("west", 0), ("north", 0)],
    "unequal sites": [("east", 0), ("east", 1), ("north", 0)],
}


def run_suite(backend, agents, tests=()):
    command = [sys.executable, Path(__file__).with_name("pytorch_suite.py"), backend, ",".join(agents), *tests]
    env = {**os.environ, "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    output = subprocess.run(command, env=env, stdout=subprocess.PIPE, text=True, check=True).stdout
    return [json.loads(line) for line in output.splitlines() if line.startswith("{")]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_pytorchs_own_tests(lab, layout):
    agents = [lab.env(*place)["BRAID_AGENT"] for place in LAYOUTS[layout]]
    results = run_suite("braid", agents)
    print(Counter(result["outcome"] for result in results))
    failed = {result["test"]: result["log"] for result in results if result["outcome"] == "failed"}
    unexpected = failed.keys() - EXCEPTIONS.keys()
    on_gloo = run_suite("gloo", agents, sorted(unexpected)) if unexpected else []
    ours = [result["test"] for result in on_gloo if result["outcome"] != "failed"]
    assert not ours, "\n".join(f"{name}:\n{failed[name]}" for name in ours)
