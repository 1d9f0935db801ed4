"""Train a digit reader across the lab's six sites while relays are being killed.

Exits non-zero unless every rank ends with the same bits in its weights, and the
loss has followed the same run on Gloo.
"""

import argparse
import json
import os
import socket
import subprocess
import sys
from pathlib import Path

from braid.lab import Lab

TRAIN = [sys.executable, str(Path(__file__).with_name("train_digits.py"))]
LOSS_TOLERANCE = 1e-4  # the two add in different orders


def rank_env(rank, world, port):
    return {
        "RANK": str(rank),
        "WORLD_SIZE": str(world),
        "MASTER_ADDR": "127.0.0.1",
        "MASTER_PORT": str(port),
        "GLOO_SOCKET_IFNAME": "lo",
        "OMP_NUM_THREADS": "1",
    }


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def records_of(rank):
    records = [json.loads(line) for line in rank.stdout]
    if rank.wait() != 0:
        raise SystemExit("a rank failed")
    return records


def train_on_gloo(world, steps):
    port = free_port()
    ranks = [
        subprocess.Popen(
            [*TRAIN, "--backend=gloo", f"--steps={steps}"],
            env={**os.environ, **rank_env(rank, world, port)},
            stdout=subprocess.PIPE if rank == 0 else subprocess.DEVNULL,
        )
        for rank in range(world)
    ]
    records = records_of(ranks[0])
    for rank in ranks:
        rank.wait()
    return [record["loss"] for record in records[:-1]]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--ranks", type=int, default=2, help="at each site")
    args = parser.parse_args()

    with Lab("--agents", "--scale", 100, "--relays", 2, "--hosts", 1) as lab:
        world = len(lab.sites) * args.ranks
        print(f"first on Gloo, with {world} ranks on this machine", flush=True)
        reference = train_on_gloo(world, args.steps)

        print(f"now on Braid, across {', '.join(lab.sites)}\nstep   braid loss    gloo loss")
        command = [*TRAIN, f"--steps={args.steps}"]
        ranks = lab.start_sites(command, dict.fromkeys(lab.sites, [0] * args.ranks), stdout=subprocess.PIPE)
        worst = 0.0
        for step, line in zip(range(args.steps), ranks[0].stdout):
            record, notes = json.loads(line), []
            worst = max(worst, abs(record["loss"] - reference[step]))
            if step % 4 == 2:
                victim = f"relay/{lab.sites[step // 4 % len(lab.sites)]}/{step // 8 % 2}"
                lab.fault("kill", victim, "--for", "4s")
                notes.append(f"killing {victim}")
            print(f"{step:4} {record['loss']:12.6f} {reference[step]:12.6f}   {'; '.join(notes)}".rstrip(), flush=True)
        endings = [records_of(rank)[-1] for rank in ranks]

    weights = {ending["weights"] for ending in endings}
    print(f"test accuracy {endings[0]['accuracy']:.1%}; loss within {worst:.1e} of Gloo's")
    if len(weights) > 1 or not worst <= LOSS_TOLERANCE:
        raise SystemExit(f"FAILED: {len(weights)} different sets of weights, and the loss may stray {LOSS_TOLERANCE}")
    print(f"all {world} ranks hold the same weights: {weights.pop()[:16]}")


if __name__ == "__main__":
    main()
