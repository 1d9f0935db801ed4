"""With DDP and with plain calls, a failure loses the job at every rank, and the guard sees what it should. See ddp_ranks.py."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest
import torch
from conftest import each, run_ranks, seats

import braid.torch

CASES = {
    "failures": [
        "an_abort_in_a_pass_is_raised_as_it_ends",
        "a_doubt_sends_nobody_back",
        "a_pass_does_not_join_one_that_was_cut_short",
        "a_signal_during_the_commit_spoils_nothing",
        "two_groups_in_any_order",
        "a_rank_without_memory_does_not_vote",
        "an_abort_inside_a_sharded_optimizers_step",
        "an_abort_while_a_rank_has_joined",
    ],
    "no fault": [
        "forward_passes_do_not_pile_up",
        "one_rank_may_validate_alone",
        "all_may_settle_after_calls_that_only_some_have_made",
        "a_broadcast_only_reads_its_root",
        "join_with_a_shrinking_divisor",
        "other_threads_have_steps_of_their_own",
        "a_future_does_not_wait",
        "settle_alone_stops_nobody",
        "a_callback_on_any_thread_shares_the_callers_steps",
        "a_monitored_barrier",
        "a_timeout_of_a_year",
        "every_way_into_ddp_is_guarded",
        "an_older_checkpoint_under_the_broadcast_is_found",
        "an_extra_forward_pass_books_no_comparison",
        "what_a_forward_pass_changes_may_differ",
    ],
}


@pytest.mark.parametrize("cases", CASES.values(), ids=CASES)
def test_ddp(lab, tmp_path, cases):
    run_ranks(lab, ["ddp_ranks.py", ",".join(cases), tmp_path / "store"], seats(1), patience=300)


def test_an_older_checkpoint_that_is_loaded_before_wrapping_is_found(lab, tmp_path):
    run_ranks(lab, ["ddp_ranks.py", "an_older_checkpoint_is_found_without_that_state", tmp_path / "store"], {"east": [0], "north": [0]})
    assert not (tmp_path / "unnoticed").exists()


def test_a_callback_can_be_added_before_the_other_sites_have_called(team):
    first, *others = syncs = [braid.torch.Sync(job) for job in team.join()]
    with ThreadPoolExecutor() as pool:
        chaining = pool.submit(lambda: first.all_reduce(torch.ones(1)).get_future().then(lambda done: None))
        returned = wait([chaining], 1).done
        each(lambda sync: sync.all_reduce(torch.ones(1)).wait(), others)
    each(braid.torch.Sync.close, syncs)
    assert returned


def test_drift_is_found_in_frozen_parameters_and_after_a_join(lab, tmp_path):
    case, layout = "drift_is_found_in_frozen_parameters_and_after_a_join", {"east": [0], "north": [0]}
    run_ranks(lab, ["ddp_ranks.py", case, tmp_path / "store"], layout, env=lambda rank: {"BRAID_JOB": "drift"})
    assert not list(tmp_path.glob("unnoticed-*"))
