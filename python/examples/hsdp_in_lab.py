"""Train a transformer with HSDP across the lab's six sites while relays are being killed, and plot the time.

Exits non-zero unless every rank ends with the same bits in its weights, and the
loss has followed that of one process with the same batches.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

import torch
from matplotlib.figure import Figure
from transformer import Transformer, batches, new_optimizer

from braid.lab import Lab

LOSS_TOLERANCE = 1e-4  # the two add in different orders
PARTS = {
    "forward": ("forward", "#4c78a8"),
    "backward": ("backward, while gradients travel", "#72b7b2"),
    "waiting": ("waiting for the sums and the commit", "#f2b84b"),
    "optimizer": ("optimizer", "#54a24b"),
}


def train_alone(iterations, ranks):
    torch.set_num_threads(2)
    model, losses = Transformer(), []
    optimizer = new_optimizer(model)
    for iteration in range(iterations):
        model.zero_grad()
        loss = model(batches(iteration, ranks).flatten(0, 1))
        loss.backward()
        optimizer.step()
        losses.append(loss.item())
    return losses


def plot(records, reference, kills, path):
    figure = Figure(figsize=(9, 5.5), layout="constrained")
    losses, times = figure.subplots(2, sharex=True, height_ratios=[1, 2])
    losses.plot(reference, color="0.6", label="one process")
    losses.plot([record["loss"] for record in records], "k.", label="HSDP across the sites")
    losses.set_ylabel("loss")
    losses.legend()
    tops = torch.zeros(len(records))
    for part, (label, colour) in PARTS.items():
        seconds = torch.tensor([record["seconds"][part] for record in records])
        times.bar(range(len(records)), seconds, bottom=tops, color=colour, label=label)
        tops = tops + seconds
    times.plot(kills, tops[kills] + 0.04 * tops.max(), "kx", label="a relay is killed")
    times.set(xlabel="iteration", ylabel="seconds, at the first rank", ylim=(0, 1.35 * tops.max()))
    times.legend(ncols=3, fontsize="small", loc="upper center")
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path, dpi=110)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--iterations", type=int, default=40)
    parser.add_argument("--ranks", type=int, default=2, help="at each site")
    parser.add_argument("--gpu", action="store_true", help="let the ranks share this machine's GPUs")
    parser.add_argument("--plot", type=Path, default=Path("out/example.png"))
    args = parser.parse_args()

    with Lab("--agents", "--scale", 100, "--relays", 2, "--hosts", 1) as lab:
        print(f"first in one process, on the batches of {len(lab.sites) * args.ranks} ranks", flush=True)
        reference = train_alone(args.iterations, len(lab.sites) * args.ranks)

        print(f"now with HSDP across {', '.join(lab.sites)}\niteration   HSDP's loss   one process's   seconds")
        options = [f"--iterations={args.iterations}", f"--shards={args.ranks}"]
        command = [sys.executable, Path(__file__).with_name("train_hsdp.py"), *options]
        ranks = lab.start_sites(command, dict.fromkeys(lab.sites, [0] * args.ranks), gpu=args.gpu, stdout=subprocess.PIPE)
        records, kills = [], []
        for i, line in zip(range(args.iterations), ranks[0].stdout):
            records.append(json.loads(line))
            seconds = records[i]["seconds"]
            notes = []
            if i % 4 == 2 and i + 1 < args.iterations:
                victim = f"relay/{lab.sites[i // 4 % len(lab.sites)]}/{i // 8 % 2}"
                lab.fault("kill", victim, "--for", "4s")
                kills.append(i + 1)
                notes.append(f"killing {victim}")
            columns = f"{i:9} {records[i]['loss']:13.6f} {reference[i]:15.6f} {sum(seconds.values()):9.2f}"
            print(f"{columns}   {'; '.join(notes)}".rstrip(), flush=True)
        outputs = [rank.stdout.read() for rank in ranks]
        if any(rank.wait() for rank in ranks):
            raise SystemExit("a rank failed")

    plot(records, reference, kills, args.plot)
    weights = {json.loads(output.splitlines()[-1])["weights"] for output in outputs}
    worst = torch.tensor([record["loss"] - loss for record, loss in zip(records, reference)]).abs().max()
    print(f"the loss is within {worst:.1e} of one process's; {args.plot} shows where the time went")
    if len(weights) > 1 or not worst <= LOSS_TOLERANCE:
        raise SystemExit(f"FAILED: {len(weights)} different sets of weights, and the loss may stray {LOSS_TOLERANCE}")
    print(f"all {len(ranks)} ranks hold the same weights: {weights.pop()}")


if __name__ == "__main__":
    main()
