"""Time asynchronous calls that are queued together, against the same calls between begin() and commit().

It fails if they take over 1.4 times as long. The links have a round trip of 150 ms, and 150 Mbit/s.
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

import braid.torch

LIMIT = 1.4

Call = Callable[[torch.Tensor], dist.Work | None]


def all_reduce(bucket: torch.Tensor) -> dist.Work | None:
    return dist.all_reduce(bucket, dist.ReduceOp.AVG, async_op=True)


def broadcast(bucket: torch.Tensor) -> dist.Work | None:
    return dist.broadcast(bucket, 0, async_op=True)


def all_gather(bucket: torch.Tensor) -> dist.Work | None:
    return dist.all_gather_into_tensor(bucket, bucket.chunk(dist.get_world_size())[dist.get_rank()], async_op=True)


def polled(bucket: torch.Tensor) -> dist.Work | None:
    work = all_reduce(bucket)
    while work and not work.is_completed():
        time.sleep(0.002)
    return work


# The call, each bucket's elements, and the seconds of compute before each.
CASES: dict[str, tuple[Call, list[int], float]] = {
    "30 all-reduces of 1.2 MB": (all_reduce, 30 * [300_000], 0),
    "30 broadcasts of 1.2 MB": (broadcast, 30 * [300_000], 0),
    "30 all-gathers of 1.2 MB": (all_gather, 30 * [300_000], 0),
    "3 all-reduces of 12 MB": (all_reduce, 3 * [3_000_000], 0),
    "200 broadcasts of weights and biases": (broadcast, 100 * [256, 65_536], 0),
    "30 all-reduces of 1.2 MB, 30 ms apart": (all_reduce, 30 * [300_000], 0.03),
    "6 all-reduces of 6 MB, 200 ms apart": (all_reduce, 6 * [1_500_000], 0.2),
    "1 all-reduce of 3 MB that is polled": (polled, [750_000], 0),
    "10 all-reduces of a scalar": (all_reduce, 10 * [1], 0),
}


def timed(call: Call, buckets: list[torch.Tensor], compute: float, in_one_step: bool) -> float:
    dist.barrier()
    began, works = time.monotonic(), []
    if in_one_step:
        braid.torch.begin()
    for bucket in buckets:
        if compute:
            time.sleep(compute)
        works.append(call(bucket))
    for work in filter(None, works):
        work.wait()
    if in_one_step:
        braid.torch.commit()
    return time.monotonic() - began


def run_rank(cases: list[str], repeats: int) -> None:
    dist.init_process_group("braid")
    seconds = {}
    for name in cases:
        call, sizes, compute = CASES[name]
        buckets = [torch.randn(size) for size in sizes]
        timed(call, buckets, compute, in_one_step=True)  # for the links to be measured, and the memory touched
        seconds[name] = [[timed(call, buckets, compute, in_one_step) for in_one_step in (False, True)] for _ in range(repeats)]
    print(json.dumps(seconds))
    dist.destroy_process_group()


def main() -> bool:
    """Returns whether any case is over the limit."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--ranks", type=int, default=1, help="at each site: 1, 2 or 4")
    parser.add_argument("--only", default="", help="the cases that have this in their names")
    parser.add_argument("--as-rank", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    cases = [name for name in CASES if args.only in name]
    if args.as_rank:
        run_rank(cases, args.repeats)
        return False
    with even_lab(3, 1, 150, 150, "--agents", loss_pct=0.1) as lab:
        by_rank = run_ranks(lab, dict.fromkeys(lab.sites, [0] * args.ranks), "--as-rank")
    ratios = []
    for name in cases:
        queued, together = torch.tensor([seconds[name] for seconds in by_rank]).mean(0).T.tolist()
        ratios.append(statistics.mean(queued) / statistics.mean(together))
        runs = [" ".join(f"{seconds:5.2f}" for seconds in way) for way in (queued, together)]
        print(f"{ratios[-1]:5.2f} x  queued {runs[0]}  one step {runs[1]}  {name}", flush=True)
    return max(ratios) > LIMIT


if __name__ == "__main__":
    sys.exit(main())
