"""A PyTorch rank that takes steps without pause, and records what it sent and got back.

The job "sync" uses braid.torch.Sync, and catches up after a restart. The job "backend" uses
DistributedDataParallel on the "braid" backend; like any PyTorch world it is launched again as a whole.
"""

import datetime
import logging
import os
import pathlib
import random
import sys
import time

import braid
import braid.torch
import numpy as np
import torch
import torch.distributed as dist
import work

HOSTS = {site: [0, 1] for site in work.SITES}


def dtypes(iteration):
    return torch.float32, (torch.bfloat16, torch.float16)[iteration % 2], torch.float32


def summaries(tensors):
    return [work.summary(tensor.float().contiguous().numpy()) for tensor in tensors]


class SyncRank:
    def __init__(self, record, local_rank):
        job = braid.join("sync", local_rank=local_rank, local_size=2, hosts=HOSTS, patience=work.PATIENCE)
        record("joined", commits=job.commits)
        self.first = job.commits
        if last := job.commits:
            sizes = [len(work.operand("sync", last - 1, op, 0)) for op in range(3)]
            outs = [np.zeros(size, kind) for size, kind in zip(sizes, (np.float32, np.int16, np.float32))]
            job.fetch(*outs)
            results = [torch.from_numpy(out).view(kind) for out, kind in zip(outs, dtypes(last - 1))]
            record("fetched", iteration=last - 1, results=summaries(results))
        job.timeout = work.PATIENCE
        self.sync = braid.torch.Sync(job)
        self.commit, self.abort = self.sync.commit, self.sync.abort

    def start(self, iteration, tensors):
        self.sync.begin()
        for tensor in tensors:
            self.sync.all_reduce(tensor)

    def results(self, tensors):
        return tensors


class BackendRank:
    first = 0

    def __init__(self, record, meeting, rank):
        self.world = 2 * len(work.SITES)
        # Ranks take unequal times to import PyTorch, and the timeout below is meant for steps.
        meeting.mkdir(exist_ok=True)
        (meeting / f"rank{rank}").touch()
        while len(list(meeting.glob("rank*"))) < self.world:
            time.sleep(0.05)
        timeout = datetime.timedelta(seconds=work.PATIENCE)
        dist.init_process_group("braid", f"file://{meeting}/store", timeout, self.world, rank)
        self.model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(work.DDP_ELEMENTS, 1, bias=False))
        self.commit = braid.torch.commit
        record("joined", commits=0)

    def start(self, iteration, tensors):
        braid.torch.iteration(iteration)
        self.model.zero_grad()
        loss = self.model(tensors[0]).sum()  # so the gradient is the input
        braid.torch.begin()
        loss.backward()
        for tensor in tensors[1:]:
            dist.all_reduce(tensor)

    def results(self, tensors):
        return [self.model.module.weight.grad[0] * self.world, *tensors[1:]]


def aborted(error):
    return {"outcome": "aborted", "step": error.step, "blames": error.site, "why": str(error)}


def attempt(rank, iteration, tensors, spoil):
    """Take one step, and return how it ended."""
    try:
        rank.start(iteration, tensors)
        if spoil:
            rank.abort("on purpose")
            return {"outcome": "aborted"}
        rank.commit()
        return {"outcome": "committed"}
    except braid.AbortedError as error:
        return aborted(error)


class Doubts(logging.Handler):
    """A call waits out a doubt, and only warns of it. One that is raised ends the rank, and nothing explains that."""

    def __init__(self, record):
        super().__init__()
        self.record = record

    def emit(self, warning):
        if any(isinstance(argument, braid.InDoubtError) for argument in warning.args):
            self.record("doubt", why=warning.getMessage())


def take_steps(rank, kind, record):
    iteration = rank.first
    while True:
        nonce = random.getrandbits(32)
        spoil = kind == "sync" and random.random() < 0.003  # an abort would lose the backend's job
        inputs = [torch.from_numpy(work.operand(kind, iteration, op, nonce)).to(t) for op, t in enumerate(dtypes(iteration))]
        stride = random.choice((1, 2))  # half are not contiguous
        tensors = [tensor.repeat_interleave(stride)[::stride] for tensor in inputs]
        record("begin", iteration=iteration, nonce=nonce, spoil=spoil)
        try:
            end = attempt(rank, iteration, tensors, spoil)
        except braid.JobLostError as lost:
            if isinstance(lost.__cause__, braid.AbortedError):  # the last abort is judged like any other
                record("end", iteration=iteration, intact=all(map(torch.equal, tensors, inputs)), **aborted(lost.__cause__))
            raise
        if end["outcome"] == "committed":
            record("end", iteration=iteration, results=summaries(rank.results(tensors)), **end)
            iteration += 1
        else:
            record("end", iteration=iteration, intact=all(map(torch.equal, tensors, inputs)), **end)


def main(directory, job, number):
    kind, site, host = job.partition("-")[0], os.environ["BRAID_SITE"], int(os.environ["BRAID_HOST"])
    seat = f"{host}.{number}" if kind == "sync" else str(host)
    record = work.Record(directory, job=job, site=site, host=host, seat=seat)
    record("start")
    logging.getLogger("braid").addHandler(Doubts(record))
    try:
        if kind == "sync":
            rank = SyncRank(record, int(number))
        else:
            rank = BackendRank(record, pathlib.Path(directory, job), int(number))
        take_steps(rank, kind, record)
    except Exception as error:
        record("raised", kind=type(error).__name__, blames=getattr(error.__cause__, "site", ""), why=str(error))
        raise


if __name__ == "__main__":
    main(*sys.argv[1:])
