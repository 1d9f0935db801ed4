"""See start_ranks.py."""

import pytest
from conftest import run_ranks


@pytest.mark.parametrize("hosts", [[0], [0, 1]], ids=["one rank", "two ranks"])
def test_ddps_broadcast_spreads_a_checkpoint_but_hides_no_older_one(lab, tmp_path, hosts):
    """Two sites are the hardest case, since no two others agree."""
    run_ranks(lab, ["start_ranks.py", tmp_path], {"east": hosts, "west": hosts}, patience=300)
