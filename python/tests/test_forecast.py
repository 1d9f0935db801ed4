"""A rank says that a step is coming."""

import numpy as np
import pytest
from conftest import each, eventually, run_ranks


def test_a_model_says_when_its_gradients_will_set_off(lab, tmp_path):
    run_ranks(lab, ["forecast_ranks.py", tmp_path / "store"], {"east": [0], "north": [0]})


def test_a_notice_is_part_of_no_step_and_never_waits(team):
    east, *others = jobs = team.join()
    east.expect(0.5)
    eventually(lambda: east._notices[0].reply)
    assert not east._notices[0].failed
    with pytest.raises(ValueError, match="seconds from now"):
        east.expect(-1)

    step = east.step()
    handle = step.all_reduce(np.ones(4))
    step.seal()
    for _ in range(2000):  # more than the socket holds, and the agent reads none until the others have come
        east.expect()
    each(lambda job: job.all_reduce(np.ones(4)), others)
    step.commit()
    assert (handle.wait() == 3).all() and [job.commits for job in jobs] == [1] * 3
