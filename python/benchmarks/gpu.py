"""Time the all-reduce of a 1 GB tensor on a GPU against the same on the CPU, taking turns.

The links are as fast as this machine can carry, which leaves the copies least to hide behind.
With one site there are no links at all. Exits non-zero if the GPU's takes more than 1.1 times as long.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch

import braid
import braid.torch
from braid.lab import Lab

ELEMENTS = 250_000_000
LIMIT = 1.1
WARM_UP = 2  # steps, in which both sets of pages are touched and pinned
SITES = ["east", "west"]
SCENARIO = {
    "name": "pair",
    "about": "Two near sites on fast links.",
    "period_s": 60,
    "sites": [{"name": site, "relays": 2, "hosts": 1} for site in SITES],
    "links": [{"from": a, "to": b, "rtt_ms": 2, "loss_pct": 0, "mbps": [[0, 10_000]]} for a, b in (SITES, SITES[::-1])],
    "job": {"bytes": 4096, "dtype": "f32", "rings": 1, "steps": 1, "compute_s": 0},
}


def run_rank(sites, repeats):
    sync = braid.torch.Sync(braid.join(f"cuda-{len(sites)}", hosts={site: [0] for site in sites}, codec="raw", keep_results=False))
    seconds = {"cpu": [], "cuda": []}
    torch.manual_seed(0)
    for _ in range(WARM_UP + repeats):
        for device, times in seconds.items():
            common = torch.empty(ELEMENTS, device="cuda").random_(1000)
            tensor = (common + 2 * sync.job.rank).to(device)
            torch.cuda.synchronize()
            sync.barrier().wait()
            began = time.monotonic()
            sync.all_reduce(tensor, "avg").wait()
            times.append(time.monotonic() - began)
            if not torch.equal(tensor.cuda(), common + (len(sites) - 1)):
                raise SystemExit("wrong result")
    print(json.dumps(seconds))


def compare(lab, sites, repeats):
    command = [sys.executable, __file__, "--repeats", repeats, "--rank-of", *sites]
    ranks = [lab.start(site, 0, command, stdout=subprocess.PIPE) for site in sites]
    by_rank = [json.loads(rank.communicate()[0]) for rank in ranks]
    means = {}
    for device in ("cpu", "cuda"):
        seconds = [max(step) for step in zip(*(times[device] for times in by_rank))]
        means[device] = statistics.mean(seconds[WARM_UP:])
        print(f"{len(sites)} sites, {device:4}: mean {means[device]:.3f} s  ({' '.join(f'{s:.2f}' for s in seconds)})")
    print(f"{len(sites)} sites: {means['cuda'] / means['cpu']:.2f} x, leaving out the first {WARM_UP}", flush=True)
    return means["cuda"] / means["cpu"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--rank-of", nargs="+", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.rank_of:
        return run_rank(args.rank_of, args.repeats)
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch, "pair.json")
        path.write_text(json.dumps(SCENARIO))
        with Lab("--agents", "--scenario", path, "--scale", 1, "--relays", 2, "--hosts", 1) as lab:
            ratios = [compare(lab, sites, args.repeats) for sites in (SITES[:1], SITES)]
    if max(ratios) > LIMIT:
        raise SystemExit(f"over the limit of {LIMIT} x")


if __name__ == "__main__":
    main()
