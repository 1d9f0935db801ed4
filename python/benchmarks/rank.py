"""One rank of versus_go.py: rank.py tensor|ddp BYTES BUCKET_MIB START...

Prints when it entered and left each step. Every element of every result is checked.
"""

import json
import os
import sys
import time

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch

LAYERS = 120  # a few to a bucket


class Emit(torch.autograd.Function):
    """A layer whose backward pass costs nothing, and yields a gradient made earlier."""

    @staticmethod
    def forward(ctx, loss, weight, gradient):
        ctx.gradient = gradient
        return loss.clone()

    @staticmethod
    def backward(ctx, upstream):
        return upstream, ctx.gradient, None


class Model(torch.nn.Module):
    def __init__(self, gradient):
        super().__init__()
        self.gradients = gradient.chunk(LAYERS)
        self.weights = torch.nn.ParameterList(torch.nn.Parameter(torch.zeros_like(g)) for g in self.gradients)

    def forward(self, loss):
        for weight, gradient in zip(self.weights, self.gradients):
            loss = Emit.apply(loss, weight, gradient)
        return loss


class AsTensor:
    def __init__(self, sync, gradient, bucket_mib):
        self.sync, self.gradient = sync, gradient

    def prepare(self):
        pass

    def exchange(self):
        self.sync.all_reduce(self.gradient, "avg").wait()

    def results(self):
        return self.gradient.chunk(LAYERS)


class AsBuckets:
    def __init__(self, sync, gradient, bucket_mib):
        dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
        self.model = DistributedDataParallel(Model(gradient), bucket_cap_mb=bucket_mib, gradient_as_bucket_view=True)
        self.prepare()
        self.exchange()  # DDP lays out its buckets after one pass; with no hook yet, it stays local
        self.model.register_comm_hook(sync, braid.torch.ddp_hook)

    def prepare(self):
        self.model.zero_grad(set_to_none=False)
        self.loss = self.model(torch.zeros(()))

    def exchange(self):
        self.loss.backward()

    def results(self):
        return [weight.grad for weight in self.model.module.weights]


def main():
    mode, size, bucket_mib, *starts = sys.argv[1:]
    job = braid.join("versus-go")
    sites = len(job.sites)
    gradient, common = torch.zeros(int(size) // 4), torch.zeros(int(size) // 4)
    driver = {"tensor": AsTensor, "ddp": AsBuckets}[mode](braid.torch.Sync(job), gradient, float(bucket_mib))
    torch.manual_seed(int(os.environ["BRAID_HOST"]))
    spans = []
    for start in starts:
        # Site s has common + 2s, so the average is a whole number, and exact.
        torch.add(common.random_(1, 1000), 2 * job.rank, out=gradient)
        driver.prepare()
        time.sleep(max(0, float(start) - time.time()))
        entered = time.time()
        driver.exchange()
        spans.append((entered, time.time()))
        time.sleep(0.3)  # leave the cores to ranks that are still finishing
        if not all(torch.equal(got, want + (sites - 1)) for got, want in zip(driver.results(), common.chunk(LAYERS))):
            raise SystemExit("wrong result")
    print(json.dumps(spans))


if __name__ == "__main__":
    main()
