"""Ranks stay at one place in their script, with one model, whatever one of them does alone. See place_ranks.py."""

from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import pytest
import torch
from conftest import Team, each, run_ranks, seats

import braid
import braid.torch
from braid.torch._data import _collectives
from braid.torch._steps import _outcomes, _pipeline

CASES = {
    "places": [
        "a_rank_that_begins_again_takes_all_back",
        "a_step_that_one_rank_repeats_is_never_summed",
        "a_signal_during_the_last_commit_leaves_the_update",
        "held_passes_count_once_whoever_clears_them",
        "a_rank_that_repeats_a_committed_iteration_is_found",
        "settle_after_a_skipped_update_stops_nobody",
        "reentrant_checkpoints_are_right",
        "a_shard_that_never_moves_is_retried",
        "a_first_gather_by_hand_is_retried",
        "a_signal_inside_fsdp_is_retried",
        "a_signal_sends_back_every_group_of_a_pass",
        "a_signal_sends_back_whichever_group_the_others_are_in",
        "ddp_that_is_not_wrapped_anew_is_right_or_raises",
    ],
    "guard and futures": [
        "frozen_parameters_differ_only_by_their_forward_pass",
        "embeddings_differ_only_in_the_rows_that_were_scaled",
        "the_guard_is_back_after_an_uneven_join",
        "a_pipeline_of_ddp_is_guarded",
        "an_older_checkpoint_is_found_before_the_broadcast",
        "copies_by_hand_are_compared_with_that_of_rank_0",
        "what_the_broadcast_is_for_still_works",
        "callbacks_keep_their_place_among_the_calls",
        "a_failure_reaches_whoever_polls_or_chains",
        "a_callback_may_wait_and_use_another_group",
        "a_callback_keeps_to_its_thread_and_its_turn",
        "a_callbacks_message_is_not_overtaken_in_silence",
        "a_callback_does_not_spoil_a_retry",
        "futures_can_be_collected_or_polled_in_a_pass",
    ],
}


@pytest.mark.parametrize("cases", CASES.values(), ids=CASES)
def test_one_rank_at_each_site(lab, tmp_path, cases):
    run_ranks(lab, ["place_ranks.py", ",".join(cases), tmp_path / "store"], seats(1), patience=300)


def test_two_ranks_at_each_site(lab, tmp_path):
    cases = "a_checkpoint_that_is_copied_by_hand_is_found,only_the_caller_launches_nccl,a_signal_sends_back_whichever_group_the_others_are_in,a_closed_sync_leaves_no_threads"
    run_ranks(lab, ["place_ranks.py", cases, tmp_path / "store"], seats(2))


def test_a_rank_whose_agent_has_gone_waits_for_no_neighbour():
    """Their results may need its host. Here the receiver runs the moment that the sender hands it the call."""
    site = mock.Mock(groups=[None], **{"sending.exchange": lambda intent, timeout=None: {intent}, "sending.reduce_scatter": lambda flat, op: [flat]})
    site.sending.size = 2
    pipeline = _pipeline.Pipeline(mock.Mock(timeout=60), site)
    attempt = _pipeline.Attempt(0, mock.Mock(timeout=60, **{"launch.side_effect": braid.AgentError("gone")}))
    with mock.patch.object(pipeline._receiver, "submit", lambda task, *args: task(*args)):
        pipeline.start(_pipeline.Operation(attempt, _collectives.all_reduce([torch.ones(1)], "sum"), None))
        pipeline.stop()
    assert isinstance(attempt.error, braid.AgentError) and not site.receiving.exchange.called


def test_tries_that_differ_end_though_each_is_a_new_iteration():
    outcomes = _outcomes.Outcomes(mock.Mock(elastic=False, rejoin=False, timeout=60))
    differs = mock.Mock(**{"commit.side_effect": braid.AbortedError("mismatch", cause="mismatch")})
    with pytest.raises(braid.JobLostError):
        for tries in range(200):
            for _ in range(1 + tries % 2):
                outcomes.commit(mock.Mock(), 0, False)
            with pytest.raises(braid.AbortedError):
                outcomes.commit(differs, 0, False, str(tries))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: then-waits-for-its-call")
def test_a_callback_does_not_hold_up_another_group(lab, team):
    (first, *others), (second, *peers) = groups = [[braid.torch.Sync(job) for job in each_team.join()] for each_team in (team, Team(lab))]
    chained = first.all_reduce(torch.ones(1)).get_future().then(lambda done: None)
    second.all_reduce(torch.ones(1))
    with ThreadPoolExecutor() as pool:
        ended = wait([pool.submit(lambda sync: sync.all_reduce(torch.ones(1)).wait(), sync) for sync in peers], 2).done
        each(lambda sync: sync.all_reduce(torch.ones(1)).wait(), others)
    chained.wait()
    for syncs in groups:
        each(braid.torch.Sync.close, syncs)
    if not ended:
        pytest.fail("the second group's call waited for the first's")
