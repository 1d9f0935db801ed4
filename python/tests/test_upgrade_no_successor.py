"""An agent that is stopped for a restart, and not started again."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from test_upgrade import stopped

import braid


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: rank-outwaits-its-timeout")
def test_a_rank_waits_for_its_next_agent_for_about_its_timeout(lab, team):
    north = team.join(rejoin=False)[2]
    with ThreadPoolExecutor(1) as pool, stopped(lab, "north/0"):
        north.timeout = 1
        step = pool.submit(north.barrier)
        ended = wait([step], 5 * north.timeout).done
    if not ended:
        pytest.fail("it was still waiting after five times its timeout")
    assert isinstance(step.exception(), braid.AgentError)
