"""Train the examples' transformer, made larger, under DDP and HSDP, and time its sync against `braid bench`'s.

Both send the same bytes, uncompressed, over the same links. A sync is the whole backward pass, from when the last rank
enters it until the last has left, so it includes that pass's arithmetic. The sites' models must end with the same bits.
Exits non-zero if either takes more than 1.1 times as long as Go.
"""

from __future__ import annotations

import argparse
import json
import os
import runpy
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from even import even_lab, run_ranks
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import braid.torch

LIMIT = 1.1
WARM_UP = 2  # DDP lays out its buckets after one pass
EXAMPLE: dict[str, Any] = runpy.run_path(str(Path(__file__).parent.parent / "examples/transformer.py"))


def new_model(args: argparse.Namespace) -> Any:
    EXAMPLE["Transformer"].__init__.__globals__.update(WIDTH=args.width, LAYERS=args.layers)
    return EXAMPLE["Transformer"]()


def run_rank(args: argparse.Namespace) -> None:
    dist.init_process_group("braid")
    model = new_model(args)
    if args.rank_of == "ddp":
        model = torch.nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True, init_sync=False)
    else:
        shape = dist.get_world_size() // args.shards, args.shards
        mesh = init_device_mesh("cpu", shape, mesh_dim_names=("copies", "shards"))
        for module in (*model.blocks, model):
            fully_shard(module, mesh=mesh)
        braid.torch.hsdp(model)
    optimizer, passes = torch.optim.SGD(model.parameters(), 0.01), []
    for iteration in range(WARM_UP + args.steps):
        optimizer.zero_grad()
        loss = model(EXAMPLE["batches"](iteration, dist.get_world_size())[dist.get_rank(), :1])
        dist.barrier()
        entered = time.time()
        loss.backward()
        passes.append((entered, time.time()))
        dist.barrier()  # leave the cores to ranks that are still finishing
        optimizer.step()
    weights = EXAMPLE["digest"](p.to_local() if hasattr(p, "to_local") else p for p in model.parameters())
    print(json.dumps({"passes": passes[WARM_UP:], "weights": weights}))
    dist.destroy_process_group()


def time_go(args: argparse.Namespace, size: int) -> list[float]:
    with even_lab(args.sites, args.hosts, args.mbps, args.rtt_ms) as lab:
        job = ["bench", "-b", size, "--rings", args.ranks, "--codec", "raw", "-w", WARM_UP, "-n", args.steps, "--json"]
        hosts = [
            lab.start(site, host, [lab.binary, *job, "--config", lab.env(site, host)["BRAID_CONFIG"]], stdout=subprocess.PIPE)
            for site in lab.sites
            for host in range(args.hosts)
        ]
        by_host = [[json.loads(line) for line in host.communicate()[0].splitlines()] for host in hosts]
    timed = [[line["sync_s"] for line in lines if line["type"] == "iteration" and not line.get("warmup")] for lines in by_host]
    return list(map(max, zip(*timed, strict=True)))


def time_torch(args: argparse.Namespace, mode: str) -> list[float]:
    with even_lab(args.sites, args.hosts, args.mbps, args.rtt_ms, "--agents") as lab:
        hosts = [rank * args.hosts // args.ranks for rank in range(args.ranks)]
        by_rank = run_ranks(lab, dict.fromkeys(lab.sites, hosts), "--rank-of", mode)
    if len({each["weights"] for each in by_rank}) != (1 if mode == "ddp" else args.shards):
        raise SystemExit("the models differ")
    passes = zip(*(each["passes"] for each in by_rank), strict=True)
    return [max(left for _, left in spans) - max(entered for entered, _ in spans) for spans in passes]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    sizes = {"sites": 6, "ranks": 8, "hosts": 2, "shards": 4, "width": 384, "layers": 12, "steps": 4, "mbps": 80, "rtt-ms": 150}
    for name, default in sizes.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    parser.add_argument("--modes", nargs="+", choices=["ddp", "hsdp"], default=["ddp", "hsdp"])
    parser.add_argument("--go", type=float, help="Go's seconds, if they have been measured already")
    parser.add_argument("--rank-of", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.rank_of:
        return run_rank(args)
    os.environ["BRAID_CODEC"] = "raw"
    size = sum(parameter.nbytes for parameter in new_model(args).parameters())
    go, worst = [args.go] if args.go else time_go(args, size), 0.0
    for name in ["Go", *args.modes]:
        seconds = go if name == "Go" else time_torch(args, name)
        worst = max(worst, ratio := statistics.mean(seconds) / statistics.mean(go))
        each = " ".join(f"{s:.2f}" for s in seconds)
        print(f"{size / 1e6:.0f} MB, {name:4} {statistics.mean(seconds):6.3f} s  {ratio:.3f} x Go  ({each})", flush=True)
    if worst > LIMIT:
        raise SystemExit(f"over the limit of {LIMIT} x")


if __name__ == "__main__":
    main()
