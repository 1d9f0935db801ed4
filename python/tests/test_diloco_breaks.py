"""DiLoCo's sites that leave their loops early fail, unless they mean to resume. Each is a real script, whose status counts."""

import os
import subprocess
import sys
import uuid

import pytest
import torch
from conftest import PATIENT, SITES, each

SCRIPT = """
import sys, torch, torch.distributed as dist, braid.torch
dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
model = torch.nn.Linear(1, 1)
diloco = braid.torch.DiLoCo(model, min_sites=3, inner_steps=2, delay=0, options=dict(timeout={patient}, patience={patient}))
file = open(sys.argv[1], "wb")  # which only the end of the process closes
for iteration in diloco.iterations(8):
    if iteration == 5:
        {inside}
        break
{after}
"""
CHECKPOINT, MODEL = "torch.save(diloco.state_dict(), file)", "torch.save(model.state_dict(), file)"


@pytest.mark.parametrize(
    "scripts",
    [
        [
            ("pass", "torch.save(1, file)", 1),
            ("diloco.state_dict()", MODEL, 1),
            ("pass", f"diloco.close(); sys.exit({MODEL})", 1),
        ],
        [(CHECKPOINT, "", 0), ("pass", f"{CHECKPOINT}; model.state_dict()", 0), ("torch.save(1, file); sys.exit(3)", "", 3)],
    ],
)
def test_a_script_that_takes_its_own_model_for_the_runs_fails(lab, tmp_path, scripts):
    name = uuid.uuid4().hex

    def run(site):
        inside, after, status = scripts[SITES.index(site)]
        command = [sys.executable, "-c", SCRIPT.format(inside=inside, after=after, patient=PATIENT), tmp_path / site]
        env = os.environ | lab.env(site, 0) | {"BRAID_JOB": name, "GLOO_SOCKET_IFNAME": "lo"}
        end = subprocess.run(command, env=env, capture_output=True, text=True, timeout=2 * PATIENT)
        assert (end.returncode, "fails: the loop was left" in end.stderr) == (status, status == 1), end.stderr
        assert torch.load(tmp_path / site)

    each(run, SITES)
