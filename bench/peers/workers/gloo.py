"""One site's side of a Gloo all-reduce. measure.go describes the conversation.

    gloo.py CONTROL ring|alltoall FLOATS CONNECTIONS RANK SITES

A Gloo group has one connection for each pair of ranks, so the gradient is cut
into one part for each of CONNECTIONS groups, and all parts run at once.
"""
import concurrent.futures
import itertools
import socket
import sys

import numpy as np
import torch
import torch.distributed as dist

# Gradients repeat with this period: a prime, so that no misplaced part can match.
PERIOD = 1_000_003


def pattern(step, rank):
    """Nonzero integers, small enough that every partial sum is exact."""
    return np.random.default_rng([step, rank]).integers(1, 1 << 16, PERIOD).astype(np.float32)


def periods(gradient):
    return (gradient[at:at + PERIOD] for at in range(0, len(gradient), PERIOD))


def ring(group, part, _scratch):
    dist.all_reduce(part, group=group)


def alltoall(group, part, scratch):
    """Each site gathers one slice from all, sums it, and sends the sum to all."""
    dist.all_to_all_single(scratch, part, group=group)
    slices = scratch.view(group.size(), -1)
    slices[:] = slices.sum(0)
    dist.all_to_all_single(part, scratch, group=group)


def main():
    path, form = sys.argv[1:3]
    floats, connections, rank, sites = map(int, sys.argv[3:])
    reduce = {"ring": ring, "alltoall": alltoall}[form]
    dist.init_process_group("gloo", init_method=f"file://{path}.store", rank=rank, world_size=sites)
    groups = [dist.new_group() for _ in range(connections)]
    gradient = np.zeros(floats - floats % (connections * sites), np.float32)
    parts = torch.from_numpy(gradient).chunk(connections)
    scratch = [torch.zeros_like(part) if reduce is alltoall else None for part in parts]

    control = socket.socket(socket.AF_UNIX)
    control.connect(path)
    commands = control.makefile()

    def report(word):
        control.sendall(word.encode() + b"\n")
        return commands.readline()

    with concurrent.futures.ThreadPoolExecutor(connections) as pool:
        for step in itertools.count():
            own = pattern(step, rank)
            for period in periods(gradient):
                period[:] = own[:len(period)]
            if not report("ready"):
                return
            list(pool.map(reduce, groups, parts, scratch))
            report("done")
            want = sum(pattern(step, r) for r in range(sites))
            right = all(np.array_equal(period, want[:len(period)]) for period in periods(gradient))
            control.sendall(b"right\n" if right else b"wrong\n")


if __name__ == "__main__":
    try:
        main()
    except ConnectionError:
        pass  # the driver has seen enough steps
