"""A loop's retries are right if it names them, and refused if not. See retry_loop_ranks.py."""

import pytest
from conftest import run_ranks

SEATS = {"east": [0], "north": [0]}
CASES = {
    "retries": "buffers_are_put_back,weights_that_are_put_back_are_retried,moved_weights_lose_the_job",
    "unnamed": "a_name_after_the_failure_is_too_late",
    "exit": "an_exit_in_a_hooks_callback_leaves_backward",
}


@pytest.mark.parametrize("cases", CASES.values(), ids=CASES)
def test_ddp(lab, tmp_path, cases):
    arguments = ["retry_loop_ranks.py", cases, tmp_path / "store"]
    run_ranks(lab, arguments, SEATS, patience=300, env=lambda _: {"BRAID_JOB": cases[:20]})


@pytest.mark.parametrize("part", ["right", "refused"])
@pytest.mark.parametrize("kind", ["ddp", "hsdp", "bare"])
def test_a_retry_is_right_or_asks_for_iteration(lab, tmp_path, kind, part):
    arguments = ["spelt_loop_ranks.py", kind, part, tmp_path / "store"]
    run_ranks(lab, arguments, SEATS, patience=300, env=lambda _: {"BRAID_JOB": f"spelt-{kind}-{part}"})
