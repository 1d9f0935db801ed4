"""Time larkspur.json's job under DDP and under HSDP, against the Go library and against Gloo.

The Go run comes first. The PyTorch runs then start a backward pass at the same moments of the capacity
traces, so that all meet the same network. These passes compute nothing, so all their time is waiting,
and it includes the work inside a site, which Go does not have. Exits non-zero if either waits more than
1.15 times as long as Go. Whole iterations, with compute to overlap, are then timed on Braid and on Gloo.

The ranks have cores of their own, as they would have machines of their own; relays, agents and links share the rest.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from braid.lab import Lab

RANKS = 4  # at each site, one to a host
GRADIENT_BYTES = 3_000_000_000
BUCKET_MIB = 100  # DDP's, at full scale
LIMIT = 1.15


def run_go(flags, args, report):
    binary = os.environ.get("BRAID_BINARY", "braid")
    job = ["--rings", RANKS, "--steps", args.steps, "--compute", args.gap, "--start-at", args.start_at]
    subprocess.run([binary, "lab", *map(str, [*flags, *job, "--report", report])], check=True, stdout=sys.stderr)


def run_torch(flags, args, mode, backend, starts=()):
    """The times of the passes and of the iterations: from when the last rank entered one until the last had left it."""
    with Lab("--agents" if backend == "braid" else "--network-only", *flags) as lab, tempfile.TemporaryDirectory() as scratch:
        sizes = [RANKS, int(GRADIENT_BYTES / args.scale), args.iterations, BUCKET_MIB / args.scale, args.compute]
        moments = [lab.ready_at + start for start in starts]
        script = Path(__file__).with_name("rank.py")
        command = ["taskset", "--cpu-list", args.cores_of_ranks, sys.executable, script, mode, backend, Path(scratch, "store")]
        layout = dict.fromkeys(lab.sites, range(RANKS))
        ranks = lab.start_world([*command, *sizes, *moments], layout, stdout=subprocess.PIPE)
        while any(rank.poll() is None for rank in ranks):
            if any(rank.poll() for rank in ranks):
                raise SystemExit("a rank failed")
            time.sleep(0.2)
        by_rank = [json.loads(rank.stdout.read()) for rank in ranks]
    passes, iterations = (last_to_last([spans[kind] for spans in by_rank]) for kind in ("passes", "iterations"))
    late = max((entered - moment for (entered, _), moment in zip(passes, moments)), default=0)
    if late > 0.25:
        print(f"warning: a pass of {mode} began {late:.1f} s late, so it met another network")
    return [left - entered for entered, left in passes], [left - entered for entered, left in iterations]


def last_to_last(spans_by_rank):
    return [(max(start for start, _ in spans), max(end for _, end in spans)) for spans in zip(*spans_by_rank)]


def show(name, seconds, note=""):
    each = " ".join(f"{s:.2f}" for s in seconds)
    print(f"{name:26} mean {statistics.mean(seconds):6.3f} s  {note:10}  ({each})", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=10, help="every rank holds all the gradient, so 10 needs about 45 GB")
    parser.add_argument("--rank-cores", type=int, help="how many cores the ranks have to themselves (default: half)")
    parser.add_argument("--steps", type=int, default=12)
    parser.add_argument("--gap", type=float, default=3, help="seconds between steps")
    parser.add_argument("--start-at", type=float, default=40, help="seconds into the traces: time to load PyTorch")
    parser.add_argument("--iterations", type=int, default=3)
    parser.add_argument("--compute", type=float, default=3, help="seconds of it in a whole iteration")
    parser.add_argument("--modes", nargs="*", choices=["ddp", "hsdp"], default=["ddp", "hsdp"])
    parser.add_argument("--backends", nargs="*", choices=["braid", "gloo"], default=["braid", "gloo"])
    parser.add_argument("--go-report", type=Path, help="keep the Go run's report here, or reuse the one that is")
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    first = len(cores) - (args.rank_cores or len(cores) // 2)
    args.cores_of_ranks = ",".join(map(str, cores[first:]))
    os.sched_setaffinity(0, cores[:first])  # which the labs inherit, the Go run's too
    flags = ["--scenario", "larkspur", "--scale", args.scale, "--relays", 4, "--hosts", RANKS]

    ratios = []
    if "braid" in args.backends:
        with tempfile.TemporaryDirectory() as scratch:
            report = args.go_report or Path(scratch, "go.json")
            if not report.exists():
                run_go(flags, args, report)
            steps = json.loads(report.read_text())["steps"]
        go = [step["sync_s"] for step in steps]
        show("waiting, Go", go)
        for mode in args.modes:
            passes, iterations = run_torch(flags, args, mode, "braid", [step["start_s"] for step in steps])
            ratios.append(statistics.mean(passes) / statistics.mean(go))
            show(f"waiting, {mode}", passes, f"{ratios[-1]:.3f} x Go")
            if iterations:
                show(f"iteration, {mode} on Braid", iterations)
    if "gloo" in args.backends:
        for mode in args.modes:
            show(f"iteration, {mode} on Gloo", run_torch(flags, args, mode, "gloo")[1])
    if max(ratios, default=0) > LIMIT:
        raise SystemExit(f"over the limit of {LIMIT} x")


if __name__ == "__main__":
    main()
