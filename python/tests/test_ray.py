"""Ray Train, with a Ray cluster at each of two sites. See ray_site.py."""

import json
import sys
from pathlib import Path

import pyarrow.parquet
import pytest
import torch

SITES, ROWS = ["east", "west"], 64


@pytest.fixture(scope="module")
def folder(lab, tmp_path_factory):
    folder = tmp_path_factory.mktemp("ray")
    for first in range(0, ROWS, 16):
        pyarrow.parquet.write_table(pyarrow.table({"id": range(first, first + 16)}), folder / f"{first}.parquet")
    # Ray's workers find the backend by its entry point, as they do when the wheel is installed.
    (installed := folder / "braid-0.dist-info").mkdir()
    (installed / "entry_points.txt").write_text("[torch.backends]\nbraid = braid._autoload:register\n")
    # Without this file Ray asks the clouds' metadata servers where it is, even when its statistics are off.
    (folder / "ray_bootstrap_config.yaml").write_text("{}")
    on_loopback = {"HOME": folder, "RAY_USAGE_STATS_ENABLED": 0, "RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": 0}
    env = {"BRAID_SITES": ",".join(SITES), "GLOO_SOCKET_IFNAME": "lo", "PYTHONPATH": f"{Path(__file__).parents[1]}:{folder}"}
    env["BRAID_JOB"] = "ray"
    command = [sys.executable, Path(__file__).with_name("ray_site.py"), folder]
    drivers = [lab.start(site, 0, command, env | on_loopback | {"RES_OPTIONS": "attempts:0"}) for site in SITES]
    assert [driver.wait(400) for driver in drivers] == [0, 0]
    return folder


@pytest.mark.parametrize(("launch", "words"), [("2-braid", "same rows"), ("2-gloo", "same rows"), ("1-braid", "no gradients")])
def test_what_would_train_wrongly_is_refused_at_every_site(folder, launch, words):
    """On Gloo it is an elastic job."""
    assert all(words in (folder / f"refused-{site}-{launch}").read_text() for site in SITES)


def test_the_recipe_trains_on_every_row_once_as_one_process_would(folder):
    batches, weights = zip(*(json.loads((folder / f"rank-{rank}").read_text()) for rank in range(4)))
    assert sorted(torch.tensor(batches).flatten().tolist()) == list(range(ROWS))
    torch.manual_seed(0)
    model = torch.nn.Linear(1, 1)
    for rows in torch.tensor(batches).unbind(1):
        model.zero_grad()
        model(rows.reshape(-1, 1)).square().mean().backward()
        torch.optim.SGD(model.parameters(), lr=1e-4).step()
    assert all(each == pytest.approx([p.item() for p in model.parameters()], abs=1e-6) for each in weights)
