"""Time what a script does besides its gradients, on links with a round trip of 100 ms, on Braid and on Gloo."""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn

import braid.torch  # noqa: F401 (registers the backend)
from braid.lab import Lab

SITES = ["east", "west", "north"]
SCENARIO = {
    "name": "far",
    "about": "Three sites, 100 ms apart.",
    "period_s": 60,
    "sites": [{"name": site, "relays": 2, "hosts": 1} for site in SITES],
    "links": [{"from": a, "to": b, "rtt_ms": 100, "loss_pct": 0, "mbps": [[0, 200]]} for a in SITES for b in SITES if a != b],
    "job": {"bytes": 4096, "dtype": "f32", "rings": 1, "steps": 1, "compute_s": 0},
}


def run_rank(backend, repeats):
    dist.init_process_group(backend)
    model = nn.parallel.DistributedDataParallel(nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8)))

    def ten_scalars():
        for work in [dist.all_reduce(torch.ones(1), async_op=True) for _ in range(10)]:
            work.wait()

    def iteration():
        loss = model(torch.randn(4, 8)).square().mean()
        loss.backward()
        dist.all_reduce(loss.detach())
        dist.barrier()

    cases = {
        "a scalar": lambda: dist.all_reduce(torch.ones(1)),
        "a broadcast": lambda: dist.broadcast(torch.ones(1), 0),
        "a barrier": dist.barrier,
        "ten asynchronous scalars": ten_scalars,
        "an iteration with BatchNorm, a logged loss and a barrier": iteration,
    }
    seconds = {}
    for name, case in cases.items():
        moments = []
        for _ in range(3 + repeats):
            case()
            moments.append(time.monotonic())
        seconds[name] = (moments[-1] - moments[2]) / repeats
    print(json.dumps(seconds))
    dist.destroy_process_group()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=8)
    parser.add_argument("--ranks", type=int, default=1, help="at each site")
    parser.add_argument("--backends", nargs="+", choices=["braid", "gloo"], default=["braid", "gloo"])
    parser.add_argument("--rank-on", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.rank_on:
        return run_rank(args.rank_on, args.repeats)
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch, "far.json")
        path.write_text(json.dumps(SCENARIO))
        for backend in args.backends:
            flags = ["--scenario", path, "--scale", 1, "--relays", 2, "--hosts", 1]
            with Lab("--agents" if backend == "braid" else "--network-only", *flags) as lab:
                command = [sys.executable, __file__, "--repeats", args.repeats, "--rank-on", backend]
                ranks = lab.start_world(command, dict.fromkeys(SITES, [0] * args.ranks), stdout=subprocess.PIPE)
                by_rank = [json.loads(rank.communicate()[0]) for rank in ranks]
            for name in by_rank[0]:
                print(f"{backend:6} {statistics.mean(seconds[name] for seconds in by_rank):6.3f} s  {name}", flush=True)


if __name__ == "__main__":
    main()
