"""Ranks that leave an iteration at different points begin it again in line. See setback_ranks.py."""

import threading
from unittest import mock

import pytest
from conftest import PATIENT, run_ranks, seats, together

from braid.torch.elastic import _member

CASES = {
    "buckets": [
        "a_signal_before_the_first_backward_pass_is_retried",
        "a_signal_in_the_first_iterations_of_a_static_graph_is_retried",
        "a_static_graph_may_accumulate_from_its_second_iteration",
        "a_static_graph_may_be_frozen_in_part_after_it_is_wrapped",
        "a_static_graph_with_unused_parameters_is_right_after_an_abort",
        "a_signal_while_the_buckets_are_reordered_is_retried",
        "one_rank_may_fail_in_its_own_validation",
        "buckets_in_different_orders_are_never_summed",
    ],
    "groups": [
        "a_signal_that_ends_a_timed_out_stall_sends_back_every_group",
        "settle_finds_a_model_on_any_group",
        "a_late_settle_beside_a_model_on_a_second_group_is_retried",
        "an_optimizer_of_one_ranks_own_ends_no_retry",
        "a_signal_after_an_update_by_hand_stops_nobody",
        "a_signal_spares_the_first_async_save",
        "a_signal_spares_the_first_call_of_any_thread",
        "an_abort_only_reads_a_broadcasts_root",
        "an_older_checkpoint_is_found_however_it_is_read",
        "a_parameter_of_four_bits_is_loaded",
        "a_future_is_waited_for_by_jit",
        "compiled_autograd_is_refused",
        "the_builtin_fp16_hook_is_refused",
    ],
    "by hand": ["a_signal_among_gradients_that_are_averaged_by_hand_is_retried", "a_signal_beside_a_model_in_the_site_mixes_no_iterations"],
    "bytes": ["an_older_checkpoint_that_is_read_as_bytes_is_found"],  # alone, since rank 0 reads its values in another case
    "warm-up": ["a_signal_after_a_warm_up_on_the_world_mixes_no_iterations"],
    "part": ["a_signal_beside_a_model_on_a_part_repeats_no_call_of_its_pass"],
}


@pytest.mark.parametrize("cases", CASES.values(), ids=CASES)
def test_one_rank_at_each_site(lab, tmp_path, cases):
    run_ranks(lab, ["setback_ranks.py", ",".join(cases), tmp_path / "store"], seats(1), patience=300, env=lambda rank: {"BRAID_JOB": cases[0]})


def test_no_rank_goes_on_while_its_neighbour_joins_the_next_elastic_job(monkeypatch):
    """The first rank hears that the job is over just before the second comes to the barrier. The next job needs them both."""
    own, at_barrier, has_turned = threading.local(), [], threading.Event()
    next_job, exchange, given = threading.Barrier(2, timeout=PATIENT), threading.Barrier(2, timeout=PATIENT), [None, None]

    def barrier(async_op):
        at_barrier.append(own.rank)
        return mock.Mock(is_completed=lambda: len(at_barrier) == 2)

    def all_gather_object(everyones, value):
        given[own.rank] = value
        exchange.wait()
        everyones[:] = given
        exchange.wait()

    def await_neighbours(rank):
        own.rank, joined = rank, []

        def join_anew():
            has_turned.set()
            joined.append(next_job.wait())

        assert rank == 0 or has_turned.wait(PATIENT)
        _member._await_neighbours(mock.Mock(_is_over=lambda timeout: not joined, _join_anew=join_anew))
        if not joined:
            next_job.abort()
        return bool(joined)

    monkeypatch.setattr(_member, "dist", mock.Mock(barrier=barrier, all_gather_object=all_gather_object, get_world_size=lambda: 2))
    assert together(await_neighbours, [0, 1]) == [True, True]
