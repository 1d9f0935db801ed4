"""A training loop that goes on when sites are lost, and takes them back."""

from __future__ import annotations

import io
import itertools
import math
import time
from typing import Any, Iterator, Mapping, Protocol

import numpy as np
import torch
import torch.distributed as dist

from .._arrays import Bytes
from ..errors import AbortedError, BraidError, ExcludedError, InDoubtError
from ..job import Job, locate
from . import _compat, _pipeline
from ._guard import Guard
from ._layout import Run, log
from ._replica import Replica
from .backend import BraidProcessGroup
from .sync import Sync

_BEHIND = -1  # what a rank tells its neighbours in place of its count of commits
# So many aborts in a row, with enough sites present, have a cause that no retry removes, as when sites make different calls.
_MOST_ABORTS = 10


class Stateful(Protocol):
    def state_dict(self) -> Any: ...

    def load_state_dict(self, state: Any, /) -> Any: ...


def _join(min_sites: int, options: Mapping[str, Any]) -> Job:
    """Every site has as many hosts as this one, numbered in the same way from its first."""
    hosts = [0] * dist.get_world_size()
    dist.all_gather_object(hosts, locate()[1])
    run, rank = Run(hosts[0]), dist.get_rank()
    settings = {
        "hosts": {site: {first + host - hosts[0] for host in hosts} for site, first in run.first_hosts.items()},
        "local_rank": hosts[:rank].count(hosts[rank]),
        "local_size": hosts.count(hosts[rank]),
        "timeout": dist.default_pg_timeout.total_seconds(),
    }
    return run.join(run.name, min_sites=min_sites, keep_results=False, **{**settings, **options})


def _leaves(name: str, value: Any) -> Iterator[tuple[str, Any]]:
    """The tensors and plain values in a state, by name."""
    if isinstance(value, (Mapping, list, tuple)):
        for key, item in value.items() if isinstance(value, Mapping) else enumerate(value):
            yield from _leaves(f"{name}.{key}", item)
    elif isinstance(value, (torch.Tensor, int, float, str)):
        yield name, value


class Elastic:
    """Trains with the other sites while at least ``min_sites`` remain, and keeps the given state the same at all.

        dist.init_process_group("nccl")
        elastic = braid.torch.Elastic(min_sites=4, model=model, optimizer=optimizer)
        for attempt in elastic.attempts(10_000):
            optimizer.zero_grad()
            with attempt:
                loss_on(batch(attempt.iteration, elastic.rank)).backward()
            if attempt.committed:
                optimizer.step()

    Each site is a PyTorch world of its own, so that it can be restarted by itself. The model is DDP's or
    FSDP2's over that world. The sites that found the job start from the first one's state, and any other
    from the members'. ``options`` go to braid.join(), as for spares, weights or a timeout.

    Attributes:
        site: This site's name.
        rank: A number that no other rank of any site has, to draw data by. dist.get_rank() repeats at every site.
        iteration: How many attempts have committed.
    """

    def __init__(self, min_sites: int, options: Mapping[str, Any] | None = None, **state: Stateful) -> None:
        _compat.check_version()
        if isinstance(dist.group.WORLD, BraidProcessGroup):
            raise ValueError('a "braid" world needs all its sites: init_process_group("nccl"), or "gloo", makes one of this site')
        if min_sites < 1:
            raise ValueError(f"min_sites must be at least 1, not {min_sites}")
        job = self._job = _join(min_sites, options or {})
        self.site, self.iteration = job.site, 0
        self.rank = job.cluster.index(job.site) * dist.get_world_size() + dist.get_rank()
        self._min_sites, self._state = min_sites, state
        self._sync = Sync(job, dist.group.WORLD)
        self._site = self._sync.site.sending
        self._replica = Replica([part for part in state.values() if isinstance(part, torch.nn.Module)], self._sync, self.rank)
        self._guard = Guard(self._sync, self._replica.teams)
        self._behind = job.behind
        self._members: list[str] = []  # of the last iteration
        self._failing_since: float | None = None
        self._aborts = 0  # since the last commit, with enough sites present

    def attempts(self, iterations: float = math.inf) -> Iterator[Attempt]:
        """Yield attempts until so many have committed. Between them it shares the state, or catches up.

        Raises DivergedError if the sites' states differ, and another BraidError if nothing commits within the timeout.
        """
        while True:
            self._get_level()
            if self.iteration >= iterations:
                return
            self._guard.measure(self._named_state)
            self._replica.begin()
            self._sync.riders[self] = self._ride
            attempt, commits = Attempt(self), self._job.commits
            yield attempt
            if not attempt.ended or (self._job.commits != commits + attempt.committed and not self._behind):
                raise BraidError("enter each attempt once, with `with`, and reduce gradients only there")
            self.iteration += attempt.committed

    def close(self) -> None:
        """Leave the job. The process's end does so too."""
        self._sync.close()

    def _named_state(self) -> list[tuple[str, Any]]:
        leaves = [leaf for name, part in self._state.items() for leaf in _leaves(name, part.state_dict())]
        return sorted(leaves, key=lambda leaf: leaf[0])

    def _ride(self, step: _pipeline.Attempt) -> None:
        self._replica.send()
        self._guard.send()
        _compat.after_backward(lambda: self._replica.apply() if step.ended and step.error is None else None)

    def _conclude(self, attempt: Attempt, commits: int, error: BaseException | None) -> None:
        """Learn how an attempt ended, which began after so many commits."""
        job = self._job
        try:
            self._sync.settle()  # a site that is cut off waits here for the timeout, and then raises
        except ExcludedError as late:
            error = late
        self._behind = job.behind or isinstance(error, ExcludedError)
        if error is None and not self._behind and job.commits != commits + 1:
            raise BraidError(f"an attempt must run one backward pass that reduces gradients, not {job.commits - commits}")
        attempt.committed, attempt.members = job.commits == commits + 1 and not self._behind, job.members
        if not attempt.committed:
            self._replica.put_back()
            self._note_failure(error)
            return
        self._failing_since, self._aborts = None, 0
        self._replica.apply()
        self._guard.check()
        self._guard.count()
        if set(attempt.members) - set(self._members):
            self._guard.wait = 0  # a site has returned
        self._members = attempt.members

    def _note_failure(self, error: BaseException | None) -> None:
        """Say why an attempt failed, and raise once there is no sense in another."""
        if self._site.rank == 0:
            log.warning("%s, iteration %d: %s", self.site, self.iteration, error)
        self._failing_since = self._failing_since or time.monotonic()
        self._aborts += not self._behind and len(self._job.members) >= self._min_sites
        if time.monotonic() - self._failing_since > self._job.timeout:
            raise BraidError(f"iteration {self.iteration} has not committed in {self._job.timeout:g} s: {error}") from error
        if self._aborts >= _MOST_ABORTS:
            raise BraidError(f"iteration {self.iteration} has aborted {self._aborts} times: {error}") from error

    def _get_level(self) -> None:
        while True:
            # Hosts hear of an exclusion at different times, and a site's ranks must load the same state.
            standings = self._site.exchange(_BEHIND if self._behind else self._job.commits)
            if len(standings) > 1 or _BEHIND in standings:
                self._catch_up()
                continue
            if self._job.state_wanted:
                self._job.share_state(self._pack())
            if self._job.commits > 0:
                return
            self._start_alike()

    def _catch_up(self) -> None:
        part = self._job.catch_up()
        self._behind = len(self._site.exchange(self._job.commits)) > 1
        if not self._behind:
            self._load(part)

    def _start_alike(self) -> None:
        """The job's first step gives every site the state of its first member."""
        job, part = self._job, self._pack()
        root = job.sites.index(job.members[0])
        try:
            with job.step() as step:
                size = step.broadcast(np.array([part.size]), root).wait()
                part = step.broadcast(np.resize(part, size[0]), root).wait()
        except (AbortedError, ExcludedError, InDoubtError) as error:
            job.settle()
            self._behind = job.behind
            self._note_failure(error)
        if self._site.exchange(job.commits) == {1}:
            self._load(part)

    def _pack(self) -> Bytes:
        """This rank's part of the state: its own shards, and its share of what every rank holds."""
        whole = {
            "progress": (self.iteration, self._members, self._guard.wait),
            "state": {name: part.state_dict() for name, part in self._state.items()},
        }
        numbers, shared, shards = itertools.count(), {}, {}

        def take_out(tensor: torch.Tensor) -> _Taken:
            number = next(numbers)
            if hasattr(tensor, "to_local"):
                layout = _name_of(tensor.device_mesh), tensor.placements, tensor.shape, tensor.stride()
                shards[number] = tensor.to_local().detach().to("cpu", copy=True), *layout
            elif number % self._site.size == self._site.rank:
                shared[number] = tensor.detach().to("cpu", copy=True)
            return _Taken(number)

        outline = _compat.map_leaves(torch.Tensor, take_out, whole)
        file = io.BytesIO()
        torch.save({"outline": outline, "shared": shared, "shards": shards}, file)
        return np.frombuffer(file.getbuffer(), np.uint8)

    def _load(self, part: Bytes) -> None:
        with torch.serialization.safe_globals([_Taken]):
            mine = torch.load(io.BytesIO(part.data), weights_only=True)
        everyones = [mine["shared"]] * self._site.size
        if self._site.group is not None:
            dist.all_gather_object(everyones, mine["shared"], self._site.group)
        tensors = {number: tensor for shared in everyones for number, tensor in shared.items()}
        sharded = [leaf for _, leaf in self._named_state() if hasattr(leaf, "to_local")]
        meshes = {_name_of(leaf.device_mesh): leaf.device_mesh for leaf in sharded}
        for number, (local, mesh, placements, shape, stride) in mine["shards"].items():
            tensors[number] = dist.tensor.DTensor.from_local(local, meshes[mesh], placements, shape=shape, stride=stride)
        whole = _compat.map_leaves(_Taken, lambda taken: tensors[taken.number], mine["outline"])
        for name, part in self._state.items():
            part.load_state_dict(whole["state"][name])
        self.iteration, self._members, self._guard.wait = whole["progress"]


class _Taken:
    """Marks the place of a tensor in the outline of a state."""

    def __init__(self, number: int) -> None:
        self.number = number


def _name_of(mesh: Any) -> str:
    """The same for the corresponding mesh at every site."""
    return f"{mesh.mesh_dim_names} {tuple(mesh.shape)}"


class Attempt:
    """One try at an iteration. As a context manager it takes in the failure of the step inside it.

    Attributes:
        iteration: The number of the iteration, from 0. It may jump ahead, or back, when the site has fetched the state.
        committed: Whether the gradients are the job's, and must be applied.
        members: The sites whose gradients they are. It lacks this one while it replays what it missed.
    """

    def __init__(self, elastic: Elastic) -> None:
        self.iteration = elastic.iteration
        self.committed = self.ended = False
        self.members: list[str] = []
        self._elastic = elastic
        self._commits = elastic._job.commits

    def __enter__(self) -> Attempt:
        return self

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> bool:
        if error is not None and not isinstance(error, (AbortedError, ExcludedError, InDoubtError)):
            return False
        self._elastic._conclude(self, self._commits, error)
        self.ended = True
        return True
