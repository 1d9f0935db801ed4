"""What each rank of test_interrupted_loops.py runs: interrupted_loop_ranks.py FIRST_SEED COUNT STORE RANK WORLD.

The loops are those of failing_loop_ranks.py, with signals, subgroups and handlers that may break the reference's rules.
Every sum that commits and every model that is finished must be right. A loop that keeps the rules must finish.
"""

import collections
import contextlib
import functools
import random
import sys
import warnings

import torch
import torch.distributed as dist
from failing_loop_ranks import COUNT, FIRST, PER_SITE, RANK, SITE, STORE, WORLD, FailingLoop
from faults import abort, abort_at_call, at_vote, doubt, forget_iterations
from launch import init_at_site
from signals import Signalled, signal_at_line
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import distribute_tensor
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch

MEMBERS = {
    "second": range(WORLD),
    "two sites": range(2 * PER_SITE),
    "two ranks": [WORLD // 2, WORLD - 1],
}
PARTS = {"two sites", "two ranks"}
MOST_TRIES = 12


class World:
    """It serves one loop after another, until one loses it."""

    def __init__(self):
        if dist.is_initialized():
            dist.destroy_process_group()
        init_at_site(STORE)
        self.group = functools.cache(lambda name: dist.group.WORLD if name == "world" else dist.new_group(list(MEMBERS[name])))
        self.mesh = functools.cache(lambda: init_device_mesh("cpu", (3, PER_SITE), mesh_dim_names=("sites", "shards")))


class InterruptedLoop(FailingLoop):
    def __init__(self, seed):
        super().__init__(seed)
        draw = random.Random(f"interrupted {seed}")

        def chance(p):
            return draw.random() < p

        self.named, self.has_signals, self.has_aborts = chance(0.65), chance(0.6), chance(0.7)
        self.settles = draw.choice(["in the handler", "after it", "never"])
        self.clears_in_handler, self.closes = chance(0.3), chance(0.7)
        self.model_on = "world" if self.sharded or self.static else draw.choice(["world", "world", "second", "by hand"])
        groups = ["world", "second", "two sites", *([] if self.sharded else ["two ranks"])] if chance(0.6) else ["world"]
        self.calls = {where: draw.choices(groups, k=draw.randrange(3)) for where in ("first", "between", "last")}
        if self.has_signals and not self.named and self.settles == "never":  # only a model's passes can show it
            self.calls, self.model_on = {}, "world"
            self.in_forward = self.in_backward = self.explicit = self.closes = False
        if self.model_on == "by hand":
            self.hold_back, self.skips, self.same_start = None, False, True
        self.groups = {"world", *(group for calls in self.calls.values() for group in calls)} | ({self.model_on} & {"second"})
        # With several groups, ranks that answer one signal in different ways would wait for each other until the timeout.
        self.repeats_calls = chance(0.25) and not (self.has_signals and len(self.groups) > 1)
        self.iterations, self.same_start = min(self.iterations, 4), self.same_start or self.model_on != "world"
        self.world = self.signal = None

    def keeps_the_rules(self):
        if (self.has_signals or self.has_aborts) and (self.repeats_calls or not self.named):
            return False
        if self.has_signals or (self.has_aborts and self.groups & PARTS):
            return self.closes
        return True

    def wrap(self, model, mesh):
        if self.model_on == "second":
            return DistributedDataParallel(model, process_group=self.world.group("second"), find_unused_parameters=self.skips)
        return model if self.model_on == "by hand" else super().wrap(model, mesh)

    def faults(self, iteration, tries):
        """Draws this try's signal, and returns its abort. The ranks that share a model's shards have the same signals."""
        draw = random.Random(f"{self.seed} {iteration} {tries}")
        self.signal, self.points = None, 0
        who = draw.sample(range(3 if self.sharded else WORLD), draw.choice([1, 1, 2, 3]))
        if draw.random() < 0.5 and self.has_signals and tries < 2 and (me := SITE if self.sharded else RANK) in who:
            own = random.Random(f"{self.seed} {iteration} {tries} {me}")
            self.signal = own.randrange(2 * self.passes + sum(map(len, self.calls.values())) + 2)
            self.line = None if self.sharded or own.random() < 0.5 else own.randint(1, 250)
        here, kind, nth = draw.randrange(WORLD) == RANK, draw.choice(["call", "vote", "doubt", None, None]), draw.randint(1, 7)
        here = here and self.has_aborts and tries < 2 and kind is not None
        return abort_at_call(nth, here) if kind == "call" else at_vote(nth, abort if kind == "vote" else doubt, here)

    def point(self, call=None):
        """A signal may come here, or at any line of Braid's in the call."""
        self.points += 1
        is_due = self.signal == self.points - 1
        if call is not None:
            with signal_at_line(self.line or 1) if is_due else contextlib.nullcontext():
                call()
        if is_due:
            raise Signalled

    def lone_call(self, tensor, group):
        for _ in range(MOST_TRIES):
            with contextlib.suppress(braid.AbortedError if self.repeats_calls else ()):
                return self.point(lambda: self.world.group(group).allreduce([tensor]).wait())
        raise AssertionError("a call keeps failing")

    def make_calls(self, where, iteration):
        for nth, group in enumerate(self.calls.get(where, [])):
            members, number = MEMBERS.get(group, range(WORLD)), 1000 * iteration + 10 * len(where) + nth
            if RANK in members:
                self.lone_call(total := torch.tensor([number]), group)
                assert total == len(members) * number, "different calls were summed"
            else:
                self.point()

    def loss(self, model, iteration, number, rank, site):
        self.point()
        value = super().loss(model, iteration, number, rank, site)
        self.point()
        return value

    def iterate(self, model, optimizer, iteration):
        def before_last():
            self.make_calls("between", iteration)
            if self.explicit:
                braid.torch.begin()

        self.make_calls("first", iteration)
        self.gradients(model, optimizer, iteration, RANK, SITE, before_last)
        if self.explicit:
            self.point()
            braid.torch.commit()
        for parameter in model.head.parameters() if self.model_on == "by hand" else []:
            self.lone_call(parameter.grad.div_(WORLD), "world")
        self.make_calls("last", iteration)
        self.point()
        if self.closes or (iteration == self.iterations - 1 and len(self.groups) > 1):
            dist.barrier()

    def new_optimizer(self, model):
        return super().new_optimizer(model.head if self.model_on == "by hand" else model)

    def until_done(self, name, work, faults, optimizer):
        for tries in range(MOST_TRIES):
            try:
                if self.named:
                    braid.torch.iteration((self.seed, name))
                with faults(tries):
                    return work()
            except (Signalled, braid.AbortedError) as error:
                seen[type(error).__name__] += 1
                is_signal = isinstance(error, Signalled)
                if is_signal and self.settles == "in the handler":
                    braid.torch.settle()
                if self.clears_in_handler:
                    optimizer.zero_grad(self.set_to_none)
            if is_signal and self.settles == "after it":
                braid.torch.settle()
        raise AssertionError("the retries do not end")

    def train(self, world):
        self.world = world
        for group in sorted(self.groups):
            world.group(group)
        model = self.prepare(world.mesh() if self.sharded else None)
        optimizer = self.new_optimizer(model)
        for i in range(self.iterations):
            self.until_done(i, functools.partial(self.iterate, model, optimizer, i), functools.partial(self.faults, i), optimizer)
            optimizer.step()
        self.signal = None
        alone = self.alone([[(rank, rank // PER_SITE) for rank in range(WORLD)]] * self.iterations)
        for got, want in zip(*(each.param_groups[0]["params"] for each in (optimizer, self.new_optimizer(alone))), strict=True):
            if self.sharded:  # with no call, so that it is checked even if other ranks have failed
                want = distribute_tensor(want.detach(), got.device_mesh, got.placements, src_data_rank=None).to_local()
            torch.testing.assert_close(got.to_local() if self.sharded else got, want, atol=2e-4, rtol=2e-4)
        self.until_done("end", dist.barrier, contextlib.nullcontext, optimizer)


seen = collections.Counter()


def loops():
    """One whose only fault is that it repeats calls, or names no try, is also run without that, and must then finish."""
    for seed in range(FIRST, FIRST + COUNT):
        yield (loop := InterruptedLoop(seed))
        if loop.has_aborts and not loop.has_signals and (loop.repeats_calls or not loop.named):
            loop = InterruptedLoop(seed)
            loop.named, loop.repeats_calls, loop.closes = True, False, loop.closes or bool(loop.groups & PARTS)
            yield loop


def main():
    warnings.simplefilter("ignore")
    world = None
    for loop in loops():
        seed, ending = loop.seed, "finished"
        needs_one_group = loop.repeats_calls and loop.has_signals
        world = World() if world is None or needs_one_group else world
        try:
            loop.train(world)
            forget_iterations()
        except BaseException as error:
            if loop.keeps_the_rules() or not isinstance(error, RuntimeError):  # Braid's, DDP's own, or Gloo's in the site
                print(f"rank {RANK} of {WORLD}, replay with --first={seed} --loops=1: {vars(loop)}", file=sys.stderr)
                raise
            dist.destroy_process_group()
            world, ending = None, "refused"
        with open(f"{STORE}.{RANK}", "a") as endings:
            rules = "allowed" if loop.keeps_the_rules() else "forbidden"
            print(seed, "named" if loop.named else "unnamed", rules, ending, file=endings)
    print(f"rank {RANK} of {WORLD} has handled {dict(seen)}")
    if world is not None:
        dist.destroy_process_group()


main()
