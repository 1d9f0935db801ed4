"""Elastic runs whose sites are launched, killed and launched again, each as a Gloo world of its own.

A script is a function at the top of a test's module, which takes a Rank. Ranks are forked from a process
that has imported PyTorch, so that a launch takes a moment and not seconds.
"""

import atexit
import contextlib
import multiprocessing
import os
import pickle
import sys
import traceback
import uuid
from dataclasses import dataclass
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENT, SITES, eventually, together
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import braid.torch

_forks = multiprocessing.get_context("forkserver")
_forks.set_forkserver_preload(["pytest", "torch._dynamo", "torch.distributed.fsdp", "braid.torch"])


@dataclass
class Notes:
    """Values that a test and its ranks leave for each other."""

    folder: Path

    def note(self, name, value=True):
        draft = self.folder / uuid.uuid4().hex
        draft.write_bytes(pickle.dumps(value))
        draft.rename(self.folder / name)

    def has(self, name):
        return (self.folder / name).exists()

    def wait(self, name):
        eventually(lambda: self.has(name), pause=0.01)
        return pickle.loads((self.folder / name).read_bytes())


@dataclass
class Rank(Notes):
    site: str

    def stop_once(self, name):
        """In its first life that gets here, wait to be killed."""
        if not self.has(name):
            self.note(name)
            self.wait("never")


@dataclass
class Failure:
    """What a script raised."""

    kind: str
    message: str


def _run(rank, script, arguments, env, store, number, size):
    os.environ.update(env, GLOO_SOCKET_IFNAME="lo")
    try:
        dist.init_process_group("gloo", f"file://{rank.folder / store}", world_size=size, rank=number)
        end = script(rank, **arguments)
    except Exception as error:
        traceback.print_exc()
        sys.last_value, end = error, Failure(type(error).__name__, str(error))
    rank.note(f"{store}-{number}", end)
    atexit._run_exitfuncs()  # which multiprocessing would skip


class Sites(Notes):
    def __init__(self, lab, folder):
        super().__init__(folder)
        self.lab, self.job, self._launches, self._all = lab, uuid.uuid4().hex, {}, []

    def launch(self, script, *names, hosts=(0,), **arguments):
        """Start the script at these sites, or at all, with one rank on each of the hosts."""
        for site in names or SITES:
            store, ranks = uuid.uuid4().hex, []
            for number, host in enumerate(hosts):
                env = self.lab.env(site, host) | {"BRAID_JOB": self.job}
                ranks.append(_forks.Process(target=_run, args=(Rank(self.folder, site), script, arguments, env, store, number, len(hosts))))
                ranks[-1].start()
            self._launches[site] = store, ranks
            self._all += ranks

    def kill(self, site):
        _kill(self._launches[site][1])

    @contextlib.contextmanager
    def host_killed(self, site, host):
        socket = self.lab.env(site, host)["BRAID_AGENT"]
        fault = self.lab.fault("kill", f"host/{site}/{host}")
        try:
            yield
        finally:
            self.lab.undo(fault)
            eventually(lambda: not isinstance(together(braid.locate, [socket])[0], Exception))

    def has_ended(self, site):
        return not any(rank.is_alive() for rank in self._launches[site][1])

    def end_of(self, site, number):
        """What one rank's script returned or raised, once its process has gone."""
        store, ranks = self._launches[site]
        ranks[number].join(PATIENT)
        assert ranks[number].exitcode is not None, f"rank {number} of {site} hangs"
        assert self.has(f"{store}-{number}"), f"rank {number} of {site} has crashed"
        return self.wait(f"{store}-{number}")

    def ends(self, *names):
        return [self.end_of(site, number) for site in names or SITES for number in range(len(self._launches[site][1]))]

    def result(self, *names):
        """What every rank of these sites returned, which must be the same."""
        first, *others = ends = self.ends(*names)
        assert not isinstance(first, Failure) and all(other == first for other in others), ends
        return first

    def stop(self):
        _kill(self._all)


def _kill(processes):
    for process in processes:
        if process.is_alive():  # or else the fork server has reaped it, and its id may be another's
            process.kill()
    for process in processes:
        process.join()


@pytest.fixture
def sites(lab, tmp_path):
    running = Sites(lab, tmp_path)
    yield running
    running.stop()
    lab.undo()


def failed(ends, kind, words):
    return all(isinstance(end, Failure) and end.kind == kind and words in end.message for end in ends)


def network(seed=0):
    torch.manual_seed(seed)
    return torch.nn.Sequential(torch.nn.Linear(8, 16), torch.nn.Tanh(), torch.nn.Linear(16, 4))


def ddp(module):
    return DistributedDataParallel(module, find_unused_parameters=True)


def fsdp(module, copies=1):
    return fully_shard(module, mesh=init_device_mesh("cpu", (copies, dist.get_world_size() // copies), mesh_dim_names=("copies", "shards")))


def loss_on(model, iteration, rank):
    inputs = torch.randn(16, 8, generator=torch.Generator().manual_seed(1000 * iteration + rank)).to(next(model.parameters()).dtype)
    return (model(inputs) - inputs.sum(1, keepdim=True)).square().mean()


class Trainer:
    """The loop of docs/elastic.md."""

    def __init__(self, model=None, optimizer=torch.optim.AdamW):
        self.model = model or ddp(network())
        self.optimizer = optimizer(self.model.parameters(), lr=0.01)

    def join(self, min_sites=2, options=None, **more):
        options = {"timeout": PATIENT, "patience": 5} | (options or {})
        self.elastic = braid.torch.Elastic(min_sites, options, model=self.model, optimizer=self.optimizer, **more)
        return self

    def take(self, attempt):
        self.optimizer.zero_grad()
        with attempt:
            loss_on(self.model, attempt.iteration, self.elastic.rank).backward()
        if attempt.committed:
            self.optimizer.step()
        return attempt.committed

    def train(self, iterations, before=lambda attempt: None):
        for attempt in self.elastic.attempts(iterations):
            before(attempt)
            self.take(attempt)
        return self.weights()

    def weights(self):
        whole = (p.full_tensor() if hasattr(p, "full_tensor") else p for p in self.model.parameters())
        return torch.cat([p.detach().flatten() for p in whole]).tolist()


def alone(iterations, seed=0, ranks=3):
    """The weights after one process has trained on every rank's batches."""
    trainer = Trainer(network(seed))
    for iteration in range(iterations):
        trainer.optimizer.zero_grad()
        (sum(loss_on(trainer.model, iteration, rank) for rank in range(ranks)) / ranks).backward()
        trainer.optimizer.step()
    return pytest.approx(trainer.weights(), abs=1e-4)
