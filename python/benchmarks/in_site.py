"""Time one large all-reduce inside a site, with no wide area, against the site's own reduce-scatter and all-gather.

The site's backend is timed on the whole tensor and on parts of 32 MiB, and the faster counts. Every result is checked.
Exits non-zero if Braid takes more than 1.15 times as long.
"""

from __future__ import annotations

import argparse
import functools
import json
import os
import statistics
import time
from collections.abc import Callable

import torch
import torch.distributed as dist
from even import even_lab, run_ranks

import braid.torch

LIMIT = 1.15
PART = 8 << 20  # elements
ROW = 1024


def run_rank(args: argparse.Namespace) -> None:
    dist.init_process_group("braid")
    site, rank, size = braid.torch.site_group(), dist.get_rank(), dist.get_world_size()
    row = torch.arange(ROW, dtype=torch.float32, device=args.device)
    tensor = torch.empty(int(args.bytes) // (4 * ROW * size) * size, ROW, device=args.device)
    shard = tensor.new_zeros(tensor.numel() // size)

    def own(elements: int) -> None:
        for part in tensor.view(-1).split(elements // size * size):
            dist.reduce_scatter_tensor(shard[: len(part) // size], part, group=site)
            dist.all_gather_into_tensor(part, shard[: len(part) // size], group=site)

    cases: dict[str, Callable[[], object]] = {"braid": functools.partial(dist.all_reduce, tensor)}
    if not args.only_braid:
        cases |= {"own, in parts": functools.partial(own, PART), "own, whole": functools.partial(own, tensor.numel())}
    seconds: dict[str, list[float]] = {name: [] for name in cases}
    for turn in range(1 + args.repeats):
        for name, case in cases.items():
            tensor[:] = row + rank + turn
            tensor[0, 0].item()  # which waits for a GPU
            dist.barrier()
            began = time.monotonic()
            case()
            tensor[0, 0].item()
            seconds[name] += [time.monotonic() - began] if turn else []
            want = size * (row + turn) + size * (size - 1) // 2
            if not (torch.equal(tensor.amin(0), want) and torch.equal(tensor.amax(0), want)):
                raise SystemExit("wrong result")
    print(json.dumps(seconds))
    dist.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bytes", type=float, default=3e9, help="at each rank, which needs up to four times as much memory")
    parser.add_argument("--ranks", type=int, nargs="+", default=[2, 8], help="each on a host of its own")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--device", choices=["cpu", "cuda"], default="cpu")
    parser.add_argument("--only-braid", action="store_true")
    parser.add_argument("--unshaped", action="store_true", help="where the lab cannot have network namespaces")
    args = parser.parse_args()
    if "RANK" in os.environ:
        return run_rank(args)
    worst = 0.0
    for ranks in args.ranks:
        with even_lab(2, ranks, 100, 10, "--agents", *["--unshaped"] * args.unshaped) as lab:
            by_rank = run_ranks(lab, {lab.sites[0]: range(ranks)}, gpu=args.device == "cuda")
        slowest = {name: list(map(max, zip(*(each[name] for each in by_rank), strict=True))) for name in by_rank[0]}
        for name, seconds in slowest.items():
            print(f"{ranks} ranks, {name:13} {statistics.median(seconds):6.2f} s  ({min(seconds):.2f} to {max(seconds):.2f})")
        ours, *own = map(statistics.median, slowest.values())
        worst = max(worst, ours / min(own, default=ours))
    if worst > LIMIT:
        raise SystemExit(f"{worst:.2f} x, which is over the limit of {LIMIT} x")


if __name__ == "__main__":
    main()
