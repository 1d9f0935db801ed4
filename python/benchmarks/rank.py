"""One rank of versus_go.py: a model whose gradients cost nothing to compute, under real DDP or FSDP2.

Prints when it entered and left each backward pass, and how long each whole iteration took.
Every element of every result is checked.
"""

import argparse
import json
import os
import time
from datetime import timedelta

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import braid.torch

LAYERS = 32
RELATIVE_ERROR, ABSOLUTE_ERROR = 1e-5, 1e-30
FORWARD_SHARE = 1 / 3  # of an iteration's compute, as in a transformer


class Emit(torch.autograd.Function):
    """Yields a gradient made earlier. The sleep stands for a GPU's work, which leaves the CPU free."""

    @staticmethod
    def forward(ctx, loss, weight, gradient, seconds):
        time.sleep(FORWARD_SHARE * seconds)
        ctx.gradient, ctx.seconds = gradient, seconds
        return loss.clone()

    @staticmethod
    def backward(ctx, upstream):
        time.sleep((1 - FORWARD_SHARE) * ctx.seconds)
        return upstream, ctx.gradient, None, None


class Layer(torch.nn.Module):
    def __init__(self, gradient):
        super().__init__()
        self.gradient = gradient
        self.weight = torch.nn.Parameter(torch.zeros_like(gradient))

    def forward(self, loss, seconds):
        return Emit.apply(loss, self.weight, self.gradient, seconds)


class Model(torch.nn.Module):
    def __init__(self, gradients):
        super().__init__()
        self.layers = torch.nn.ModuleList(map(Layer, gradients))

    def forward(self, seconds):
        loss = torch.zeros((), requires_grad=True)
        for layer in self.layers:
            loss = layer(loss, seconds / LAYERS)
        return loss


def wrapped(model, args):
    if args.mode == "ddp":
        return DistributedDataParallel(model, bucket_cap_mb=args.bucket_mib, gradient_as_bucket_view=True, init_sync=False)
    mesh = init_device_mesh("cpu", (args.world // args.shards, args.shards), mesh_dim_names=("sites", "shards"))
    for layer in model.layers:
        fully_shard(layer, mesh=mesh, reshard_after_forward=False)
    fully_shard(model, mesh=mesh)
    if args.backend == "braid":
        braid.torch.hsdp(model)
    return model


class Trainer:
    """Draws new gradients for each iteration, as hard to compress as real ones, whose mean it can know."""

    def __init__(self, args):
        self.args = args
        self.gradients = torch.zeros(LAYERS, args.bytes // 4 // LAYERS // args.shards * args.shards)
        self.row, self.want, self.error = torch.zeros(3, self.gradients.shape[1])
        self.sizes = torch.zeros(LAYERS, 1)
        self.model = wrapped(Model(self.gradients), args)
        self.draw = torch.Generator().manual_seed(0)

    def prepare(self):
        # Layers share their draws, which no codec can see: it works on one slice at a time.
        self.row.normal_(generator=self.draw).mul_(self.want.normal_(-8, 0.8, generator=self.draw).exp_())
        self.sizes.uniform_(1, 2, generator=self.draw)
        torch.mul(self.row, self.sizes * (self.args.rank + 1) / ((self.args.world + 1) / 2), out=self.gradients)
        self.model.zero_grad(set_to_none=self.args.mode == "hsdp")

    def check(self):
        """It works in place, because allclose() takes so long that the next pass would begin late."""
        for parameter, size in zip(self.model.parameters(), self.sizes, strict=True):
            got, row = parameter.grad, self.row
            if self.args.mode == "hsdp":
                got, row = got.to_local(), row.chunk(self.args.shards)[self.args.rank % self.args.shards]
            want = torch.mul(row, size, out=self.want[: len(row)])
            error = torch.sub(got, want, out=self.error[: len(row)]).abs_()
            if not error.sub_(want.abs_(), alpha=RELATIVE_ERROR).max() <= ABSOLUTE_ERROR:
                raise SystemExit("wrong result")

    def backward_at(self, start):
        self.prepare()
        loss = self.model(0)
        time.sleep(max(0, start - time.time()))
        entered = time.time()
        loss.backward()
        left = time.time()
        time.sleep(0.3)  # leave the cores to ranks that are still finishing
        self.check()
        return entered, left

    def iteration(self):
        self.prepare()
        dist.barrier()
        began = time.time()
        self.model(self.args.compute).backward()
        ended = time.time()
        self.check()
        return began, ended


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["ddp", "hsdp"])
    parser.add_argument("backend")
    parser.add_argument("store")
    for name in ("shards", "bytes", "iterations"):
        parser.add_argument(name, type=int)
    parser.add_argument("bucket_mib", type=float)
    parser.add_argument("compute", type=float)
    parser.add_argument("starts", type=float, nargs="*")
    args = parser.parse_args()
    args.rank, args.world = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])

    dist.init_process_group(args.backend, f"file://{args.store}", timedelta(minutes=10), args.world, args.rank)
    trainer = Trainer(args)
    trainer.backward_at(0)  # DDP lays out its buckets after one pass
    passes = [trainer.backward_at(start) for start in args.starts]
    print(json.dumps({"passes": passes, "iterations": [trainer.iteration() for _ in range(args.iterations)]}))
    dist.barrier()
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
