"""A small training job across sites: to try a new cluster with, and to copy from.

Start it at every site, each as a PyTorch world of its own:

    braid agent --config NODEFILE -- torchrun --standalone -m braid.example

Every rank trains on data of its own, and all end with the same weights.
"""

import argparse
import hashlib
import os
import time
import zlib

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch

FEATURES, BATCH = 32, 64


def join(args):
    hosts = None
    if args.sites:
        places = [None] * dist.get_world_size()
        dist.all_gather_object(places, braid.locate())
        hosts = {site: {host for _, host in places} for site in args.sites.split(",")}
    local_rank, local_size = int(os.environ["LOCAL_RANK"]), int(os.environ["LOCAL_WORLD_SIZE"])
    report(f"waiting for the other sites to join {args.job}")
    job = braid.join(args.job, local_rank=local_rank, local_size=local_size, hosts=hosts, min_sites=args.min_sites)
    return braid.torch.Sync(job, dist.group.WORLD)


def loss_of(model, site, iteration):
    draw = torch.Generator().manual_seed(zlib.crc32(f"{site} {dist.get_rank()} {iteration}".encode()))
    inputs = torch.randn(BATCH, FEATURES, generator=draw)
    return (model(inputs) - inputs[:, :4].sum(1, keepdim=True).sin()).square().mean()


def train(sync, model, optimizer, args):
    iteration = 0
    while iteration < args.steps:
        optimizer.zero_grad()
        loss = loss_of(model, sync.job.site, iteration)
        if try_backward(sync, loss):
            optimizer.step()
            report_step(iteration, loss, model, sync.job.sites)
            iteration += 1
        time.sleep(args.pause)


def try_backward(sync, loss):
    """Average the gradients, and return whether that committed. Every rank of every site gets the same answer."""
    try:
        loss.backward()
    except braid.AbortedError as error:
        report(f"trying again, because of {error.site}")
        return False
    except braid.InDoubtError:
        return sync.resolve()  # which waits for the network to heal
    return True


def train_elastic(sync, model, optimizer, args):
    """The same, but sites may be lost and come back."""
    for attempt in braid.torch.Elastic(sync, model=model, optimizer=optimizer).attempts(args.steps):
        optimizer.zero_grad()
        with attempt:
            loss = loss_of(model, sync.job.site, attempt.iteration)
            loss.backward()
        if attempt.committed:
            optimizer.step()
            report_step(attempt.iteration, loss, model, attempt.members)
        time.sleep(args.pause)


def hash_of(model):
    return hashlib.sha256(b"".join(p.detach().numpy().tobytes() for p in model.parameters())).hexdigest()[:16]


def report_step(iteration, loss, model, sites):
    report(f"step {iteration + 1}: loss {loss.item():.3f}, weights {hash_of(model)}, with {' '.join(sites)}")


def report(line):
    if dist.get_rank() == 0:
        print(line, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--job", default="example", help="the run's name, the same at every site")
    parser.add_argument("--sites", help="with commas; each uses the same host numbers (default: every host of the cluster)")
    parser.add_argument("--steps", type=int, default=30)
    parser.add_argument("--min-sites", type=int, default=0, help="go on without lost sites while so many remain")
    parser.add_argument("--pause", type=float, default=0, help="seconds between steps, in place of a real model's work")
    args = parser.parse_args()

    dist.init_process_group("gloo")  # this site's ranks only
    sync = join(args)
    torch.manual_seed(0)  # the same start at every site
    network = torch.nn.Sequential(torch.nn.Linear(FEATURES, 256), torch.nn.Tanh(), torch.nn.Linear(256, 1))
    model = DistributedDataParallel(network, find_unused_parameters=sync.job.elastic)
    model.register_comm_hook(sync, braid.torch.ddp_hook)
    loop = train_elastic if sync.job.elastic else train
    loop(sync, model, torch.optim.SGD(model.parameters(), lr=0.02, momentum=0.5), args)

    print(f"{sync.job.site} rank {dist.get_rank()} ends with weights {hash_of(model)}", flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
