#!/usr/bin/python3
"""Prints what a GB costs relays, hosts and the emulator, and how fast one relay and one host can go.

Given two binaries, it runs them alternately, each in its own lab, and prints the second's median over the first's.
Every run leaves out its first step, in which links are still being measured. Exits 1 if a step is not verified.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from typing import Any

import targets

Figures = dict[str, float]


@dataclass
class Shape:
    scenario: dict[str, Any]
    flags: list[str]
    unshaped_bytes: float = 0  # that cross links in a step, if it runs on plain loopback
    ways: int = 1  # how many links share those


def shapes() -> dict[str, Shape]:
    larkspur, lane = targets.embedded("larkspur"), targets.one_lane()
    lane = targets.with_streams(lane, bytes=4_000_000_000)
    endpoint = targets.one_endpoint()
    endpoint["job"] |= {"bytes": 2_000_000_000, "dtype": "f32"}
    busy = targets.streams_only("busy", [("a", "b", 90, 0.3, 4000)], 0, 0, 4)
    busy |= {"streams": [], "job": larkspur["job"] | {"bytes": 1_200_000_000}}
    links = ["link/oregon/virginia", "link/frankfurt/dublin"]
    damaged = larkspur | {"faults": [{"step": 0, "after_s": 0, "do": "corrupt", "targets": links, "pct": 1}]}
    return {
        "lane": Shape(lane, ["--relays=1", "--hosts=4", "--paths=direct"], lane["streams"][0]["bytes"]),
        "busy": Shape(busy, ["--scale=1", "--relays=1", "--hosts=1"]),
        "host": Shape(endpoint, ["--relays=4", "--hosts=1", "--codec=raw"], 2 * endpoint["job"]["bytes"], ways=2),
        "wide": Shape(larkspur, targets.WIDE),
        "quarter": Shape(larkspur, ["--scale=4", "--relays=2", "--hosts=2"]),
        "damaged": Shape(damaged, ["--scale=20", "--relays=1", "--hosts=1"]),
    }


def run(braid: Path, shape: Shape, steps: int) -> Figures:
    with tempfile.TemporaryDirectory() as scratch:
        scenario, report = Path(scratch, "scenario.json"), Path(scratch, "report.json")
        scenario.write_text(json.dumps(shape.scenario))
        command = [str(braid), "lab", f"--scenario={scenario}", f"--report={report}", f"--steps={steps}", "--compute=0.6",
                   "--values=floats", "--page=", *shape.flags]
        if shape.unshaped_bytes:
            command = [*targets.LOOPBACK_1500, *command, "--unshaped", "--scale=1"]
        done = subprocess.run(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
        if done.returncode:
            sys.exit(done.stdout)
        counted = json.loads(report.read_text())["steps"][1:]
    gigabytes = sum(shape.unshaped_bytes or step["wan_bytes"] for step in counted) / 1e9
    seconds = mean(step.get("sync_s") or step["streams_s"] for step in counted)
    roles = {"relay": "relays'", "host": "hosts'"} | ({} if shape.unshaped_bytes else {"emulator": "emulator's"})
    found = {f"{whose} CPU-s/GB": sum(step["cpu_s"][role] for step in counted) / gigabytes for role, whose in roles.items()}
    if shape.unshaped_bytes:
        return found | {"Gbit/s": 8e-9 * shape.unshaped_bytes / shape.ways / seconds}
    return found | {"sync, s": seconds}


def main() -> None:
    known = shapes()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", nargs="+", type=lambda path: Path(path).resolve(), metavar="BINARY")
    parser.add_argument("--shapes", nargs="+", choices=known, default=list(known))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--steps", type=int, default=4, choices=range(2, 100), metavar="N")
    args = parser.parse_args()
    for name in args.shapes:
        rounds = [[run(braid, known[name], args.steps) for braid in args.binaries] for _ in range(args.runs)]
        for figure in rounds[0][0]:
            runs = [[figures[figure] for figures in of_binary] for of_binary in zip(*rounds)]
            ratios = [f"{median(later) / median(runs[0]):.2f} x" for later in runs[1:]]
            columns = [" ".join(f"{v:.2f}" for v in values) for values in runs]
            print(f"{name:8}{figure:20}", " | ".join(columns + ratios), flush=True)


if __name__ == "__main__":
    main()
