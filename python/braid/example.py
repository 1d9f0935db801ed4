"""A small training job across sites: to try a new cluster with, and to copy from.

Launch it at every site:

    braid agent --config NODEFILE -- torchrun --standalone -m braid.example

Every rank trains on data of its own, and all end with the same weights.
"""

import argparse
import hashlib
import time

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

import braid.torch

FEATURES, BATCH = 32, 64


def new_model(**options):
    network = torch.nn.Sequential(torch.nn.Linear(FEATURES, 256), torch.nn.Tanh(), torch.nn.Linear(256, 1))
    model = DistributedDataParallel(network, **options)
    return model, torch.optim.SGD(model.parameters(), lr=0.02, momentum=0.5)


def loss_of(model, iteration, rank):
    inputs = torch.randn(BATCH, FEATURES, generator=torch.Generator().manual_seed(10_000 * iteration + rank))
    return (model(inputs) - inputs[:, :4].sum(1, keepdim=True).sin()).square().mean()


def train(args):
    dist.init_process_group("braid")  # the ranks of all the sites
    model, optimizer = new_model()
    for iteration in range(args.steps):
        optimizer.zero_grad()
        loss = loss_of(model, iteration, dist.get_rank())
        loss.backward()
        optimizer.step()
        report(iteration, loss, model, f"{dist.get_world_size()} ranks")
        time.sleep(args.pause)
    return model


def train_elastic(args):
    """The same, but sites may be lost and come back."""
    dist.init_process_group("gloo")  # this site's ranks only
    model, optimizer = new_model(find_unused_parameters=True)
    elastic = braid.torch.Elastic(args.min_sites, model=model, optimizer=optimizer)
    for attempt in elastic.attempts(args.steps):
        optimizer.zero_grad()
        with attempt:
            loss = loss_of(model, attempt.iteration, elastic.rank)
            loss.backward()
        if attempt.committed:
            optimizer.step()
            report(attempt.iteration, loss, model, " ".join(attempt.members))
        time.sleep(args.pause)
    return model


def hash_of(model):
    return hashlib.sha256(b"".join(p.detach().numpy().tobytes() for p in model.parameters())).hexdigest()[:16]


def report(iteration, loss, model, who):
    if dist.get_node_local_rank(0) == 0:
        print(f"step {iteration + 1}: loss {loss.item():.3f}, weights {hash_of(model)}, with {who}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--min-sites", type=int, default=0, help="go on without lost sites while so many remain")
    parser.add_argument("--pause", type=float, default=0, help="seconds between steps, in place of a real model's work")
    args = parser.parse_args()
    model = train_elastic(args) if args.min_sites else train(args)
    print(f"rank {dist.get_rank()} ends with weights {hash_of(model)}", flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
