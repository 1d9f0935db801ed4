"""Train the language model of loss_curves.py on three sites, with DDP and with DiLoCo, and draw the held-out loss.

Each site is a process, behind real agents and relays. In one run a site is killed, and later launched again with nothing.
"""

import argparse
import functools
import hashlib
import json
import subprocess
import sys
import time
import uuid
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from loss_curves import COLOURS, LEARNING_RATE, RESULTS, Model, all_lines, chart, near_sites, panel
from torch.nn.parallel import DistributedDataParallel

import braid.torch
from braid.lab import Lab

SITES = list("abc")
RUNS = {"DDP": "", "DiLoCo": "lossless", "DiLoCo, int4": "int4", "DiLoCo, site lost": "lossless"}  # and each one's codec
BATCH, HELD_OUT = 16, 256  # lines
INNER_STEPS, FRAGMENTS, EVERY = 40, 4, 50


def train(name: str, iterations: int, seed: int) -> None:
    """One site's part, once it is told to begin."""
    torch.set_num_threads(1)
    torch.manual_seed(seed)
    module, lines = Model(), all_lines()
    optimizer = torch.optim.AdamW(module.parameters(), LEARNING_RATE, betas=(0.9, 0.95))
    pace = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: min((step + 1) / 10, 1, 3 * (1 - step / iterations)))
    sys.stdin.readline()
    dist.init_process_group("gloo" if RUNS[name] else "braid")
    if RUNS[name]:
        diloco = braid.torch.DiLoCo(
            module, min_sites=2, inner_steps=INNER_STEPS, fragments=FRAGMENTS, schedule=pace, options={"codec": RUNS[name]}
        )
        model, rank, numbers = module, diloco.rank, diloco.iterations(iterations)
    else:
        model, rank, numbers = DistributedDataParallel(module), dist.get_rank(), iter(range(iterations))

    @torch.no_grad()
    def report(iteration: int, **more: Any) -> None:
        loss = round(module(lines[:HELD_OUT]).item(), 4)
        print(json.dumps({"iteration": iteration, "loss": loss, "time": time.monotonic(), **more}), flush=True)

    has_begun = False
    for iteration in numbers:
        if iteration % EVERY == 0 or not has_begun:
            report(iteration)
        has_begun = True
        draw = torch.Generator().manual_seed(iteration * len(SITES) + rank)
        optimizer.zero_grad()
        model(lines[torch.randint(HELD_OUT, len(lines), [BATCH], generator=draw)]).backward()
        optimizer.step()
        pace.step()
    bits = b"".join(parameter.detach().numpy().tobytes() for parameter in module.parameters())
    report(iterations, weights=hashlib.sha256(bits).hexdigest()[:16])


def run(lab: Lab, name: str, iterations: int, seed: int) -> dict[str, Any]:
    """The first site's curve. The last is killed a quarter of the way, and launched again at a third."""
    command = [sys.executable, __file__, "--site-of", name, "--iterations", iterations, "--seeds", seed]
    env = {"BRAID_JOB": uuid.uuid4().hex, "BRAID_SITES": ",".join(f"{site}/0" for site in SITES)}
    loses = name.endswith("lost")
    start = functools.partial(lab.start_world, command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    sites: list[Any] = [start({site: [0]})[0] for site in SITES + SITES[-1:] * loses]
    for site in sites[: len(SITES)]:
        site.stdin.close()
    victim, records = sites.pop(-2) if loses else None, []
    for line in sites[0].stdout:
        records.append(json.loads(line))
        if victim and records[-1]["iteration"] >= iterations // 4:
            victim.kill()
        if victim and records[-1]["iteration"] >= iterations // 3:
            sites[-1].stdin.close()
    others = [[json.loads(line) for line in site.stdout] for site in sites[1:]]
    assert [site.wait() for site in sites] == [0] * len(SITES)
    assert {each[-1]["weights"] for each in others} == {records[-1]["weights"]}, "the sites differ"
    seconds = round(records[-1]["time"] - records[0]["time"], 1)
    result = {"run": name, "seed": seed, "seconds": seconds, "last_site_from": others[-1][0]["iteration"]}
    print(result, "held out", records[-1]["loss"], flush=True)
    return result | {"loss": [record["loss"] for record in records]}


def draw(runs: list[dict[str, Any]], iterations: int) -> str:
    colour, end = dict(zip(RUNS, COLOURS)), f"iteration {iterations}"
    parts = panel(60, "Held-out loss at one site, each seed", [(colour[r["run"]], r["loss"]) for r in runs], end)
    parts += panel(520, "Its last three quarters", [(colour[r["run"]], r["loss"][len(r["loss"]) // 4 :]) for r in runs], end)
    return chart(parts, colour)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--iterations", type=int, default=3000)
    parser.add_argument("--seeds", type=int, default=2)
    parser.add_argument("--out", type=Path, default=RESULTS)
    parser.add_argument("--site-of", choices=RUNS, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.site_of:
        return train(args.site_of, args.iterations, args.seeds)
    with near_sites(SITES) as lab:
        runs = [run(lab, name, args.iterations, seed) for seed in range(1, args.seeds + 1) for name in reversed(RUNS)]
    (args.out / "diloco-curves.json").write_text("[\n" + ",\n".join(map(json.dumps, runs)) + "\n]\n")
    (args.out / "diloco-curves.svg").write_text(draw(runs, args.iterations))


if __name__ == "__main__":
    main()
