"""Ranks that are at different points of their script commit nothing, and all are told. See position_ranks.py."""

import pytest
from conftest import run_ranks, seats

CASES = {
    "signals": [
        "an_iteration_is_not_begun_again",
        "a_loop_for_retries_still_runs",
        "a_rank_that_goes_on_after_a_signal_is_not_summed",
        "a_pass_that_is_cut_short_lets_the_script_save_and_no_more",
        "nothing_follows_settle",
        "an_exit_in_a_hooks_callback_leaves_backward",
    ],
    "failures": [
        "nothing_follows_a_failure",
        "a_subgroups_failure_reaches_the_ranks_outside",
        "a_failure_that_nobody_waited_for_fails_the_next_call",
        "an_abort_in_an_optimizers_closure",
    ],
    "models": [
        "a_rank_that_begins_again_and_says_nothing",
        "every_rank_begins_again_and_says_nothing",
        "a_rank_that_leaves_out_an_update",
    ],
    "names": [
        "an_earlier_name_may_come_again",
        "names_are_the_same_whatever_their_type",
        "a_step_that_is_left_open_has_each_calls_name",
        "calls_that_share_a_step_keep_their_names",
        "ranks_may_differ_where_ddp_lets_them",
        "a_thread_that_did_not_make_the_world_may_train",
    ],
}


@pytest.mark.parametrize("cases", CASES.values(), ids=CASES)
def test_right_or_refused(lab, tmp_path, cases):
    arguments = ["position_ranks.py", ",".join(cases), tmp_path / "store"]
    run_ranks(lab, arguments, seats(1), patience=300, env=lambda rank: {"BRAID_JOB": cases[0]})
