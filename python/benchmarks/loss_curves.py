"""Train a small language model over six sites with each codec, and draw the loss curves.

Every step's batch is the whole training set, a sixth of it at each site. So there is no
sampling noise to hide a codec's error: for one seed, runs differ by their codec alone.
The gradients go through real agents and relays.
"""

import argparse
import contextlib
import json
import multiprocessing
import tempfile
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from pydoc_data.topics import topics
from statistics import mean

import numpy as np
import torch
from torch import nn

import braid
from braid.lab import Lab

RESULTS = Path(__file__).resolve().parents[2] / "bench/results"
SITES = list("abcdef")
# The options of each run. "raw" is the control: it differs from lossless only by the order of adding.
CODECS = {
    "lossless": {"codec": "lossless"},
    "int4": {"codec": "int4"},
    "int4, feedback": {"codec": "int4", "error_feedback": True},
    "int8": {"codec": "int8"},
    "int8, feedback": {"codec": "int8", "error_feedback": True},
    "raw": {"codec": "raw"},
}
COLOURS = ["#222222", "#c0392b", "#e69f00", "#0072b2", "#009e73", "#999999"]
WIDTH, LAYERS, HEADS, CONTEXT, LETTERS = 64, 2, 4, 32, 128
LINES_A_SITE = 128
LEARNING_RATE = 4e-3


class Model(nn.Module):
    """A GPT of 120,000 parameters that predicts the next character."""

    def __init__(self):
        super().__init__()
        self.letters, self.places = nn.Embedding(LETTERS, WIDTH), nn.Embedding(CONTEXT, WIDTH)
        self.layers = nn.ModuleList(
            nn.TransformerEncoderLayer(WIDTH, HEADS, 4 * WIDTH, dropout=0, batch_first=True, norm_first=True) for _ in range(LAYERS)
        )
        self.head = nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, LETTERS))
        self.mask = nn.Transformer.generate_square_subsequent_mask(CONTEXT)

    def forward(self, lines):
        x = self.letters(lines[:, :-1]) + self.places.weight
        for layer in self.layers:
            x = layer(x, self.mask, is_causal=True)
        return nn.functional.cross_entropy(self.head(x).flatten(0, 1), lines[:, 1:].flatten())


def all_lines():
    """Those of Python's own reference manual, shuffled."""
    text = " ".join(" ".join(topics[name] for name in sorted(topics)).split()).encode("ascii", "ignore")
    lines = torch.tensor(list(text)).unfold(0, CONTEXT + 1, CONTEXT + 1)
    return lines[torch.randperm(len(lines), generator=torch.Generator().manual_seed(0))]


def shards():
    """One for each site, and one held out."""
    return all_lines()[: LINES_A_SITE * (len(SITES) + 1)].split(LINES_A_SITE)


def loss_and_gradient(model, lines):
    loss = model(lines)
    return loss.item(), torch.cat([g.flatten() for g in torch.autograd.grad(loss, model.parameters())]).numpy()


def train(name, seed, steps, agents):
    """One process takes every site's part. It may, because it checks that all get the same bits."""
    torch.set_num_threads(1)
    torch.manual_seed(seed)
    model, (*training, held_out) = Model(), shards()
    optimizer = torch.optim.AdamW(model.parameters(), LEARNING_RATE, betas=(0.9, 0.95))
    pace = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: min((step + 1) / 10, 1, 3 * (1 - step / steps)))
    job_name, curve, errors = uuid.uuid4().hex, [], []
    with ThreadPoolExecutor(len(SITES)) as pool:
        jobs = list(pool.map(lambda agent: braid.join(job_name, agent=agent, schedule="trees", **CODECS[name]), agents))
        for _ in range(steps):
            losses, gradients = zip(*(loss_and_gradient(model, lines) for lines in training))
            average, *others = pool.map(lambda job, gradient: job.all_reduce(gradient, "avg"), jobs, gradients)
            assert all(other.tobytes() == average.tobytes() for other in others), "sites differ"
            exact = np.mean(gradients, axis=0, dtype=np.float64)
            errors.append(np.linalg.norm(average - exact) / np.linalg.norm(exact))
            curve.append(round(mean(losses), 5))
            parts = torch.tensor(average).split([p.numel() for p in model.parameters()])
            for parameter, part in zip(model.parameters(), parts):
                parameter.grad = part.view_as(parameter)
            optimizer.step()
            pace.step()
        list(pool.map(braid.Job.close, jobs))
    run = {"codec": name, "seed": seed, "error": float(mean(errors)), "held_out": model(held_out).item(), "loss": curve}
    print(f"{name}, seed {seed}: loss {curve[-1]}, held out {run['held_out']:.4f}, gradients {run['error']:.2%} off", flush=True)
    return run


def panel(left, title, curves, end=None):
    """Draws (colour, values) on one pair of axes."""
    width, top, height = 380, 40, 240
    low, high = (pick(v for _, values in curves for v in values) for pick in (min, max))
    steps = len(curves[0][1])
    parts = [f'<text x="{left}" y="24" font-weight="bold">{title}</text>',
             f'<text x="{left + width}" y="{top + height + 16}" text-anchor="end">{end or f"step {steps}"}</text>']
    for share in (0, 0.25, 0.5, 0.75, 1):
        y = top + height * (1 - share)
        parts.append(f'<path d="M{left} {y}h{width}" stroke="#ddd"/>'
                     f'<text x="{left - 6}" y="{y + 4}" text-anchor="end">{low + share * (high - low):.3f}</text>')
    for colour, values in curves:
        points = " ".join(f"{left + width * i / (steps - 1):.0f},{top + height * (high - v) / (high - low):.1f}" for i, v in enumerate(values))
        parts.append(f'<polyline points="{points}" fill="none" stroke="{colour}"/>')
    return parts


def draw(runs):
    colour = dict(zip(CODECS, COLOURS))
    exact = {run["seed"]: np.array(run["loss"]) for run in runs if run["codec"] == "lossless"}
    parts = panel(60, "Training loss, each seed", [(colour[r["codec"]], r["loss"]) for r in runs])
    parts += panel(520, "Above lossless with the same seed", [(colour[r["codec"]], r["loss"] - exact[r["seed"]]) for r in runs])
    return chart(parts, colour)


def chart(parts, colour):
    parts += [f'<text x="{60 + 140 * i}" y="325" fill="{colour[name]}">&#9632; {name}</text>' for i, name in enumerate(colour)]
    head = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 920 340" font-family="sans-serif" font-size="13">'
    return "\n".join([head, '<rect width="920" height="340" fill="white"/>', *parts, "</svg>\n"])


@contextlib.contextmanager
def near_sites(sites):
    scenario = {
        "name": "near",
        "sites": [{"name": site, "relays": 1, "hosts": 1} for site in sites],
        "links": [{"from": a, "to": b, "rtt_ms": 2, "loss_pct": 0, "mbps": [[0, 200]]} for a in sites for b in sites if a != b],
        "job": {"bytes": 4096, "dtype": "f32", "rings": 1, "steps": 1, "compute_s": 0},
    }
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump(scenario, file)
        file.flush()
        with Lab("--agents", "--scenario", file.name, "--scale", 1) as lab:
            yield lab


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--cores", type=int, default=6)
    parser.add_argument("--out", type=Path, default=RESULTS)
    args = parser.parse_args()
    with near_sites(SITES) as lab, multiprocessing.get_context("spawn").Pool(args.cores) as pool:
        agents = [lab.env(site)["BRAID_AGENT"] for site in SITES]
        runs = pool.starmap(train, [(name, seed, args.steps, agents) for name in CODECS for seed in (1, 2, 3)], chunksize=1)
    (args.out / "loss-curves.json").write_text("[\n" + ",\n".join(map(json.dumps, runs)) + "\n]\n")
    (args.out / "loss-curves.svg").write_text(draw(runs))


if __name__ == "__main__":
    main()
