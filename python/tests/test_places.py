"""Ranks stay at one place in their script, with one model, whatever one of them does alone. See place_ranks.py."""

from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import pytest
import torch
from conftest import Team, each, run_ranks, seats

import braid
import braid.torch
from braid.torch._data import _collectives
from braid.torch._steps import _pipeline
from braid.torch._steps._futures import Deferred, is_done

CASES = {
    "places": [
        "a_signal_during_the_last_commit_leaves_the_update",
        "a_rank_that_repeats_a_committed_iteration_is_found",
        "settle_after_a_skipped_update_stops_nobody",
        "reentrant_checkpoints_are_right",
        "a_first_gather_may_be_by_hand",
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
        "a_callback_hears_of_a_failure",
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
    site = mock.Mock(groups=[None], **{"sending.exchange": lambda intent, timeout=None: {intent}, "sending.reduce_scatter": lambda flat, op: [flat]})
    site.sending.size = 2
    pipeline = _pipeline.Pipeline(mock.Mock(timeout=60), site)
    attempt = _pipeline.Attempt(0, mock.Mock(timeout=60, **{"launch.side_effect": braid.AgentError("gone")}))
    with mock.patch.object(pipeline._receiver, "submit", lambda task, *args: task(*args)):
        pipeline.start(_pipeline.Operation(attempt, _collectives.all_reduce([torch.ones(1)], "sum"), None))
        pipeline.stop()
    assert isinstance(attempt.error, braid.AgentError) and not site.receiving.exchange.called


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


@pytest.mark.parametrize("depth", [0, 2])
@pytest.mark.parametrize("is_complete", [False, True])
def test_an_interrupt_in_a_callback_reaches_whoever_ran_it(depth, is_complete):
    futures = [Deferred(lambda wanted: None)]
    if is_complete:
        futures[0].set_result(1)
    with pytest.raises(SystemExit):
        for callback in [Deferred.value] * depth + [mock.Mock(side_effect=SystemExit), Deferred.value]:
            futures.append(futures[-1].then(callback))
        futures[0].set_result(1)
    assert all(map(is_done, futures))
