#!/usr/bin/python3
"""Draws the README's chart, bench/results/larkspur.svg, from the results saved beside it."""

import json
from pathlib import Path
from statistics import mean
from xml.sax.saxutils import escape

RESULTS = Path(__file__).resolve().parent / "results"
BRAID_BARS = (("larkspur-direct", "Braid, ring on direct paths"), ("larkspur-ring", "Braid, ring over relays"), ("larkspur", "Braid"))
PEER_WORDS = {"gloo": "Gloo", "mpi": "Open MPI", "alltoall": "all-to-all"}
COLOURS = {"peer": "#8c959f", "variant": "#8ab8f0", "braid": "#0969da", "floor": "#2da44e"}
WIDTH, LABELS, BARS, ROW, TOP = 820, 270, 370, 30, 66


def load_runs(folder, variant):
    file = folder / f"{variant}.json"
    return json.loads(file.read_text())["runs"] if file.exists() else []


def steps_text(steps, runs=1):
    return f"{runs} x {steps} steps" if runs > 1 else f"{steps} step{'s' * (steps != 1)}"


def is_sound(run):
    return run and "error" not in run and "unshaped" not in run


def peer_bars(scale):
    file = RESULTS / "peers.json"
    saved = json.loads(file.read_text()) if file.exists() else {"peers": []}
    other_scale = f", scale 1/{saved['scale']:g}" if saved.get("scale", scale) != scale else ""
    for peer in saved["peers"]:
        library, _, form = peer["name"].partition("-")
        label = f"{PEER_WORDS.get(library, library)}, {PEER_WORDS.get(form, form)}, {peer['connections']} at once"
        yield label, peer["mean_sync_s"], "peer", steps_text(len(peer["steps"])) + other_scale


def braid_bars(scale):
    for variant, label in BRAID_BARS:
        runs = load_runs(RESULTS, variant)
        if runs and all(is_sound(run) and run["scale"] == scale for run in runs):
            kind = "braid" if variant == "larkspur" else "variant"
            yield label, mean(run["mean_s"] for run in runs), kind, steps_text(len(runs[0]["steps"]), len(runs))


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
    runs = load_runs(RESULTS, "larkspur")
    if not runs or not all(map(is_sound, runs)):
        print("no chart: it needs a verified run of larkspur on emulated links")
        return
    run = runs[0]
    bars = sorted([*peer_bars(run["scale"]), *braid_bars(run["scale"])], key=lambda bar: -bar[1])
    bars.append(("Floor: the least the links allow", mean(r["mean_floor_s"] for r in runs), "floor", "computed"))
    subtitle = (f"larkspur.json on emulated links at scale 1/{run['scale']:g}: {run['sites']} sites,"
                f" {run['gradient_bytes'] / 1e6:.0f} MB a step. Braid: {run['relays']} relays and {run['hosts']} hosts a site,"
                f" {run['compute_s']:g} s between steps.")
    file = RESULTS / "larkspur.svg"
    file.write_text(draw("Mean time to all-reduce one step (shorter is better)", subtitle, bars))
    print(f"drew {file}")


if __name__ == "__main__":
    main()
