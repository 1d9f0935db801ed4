"""Measure the memory that Braid takes for a DDP gradient of G bytes on a GPU, what it adds to a fork, and a digest's time.

Exits non-zero if a rank pins more than 3 G, or takes more than 0.5 G of the GPU.
"""

import argparse
import json
import os
import subprocess
import sys
import time

import torch
import torch.distributed as dist

from braid.lab import Lab
from braid.torch._data import _staging
from braid.torch._models._guard import digest

LAYERS, GRADIENT_BYTES = 40, 1_000_000_000
MOST_PINNED, MOST_OF_GPU = 3, 0.5


def fork_seconds():
    began = time.monotonic()
    for _ in range(4):
        child = os.fork()
        if child == 0:
            os._exit(0)
        os.waitpid(child, 0)
    return time.monotonic() - began


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weights = torch.nn.ParameterList(torch.ones(GRADIENT_BYTES // 4 // LAYERS, device="cuda") for _ in range(LAYERS))

    def forward(self):
        return sum(weight.sum() for weight in self.weights)


def run_rank():
    dist.init_process_group("braid")
    network = Model()
    network().backward()  # the gradients are not Braid's memory
    forks = [fork_seconds()]
    model, taken = torch.nn.parallel.DistributedDataParallel(network), []
    for _ in range(3):
        loss = model()
        torch.cuda.empty_cache()
        torch.cuda.reset_peak_memory_stats()
        before = torch.cuda.memory_reserved()
        loss.backward()
        taken.append(torch.cuda.max_memory_reserved() - before)
    pinned = sum(unpin.peek()[0].nbytes for unpin in _staging.pins.values())
    began = time.monotonic()
    for weight in network.weights:
        digest(weight)
    digesting = time.monotonic() - began
    print(json.dumps({"digest": digesting, "pinned": pinned, "gpu": max(taken), "forks": [*forks, fork_seconds()]}))
    dist.destroy_process_group()


def measure(lab, ranks):
    layout = dict.fromkeys(lab.sites[:2], [0] * ranks)
    programs = lab.start_sites([sys.executable, __file__, "--rank"], layout, gpu=True, stdout=subprocess.PIPE)
    by_rank = [json.loads(program.communicate()[0].splitlines()[-1]) for program in programs]
    pinned, gpu = (max(figures[name] for figures in by_rank) / GRADIENT_BYTES for name in ("pinned", "gpu"))
    before, after = by_rank[0]["forks"]
    print(f"{ranks} at a site: pins {pinned:.2f} G, and takes {gpu:.2f} G of the GPU")
    print(f"  four forks take {after:.2f} s, and {before:.2f} s before; a digest takes {by_rank[0]['digest']:.3f} s", flush=True)
    return pinned <= MOST_PINNED and gpu <= MOST_OF_GPU


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rank", action="store_true", help=argparse.SUPPRESS)
    if parser.parse_args().rank:
        return run_rank()
    with Lab("--agents", "--unshaped", "--scenario", "one-link", "--relays", 2, "--hosts", 1) as lab:
        if not all([measure(lab, ranks) for ranks in (1, 2)]):
            raise SystemExit("over a limit")


if __name__ == "__main__":
    main()
