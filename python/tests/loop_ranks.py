"""What each rank of test_loops.py runs: loop_ranks.py fixed|elastic FIRST_SEED COUNT STORE RANK WORLD."""

import collections
import contextlib
import hashlib
import os
import sys
import time
from pathlib import Path

import like_cuda
import torch
import torch.distributed as dist
from faults import abort_at_call
from launch import init_at_site
from loops import Loop
from torch.distributed.device_mesh import init_device_mesh

import braid
import braid.torch
from braid.torch._data import _staging
from braid.torch._steps import _pipeline

ELASTIC, FIRST, COUNT, STORE = sys.argv[1] == "elastic", int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
RANK, WORLD = map(int, sys.argv[5:7])
SITES = ["east", "west", "north"]
PER_SITE = WORLD // len(SITES)
SITE = RANK // PER_SITE
DEVICE = os.environ.get("PROGRAM_DEVICE", "cpu")

seen = collections.Counter()


def train_fixed(loop, mesh):
    model = loop.wrap(loop.new_model(SITE).to(DEVICE), mesh)
    if loop.sharded:
        braid.torch.hsdp(model)
    optimizer = loop.new_optimizer(model)
    if loop.barrier_first:
        dist.barrier()
    for iteration in range(loop.iterations):
        loop.gradients(model, optimizer, iteration, RANK, SITE)
        optimizer.step()
    return model, [SITES] * loop.iterations


class History(list):
    """Each iteration's members. It is part of the state, so that a site which was away has it too."""

    def state_dict(self):
        return list(self)

    def load_state_dict(self, state):
        self[:] = state


def train_elastic(loop, mesh, first_life=True):
    """It goes on until every site is back."""
    os.environ["BRAID_JOB"] = f"{Path(STORE).name}-{loop.seed}"
    model, history = loop.wrap(loop.new_model(SITE).to(DEVICE), mesh), History()
    optimizer = loop.new_optimizer(model)
    elastic = braid.torch.Elastic(2, {"timeout": 100}, model=model, optimizer=optimizer, history=history)
    assert elastic.rank == RANK
    if loop.barrier_first:
        dist.barrier()
    at_victim = SITE == loop.victim and first_life
    spoils = [loop.abort_at] if at_victim and RANK % PER_SITE == 0 else []
    for attempt in elastic.attempts():
        if at_victim and attempt.iteration == loop.leave_at:
            elastic.close()
            seen["returns"] += 1
            return train_elastic(loop, mesh, first_life=False)

        def spoil():
            if attempt.iteration in spoils:
                spoils.clear()
                faults.enter_context(abort_at_call(1))
                seen["aborts"] += 1

        with contextlib.ExitStack() as faults, attempt:
            loop.gradients(model, optimizer, attempt.iteration, RANK, SITE, spoil)
        if attempt.committed:
            optimizer.step()
            history.append(attempt.members)
        if len(history) >= loop.iterations and history[-1] == SITES:
            break
        if attempt.members != SITES:
            time.sleep(0.1)  # every further iteration adds to the rounding
    elastic.close()
    return model, history


def whole(tensor):
    return (tensor.full_tensor() if hasattr(tensor, "full_tensor") else tensor).detach().cpu().contiguous()


def check(loop, model, history):
    """Compare with one process, and leave a hash of what must have the same bits everywhere for the test to compare."""
    places = [[(rank, rank // PER_SITE) for rank in range(WORLD) if SITES[rank // PER_SITE] in sites] for sites in history]
    alone = loop.alone(places)
    pairs = list(zip(model.parameters(), alone.parameters(), strict=True))
    buffers = list(zip(model.buffers(), alone.buffers(), strict=True))
    pairs += buffers if loop.elastic else []
    # In a fixed job each rank has buffers of its own, as on Gloo.
    for got, want in pairs + (buffers if RANK == 0 and not loop.elastic else []):
        torch.testing.assert_close(whole(got), want.detach(), atol=2e-4, rtol=2e-4)
    with open(f"{STORE}.{RANK}", "a") as hashes:
        print(loop.seed, hashlib.sha256(b"".join(whole(got).numpy().tobytes() for got, _ in pairs)).hexdigest(), file=hashes)


def main():
    if DEVICE == "cuda":
        torch.cuda.set_device(0)
    init_at_site(STORE, ("gloo" if DEVICE == "cpu" else "nccl") if ELASTIC else "braid")
    mesh = init_device_mesh(DEVICE, (dist.get_world_size() // PER_SITE, PER_SITE), mesh_dim_names=("sites", "shards"))
    for seed in range(FIRST, FIRST + COUNT):
        loop = Loop(seed, ELASTIC)
        _pipeline.Arrival = like_cuda.Arrival if loop.like_cuda and DEVICE == "cpu" else _staging.Arrival
        try:
            check(loop, *(train_elastic if ELASTIC else train_fixed)(loop, mesh))
        except BaseException:
            print(f"rank {RANK} of {WORLD}: {vars(loop)}", file=sys.stderr)
            raise
    print(f"rank {RANK} of {WORLD}: {COUNT} {sys.argv[1]} loops from seed {FIRST} agree with one process; {dict(seen)}")
    dist.destroy_process_group()


main()
