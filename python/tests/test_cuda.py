"""Tensors on a GPU. All the ranks share the machine's first."""

import multiprocessing
import subprocess
import sys
from pathlib import Path

import pytest
import torch
from conftest import PATIENT, UNEQUAL, run_ranks, seats
from test_loops import run_loops
from test_native import run_cases
from test_zero import check_drawn

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no GPU")

# NCCL refuses two ranks on one GPU unless it takes them for two machines, and then joins them by sockets.
IN_SITE = {
    "gloo": lambda rank: {"BRAID_SITE_BACKEND": "gloo"},
    "native": lambda rank: {"NCCL_HOSTID": f"rank-{rank}", "NCCL_SOCKET_IFNAME": "lo", "NCCL_IB_DISABLE": "1"},
    "threads": lambda rank: {**IN_SITE["native"](rank), "BRAID_SITE_REDUCE": "threads"},
}


@pytest.mark.parametrize("in_site, layout", [("gloo", seats(1)), ("threads", seats(2)), ("native", seats(2))], ids=["alone", "threads", "native"])
def test_streams(lab, tmp_path, in_site, layout):
    run_ranks(lab, ["cuda_ranks.py", tmp_path / "store"], layout, env=IN_SITE[in_site])


@pytest.mark.parametrize("in_site", IN_SITE)
def test_ddp_and_fsdp(lab, tmp_path, in_site):
    run_ranks(lab, ["fsdp_ranks.py", "ddp,hsdp", "cuda", 2, tmp_path / "store"], seats(2), env=IN_SITE[in_site])


@pytest.mark.parametrize("in_site", IN_SITE)
def test_penalties(lab, tmp_path, in_site):
    run_ranks(lab, ["fsdp_ranks.py", "penalties", "cuda", 2, tmp_path / "store"], seats(2), env=IN_SITE[in_site])


@pytest.mark.parametrize("in_site", IN_SITE)
def test_drawn_programs(lab, tmp_path, in_site):
    def env(rank):
        return {"PROGRAM_DEVICE": "cuda", **IN_SITE[in_site](rank)}

    run_ranks(lab, ["program_ranks.py", 1, 40, tmp_path / "store"], UNEQUAL, env=env)


@pytest.mark.parametrize("layout", [{"east": [0], "west": [0]}, {"east": [0, 0], "west": [0]}], ids=["pair", "unequal"])
def test_sharding_across_sites(lab, tmp_path, monkeypatch, layout):
    monkeypatch.setattr("worlds._forks", multiprocessing.get_context("spawn"))  # CUDA does not survive a fork
    monkeypatch.setenv("BRAID_SITE_BACKEND", "gloo")
    monkeypatch.setenv("NVIDIA_TF32_OVERRIDE", "0")
    check_drawn(lab, tmp_path, layout, range(1, 21), "cuda")


def test_launches(lab, tmp_path):
    run_cases(lab, tmp_path, "cuda", IN_SITE["native"])


@pytest.mark.parametrize("kind, in_site", [("fixed", "threads"), ("fixed", "native"), ("elastic", "threads")])
def test_drawn_loops(lab, tmp_path, kind, in_site):
    def env(rank):
        return {"PROGRAM_DEVICE": "cuda", "NVIDIA_TF32_OVERRIDE": "0", **IN_SITE[in_site](rank)}

    run_loops(lab, tmp_path, kind, seats(2), 1, 12, env=env)


def test_drawn_loops_that_fail(lab, tmp_path):
    def env(rank):
        return {"PROGRAM_DEVICE": "cuda", "NVIDIA_TF32_OVERRIDE": "0", "BRAID_JOB": tmp_path.name, **IN_SITE["native"](rank)}

    run_ranks(lab, ["failing_loop_ranks.py", 1, 12, tmp_path / "store"], seats(2), patience=400, env=env)
    assert len({hashes.read_text() for hashes in tmp_path.glob("store.*")}) == 1


def test_models_are_those_of_nccl(lab, tmp_path):
    def env(rank):
        return {"NVIDIA_TF32_OVERRIDE": "0", **IN_SITE["native"](rank)}

    run_ranks(lab, ["cuda_model_ranks.py", "cuda", tmp_path / "store"], {"east": [0, 0, 1, 1], "west": [0, 1]}, 400, env)


@pytest.mark.parametrize("launch", ["reduce_scatter", "all_gather"])
def test_a_rank_that_dies_owing_a_launch_ends_the_run(lab, launch):
    """Its neighbour's kernel is by then waiting for it."""
    command = [sys.executable, Path(__file__).with_name("cuda_death_ranks.py"), "cuda", launch]
    ranks = lab.start_sites(command, {"east": [0, 0], "west": [0, 0]}, gpu=True, stdout=subprocess.PIPE)
    assert all("trained" in rank.communicate(timeout=PATIENT)[0] and rank.returncode != 0 for rank in ranks)
    assert ranks[1].returncode == 9
