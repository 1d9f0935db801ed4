"""FSDP2 inside a site and Braid between sites. See fsdp_ranks.py."""

import pytest
from conftest import UNEQUAL, run_ranks, seats


@pytest.mark.parametrize(
    "cases, shards, layout",
    [
        ("hsdp,overlap,checkpoints,without_the_adapter,misuse,saves_while_training,tensor_parallel_in_some_units,gloo_world", 2, seats(2)),
        ("hsdp,checkpoints_of_each_site", 2, {"east": [0, 0, 1, 1], "west": [1, 0], "north": [1, 1]}),
        ("hsdp,penalties,ddp", 1, UNEQUAL),
    ],
    ids=["equal", "two replicas at one site", "unequal"],
)
def test_fsdp(lab, tmp_path, cases, shards, layout):
    run_ranks(lab, ["fsdp_ranks.py", cases, "cpu", shards, tmp_path / "store"], layout, patience=600)
