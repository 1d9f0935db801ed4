"""DDP's rarer forms, and checkpoints that are read in rarer ways. See setback_ranks.py."""

import threading
from unittest import mock

import pytest
from conftest import PATIENT, run_ranks, seats, together

from braid.torch.elastic import _member

CASES = {
    "forms": [
        "a_static_graph_may_accumulate_from_its_second_iteration",
        "a_static_graph_may_be_frozen_in_part_after_it_is_wrapped",
        "a_static_graph_with_unused_parameters_is_right",
        "a_signal_after_an_update_by_hand_stops_nobody",
        "an_abort_only_reads_a_broadcasts_root",
        "an_older_checkpoint_is_found_however_it_is_read",
        "a_parameter_of_four_bits_is_loaded",
        "a_future_is_waited_for_by_jit",
        "compiled_autograd_is_refused",
        "the_builtin_fp16_hook_is_refused",
    ],
    "bytes": ["an_older_checkpoint_that_is_read_as_bytes_is_found"],  # alone, since rank 0 reads its values in another case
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
