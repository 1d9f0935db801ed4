"""What each rank of test_cuda.py runs: cuda_ranks.py STORE RANK WORLD."""

import contextlib
import os
import sys
import threading
from datetime import timedelta
from unittest import mock

import torch
import torch.distributed as dist

import braid
import braid.torch
from braid.torch._data import _staging

STORE, RANK, WORLD = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
TOTAL = WORLD * (WORLD + 1) // 2  # of RANK + 1
SLOW = 400_000_000  # cycles: a fifth of a second, in which a copy that did not wait would be made
LARGE = 5_000_001  # it travels in several pieces


def waits_for_the_callers_stream():
    for stream in (torch.cuda.default_stream(), torch.cuda.Stream()):
        tensor = torch.zeros(LARGE, device="cuda")
        torch.cuda.synchronize()
        with torch.cuda.stream(stream):
            torch.cuda._sleep(SLOW)
            tensor += RANK + 1
            work = dist.all_reduce(tensor, async_op=True)
            assert not stream.query(), "the call waited for the GPU"
        work.wait()
        with torch.cuda.stream(torch.cuda.Stream()):
            assert (tensor == TOTAL).all()


def overlaps_later_kernels():
    tensor = torch.full((LARGE,), RANK + 1.0, device="cuda")
    work = dist.all_reduce(tensor, async_op=True)
    torch.cuda._sleep(40 * SLOW)
    work.wait()
    assert not torch.cuda.current_stream().query(), "the copies waited behind a kernel that was queued after the call"
    assert (tensor == TOTAL).all()


def puts_back_after_the_callers_kernels():
    tensor = torch.full((LARGE,), RANK + 1.0, device="cuda")
    with torch.cuda.stream(torch.cuda.Stream()), contextlib.suppress(braid.JobLostError):
        torch.cuda.synchronize()
        braid.torch.begin()
        dist.all_reduce(tensor)
        torch.cuda._sleep(SLOW)
        tensor /= WORLD
        braid.torch.abort("no") if RANK == 0 else braid.torch.commit()
    torch.cuda.synchronize()
    assert (tensor == RANK + 1).all()


def keeps_its_memory_from_the_callers_kernels():
    """Braid's stream is late in reading a site's sum, while the caller's takes and fills all the memory that is free."""
    where, is_done = torch.where, threading.Event()

    def late(*args):
        torch.cuda._sleep(SLOW)
        return where(*args)

    def scribble():
        while not is_done.wait(0.01):
            [torch.full((1_000_000,), 7.0, device="cuda") for _ in range(100)]

    scribbler = threading.Thread(target=scribble, daemon=True)
    scribbler.start()
    for _ in range(3):
        with mock.patch.object(torch, "where", late):
            dist.all_reduce(tensor := torch.full((2_000_000,), torch.inf, device="cuda"), dist.ReduceOp.AVG)
        assert tensor.isinf().all()
    is_done.set()
    scribbler.join()


def passes_messages():
    sent, received = torch.full((LARGE,), RANK, device="cuda"), torch.zeros(LARGE, dtype=torch.int64, device="cuda")
    work = dist.isend(sent, (RANK + 1) % WORLD)
    dist.recv(received, (RANK - 1) % WORLD)
    assert work.wait() and (received == (RANK - 1) % WORLD).all()


torch.cuda.set_device(0)
dist.init_process_group("braid", f"file://{STORE}", timedelta(minutes=2), WORLD, RANK)
dist.all_reduce(torch.zeros(LARGE, device="cuda"))  # a kernel's first launch, and pinning, may wait for the GPU
dist.all_reduce(torch.zeros(LARGE, device="cuda").add_(1))
torch.cuda._sleep(1)
is_direct = os.environ["SITE_SIZE"] == "1" or os.environ.get("BRAID_SITE_REDUCE") != "threads"
assert bool(_staging.pins) == is_direct, "a GPU copies to shared memory, unless Gloo comes in between"
waits_for_the_callers_stream()
overlaps_later_kernels()
keeps_its_memory_from_the_callers_kernels()
passes_messages()
dist.barrier()
puts_back_after_the_callers_kernels()  # which loses the job
dist.destroy_process_group()
