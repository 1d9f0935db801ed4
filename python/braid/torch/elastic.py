"""A training loop that goes on when sites are lost, and takes them back."""

from __future__ import annotations

import io
import itertools
import math
from contextlib import suppress
from typing import Any, Iterator, Protocol

import numpy as np
import torch
import torch.distributed as dist
from torch.distributed.tensor import DTensor
from torch.nn.parallel import DistributedDataParallel
from torch.utils import _pytree as pytree

from .._arrays import Bytes
from ..errors import AbortedError, BraidError, ExcludedError, InDoubtError
from .sync import Sync

_BEHIND = -1  # what a rank tells its neighbours in place of its count of commits


class Stateful(Protocol):
    def state_dict(self) -> Any: ...

    def load_state_dict(self, state: Any, /) -> Any: ...


class Elastic:
    """Keeps the given state the same at every site of an elastic job.

        elastic = braid.torch.Elastic(sync, model=model, optimizer=optimizer)
        for attempt in elastic.attempts(10_000):
            optimizer.zero_grad()
            with attempt:
                loss_on(batch(attempt.iteration)).backward()
            if attempt.committed:
                optimizer.step()

    Each site is a PyTorch world of its own, and ``sync`` joins them, through ddp_hook or hsdp().
    The sites that found the job start from the first one's state, and any other from the members'.
    The ``with`` block must take exactly one step, and the rest of the loop none.

    Attributes:
        iteration: How many attempts have committed.
    """

    def __init__(self, sync: Sync, **state: Stateful) -> None:
        if not sync.job.elastic:
            raise ValueError("the job is all sites or none: pass min_sites to braid.join()")
        for name, part in state.items():
            if isinstance(part, DistributedDataParallel) and (part.static_graph or not part.find_unused_parameters):
                raise ValueError(
                    f"give {name} find_unused_parameters=True and no static_graph: otherwise DDP reorders "
                    "its buckets after one pass, and a site that restarts would add other gradients together"
                )
        self.iteration = 0
        self._sync, self._job, self._state = sync, sync.job, state
        self._site = sync.site.sending
        self._behind = sync.job.behind

    def attempts(self, iterations: float = math.inf) -> Iterator[Attempt]:
        """Yield attempts until so many have committed. Between them it shares the state, or catches up."""
        while True:
            self._get_level()
            if self.iteration >= iterations:
                return
            attempt = Attempt(self._sync, self.iteration)
            yield attempt
            self.iteration += attempt.committed
            self._behind = attempt.excluded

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
        with suppress(AbortedError, ExcludedError, InDoubtError), job.step() as step:
            size = step.broadcast(np.array([part.size]), root).wait()
            part = step.broadcast(np.resize(part, size[0]), root).wait()
        _settle(job.settle)
        self._behind = job.behind
        if self._site.exchange(job.commits) == {1}:
            self._load(part)

    def _pack(self) -> Bytes:
        """This rank's part of the state: its own shards, and its share of what every rank holds."""
        whole = {"iteration": self.iteration, "state": {name: part.state_dict() for name, part in self._state.items()}}
        numbers, shared, shards = itertools.count(), {}, {}

        def take_out(tensor: torch.Tensor) -> _Taken:
            number = next(numbers)
            if isinstance(tensor, DTensor):
                layout = _name_of(tensor.device_mesh), tensor.placements, tensor.shape, tensor.stride()
                shards[number] = tensor.to_local().detach().to("cpu", copy=True), *layout
            elif number % self._site.size == self._site.rank:
                shared[number] = tensor.detach().to("cpu", copy=True)
            return _Taken(number)

        outline = pytree.tree_map_only(torch.Tensor, take_out, whole)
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
        present = pytree.tree_leaves([part.state_dict() for part in self._state.values()])
        meshes = {_name_of(leaf.device_mesh): leaf.device_mesh for leaf in present if isinstance(leaf, DTensor)}
        for number, (local, mesh, placements, shape, stride) in mine["shards"].items():
            tensors[number] = DTensor.from_local(local, meshes[mesh], placements, shape=shape, stride=stride)
        whole = pytree.tree_map_only(_Taken, lambda taken: tensors[taken.number], mine["outline"])
        for name, part in self._state.items():
            part.load_state_dict(whole["state"][name])
        self.iteration = whole["iteration"]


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
        iteration: The number of the iteration, from 0. It may jump ahead when the site has caught up.
        committed: Whether the gradients are the job's, and must be applied.
        members: The sites whose gradients they are. It lacks this one while it replays what it missed.
    """

    def __init__(self, sync: Sync, iteration: int) -> None:
        self.iteration = iteration
        self.committed = self.excluded = False
        self.members: list[str] = []
        self._sync = sync
        self._commits = sync.job.commits

    def __enter__(self) -> Attempt:
        return self

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> bool:
        if error is not None and not isinstance(error, (AbortedError, ExcludedError, InDoubtError)):
            return False
        job = self._sync.job
        try:
            _settle(self._sync.settle)
        except ExcludedError as late:
            error = late
        taken = job.commits - self._commits
        self.excluded = job.behind or isinstance(error, ExcludedError)
        if error is None and not self.excluded and taken != 1:
            raise BraidError(f"an attempt must take one step, not {taken}: run one backward pass that reduces gradients")
        self.committed, self.members = taken == 1 and not self.excluded, job.members
        return True


def _settle(settle: Any) -> None:
    """Wait out any doubt. A site that is cut off has nothing better to do."""
    while True:
        with suppress(InDoubtError):
            settle()
            return
