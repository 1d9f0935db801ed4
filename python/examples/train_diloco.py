"""Streaming DiLoCo, with the sync hidden behind compute: in_lab.py train_diloco.py

Each rank trains a model of its own. Every few iterations one fragment of it is averaged across the sites.
The commit is asked for at once but awaited some iterations later, when it is long over.
"""

import argparse
import json
import time

import torch
import torch.distributed as dist
from transformer import Transformer, batches, digest, new_optimizer

import braid.torch

MIX = 0.5  # how far a fragment moves to the sites' common copy; the rest keeps what it has learnt meanwhile


class Fragment:
    """Some of the model's parameters, and the copy of them that every site has in common."""

    def __init__(self, parameters):
        self.local = list(parameters)
        self.common = [parameter.detach().clone() for parameter in self.local]
        self.optimizer = torch.optim.SGD(self.common, lr=0.7, momentum=0.5, nesterov=True)
        self.commit = None

    @torch.no_grad()
    def send(self):
        for common, local in zip(self.common, self.local):
            common.grad = common - local
        self._start()

    def _start(self):
        braid.torch.begin()
        for common in self.common:
            dist.all_reduce(common.grad, dist.ReduceOp.AVG, async_op=True)
        self.commit = braid.torch.commit(async_op=True)

    @torch.no_grad()
    def apply(self):
        while not self._has_committed():
            self._start()  # an abort has put the differences back
        self.optimizer.step()
        for common, local in zip(self.common, self.local):
            local.lerp_(common, MIX)

    def _has_committed(self):
        try:
            return self.commit.wait()
        except braid.AbortedError:
            return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--syncs", type=int, default=10)
    parser.add_argument("--delay", type=int, default=30, help="iterations between a fragment's sync and its use")
    args = parser.parse_args()

    dist.init_process_group("braid")
    rank, world, sync = dist.get_rank(), dist.get_world_size(), dist.group.WORLD.sync
    model = Transformer()
    optimizer = new_optimizer(model)
    ends = [*model.tokens.parameters(), *model.positions.parameters(), *model.head.parameters()]
    fragments = [Fragment(parameters) for parameters in (ends, *(block.parameters() for block in model.blocks))]

    for turn in range(args.syncs):
        fragment, began, waited = fragments[turn % len(fragments)], time.monotonic(), sync.waited
        fragment.send()
        for iteration in range(turn * args.delay, (turn + 1) * args.delay):
            model.zero_grad()
            loss = model(batches(iteration, world)[rank])
            loss.backward()
            optimizer.step()
        fragment.apply()
        times = {"seconds": round(time.monotonic() - began, 3), "waiting": round(sync.waited - waited, 3)}
        print(json.dumps({"loss": loss.item(), **times}), flush=True)
    print(json.dumps({"weights": digest(tensor for fragment in fragments for tensor in fragment.common)}))
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
