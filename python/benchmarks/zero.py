"""Time an iteration of FSDP2 sharded across sites, against DDP's. They take turns.

It fails if ZeRO-2 takes over 1.5 times as long. The links have a round trip of 150 ms.
"""

from __future__ import annotations

import argparse
import json
import statistics
import sys
import time
from collections.abc import Callable

import torch
import torch.distributed as dist
from even import even_lab, run_ranks
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import braid.torch  # noqa: F401

LIMIT = 1.5
WARM_UPS = 2  # DDP reorders its buckets after the first


def trainer(kind: str, layers: int, width: int) -> Callable[[], float]:
    """Returns what times one iteration."""
    torch.manual_seed(0)
    model: torch.nn.Module = torch.nn.Sequential(*(torch.nn.Linear(width, width) for _ in range(layers)))
    if kind == "DDP":
        model = DistributedDataParallel(model, process_group=dist.new_group(), init_sync=False)
    else:
        mesh = init_device_mesh("cpu", (dist.get_world_size(),))
        for module in (*model.children(), model):
            fully_shard(module, mesh=mesh, reshard_after_forward=kind == "ZeRO-3")
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-3)

    def iterate() -> float:
        dist.barrier()
        began = time.monotonic()
        optimizer.zero_grad()
        model(torch.randn(8, width)).square().mean().backward()
        optimizer.step()
        return time.monotonic() - began

    return iterate


def run_rank(layers: int, width: int, repeats: int) -> None:
    dist.init_process_group("braid")
    trainers = {kind: trainer(kind, layers, width) for kind in ("DDP", "ZeRO-2", "ZeRO-3")}
    turns = [{kind: iterate() for kind, iterate in trainers.items()} for _ in range(WARM_UPS + repeats)]
    print(json.dumps({kind: [turn[kind] for turn in turns[WARM_UPS:]] for kind in trainers}))
    dist.destroy_process_group()


def main() -> bool:
    """Returns whether it is over the limit."""
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"sites": 4, "ranks": 1, "mbps": 50, "layers": 12, "width": 780, "repeats": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--as-rank", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.as_rank:
        run_rank(args.layers, args.width, args.repeats)
        return False
    with even_lab(args.sites, 1, args.mbps, 150, "--agents", loss_pct=0.1) as lab:
        by_rank = run_ranks(lab, dict.fromkeys(lab.sites, [0] * args.ranks), "--as-rank")
    seconds = {kind: torch.tensor([own[kind] for own in by_rank]).amax(0).tolist() for kind in by_rank[0]}
    ratios = {kind: statistics.median(runs) / statistics.median(seconds["DDP"]) for kind, runs in seconds.items()}
    for kind, runs in seconds.items():
        print(f"{kind:7} {ratios[kind]:5.2f} x ", " ".join(f"{run:5.2f}" for run in runs), flush=True)
    return ratios["ZeRO-2"] > LIMIT


if __name__ == "__main__":
    sys.exit(main())
