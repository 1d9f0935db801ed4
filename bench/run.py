#!/usr/bin/python3
"""Runs the lab against the limits in targets.py, and prints each figure beside its limit.

Reports are saved in bench/results/, one file for each variant, and the chart is redrawn from them.
A run counts as the scenario format's "How a benchmark counts" says only with the default options.
Exits 1 if a limit is missed or a step is not verified.
"""

import argparse
import json
import math
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from itertools import cycle
from pathlib import Path

import chart
import targets

ROOT = Path(__file__).resolve().parent.parent
# Left out of saved reports, which would otherwise be too long to keep in the repository.
BULKY_STEP_FIELDS = ("outcomes",)
GROUPS = list(dict.fromkeys(target.group for target in targets.targets([0])))


def is_named(target, word):
    return target.group == word or (word not in GROUPS and fnmatch(target.variants[0], word))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("groups", nargs="*", metavar="GROUP", help=f"what to measure (default: all): {', '.join(GROUPS)}; "
        "or variants by name, such as one-link-bbr4-q50 or 'one-link-*-q200'")
    add("--runs", type=int, default=3, help="runs of each variant; generated scenarios and peers run once (default: 3)")
    add("--steps", type=int, help="steps in a run (default: 6, or the scenario's if it has faults)")
    add("--compute", type=float, help="seconds between steps (default: 6, or the scenario's if it has faults)")
    add("--scale", type=float, help="default: 10, or 20 with tenants and on one link")
    add("--relays", type=int, default=4, help="in each site (default: 4)")
    add("--hosts", type=int, default=4, help="in each site (default: 4)")
    add("--seeds", type=int, nargs="+", default=range(1001, 1011), help="of the generated scenarios (default: 1001 to 1010); mixed ones add 1000")
    add("--jobs", type=int, default=1, help="labs to run side by side; they disturb each other's times (default: 1)")
    add("--light-jobs", type=int, default=1, help="the same for the one-link variants, which need about 3 cores each")
    add("--reuse-peers", action="store_true", help="run a peer only if --out has no report of it")
    add("--braid", type=lambda path: Path(path).resolve(), default=ROOT / "bin/braid", help="the binary to measure")
    add("--earlier", type=lambda path: Path(path).resolve(), help="an earlier binary to time alternately, where a limit is set by one")
    add("--out", type=Path, default=chart.RESULTS, help="where reports go; elsewhere, the chart is left alone")
    add("--saved", action="store_true", help="run nothing, and judge the saved reports")
    args = parser.parse_args()
    unknown = [word for word in args.groups if not any(is_named(target, word) for target in targets.targets(args.seeds))]
    if unknown:
        parser.error(f"unknown: {', '.join(sorted(unknown))}; choose from {', '.join(GROUPS)}")
    return args


def run_planner():
    """Returns the slowest plan under any load, by number of sites."""
    command = ["go", "test", "./internal/control/planner", "-run=^$", "-bench=^BenchmarkPlan$/^(6|12)$", "-benchtime=30x", "-cpu=1"]
    worst = {}
    for sites, ms in re.findall(r"Plan/(\d+)/.* ([\d.]+) worst-ms", subprocess.check_output(command, cwd=ROOT, text=True)):
        worst[sites] = max(worst.get(sites, 0), float(ms))
    return {"worst_ms": worst}


def write_scenario(args, variant, file):
    if variant.seed is None:
        file.write_text(json.dumps(variant.scenario))
    else:
        command = [args.braid, "lab", "generate", f"--seed={variant.seed}", f"--calm={variant.calm}"]
        file.write_bytes(subprocess.check_output(command))


def as_flags(options):
    return [f"--{key}={value}" for key, value in options.items() if value is not None]


def rhythm(args, variant):
    """Returns the steps and the gap between them. None is the scenario's own."""
    if variant.full_rate:
        return {}
    scenario = variant.scenario or {}
    own = variant.own_steps or scenario.get("faults") or scenario.get("job", {}).get("backward_s")
    return {"steps": args.steps or (None if own else 6), "compute": args.compute or (None if own else 6)}


def run_and_tell(label, command):
    """Prints the command's last line, or all that it said if it failed."""
    done = subprocess.run(command, cwd=ROOT, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
    print(f"{label}: {done.stdout if done.returncode else done.stdout.splitlines()[-1]}", flush=True)


def run_peer(args, name, variant):
    """Returns the fastest peer's report, with its times named as the lab's are, or None if it failed."""
    with tempfile.TemporaryDirectory() as scratch:
        scenario, report = Path(scratch, "scenario.json"), Path(scratch, "report.json")
        write_scenario(args, variant, scenario)
        options = {"scenario": scenario, "report": report, "peers": variant.peer, "scale": args.scale or variant.scale,
                   **rhythm(args, variant)}
        run_and_tell(name, ["go", "run", "./bench/peers", *as_flags(options)])
        if not report.exists():
            return None
        result = min(json.loads(report.read_text())["peers"], key=lambda peer: peer["mean_sync_s"])
    return result | {"mean_s": result["mean_sync_s"], "lateness": {"behind": result["emulator_behind"]}}


def run_lab(args, name, variant, run):
    """Returns the report of one run, or None if the lab could not start."""
    with tempfile.TemporaryDirectory() as scratch:
        scenario, report = Path(scratch, "scenario.json"), Path(scratch, "report.json")
        write_scenario(args, variant, scenario)
        options = {
            "scenario": scenario, "report": report, "seed": run + 1, "scale": 1 if variant.full_rate else args.scale or variant.scale,
            "relays": args.relays, "hosts": args.hosts,
            "values": "floats", "codec": "raw" if variant.raw else None, "page": "",
            "binary": args.earlier if variant.earlier else None, **rhythm(args, variant),
        }
        run_and_tell(f"{name}, run {run + 1}", [*variant.wrapper, args.braid, "lab", *as_flags(options), *variant.flags])
        if not report.exists():
            return None
        result = json.loads(report.read_text())
    result.pop("links")
    for step in result["steps"]:
        for key in BULKY_STEP_FIELDS:
            step.pop(key)
    return result


def measure(args, variants, jobs):
    """Runs the variants in rounds, so that a drift in the machine hits them alike, and saves each run at once."""
    version = subprocess.check_output([args.braid, "version"], text=True).strip()
    plan = [(name, run) for run in range(args.runs) for name, v in variants.items() if run == 0 or (v.seed is None and not v.peer)]

    def run_one(job):
        name, run = job
        if name == "planner":
            return run_planner()
        return run_peer(args, name, variants[name]) if variants[name].peer else run_lab(args, name, variants[name], run)

    runs = {name: [] for name in variants}
    args.out.mkdir(parents=True, exist_ok=True)
    pool = ThreadPoolExecutor(jobs)
    try:
        for (name, _), report in zip(plan, pool.map(run_one, plan)):
            runs[name].append(report)
            saved = {"variant": name, "version": version, "side_by_side": jobs, "runs": runs[name]}
            (args.out / f"{name}.json").write_text(json.dumps(saved, indent=1) + "\n")
    finally:
        pool.shutdown(cancel_futures=True)


def measure_all(args, chosen, variants):
    needed = {name: variants[name] for target in chosen for name in target.variants}
    needed = {name: v for name, v in needed.items() if args.earlier or not v.earlier}
    if args.reuse_peers:
        needed = {name: v for name, v in needed.items() if not (v.peer and any(chart.load_runs(args.out, name)))}
    measure(args, {name: v for name, v in needed.items() if v.light}, max(args.jobs, args.light_jobs))
    measure(args, {name: v for name, v in needed.items() if not v.light}, args.jobs)


def verified(report):
    return report is not None and "error" not in report and report.get("verified_steps") == report.get("planned_steps")


def number(value):
    if value == math.inf:
        return "none"
    return f"{value / 1e6:.1f}M" if value >= 1e5 else f"{value:.3f}" if value < 0.1 else f"{value:.2f}"


def judge(target, folder, variants):
    """Returns a row of the table: the figure and the limit of each run, and the verdict."""
    runs = {name: chart.load_runs(folder, name) for name in target.variants}
    # A peer's one run stands beside each of the lab's.
    rounds = list(zip(*(cycle(saved) if variants[name].peer else saved for name, saved in runs.items())))
    reports = [report for together in rounds for report in together]
    if not all(map(verified, reports)):
        return "", "", "NOT VERIFIED"
    figures = [figure for together in rounds if (figure := target.judge(*together))]
    if not figures:
        return "", "", "not run"
    met = all(measured >= limit if target.at_least else measured <= limit for measured, limit in figures)
    verdict = "ok" if met else "MISSED"
    if target.group not in ("one-relay", "one-endpoint") and any("unshaped" in report for report in reports):
        verdict = "UNSHAPED"
    elif any(report.get("lateness", {}).get("behind") for report in reports):
        verdict += " (emulator late)"
    return " ".join(number(m) for m, _ in figures), " ".join(number(l) for _, l in figures), verdict


def main():
    args = parse_arguments()
    chosen = [t for t in targets.targets(args.seeds) if not args.groups or any(is_named(t, word) for word in args.groups)]
    variants = targets.variants(args.seeds) | {"planner": targets.Variant()}
    if not args.saved:
        measure_all(args, chosen, variants)

    rows = [("figure", "must be", "measured", "limit", "")]
    rows += [(target.what, f"{'>=' if target.at_least else '<='} {target.limit_text}", *judge(target, args.out, variants)) for target in chosen]
    widths = [max(map(len, column)) for column in zip(*rows)]
    print()
    for row in rows:
        print("  ".join(cell.ljust(width) for cell, width in zip(row, widths)).rstrip())
    if args.out == chart.RESULTS:
        chart.main()
    return any(not row[-1].startswith(("ok", "not run")) for row in rows[1:])


if __name__ == "__main__":
    sys.exit(main())
