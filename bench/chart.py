#!/usr/bin/python3
"""Draws the README's chart, bench/results/larkspur.svg, from the results saved beside it."""

import json
from pathlib import Path
from statistics import mean
from xml.sax.saxutils import escape

RESULTS = Path(__file__).resolve().parent / "results"
SCENARIOS = {"larkspur": "Lossy links that swing", "policed": "Behind policers", "crowded": "Beside TCP tenants"}
COLOURS = {"peer": "#8c959f", "braid": "#0969da", "floor": "#2da44e"}
WIDTH, LABELS, BARS, ROW, TOP = 820, 270, 370, 30, 66


def load_runs(folder, variant):
    file = folder / f"{variant}.json"
    return json.loads(file.read_text())["runs"] if file.exists() else []


def is_sound(run):
    return run and "error" not in run and "unshaped" not in run


def bars_of(scenario, label):
    """Returns Gloo's bar, Braid's and the floor's, or none if a run is missing."""
    gloo, braid = (load_runs(RESULTS, f"{scenario}-{kind}") for kind in ("gloo", "wide"))
    if not (gloo and braid and all(map(is_sound, gloo + braid))):
        return []
    return [
        (f"{label}: Gloo", gloo[0]["mean_s"], "peer", f"{gloo[0]['name'].removeprefix('gloo-')}, {gloo[0]['connections']} at once"),
        ("Braid", mean(run["mean_s"] for run in braid), "braid", f"{len(braid)} x {len(braid[0]['steps'])} steps"),
        ("the floor, uncompressed", mean(run["mean_floor_s"] for run in braid), "floor", "computed"),
    ]


def draw(title, subtitle, bars):
    height = TOP + ROW * len(bars) + 12
    longest = max(seconds for _, seconds, _, _ in bars)
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" role="img"'
        ' font-family="Helvetica, Arial, sans-serif" font-size="14" fill="#1f2328">',
        f"<title>{escape(title)}</title>",
        f'<rect width="{WIDTH}" height="{height}" rx="6" fill="#fff"/>',
        f'<text x="16" y="26" font-size="16" font-weight="bold">{escape(title)}</text>',
        f'<text x="16" y="46" font-size="12" fill="#59636e">{escape(subtitle)}</text>',
    ]
    for row, (label, seconds, kind, note) in enumerate(bars):
        y, length = TOP + ROW * row, BARS * seconds / longest
        weight = "bold" if kind == "braid" else "normal"
        parts += [
            f'<text x="{LABELS - 10}" y="{y + 15}" text-anchor="end" font-weight="{weight}">{escape(label)}</text>',
            f'<rect x="{LABELS}" y="{y}" width="{length:.1f}" height="20" fill="{COLOURS[kind]}"/>',
            f'<text x="{LABELS + length + 8:.1f}" y="{y + 15}"><tspan font-weight="{weight}">{seconds:.{1 + (seconds < 10)}f} s</tspan>'
            f'<tspan dx="8" font-size="11" fill="#59636e">{escape(note)}</tspan></text>',
        ]
    return "\n".join(parts + ["</svg>\n"])


def main():
    groups = [bars_of(*scenario) for scenario in SCENARIOS.items()]
    if not all(groups):
        print("no chart: it needs the runs of bench/run.py gloo")
        return
    bars, run = sum(groups, []), load_runs(RESULTS, "larkspur-wide")[0]
    subtitle = (f"Emulated links at scale 1/{run['scale']:g}: {run['sites']} sites, {run['gradient_bytes'] / 1e6:.0f} MB a step,"
                f" {run['compute_s']:g} s between steps. Braid has {run['relays']} relays and {run['hosts']} hosts a site.")
    file = RESULTS / "larkspur.svg"
    file.write_text(draw("Mean time to all-reduce one step (shorter is better)", subtitle, bars))
    print(f"drew {file}")


if __name__ == "__main__":
    main()
