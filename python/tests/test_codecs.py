"""Every codec, from NumPy and from PyTorch."""

import numpy as np
import pytest
from conftest import SITES, each, run_ranks, seats, together

import braid

# How far one rounding may move an element, as a share of the largest near it.
ROUNDING = {"lossless": 0, "raw": 0, "int8": 1 / 254, "int4": 1 / 14}
GRADIENTS = np.random.default_rng(0).standard_normal((3, 100_000), np.float32)
TOTAL = GRADIENTS.sum(0, np.float64)


def relative_error(result):
    return np.linalg.norm(result - TOTAL) / np.linalg.norm(TOTAL)


@pytest.mark.parametrize("codec", ROUNDING)
def test_sites_agree_and_see_an_overflow(team, codec):
    jobs = team.join(codec=codec)
    totals = each(lambda job: job.all_reduce(GRADIENTS[job.rank]), jobs)
    assert len({total.tobytes() for total in totals}) == 1
    assert ROUNDING[codec] <= relative_error(totals[0]) < 3 * ROUNDING[codec] + 1e-6

    spoilt = GRADIENTS.copy()
    spoilt[1, 7], spoilt[2, 70_000] = -np.inf, np.nan
    for total in each(lambda job: job.all_reduce(spoilt[job.rank]), jobs):
        assert total[7] == -np.inf and np.isnan(total[70_000]) and np.isfinite(total).sum() == total.size - 2


def test_error_feedback(team):
    jobs = team.join(codec="int4", error_feedback=True)
    totals = [each(lambda job: job.all_reduce(GRADIENTS[job.rank]), jobs)[0] for _ in range(20)]
    assert relative_error(np.mean(totals, 0)) < relative_error(totals[0]) / 10


def test_sites_that_disagree_are_told_so(team):
    def join(site):
        return braid.join(team.name, agent=team.sockets[site], codec="int8" if site == "west" else "raw", **team.options)

    for error in together(join, SITES):
        assert isinstance(error, braid.BraidError) and "disagree on the codec" in str(error), error


@pytest.mark.parametrize("codec", ROUNDING)
def test_the_torch_backend(lab, tmp_path, codec):
    run_ranks(lab, ["codec_ranks.py", ROUNDING[codec], tmp_path / "store"], seats(1), env=lambda rank: {"BRAID_CODEC": codec})
