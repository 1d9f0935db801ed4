"""Ranks that are at different points of their script commit nothing, and all are told. See position_ranks.py."""

import pytest
from conftest import run_ranks, seats

CASES = {
    "signals": [
        "a_signal_with_no_optimizer",
        "a_late_settle_where_no_model_spans_the_world",
        "a_signal_between_two_optimizers",
        "a_rank_that_goes_back_after_the_last_step",
        "a_call_that_the_others_leave_out_after_its_abort",
    ],
    "refusals": ["nothing_follows_settle", "nothing_follows_a_failure", "a_message_is_not_sent_again", "tries_come_to_an_end"],
    "failures": ["a_subgroups_retry", "ranks_that_hear_in_different_iterations", "a_forward_pass_whose_calls_are_undone"],
    "models": [
        "a_rank_that_begins_again_and_says_nothing",
        "every_rank_begins_again_and_says_nothing",
        "a_rank_that_leaves_out_an_update",
        "passes_are_neither_lost_nor_counted_twice",
    ],
    "restarts": [
        "an_unused_parameter_does_not_pass_for_a_zero_grad",
        "buffers_and_a_hooks_count_are_put_back",
        "going_back_to_an_earlier_name",
        "an_abort_in_an_optimizers_closure",
        "weights_that_a_try_has_changed",
    ],
    "names": [
        "names_are_the_same_whatever_their_type",
        "a_step_that_is_left_open_has_each_calls_name",
        "calls_that_share_a_step_keep_their_names",
        "another_thread_repeats_no_call",
        "ranks_may_differ_where_ddp_lets_them",
        "a_thread_that_did_not_make_the_world_may_train",
    ],
}


@pytest.mark.parametrize("cases", CASES.values(), ids=CASES)
def test_right_or_refused(lab, tmp_path, cases):
    arguments = ["position_ranks.py", ",".join(cases), tmp_path / "store"]
    run_ranks(lab, arguments, seats(1), patience=300, env=lambda rank: {"BRAID_JOB": cases[0]})


def test_calls_inside_a_site_are_not_repeated_by_some(lab, tmp_path):
    cases = "calls_inside_a_site_are_not_repeated_by_some,a_rank_that_has_made_no_call_is_only_late"
    cases += ",a_second_signal_inside_iteration"
    arguments = ["position_ranks.py", cases, tmp_path / "store"]
    run_ranks(lab, arguments, {"east": [0, 1], "north": [0, 1]}, patience=300, env=lambda rank: {"BRAID_JOB": "inside"})
