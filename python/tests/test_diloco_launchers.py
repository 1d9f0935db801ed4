"""A launch that has left DiLoCo's loop fails, under real launchers: after every rank has saved, and with no hang. This is their script too."""

import os
import socket
import subprocess
import sys
import time
import uuid
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENT, SITES

import braid.torch


def script(folder, how):
    global unclosed
    restart = os.environ.get("TORCHELASTIC_RESTART_COUNT", "0")
    dist.init_process_group("gloo")
    rank, model = dist.get_rank(), torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
    diloco = braid.torch.DiLoCo(model, min_sites=1, inner_steps=4)
    for iteration in diloco.iterations(20):
        model(torch.ones(1)).backward()
        if iteration == 2 and how == "exit":
            sys.exit(3)
        if iteration == 5 or (rank, how) == (1, f"one breaks at {iteration}"):
            break
    dist.destroy_process_group()
    time.sleep(5 * (rank == 0))  # a slow save
    unclosed = (folder / f"saved-{restart}-{rank}").open("w")
    unclosed.write("the model")


def launch(lab, folder, how, launcher):
    """Two nodes of one rank. Returns their statuses, and all that they wrote."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    env = {"BRAID_JOB": uuid.uuid4().hex, "BRAID_SITES": SITES[0], "GLOO_SOCKET_IFNAME": "lo"}
    env |= {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(port), "WORLD_SIZE": "2"}
    with (folder / "log").open("a") as log:
        nodes = [
            subprocess.Popen(
                [sys.executable, *launcher.format(node=node, port=port).split(), __file__, folder, how],
                env=os.environ | lab.env(SITES[0], node) | env | {"RANK": str(node)},
                stderr=log,
            )
            for node in range(2)
        ]
    try:
        return [node.wait(2 * PATIENT) for node in nodes], (folder / "log").read_text()
    finally:
        print((folder / "log").read_text())
        for node in nodes:
            node.terminate()
            node.wait()


TORCHRUN = "-m torch.distributed.run --nnodes 2 --node-rank {node} --master-addr 127.0.0.1 --master-port {port}"
C10D = "-m torch.distributed.run --nnodes 2 --rdzv-backend c10d --local-addr 127.0.0.1 --rdzv-endpoint 127.0.0.1:{port}"


@pytest.mark.parametrize("launcher", ["", f"{TORCHRUN} --max-restarts 1", f"{C10D} --max-restarts 1"], ids=["none", "static", "c10d"])
def test_every_node_fails_once_all_have_saved(lab, tmp_path, launcher):
    statuses, log = launch(lab, tmp_path, "break", launcher)
    assert statuses == [1, 1] and "Call diloco.finish()" in log
    assert {path.name: path.read_text() for path in tmp_path.glob("saved-*")} == {"saved-0-0": "the model", "saved-0-1": "the model"}


@pytest.mark.parametrize("iteration", [1, 3], ids=["in DDP", "in a sync"])
def test_a_rank_that_leaves_alone_does_not_wait_for_one_that_waits_for_it(lab, tmp_path, iteration):
    assert launch(lab, tmp_path, f"one breaks at {iteration}", "")[0][0] == 1


def test_a_script_that_fails_keeps_its_status(lab, tmp_path):
    assert launch(lab, tmp_path, "exit", "")[0] == [3, 3]


if __name__ == "__main__":
    script(Path(sys.argv[1]), sys.argv[2])
