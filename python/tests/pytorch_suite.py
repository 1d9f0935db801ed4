"""Runs PyTorch's own distributed tests: pytorch_suite.py BACKEND AGENTS [TEST...]

AGENTS is the agent's socket of each rank, with commas between. Prints one line of JSON for each test.

The tests are loaded as for Gloo, so that none is skipped for being Gloo's alone. PyTorch's runner
starts new interpreters for each, which would take an hour; here the ranks are forks of this one.
"""

import json
import multiprocessing
import os
import sys
import tempfile
import time
import traceback
import unittest
import warnings
from datetime import timedelta
from pathlib import Path

BACKEND, AGENTS, CHOSEN = sys.argv[1], sys.argv[2].split(","), sys.argv[3:]
os.environ.update(BACKEND="gloo", WORLD_SIZE=str(len(AGENTS)), CUDA_VISIBLE_DEVICES="")
del sys.argv[1:]  # PyTorch's modules read it

import torch._dynamo  # noqa: E402, F401 (every rank would import it)
import torch.distributed as dist  # noqa: E402
from torch.testing._internal.common_distributed import TEST_SKIPS, DistTestCases  # noqa: E402
from torch.testing._internal.distributed import distributed_test as suite  # noqa: E402

import braid.torch  # noqa: E402, F401

AT_ONCE = max(2, min(6, os.cpu_count() // 2))
PATIENT = 120  # seconds for one test: only a hang takes this long
SKIPS = {skip.exit_code for skip in TEST_SKIPS.values()}


class LikeGloo(str):
    """The backend's name, which equals "gloo" too, so that a test that asks takes its branch for Gloo."""

    def __eq__(self, other):
        return other in ("gloo", BACKEND)

    def __ne__(self, other):
        return not self == other

    __hash__ = str.__hash__


class Tests(suite.TestDistBackend, suite.DistributedTest._DistTestBase):
    def _barrier(self, *args, timeout=None, **options):
        """The ranks' own barrier, through files. Its 10 s are too few for a busy machine."""
        super()._barrier(*args, timeout=PATIENT, **options)


def run_rank(name, rank, folder):
    with open(folder / f"{rank}.log", "w") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    os.environ.update(BRAID_AGENT=AGENTS[rank], TEMP_DIR=str(folder), INIT_METHOD=f"file://{folder}/again", BACKEND=BACKEND)
    test = Tests(name)
    test.rank, test.file_name = rank, str(folder / "store")
    try:
        dist.init_process_group(BACKEND, test.init_method, timedelta(seconds=PATIENT / 2), len(AGENTS), rank)
        test._barrier()  # or a rank that skips could exit while another is still connecting to it
        getattr(test, name)()
        test._barrier()
        dist.destroy_process_group()
    except unittest.SkipTest:
        sys.exit(min(SKIPS))
    except Exception:
        traceback.print_exc()
        sys.exit(1)


class Run:
    def __init__(self, name, folder):
        self.name, self.folder, self.began = name, folder, time.monotonic()
        for needed in ("barrier", "test_dir"):
            (folder / needed).mkdir(parents=True)
        fork = multiprocessing.get_context("fork")
        self.ranks = [fork.Process(target=run_rank, args=(name, rank, folder)) for rank in range(len(AGENTS))]
        for rank in self.ranks:
            rank.start()

    def outcome(self):
        """None while it runs."""
        codes = {rank.exitcode for rank in self.ranks}
        if codes - {None, 0} - SKIPS or time.monotonic() > self.began + PATIENT:
            return "failed"
        if None in codes:
            return None
        return "skipped" if codes & SKIPS else "passed"

    def end(self, outcome):
        for rank in self.ranks:
            rank.kill()
            rank.join()
        logs = [log.read_text()[-1500:] for log in sorted(self.folder.glob("*.log"))] if outcome == "failed" else []
        report(self.name, outcome, seconds=round(time.monotonic() - self.began, 1), log="\n".join(logs))


def report(name, outcome, **more):
    print(json.dumps({"test": name, "outcome": outcome, **more}), flush=True)


def is_skipped(name):
    """Whether a decorator skips it on Gloo, or for want of a GPU. Finding that out in the ranks would take minutes."""
    function = getattr(Tests, name)
    if getattr(function, "__unittest_skip__", False):
        return True
    while hasattr(function, "__wrapped__"):
        if function.__code__.co_qualname.startswith(("skip_if_lt_x_gpu", "skip_if_no_gpu")):
            return True
        function = function.__wrapped__
    return False


def main():
    warnings.simplefilter("ignore")
    suite.BACKEND = LikeGloo(BACKEND)
    for backends in DistTestCases.backend_feature.values():
        backends.add(BACKEND)
    waiting, running = [], []
    for name in CHOSEN or unittest.defaultTestLoader.getTestCaseNames(Tests):
        report(name, "skipped") if is_skipped(name) else waiting.append(name)
    with tempfile.TemporaryDirectory() as scratch:
        while waiting or running:
            if waiting and len(running) < AT_ONCE:
                running.append(Run(waiting.pop(), Path(scratch, str(len(waiting)))))
            for run in list(running):
                outcome = run.outcome()
                if outcome is not None:
                    run.end(outcome)
                    running.remove(run)
            time.sleep(0.01)


main()
