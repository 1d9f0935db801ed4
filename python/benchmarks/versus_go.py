"""Time larkspur.json's job from PyTorch, as one tensor and as DDP's buckets, against Go.

The Go run comes first. The PyTorch runs then start each step at the same moment
of the capacity traces as it did, so that all three meet the same network.
Exits non-zero if either takes more than 1.15 times as long.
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
BUCKET_MIB = 25
LIMIT = 1.15
START_AT = 20  # seconds into the traces: time for the ranks to load PyTorch


def run_go(flags, args, report):
    binary = os.environ.get("BRAID_BINARY", "braid")
    job = ["--rings", RANKS, "--steps", args.steps, "--compute", args.compute, "--start-at", START_AT]
    subprocess.run([binary, "lab", *map(str, [*flags, *job, "--report", report])], check=True, stdout=sys.stderr)


def run_torch(flags, args, mode, starts):
    """Each step's sync time: from when the last rank entered it until the last held the result."""
    with Lab("--agents", *flags) as lab:
        command = [
            sys.executable,
            Path(__file__).with_name("rank.py"),
            mode,
            int(GRADIENT_BYTES / args.scale / RANKS),
            BUCKET_MIB / args.scale,
            *(lab.ready_at + start for start in starts),
        ]
        env = {"OMP_NUM_THREADS": 1, "GLOO_SOCKET_IFNAME": "lo"}
        ranks = [lab.start(site, host, command, env, stdout=subprocess.PIPE) for site in lab.sites for host in range(RANKS)]
        outputs = [rank.communicate()[0] for rank in ranks]
        if any(rank.returncode for rank in ranks):
            raise SystemExit("a rank failed")
    steps = list(zip(*map(json.loads, outputs)))
    entries = [max(start for start, _ in step) for step in steps]
    if (late := max(entry - lab.ready_at - start for entry, start in zip(entries, starts))) > 0.25:
        print(f"warning: a step of {mode} began {late:.1f} s late, so it met another network", file=sys.stderr)
    return [max(end for _, end in step) - entry for step, entry in zip(steps, entries)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=10)
    parser.add_argument("--steps", type=int, default=12)
    parser.add_argument("--compute", type=float, default=22, help="seconds between steps")
    parser.add_argument("--modes", nargs="*", choices=["tensor", "ddp"], default=["tensor", "ddp"])
    parser.add_argument("--go-report", type=Path, help="keep the Go run's report here, or reuse the one that is")
    args = parser.parse_args()
    flags = ["--scenario", "larkspur", "--scale", args.scale, "--relays", 4, "--hosts", RANKS]

    with tempfile.TemporaryDirectory() as scratch:
        report = args.go_report or Path(scratch, "go.json")
        if not report.exists():
            run_go(flags, args, report)
        steps = json.loads(report.read_text())["steps"]
    times = {"go": [step["sync_s"] for step in steps]}
    for mode in args.modes:
        times[mode] = run_torch(flags, args, mode, [step["start_s"] for step in steps])

    ratios = {mode: statistics.mean(seconds) / statistics.mean(times["go"]) for mode, seconds in times.items()}
    for mode, seconds in times.items():
        each = " ".join(f"{s:.2f}" for s in seconds)
        print(f"{mode:7} mean {statistics.mean(seconds):.3f} s  {ratios[mode]:.3f} x Go   ({each})")
    if max(ratios.values()) > LIMIT:
        raise SystemExit(f"over the limit of {LIMIT} x")


if __name__ == "__main__":
    main()
