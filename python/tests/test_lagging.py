"""A rank that a signal sends back to an iteration that the others have finished is never summed with their next. See setback_ranks.py."""

import pytest
from conftest import run_ranks, seats

CASES = [
    "a_signal_after_a_dropped_warm_up_mixes_no_iterations",
    "local_sgd_after_another_optimizer",
    "local_sgd_on_masters_after_another_optimizer",
    "a_settle_after_the_name_beside_a_second_group",
    "the_first_iteration_of_local_sgd",
    "weights_that_stand_still",
    "weights_that_stand_still_under_masters",
    "a_call_in_the_pass_of_a_second_model",
]


@pytest.mark.parametrize("case", CASES)
def test_the_job_is_lost(lab, tmp_path, case):
    run_ranks(lab, ["setback_ranks.py", case, tmp_path / "store"], seats(1), patience=300, env=lambda rank: {"BRAID_JOB": case})
