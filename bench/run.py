#!/usr/bin/python3
"""Runs the lab against the limits in targets.py, and prints each figure beside its limit.

Reports are saved in bench/results/, one file for each variant, and the chart is redrawn from them.
A run counts as the scenario format's "How a benchmark counts" says only with the default options.
Exits 1 if a limit is missed or a step is not verified.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import chart
import herding
import targets

ROOT = Path(__file__).resolve().parent.parent
# Left out of saved reports, which would otherwise be too long to keep in the repository.
BULKY_STEP_FIELDS = ("outcomes", "cpu_s")


def parse_arguments():
    groups = list(dict.fromkeys(target.group for target in targets.targets([0])))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("groups", nargs="*", metavar="GROUP", help=f"what to measure (default: all): {', '.join(groups)}")
    add("--runs", type=int, default=3, help="runs of each variant; generated scenarios run once (default: 3)")
    add("--steps", type=int, help="steps in a run (default: the scenario's)")
    add("--compute", type=float, help="seconds between steps (default: the scenario's)")
    add("--scale", type=float, default=10, help="default: 10")
    add("--relays", type=int, default=4, help="in each site (default: 4)")
    add("--hosts", type=int, default=4, help="in each site (default: 4)")
    add("--seeds", type=int, nargs="+", default=range(1001, 1011), help="of the generated scenarios (default: 1001 to 1010)")
    add("--jobs", type=int, default=1, help="labs to run side by side; they disturb each other's times (default: 1)")
    add("--braid", type=Path, default=ROOT / "bin/braid", help="the binary to measure")
    add("--out", type=Path, default=chart.RESULTS, help="where reports go; elsewhere, the chart is left alone")
    add("--saved", action="store_true", help="run nothing, and judge the saved reports")
    args = parser.parse_args()
    if unknown := set(args.groups) - set(groups):
        parser.error(f"unknown: {', '.join(sorted(unknown))}; choose from {', '.join(groups)}")
    return args


def run_planner():
    """Returns the slowest plan under any load, by number of sites."""
    command = ["go", "test", "./internal/planner", "-run=^$", "-bench=^BenchmarkPlan$/^(6|12)$", "-benchtime=30x", "-cpu=1"]
    worst = {}
    for sites, ms in re.findall(r"Plan/(\d+)/.* ([\d.]+) worst-ms", subprocess.check_output(command, cwd=ROOT, text=True)):
        worst[sites] = max(worst.get(sites, 0), float(ms))
    return {"worst_ms": worst}


def run_lab(args, name, variant, run):
    """Returns the report of one run, or None if the lab could not start."""
    with tempfile.TemporaryDirectory() as scratch:
        scenario, report = Path(scratch, "scenario.json"), Path(scratch, "report.json")
        trace = Path(scratch, "trace.csv") if variant.traced and run == 0 else None
        if variant.seed is None:
            scenario.write_text(json.dumps(variant.scenario))
        else:
            scenario.write_bytes(subprocess.check_output([args.braid, "lab", "generate", "--seed", str(variant.seed)]))
        options = {
            "scenario": scenario, "report": report, "seed": run + 1, "scale": 1 if variant.full_rate else args.scale,
            "relays": args.relays, "hosts": args.hosts,
            "steps": None if variant.full_rate else args.steps, "compute": None if variant.full_rate else args.compute,
            "trace": trace,
        }
        flags = [f"--{key}={value}" for key, value in options.items() if value is not None]
        lab = subprocess.run([*variant.wrapper, args.braid, "lab", *flags, *variant.flags], text=True,
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
        print(f"{name}, run {run + 1}: {lab.stdout if lab.returncode else lab.stdout.splitlines()[-1]}", flush=True)
        if not report.exists():
            return None
        result = json.loads(report.read_text())
        if trace:
            result["rates"] = herding.read_rates(trace, variant.traced)
    result.pop("links")
    for step in result["steps"]:
        for key in BULKY_STEP_FIELDS:
            step.pop(key)
    return result


def measure(args, names):
    """Runs the variants in rounds, so that a drift in the machine hits them alike, and saves each run at once."""
    variants = targets.variants(args.seeds)
    version = subprocess.check_output([args.braid, "version"], text=True).strip()
    plan = [(name, run) for run in range(args.runs) for name in names if run == 0 or name == "planner" or variants[name].seed is None]

    def run_one(job):
        name, run = job
        return run_planner() if name == "planner" else run_lab(args, name, variants[name], run)

    runs = {name: [] for name in names}
    args.out.mkdir(parents=True, exist_ok=True)
    pool = ThreadPoolExecutor(args.jobs)
    try:
        for (name, _), report in zip(plan, pool.map(run_one, plan)):
            runs[name].append(report)
            saved = {"variant": name, "version": version, "side_by_side": args.jobs, "runs": runs[name]}
            (args.out / f"{name}.json").write_text(json.dumps(saved, indent=1) + "\n")
    finally:
        pool.shutdown(cancel_futures=True)


def verified(report):
    return report is not None and "error" not in report and report.get("verified_steps") == report.get("planned_steps")


def number(value):
    return f"{value / 1e6:.1f}M" if value >= 1e5 else f"{value:.3f}" if value < 0.1 else f"{value:.2f}"


def judge(target, folder):
    """Returns a row of the table: the figure and the limit of each run, and the verdict."""
    rounds = list(zip(*(chart.load_runs(folder, name) for name in target.variants)))
    reports = [report for together in rounds for report in together]
    if not all(map(verified, reports)):
        return "", "", "NOT VERIFIED"
    figures = [figure for together in rounds if (figure := target.judge(*together))]
    if not figures:
        return "", "", "not run"
    verdict = "ok" if all(measured <= limit for measured, limit in figures) else "MISSED"
    if target.group != "one-relay" and any("unshaped" in report for report in reports):
        verdict = "UNSHAPED"
    elif any(report.get("lateness", {}).get("behind") for report in reports):
        verdict += " (emulator late)"
    return " ".join(number(m) for m, _ in figures), " ".join(number(l) for _, l in figures), verdict


def main():
    args = parse_arguments()
    chosen = [t for t in targets.targets(args.seeds) if not args.groups or t.group in args.groups]
    if not args.saved:
        measure(args, list(dict.fromkeys(name for target in chosen for name in target.variants)))

    rows = [("figure", "at most", "measured", "limit", "")]
    rows += [(target.what, target.limit_text, *judge(target, args.out)) for target in chosen]
    widths = [max(map(len, column)) for column in zip(*rows)]
    print()
    for row in rows:
        print("  ".join(cell.ljust(width) for cell, width in zip(row, widths)).rstrip())
    if args.out == chart.RESULTS:
        chart.main()
        herding.main()
    return any(not row[-1].startswith(("ok", "not run")) for row in rows[1:])


if __name__ == "__main__":
    sys.exit(main())
