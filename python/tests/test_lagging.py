"""A rank that a signal sends back to an iteration that the others have finished is never summed with their next. See setback_ranks.py."""

import pytest
from conftest import run_ranks, seats
from test_setbacks import run_known_issue

CASES = [
    "a_signal_after_a_dropped_warm_up_mixes_no_iterations",
    "local_sgd_after_another_optimizer",
    "the_first_iteration_of_local_sgd",
    "weights_that_stand_still",
    "weights_that_stand_still_under_masters",
    "a_call_in_the_pass_of_a_second_model",
]


@pytest.mark.parametrize("case", CASES)
def test_the_job_is_lost(lab, tmp_path, case):
    run_ranks(lab, ["setback_ranks.py", case, tmp_path / "store"], seats(1), patience=300, env=lambda rank: {"BRAID_JOB": case})


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: signal-between-two-optimizers")
def test_a_signal_between_two_optimizers_mixes_no_iterations(lab, tmp_path):
    run_known_issue(lab, tmp_path, "local_sgd_on_masters_after_another_optimizer")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: signal-with-no-optimizer")
def test_a_script_with_no_optimizer_repeats_no_call(lab, tmp_path):
    run_known_issue(lab, tmp_path, "a_script_with_no_optimizer_repeats_no_call")
