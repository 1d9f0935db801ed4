"""Count what a small call, and one more group, cost the busiest rank as its site grows.

Exits non-zero if either is half as much again at the largest site as at one of half its size.
"""

from __future__ import annotations

import argparse
import json
import os
import time
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from even import even_lab, run_ranks

import braid.torch

CALLS, STEPS = 30, 3


def writes() -> int:
    return int(dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())["syscw"])


def descriptors() -> int:
    return len(os.listdir("/proc/self/fd"))


def step(group: Any) -> None:
    tensors = torch.ones(CALLS, 1024)
    braid.torch.begin(group)
    for tensor in tensors:
        dist.all_reduce(tensor, group=group, async_op=True)
    braid.torch.commit(group)
    if not (tensors == group.size()).all():
        raise SystemExit("wrong result")


def run_rank() -> None:
    dist.init_process_group("braid")
    before = descriptors()
    step(group := dist.new_group())
    more, written, cpu, began = descriptors() - before, writes(), time.process_time(), time.monotonic()
    for _ in range(STEPS):
        step(group)
    calls = CALLS * STEPS
    cost = {"descriptors for a group": more, "writes a call": (writes() - written) / calls}
    cost |= {"CPU ms a call": 1000 * (time.process_time() - cpu) / calls, "ms a call": 1000 * (time.monotonic() - began) / calls}
    print(json.dumps(cost))
    dist.barrier()
    dist.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--largest", type=int, default=64, help="each rank takes about 300 MB")
    args = parser.parse_args()
    if "RANK" in os.environ:
        return run_rank()
    costs = []
    with even_lab(2, 2, 1000, 2, "--agents") as lab:
        for size in [args.largest >> shift for shift in (5, 4, 3, 2, 1, 0) if args.largest >> shift > 1]:
            by_rank = run_ranks(lab, {lab.sites[0]: sorted([0, 1] * (size // 2)), lab.sites[1]: [0]})[:size]
            costs.append({name: round(max(each[name] for each in by_rank), 1) for name in by_rank[0]})
            print(f"{size:3} ranks: {costs[-1]}", flush=True)
    if any(costs[-1][name] > 1.5 * costs[-2][name] for name in ("descriptors for a group", "writes a call")):
        raise SystemExit("the cost grows with the site")


if __name__ == "__main__":
    main()
