"""Retries that were once refused, and one that still is. See journal/bugs/retries-that-are-refused.md."""

import pytest
from conftest import run_ranks, seats


def test_a_signal_among_shards_is_retried(lab, tmp_path):
    run_ranks(lab, ["sharded_retry_ranks.py", "a_signal_among_shards_is_retried", 2, tmp_path / "store"], {"east": [0, 1], "north": [0, 1]})


def test_a_model_on_part_of_the_world_is_retried(lab, tmp_path):
    run_ranks(lab, ["retry_ranks.py", "a_model_on_part_of_the_world_is_retried", tmp_path / "store"], seats(1), env=lambda rank: {"BRAID_JOB": "part"})


def test_a_model_beside_calls_on_the_world_is_retried(lab, tmp_path):
    run_ranks(lab, ["retry_ranks.py", "a_model_beside_calls_on_the_world_is_retried", tmp_path / "store"], seats(1), env=lambda rank: {"BRAID_JOB": "beside"})


@pytest.mark.parametrize("case", ["a_signal_after_the_forward_pass_of_a_part_repeats_no_call", "a_settle_on_a_part_repeats_no_call", "a_part_that_begins_again_takes_the_world_back"])
def test_a_signal_beside_a_model_on_part_of_the_world_repeats_no_call(lab, tmp_path, case):
    run_ranks(lab, ["retry_ranks.py", case, tmp_path / "store"], seats(1), patience=60, env=lambda rank: {"BRAID_JOB": case})


def test_a_model_beside_a_group_in_the_site_is_retried(lab, tmp_path):
    case, layout = "a_model_beside_a_group_in_the_site_is_retried", {"east": [0, 1], "north": [0, 1]}
    run_ranks(lab, ["retry_ranks.py", case, tmp_path / "store"], layout, env=lambda rank: {"BRAID_JOB": "native"})


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: retries-that-are-refused")
def test_a_part_that_fails_after_the_worlds_last_call_is_retried(lab, tmp_path):
    case = "a_part_that_fails_after_the_worlds_last_call_is_retried"
    run_ranks(lab, ["retry_ranks.py", case, tmp_path / "store"], seats(1), env=lambda rank: {"BRAID_JOB": "after"})
    if (tmp_path / "refused").exists():
        pytest.fail("it was refused")


def test_drift_is_found_in_frozen_parameters_and_after_a_join(lab, tmp_path):
    case, layout = "drift_is_found_in_frozen_parameters_and_after_a_join", {"east": [0], "north": [0]}
    run_ranks(lab, ["retry_ranks.py", case, tmp_path / "store"], layout, env=lambda rank: {"BRAID_JOB": "drift"})
    assert not list(tmp_path.glob("unnoticed-*"))
