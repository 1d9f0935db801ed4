"""Drawn training loops, and what one process makes of the same batches."""

import contextlib
import random
from dataclasses import dataclass

import torch
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

OPTIONAL_LAYERS = 2


class Model(nn.Module):
    def __init__(self, loop):
        super().__init__()
        self.image = nn.Conv2d(2, 3, 2)
        self.norm = nn.BatchNorm1d(12) if loop.buffers else nn.LayerNorm(12)
        self.optional = nn.ModuleList(nn.Linear(12, 12) for _ in range(OPTIONAL_LAYERS))
        self.head = nn.Linear(12, 1)
        self.register_buffer("mask", torch.tensor([True, False, True]))
        self.register_buffer("constant", torch.tensor([0.1, -torch.inf], dtype=torch.float16))

    def forward(self, images, used):
        x = self.norm(self.image(images).flatten(1))
        for layer, is_used in zip(self.optional, used):
            x = layer(x).tanh() if is_used else x
        return (self.head(x) - images.mean((1, 2, 3))[:, None]).square().mean()


@dataclass
class Loop:
    """Every rank draws the same from a seed."""

    seed: int
    elastic: bool

    def __post_init__(self):
        draw = random.Random(self.seed)

        def chance(p):
            return draw.random() < p

        self.sharded = chance(0.4)
        self.iterations, self.passes = draw.randint(2, 5), draw.choice([1, 1, 2, 3])
        self.buffers, self.like_cuda, self.barrier_first = chance(0.5), chance(0.5), chance(0.5)
        self.skips = chance(0.6) and not self.sharded  # FSDP2 needs every rank to use the same layers
        self.skips_by_site = chance(0.5)
        self.channels_last = chance(0.5) and not self.sharded
        self.bucket_views, self.zero_after_forward = chance(0.5), chance(0.3)
        self.set_to_none = chance(0.6) or (self.elastic and self.skips)
        holds = ["set_requires_gradient_sync", "set_requires_all_reduce"] if self.sharded else ["no_sync"]
        self.hold_back = draw.choice(holds if self.elastic else [*holds, None])
        self.same_start = chance(0.5) or (self.sharded and not self.elastic)
        self.abort_at = draw.randrange(self.iterations) if chance(0.5) else None
        self.leave_at = draw.randrange(1, self.iterations) if self.elastic and chance(0.3) else None
        self.victim = draw.randrange(3)  # the site that aborts or leaves

    def new_model(self, site):
        torch.manual_seed(self.seed + (0 if self.same_start else site))
        model = Model(self)
        return model.to(memory_format=torch.channels_last) if self.channels_last else model

    def wrap(self, model, mesh):
        if self.sharded:
            for layer in model.optional:
                fully_shard(layer, mesh=mesh)
            return fully_shard(model, mesh=mesh)
        options = {"find_unused_parameters": self.skips or self.elastic, "gradient_as_bucket_view": self.bucket_views}
        return DistributedDataParallel(model, bucket_cap_mb=0.0005, **options)

    def new_optimizer(self, model):
        """Its decay and momentum tell a gradient of zero from none."""
        return torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.5, weight_decay=0.1)

    def loss(self, model, iteration, number, rank, site):
        draw = random.Random(f"{self.seed} {iteration} {number} {site if self.skips_by_site else rank}")
        used = [not self.skips or draw.random() < 0.25 for _ in range(OPTIONAL_LAYERS)]
        values = torch.Generator().manual_seed(((self.seed * 1000 + iteration) * 3 + number) * 100 + rank)
        return model(torch.randn(6, 2, 3, 3, generator=values).to(next(model.parameters()).device), used)

    def gradients(self, model, optimizer, iteration, rank, site, before_last=lambda: None):
        """One rank's passes of an iteration."""
        if not self.zero_after_forward:
            optimizer.zero_grad(self.set_to_none)
        for number in range(self.passes):
            last = number == self.passes - 1
            if self.sharded and self.hold_back:
                getattr(model, self.hold_back)(last)
            with model.no_sync() if self.hold_back == "no_sync" and not last else contextlib.nullcontext():
                loss = self.loss(model, iteration, number, rank, site)
                if self.zero_after_forward and number == 0:
                    optimizer.zero_grad(self.set_to_none)
                if last:
                    before_last()
                loss.backward()

    def alone(self, members):
        """The state after one process has trained on the batches of each iteration's ranks, given as (rank, site)."""
        model = self.new_model(0)
        optimizer = self.new_optimizer(model)
        for iteration, ranks in enumerate(members):
            optimizer.zero_grad(self.set_to_none)
            for place in ranks:
                for number in range(self.passes):
                    (self.loss(model, iteration, number, *place) / len(ranks)).backward()
                if place == ranks[0]:
                    first_ranks_buffers = [buffer.clone() for buffer in model.buffers()]
            for buffer, value in zip(model.buffers(), first_ranks_buffers):
                buffer.copy_(value)
            optimizer.step()
        return model
