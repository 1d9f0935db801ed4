"""Run a training script across the lab's six sites, as each site's torchrun would: in_lab.py [--ranks N] SCRIPT [ARGUMENTS]

It shows the first rank's output, and every rank's errors.
"""

import argparse
import subprocess
import sys
import time

from braid.lab import Lab

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--ranks", type=int, default=1, help="at each site")
parser.add_argument("--scale", type=float, default=100, help="by how much the links are slowed")
parser.add_argument("--gpu", action="store_true", help="let the ranks share this machine's GPUs")
parser.add_argument("--one-launch", action="store_true", help="give all the sites one store, as torchft's example needs")
parser.add_argument("script", nargs=argparse.REMAINDER)
args = parser.parse_args()

with Lab("--agents", "--scale", args.scale, "--relays", 2, "--hosts", 1) as lab:
    layout = dict.fromkeys(lab.sites, [0] * args.ranks)
    start = lab.start_world if args.one_launch else lab.start_sites
    ranks = start([sys.executable, *args.script], layout, gpu=args.gpu, others={"stdout": subprocess.DEVNULL})
    while any(rank.poll() is None for rank in ranks) and not any(rank.poll() for rank in ranks):
        time.sleep(0.1)
    if any(rank.poll() for rank in ranks):
        raise SystemExit("a rank failed")
