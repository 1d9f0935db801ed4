import os
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import PATIENT, PYTHON, SITES


@pytest.mark.parametrize("per_site", [1, 2])
@pytest.mark.parametrize("case", ["collectives", "failure_raises", "ddp_on_the_backend", "ddp_with_the_hook"])
def test_ranks(lab, tmp_path, case, per_site):
    world = len(SITES) * per_site
    script = [sys.executable, Path(__file__).with_name("torch_ranks.py"), case, tmp_path / "store"]
    env = {**os.environ, "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    ranks = [
        subprocess.Popen([*script, str(r), str(world), str(per_site)], env={**env, **lab.env(SITES[r // per_site], r % per_site)})
        for r in range(world)
    ]
    try:
        for rank in ranks:
            assert rank.wait(PATIENT) == 0
    finally:
        for rank in ranks:
            rank.kill()


def test_the_example_trains_while_relays_die():
    example = [sys.executable, PYTHON / "examples/digits_in_lab.py"]
    output = subprocess.run(example, stdout=subprocess.PIPE, text=True, timeout=5 * PATIENT, check=True).stdout
    assert "took 2 attempts" in output and "killing relay" in output and "hold the same weights" in output
    assert float(output.split("test accuracy ")[1].split("%")[0]) > 80
