#!/usr/bin/python3
"""Draws bench/results/herding.svg: what the two spare links carry under the planner, and under a greedy controller."""

import csv
from collections import defaultdict
from statistics import mean

import chart

BUCKET_S, SHOWN_S = 0.25, 15
WIDTH, HEIGHT, LEFT, TOP, GAP = 370, 120, 46, 74, 44
COLOURS = ("#0969da", "#d1570f")


def read_rates(trace, links):
    """Returns the start of a lab's trace: for each link, lines of Mbit/s carried and of capacity."""
    rows = {link: defaultdict(list) for link in links}
    with open(trace, newline="") as file:
        for row in csv.DictReader(file):
            if row["kind"] == "link" and (row["from"], row["to"]) in rows and 0 <= float(row["time_s"]) < SHOWN_S:
                rows[row["from"], row["to"]][int(float(row["time_s"]) / BUCKET_S)].append(row)

    def line(buckets, column):
        return " ".join(f"{mean(float(row[column]) for row in buckets[n]):.0f}" for n in sorted(buckets))

    return {" to ".join(link): {column: line(buckets, column) for column in ("carried_mbps", "capacity_mbps")}
            for link, buckets in rows.items()}


def panel(x, y, title, run):
    top = max(int(value) for rates in run["rates"].values() for line in rates.values() for value in line.split())
    yield f'<g transform="translate({x} {y})"><text y="-8" font-size="13">{title}: {run["mean_s"]:.1f} s a step</text>'
    yield f'<path d="M0 0V{HEIGHT}H{WIDTH}" fill="none" stroke="#8c959f"/><text x="-4" y="8" text-anchor="end">{top}</text>'
    yield f'<text y="{HEIGHT + 13}">0</text><text x="{WIDTH}" y="{HEIGHT + 13}" text-anchor="end">{SHOWN_S} s</text>'
    for colour, rates in zip(COLOURS, run["rates"].values()):
        for column, style in (("capacity_mbps", 'stroke-dasharray="2 3"'), ("carried_mbps", 'stroke-width="1.5"')):
            points = " ".join(f"{(n + 0.5) * BUCKET_S / SHOWN_S * WIDTH:.0f},{HEIGHT * (1 - int(value) / top):.0f}"
                              for n, value in enumerate(rates[column].split()))
            yield f'<polyline points="{points}" fill="none" stroke="{colour}" {style}/>'
    yield "</g>"


def main():
    width, height = 2 * (LEFT + WIDTH) + 16, TOP + 2 * HEIGHT + GAP + 26
    panels = []
    for row, scenario in enumerate(("herd", "herd-swing")):
        for column, (suffix, label) in enumerate((("", "planner"), ("-greedy", "greedy"))):
            runs = chart.load_runs(chart.RESULTS, scenario + suffix)
            if not runs or not chart.is_sound(runs[0]) or "rates" not in runs[0]:
                return
            panels += panel(LEFT + column * (LEFT + WIDTH), TOP + row * (HEIGHT + GAP), f"{scenario}, {label}", runs[0])
    title = "Mbit/s on the two spare links (dotted: their capacity)"
    file = chart.RESULTS / "herding.svg"
    file.write_text("\n".join([
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" role="img"'
        ' font-family="Helvetica, Arial, sans-serif" font-size="11" fill="#1f2328">',
        f'<title>{title}</title><rect width="{width}" height="{height}" rx="6" fill="#fff"/>',
        f'<text x="16" y="26" font-size="16" font-weight="bold">{title}</text>',
        f'<text x="16" y="44" fill="#59636e">Scale 1/{runs[0]["scale"]:g}; mean of {len(runs[0]["steps"])} steps.'
        " Blue: east to dst. Orange: west to dst.</text>",
        *panels, "</svg>\n"]))
    print(f"drew {file}")


if __name__ == "__main__":
    main()
