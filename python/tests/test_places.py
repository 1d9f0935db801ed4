"""Ranks stay at one place in their script, with one model, whatever one of them does alone. See place_ranks.py."""

from unittest import mock

import pytest
import torch
from conftest import run_ranks, seats

import braid
from braid.torch import _collectives, _pipeline

CASES = {
    "places": [
        "a_rank_that_begins_again_takes_all_back",
        "held_passes_count_once_whoever_clears_them",
        "a_rank_that_repeats_a_committed_iteration_is_found",
        "settle_after_a_skipped_update_stops_nobody",
        "layers_are_not_added_to_each_other",
        "reentrant_checkpoints_are_right",
        "a_shard_that_never_moves_is_retried",
        "a_first_gather_by_hand_is_retried",
        "a_signal_inside_fsdp_is_retried",
        "a_signal_sends_back_every_group_of_a_pass",
        "ddp_that_is_not_wrapped_anew_is_right_or_raises",
    ],
    "guard and futures": [
        "frozen_parameters_differ_only_by_their_forward_pass",
        "embeddings_differ_only_in_the_rows_that_were_scaled",
        "the_guard_is_back_after_an_uneven_join",
        "a_pipeline_of_ddp_is_guarded",
        "an_older_checkpoint_is_found_before_the_broadcast",
        "what_the_broadcast_is_for_still_works",
        "callbacks_keep_their_place_among_the_calls",
        "a_failure_reaches_whoever_polls_or_chains",
        "a_callback_may_wait_and_use_another_group",
        "futures_can_be_collected_or_polled_in_a_pass",
    ],
}


@pytest.mark.parametrize("cases", CASES.values(), ids=CASES)
def test_one_rank_at_each_site(lab, tmp_path, cases):
    run_ranks(lab, ["place_ranks.py", ",".join(cases), tmp_path / "store"], seats(1), patience=300)


def test_two_ranks_at_each_site(lab, tmp_path):
    cases = "a_checkpoint_that_is_copied_by_hand_is_found,only_the_caller_launches_nccl,a_closed_sync_leaves_no_threads"
    run_ranks(lab, ["place_ranks.py", cases, tmp_path / "store"], seats(2))


def test_a_rank_whose_agent_has_gone_waits_for_no_neighbour():
    """Their results may need its host. Here the receiver runs the moment that the sender hands it the call."""
    site = mock.Mock(groups=[None], **{"sending.exchange": lambda intent: {intent}, "sending.reduce_scatter": lambda flat, op: [flat]})
    site.sending.size = 2
    pipeline = _pipeline.Pipeline(mock.Mock(), site)
    attempt = _pipeline.Attempt(0, mock.Mock(**{"launch.side_effect": braid.AgentError("gone")}))
    with mock.patch.object(pipeline._receiver, "submit", lambda task, *args: task(*args)):
        pipeline.start(_pipeline.Operation(attempt, _collectives.all_reduce([torch.ones(1)], "sum"), None))
        pipeline.stop()
    assert isinstance(attempt.error, braid.AgentError) and not site.receiving.exchange.called
