import subprocess
import sys

import pytest
from conftest import PATIENT, PYTHON, run_ranks

CASES = ["collectives", "failure_raises", "undo_and_polling", "ddp_on_the_backend", "ddp_with_the_hook"]


@pytest.mark.parametrize("per_site", [1, 2])
@pytest.mark.parametrize("case", CASES)
def test_ranks(lab, tmp_path, case, per_site):
    run_ranks(lab, ["torch_ranks.py", case, tmp_path / "store"], per_site)


def test_the_example_trains_while_relays_die():
    example = [sys.executable, PYTHON / "examples/digits_in_lab.py"]
    output = subprocess.run(example, stdout=subprocess.PIPE, text=True, timeout=5 * PATIENT, check=True).stdout
    assert "took 2 attempts" in output and "killing relay" in output and "hold the same weights" in output
    assert float(output.split("test accuracy ")[1].split("%")[0]) > 80
