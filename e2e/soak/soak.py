"""Run the main job for hundreds of steps in one cluster, with a relay fault in one step of ten.

Fails unless every step is verified, none aborts, nothing healthy is blamed, and no role's memory, goroutines
or descriptors grow.
"""

import argparse
import collections
import json
import pathlib
import random
import statistics
import subprocess
import sys
import tempfile

ROOT = pathlib.Path(__file__).resolve().parents[2]

# The last quarter of the run is compared with the second, since pools fill during the first. Each
# figure may grow by this share, plus this much: less than one goroutine or descriptor for each fault.
FLAT = {"rss_bytes": (0.10, 4 << 20), "goroutines": (0, 4), "descriptors": (0, 4)}


def scenario(options):
    """Return larkspur, with each tenth step given a relay that is killed, paused or isolated."""
    larkspur = json.loads((ROOT / "scenarios/larkspur.json").read_text())
    draw = random.Random(options.seed)
    larkspur["faults"] = [
        {
            "step": step,
            "after_s": round(draw.uniform(0.1, 1.5), 2),
            "do": ("kill", "pause", "isolate")[n % 3],
            "targets": [f"relay/{draw.choice(larkspur['sites'])['name']}/{draw.randrange(options.relays)}"],
            "for_s": draw.randint(3, 10),
        }
        for n, step in enumerate(range(5, options.steps, 10))
    ]
    return larkspur


def false_alarms(report, faults):
    """Return the incidents other than a relay being down, at most once for each fault that it had."""
    struck = collections.Counter("relay " + fault["targets"][0].removeprefix("relay/") for fault in faults)
    alarms = []
    for incident in report.get("incidents", []):
        if incident["code"] == "relay_down" and struck[incident["subject"]] > 0:
            struck[incident["subject"]] -= 1
        else:
            alarms.append(incident)
    return alarms


def judge(report, faults):
    """Print a lab's report in brief, and return whether it passes."""
    steps = report["steps"]
    aborts = sum(len(step.get("aborts") or ()) for step in steps)
    print(f"{report['verified_steps']} of {report['planned_steps']} steps verified, {aborts} aborts")
    print("sync time: mean {mean_s:.2f} s, p99 {p99_s:.2f} s, worst {worst_s:.2f} s".format(**report))
    if struck := [step["sync_s"] for step in steps[5::10]]:
        print(f"the {len(struck)} steps with a fault: mean {statistics.mean(struck):.2f} s, worst {max(struck):.2f} s")
    alarms = false_alarms(report, faults)
    print(f"{len(report.get('incidents', []))} incidents, {len(alarms)} of them false alarms")
    for alarm in alarms:
        print(f"  {alarm['began']} {alarm['text']}")
    passed = report["verified_steps"] == report["planned_steps"] and aborts == 0 and not alarms
    if len(steps) < 4:
        return passed

    print("the largest process of each role: its median in each quarter of the run")
    quarters = [steps[q * len(steps) // 4 : (q + 1) * len(steps) // 4] for q in range(4)]
    for role in steps[0]["largest"]:
        for figure, (share, slack) in FLAT.items():
            medians = [statistics.median(step["largest"][role][figure] for step in quarter) for quarter in quarters]
            flat = medians[3] <= medians[1] * (1 + share) + slack
            print(f"  {role:<11}{figure:<12}", *(f"{m:>12,.0f}" for m in medians), " flat" if flat else " GROWS")
            passed &= flat
    return passed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default=ROOT / "bin/braid")
    for name, default in {"steps": 300, "scale": 50, "relays": 4, "hosts": 2, "compute": 1, "seed": 1}.items():
        parser.add_argument("--" + name, type=int, default=default, help="default: %(default)s")
    parser.add_argument("--saved", type=pathlib.Path, help="judge this report, made with the same options, and run nothing")
    options = parser.parse_args()
    faults = scenario(options)["faults"]
    if options.saved:
        return judge(json.loads(options.saved.read_text()), faults)

    out = pathlib.Path(tempfile.mkdtemp(prefix="braid-soak-"))
    print("the report and the logs go to", out, flush=True)
    (out / "scenario.json").write_text(json.dumps(scenario(options)))
    flags = [f"--{name}={getattr(options, name)}" for name in ("steps", "scale", "relays", "hosts", "compute", "seed")]
    flags += [f"--scenario={out}/scenario.json", f"--report={out}/report.json", f"--keep={out}/logs"]
    status = subprocess.run([options.binary, "lab", *flags], check=False).returncode
    return (out / "report.json").exists() and judge(json.loads((out / "report.json").read_text()), faults) and status == 0


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
