"""See dtensor_ranks.py."""

from conftest import run_ranks, seats


def test_a_dtensor_is_refused_with_advice_that_mixes_no_shards(lab, tmp_path):
    run_ranks(lab, ["dtensor_ranks.py", tmp_path / "store"], seats(2))
