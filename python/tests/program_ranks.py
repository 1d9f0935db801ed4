"""What each rank of test_programs.py runs: drawn programs, with aborts and signals.

The world's Sync is left to raise AbortedError, as one that a script makes does, so that every kind of call is put back and repeated.

    program_ranks.py FIRST_SEED COUNT STORE RANK WORLD
"""

import collections
import contextlib
import itertools
import random
import sys
import time
import warnings
from datetime import timedelta

import torch
import torch.distributed as dist
from programs import DEVICE, KINDS, OTHER_KINDS, Burst, Program, Teams
from signals import Signalled, signal_after, signal_at_line

import braid
import braid.torch

FIRST, COUNT = map(int, sys.argv[1:3])
STORE, RANK, WORLD = sys.argv[3], int(sys.argv[4]), int(sys.argv[5])

seen = collections.Counter()


class GaveUp(Exception):
    """This rank has aborted a step."""


def draw_fault(steps, draw):
    """A signal to run under, and the step and call before which to abort."""
    kind = draw.choice(["abort", "timer", "line"])
    if kind == "timer":
        return signal_after(draw.uniform(1e-4, 0.05) * len(steps)), None
    if kind == "line":
        return signal_at_line(draw.randint(1, 300 * len(steps))), None
    step = draw.choice(steps)
    return contextlib.nullcontext(), (id(step), draw.randint(0, len(step.calls)) if step.explicit else 0)


def complete(work, how):
    if how == "polled":
        while not work.is_completed():
            time.sleep(0.002)
    elif how == "future":
        work.get_future().wait()
    else:
        work.wait()


def abort_if(due):
    if due:
        braid.torch.begin()
        braid.torch.abort("drawn")
        raise GaveUp


def make_call(call, memory, pending):
    work = call.start(memory, async_op=call.wait != "blocking")
    if call.wait == "later":
        pending.append(work)
        return
    if work is not None:
        complete(work, call.wait)
    call.result.check(memory, f"after {call}", call.outputs)
    if call.then_flip:
        call.flip(memory)


def run(steps, memory, draw, abort_at, first, is_burst):
    """Take the steps. Each rank waits for what it has left pending at moments, and in an order, of its own."""
    pending = []

    def wait_for_some(chance):
        draw.shuffle(pending)
        while pending and draw.random() < chance:
            complete(pending.pop(), draw.choice(["blocking", "polled", "future"]))

    for number, step in enumerate(steps, first):
        braid.torch.iteration(number)
        if step.explicit:
            braid.torch.begin()
        for i, call in enumerate(step.calls):
            abort_if(abort_at == (id(step), i))
            make_call(call, memory, pending)
            wait_for_some(0.2 / WORLD if is_burst else 0.2)
            if is_burst and draw.random() < 0.2 / WORLD:  # it waits for something else
                time.sleep(draw.uniform(0, 0.03))
        if step.explicit:
            abort_if(abort_at == (id(step), len(step.calls)))
            if step.commit_later:
                pending.append(braid.torch.commit(async_op=True))
            else:
                braid.torch.commit()
    wait_for_some(1)


def run_until_committed(program, draw):
    memory = program.memory()
    faults = sum(draw.random() < 0.6 / WORLD for _ in range(3))  # about two in all, for each program
    first, done = braid.torch.settle(), 0
    while done < len(program.steps):
        steps = program.steps[done:]
        interruption, abort_at = draw_fault(steps, draw) if faults > 0 else (contextlib.nullcontext(), None)
        faults -= 1
        try:
            with interruption:
                run(steps, memory, draw, abort_at, first + done, isinstance(program, Burst))
            done = len(program.steps)
        except (braid.AbortedError, GaveUp, Signalled) as error:
            seen[type(error).__name__] += 1
            done = braid.torch.settle() - first
            assert faults > -50, f"it keeps failing: {error}"
        program.state_after(done).check(memory, f"with {done} steps committed")
    assert braid.torch.settle() - first == len(program.steps)
    braid.torch.iteration("between two programs")


def pass_messages(seed):
    """Every rank sends drawn messages to drawn peers, and receives its own in an order that only keeps each tag's."""
    draw, own = random.Random(seed), random.Random(f"{seed} {RANK}")
    messages = [(*draw.sample(range(WORLD), 2), draw.randrange(3), draw.choice([0, 1, 1001, 70_001])) for _ in range(8)]
    works, received = [], []
    for number, (sender, peer, tag, size) in enumerate(messages):
        if sender == RANK:
            works.append(dist.isend(torch.arange(2 * size, device=DEVICE)[::2] + number, peer, tag=tag))
    order = own.sample(range(3), 3)
    for number, (sender, peer, tag, size) in sorted(enumerate(messages), key=lambda message: order[message[1][2]]):
        if peer == RANK:
            received.append((torch.zeros(size, 2, dtype=torch.int64, device=DEVICE)[:, 0], number))
            works.append(dist.irecv(received[-1][0], sender, tag=tag))
    own.shuffle(works)
    for work in works:
        complete(work, own.choice(["blocking", "polled", "future"]))
    assert all(torch.equal(tensor.cpu(), 2 * torch.arange(len(tensor)) + number) for tensor, number in received)


def main():
    warnings.simplefilter("ignore", FutureWarning)  # PyTorch is renaming some of the calls
    braid.torch.BraidProcessGroup._choose_failures = lambda group, sync: None
    timeout = timedelta(minutes=2)
    dist.init_process_group("braid", f"file://{STORE}", timeout, WORLD, RANK)
    gloo = dist.new_group(backend="gloo", timeout=timeout)
    Teams.make()
    seeds = range(FIRST, FIRST + COUNT)
    drawn = [(Program, *pair) for pair in itertools.product(seeds, (KINDS, OTHER_KINDS))]
    drawn += [(Burst, seed, KINDS + OTHER_KINDS) for seed in seeds if seed % 4 == 0]
    for kind, seed, kinds in drawn:
        program = kind(seed, gloo, kinds)
        try:
            run_until_committed(program, random.Random(f"{seed} {RANK}"))
            if kinds is OTHER_KINDS:
                pass_messages(seed)
        except BaseException:
            print(f"{kind.__name__} {seed}, rank {RANK} of {WORLD}, {program.dtype}:", *program.steps, sep="\n  ", file=sys.stderr)
            raise
    dist.barrier(gloo)
    shared = dist.group.WORLD.sync._pipeline.shared
    print(f"rank {RANK} of {WORLD}: {len(drawn)} programs from seed {FIRST} agree with Gloo; retries: {dict(seen)}; {shared} calls shared a step")


main()
