"""Ranks that leave an iteration at different points begin it again in line. See setback_ranks.py."""

import pytest
from conftest import run_ranks, seats

CASES = {
    "buckets": [
        "a_signal_before_the_first_backward_pass_is_retried",
        "a_signal_before_the_second_backward_pass_of_a_static_graph_is_retried",
        "a_signal_while_the_buckets_are_reordered_is_retried",
        "one_rank_may_fail_in_its_own_validation",
        "buckets_in_different_orders_are_never_summed",
    ],
    "groups": [
        "a_signal_that_ends_a_timed_out_stall_sends_back_every_group",
        "settle_finds_a_model_on_any_group",
        "a_signal_spares_the_first_async_save",
        "an_abort_only_reads_a_broadcasts_root",
    ],
}


@pytest.mark.parametrize("cases", CASES.values(), ids=CASES)
def test_one_rank_at_each_site(lab, tmp_path, cases):
    run_ranks(lab, ["setback_ranks.py", ",".join(cases), tmp_path / "store"], seats(1), patience=300)
