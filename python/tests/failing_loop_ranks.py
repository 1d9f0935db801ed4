"""What each rank of test_failing_loops.py runs: failing_loop_ranks.py FIRST_SEED COUNT STORE RANK WORLD.

The loops are those of loops.py, with more calls in and between their passes. Any vote may be in doubt, which is only a delay.
In one more iteration any call or vote may fail. Every rank must then lose the job, with its weights as they were.
"""

import collections
import contextlib
import hashlib
import os
import random
import sys

import pytest
import torch
import torch.distributed as dist
from faults import abort, abort_at_call, at_vote, doubt, new_iteration, new_world
from launch import init_at_site
from loops import Loop
from torch.distributed.device_mesh import init_device_mesh
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint

import braid
import braid.torch
from braid.torch._models._guard import digest

FIRST, COUNT, STORE, RANK, WORLD = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3], int(sys.argv[4]), int(sys.argv[5])
PER_SITE = WORLD // 3
SITE = RANK // PER_SITE
DEVICE = os.environ.get("PROGRAM_DEVICE", "cpu")

seen = collections.Counter()


def a_call(label):
    """Its sum shows whether every rank is at the same place."""
    total = torch.tensor([float(label)], device=DEVICE)
    dist.all_reduce(total)
    return total.item() == WORLD * label


class FailingLoop(Loop):
    def __init__(self, seed):
        super().__init__(seed, elastic=False)
        draw = self.draw = random.Random(f"failing {seed}")
        self.in_forward, self.in_backward, self.logs, self.validates, self.explicit = (draw.random() < 0.4 for _ in range(5))
        plain = not self.sharded and not self.skips
        self.reentrant = plain and draw.random() < 0.4
        self.static = plain and not self.reentrant and not self.hold_back and draw.random() < 0.5

    def prepare(self, mesh):
        network = self.new_model(SITE).to(DEVICE)
        network.norm.register_forward_hook(self._add_calls)
        if self.reentrant:
            head = network.head.forward
            network.head.forward = lambda x: checkpoint(head, x, use_reentrant=True) if x.requires_grad else head(x)
        model = DistributedDataParallel(network, bucket_cap_mb=0.0005, static_graph=True) if self.static else self.wrap(network, mesh)
        if self.sharded:
            braid.torch.hsdp(model)
        return model

    def _add_calls(self, module, inputs, output):
        if self.in_forward:
            a_call(1)
        if self.in_backward and output.requires_grad:
            output.register_hook(lambda gradient: dist.all_reduce(torch.ones(1, device=DEVICE)))

    def failure(self):
        """One, at a drawn rank and place, though there may be no such place."""
        here = self.draw.randrange(WORLD) == RANK
        if self.draw.random() < 0.7:
            return abort_at_call(self.draw.randint(1, self.draw.choice([3, 6 * self.passes])), here)
        return at_vote(self.draw.randint(1, 2 * self.passes), abort, here)

    def in_doubt(self, work):
        new_iteration()
        with at_vote(self.draw.randint(1, 2 * self.passes), doubt, self.draw.randrange(WORLD) == RANK):
            work()

    def iterate(self, model, optimizer, iteration):
        def before_last():
            assert not self.logs or a_call(iteration)
            if self.explicit:
                braid.torch.begin()

        self.gradients(model, optimizer, iteration, RANK, SITE, before_last)
        if self.explicit:
            assert a_call(iteration)
            braid.torch.commit()

    def after_update(self, iteration):
        pass

    def validate(self, model, iteration):
        model.eval()
        with torch.set_grad_enabled(self.seed % 2 == 0 and not self.sharded and not self.static), contextlib.ExitStack() as stack:
            stack.callback(model.train)
            if self.sharded:
                stack.callback(model.reshard)
            else:
                stack.enter_context(model.no_sync())
            self.loss(model, iteration, 0, RANK, SITE)
            assert a_call(iteration)


class QueueingLoop(FailingLoop):
    """After each update it queues calls, which share steps. Each rank waits for them in an order of its own."""

    def after_update(self, iteration):
        self.in_doubt(lambda: self._queue_metrics(iteration))

    def _queue_metrics(self, iteration):
        sums, copies = torch.arange(5.0) + iteration, torch.arange(3.0) + RANK
        works = [dist.broadcast(copy, 0, async_op=True) for copy in copies.split(1)]
        works += [dist.all_reduce(total, async_op=True) for total in sums.split(1)]
        for work in random.Random(f"{self.seed} {iteration} {RANK}").sample(works, len(works)):
            work.wait()
        assert sums.equal(WORLD * (torch.arange(5.0) + iteration)) and copies.equal(torch.arange(3.0))


def train(loop, mesh):
    model = loop.prepare(mesh)
    optimizer = loop.new_optimizer(model)
    for iteration in range(loop.iterations):
        loop.in_doubt(lambda: loop.iterate(model, optimizer, iteration))
        optimizer.step()
        loop.after_update(iteration)
        if loop.validates:
            loop.in_doubt(lambda: loop.validate(model, iteration))
    parameters = optimizer.param_groups[0]["params"]
    weights = [(p.full_tensor() if loop.sharded else p).detach().cpu().contiguous().clone() for p in parameters]
    if loop.seed % 2:
        before = [digest(parameter) for parameter in parameters]
        # A neighbour that has left may be heard of first, in FSDP2's own calls.
        with pytest.raises(RuntimeError if loop.sharded and PER_SITE > 1 else braid.JobLostError), loop.failure():
            loop.iterate(model, optimizer, loop.iterations)
            while True:
                dist.barrier()
        assert before == [digest(parameter) for parameter in parameters]
        seen["lost"] += 1
        new_world(STORE)
    return weights


def main():
    if DEVICE == "cuda":
        torch.cuda.set_device(0)
    init_at_site(STORE)
    seeds = range(FIRST, FIRST + COUNT)
    for kind, seed in [*((FailingLoop, seed) for seed in seeds), *((QueueingLoop, seed) for seed in seeds if seed % 4 == 0)]:
        loop = kind(seed)
        try:
            weights = train(loop, init_device_mesh(DEVICE, (3, PER_SITE), mesh_dim_names=("sites", "shards")))
            alone = loop.alone([[(rank, rank // PER_SITE) for rank in range(WORLD)]] * loop.iterations)
            torch.testing.assert_close(weights, [p.detach() for p in alone.parameters()], atol=2e-4, rtol=2e-4)
        except BaseException:
            print(f"rank {RANK} of {WORLD}: {vars(loop)}", file=sys.stderr)
            raise
        with open(f"{STORE}.{RANK}", "a") as hashes:
            print(seed, hashlib.sha256(b"".join(weight.numpy().tobytes() for weight in weights)).hexdigest(), file=hashes)
    print(f"rank {RANK} of {WORLD}: {COUNT} failing loops from seed {FIRST} agree with one process; {dict(seen)}")
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
