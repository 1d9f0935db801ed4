"""With DDP and with plain calls, a retry is right or raises, and the guard sees what it should. See retry_ranks.py."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest
import torch
from conftest import each, run_ranks, seats

import braid.torch

CASES = {
    "retries": [
        "ddp_is_retried",
        "a_doubt_sends_nobody_back",
        "a_pass_does_not_join_one_that_was_cut_short",
        "a_signal_during_the_commit_spoils_nothing",
        "a_signal_before_the_backward_pass_sends_every_site_back",
        "two_groups_in_any_order",
        "only_gradients_that_are_read_must_be_cleared",
        "a_model_that_was_given_up_stops_no_other",
        "a_failed_pass_under_no_sync_must_be_cleared",
        "a_failure_before_the_last_backward_pass_is_retried",
        "powersgd_forgets_a_failed_pass",
        "a_rank_without_memory_does_not_vote",
    ],
    "no fault": [
        "forward_passes_do_not_pile_up",
        "one_rank_may_validate_alone",
        "one_rank_may_validate_alone_after_a_retry",
        "all_may_settle_after_calls_that_only_some_have_made",
        "a_broadcast_only_reads_its_root",
        "join_with_a_shrinking_divisor",
        "other_threads_have_steps_of_their_own",
        "a_future_does_not_wait",
        "settle_alone_stops_nobody",
        "timeouts_in_different_iterations_are_progress",
        "a_callback_on_any_thread_shares_the_callers_steps",
        "tries_of_varying_length_end",
        "a_monitored_barrier",
        "a_timeout_of_a_year",
        "every_way_into_ddp_is_guarded",
        "an_older_checkpoint_under_the_broadcast_is_found",
        "the_guard_compares_after_a_failure",
        "an_extra_forward_pass_books_no_comparison",
        "what_a_forward_pass_changes_may_differ",
    ],
}


@pytest.mark.parametrize("cases", CASES.values(), ids=CASES)
def test_ddp(lab, tmp_path, cases):
    run_ranks(lab, ["retry_ranks.py", ",".join(cases), tmp_path / "store"], seats(1), patience=300)


def test_an_older_checkpoint_that_is_loaded_before_wrapping_is_found(lab, tmp_path):
    run_ranks(lab, ["retry_ranks.py", "an_older_checkpoint_is_found_without_that_state", tmp_path / "store"], {"east": [0], "north": [0]})
    assert not (tmp_path / "unnoticed").exists()


@pytest.mark.parametrize("case", ["an_abort_inside_a_sharded_optimizers_step", "an_abort_while_a_rank_has_joined"])
def test_no_retry_is_invited_where_none_can_work(lab, tmp_path, case):
    run_ranks(lab, ["retry_ranks.py", case, tmp_path / "store"], {"east": [0], "north": [0]})
    if (tmp_path / "invited").exists():
        pytest.fail("it raised AbortedError")


def test_a_callback_can_be_added_before_the_other_sites_have_called(team):
    first, *others = syncs = [braid.torch.Sync(job) for job in team.join()]
    with ThreadPoolExecutor() as pool:
        chaining = pool.submit(lambda: first.all_reduce(torch.ones(1)).get_future().then(lambda done: None))
        returned = wait([chaining], 1).done
        each(lambda sync: sync.all_reduce(torch.ones(1)).wait(), others)
    each(braid.torch.Sync.close, syncs)
    assert returned
