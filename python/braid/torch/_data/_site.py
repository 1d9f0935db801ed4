"""Collectives among the ranks of one site, on the site's own backend.

A job has as many groups as its largest site has ranks, and each group has one member at every site.
At a smaller site some ranks are in several. A fixed job deals them in turn, and an elastic one as its agent says.
A tensor is cut into one shard for each group.
"""

from __future__ import annotations

import copy
import functools
import zlib
from collections import Counter
from dataclasses import dataclass, field, replace
from datetime import timedelta
from typing import Any, Callable, Sequence

import torch
import torch.distributed as dist

from ..._arrays import Reduction
from ..._settings import choice
from ...errors import AgentError, BraidError
from ...job import Job
from .. import _compat
from . import _tree
from ._deal import carriers_of
from ._fold import fold
from ._grid import Grid
from ._native import Teams
from ._staging import Landing, raw

Tensor = torch.Tensor

_LEAST_REPRIEVE = 60.0  # seconds: a short timeout is meant to end a step, and not the job
_copies: Counter[str] = Counter()  # by the name of a group, how many have been made like it


def _uses_nccl() -> bool:
    """NCCL refuses ranks that share a GPU, and they can say BRAID_SITE_BACKEND=gloo."""
    return choice("BRAID_SITE_BACKEND", "gloo", "nccl") != "gloo" and torch.cuda.is_available() and dist.is_nccl_available()


def reprieve(timeout: float) -> float:
    """For how long after the timeout a site that cannot be heard may still come back."""
    return max(timeout, _LEAST_REPRIEVE)


def _outlasting(timeout: float) -> timedelta:
    """How long a rank waits for its neighbour, given the job's timeout.

    The neighbour may be waiting on Braid: for an operation, then for the outcome, then in
    doubt. If the site's group gave up first, it would break a healthy site and hide the outcome.
    """
    return timedelta(seconds=2 * timeout + reprieve(timeout) + 10)


def native_group(store: Any, rank: int, size: int, timeout: timedelta, nccl_options: Any = None) -> dist.ProcessGroup:
    """A process group of PyTorch's own: Gloo, with NCCL for tensors on a GPU."""
    return _compat.groups.native_group(store, rank, size, timeout, _uses_nccl(), nccl_options)


def threads_group(store: Any, rank: int, size: int, timeout: timedelta) -> _Lent:
    """Gloo alone, for a Channel. NCCL deadlocks unless all ranks launch in one order, and Braid's threads keep none with the caller's."""
    if size <= _tree.LARGEST_MESH:
        return _Lent(_compat.groups.native_group(store, rank, size, timeout, False), timeout)
    group = _Lent(_compat.groups.lazy_gloo(store, rank, size, timeout), timeout)
    group.tree = _tree.Tree(group)
    Channel(group, size).exchange(0)  # a rank that dies before it has connected would be awaited until the timeout
    return group


class _Lent:
    """A process group that can be taken back. Its threads and sockets last as long as anything refers to it."""

    def __init__(self, group: Any, timeout: timedelta) -> None:
        rank, size = group.rank(), group.size()
        self.rank, self.size, self.group = lambda: rank, lambda: size, group
        self.timeout = timeout
        self.tree: _tree.Tree | None = None

    def set_timeout(self, timeout: timedelta) -> None:
        """Gloo's own does not reach its sends and receives."""
        self.__getattr__("set_timeout")(timeout)
        self.timeout = timeout

    def __getattr__(self, name: str) -> Any:
        if self.group is None:
            raise AgentError("the job is closed")
        return getattr(self.group, name)


@functools.lru_cache(64)
def _dealt(carriers: tuple[int, ...], ranks: int) -> list[list[int]]:
    shards: list[list[int]] = [[] for _ in range(ranks)]
    for shard, carrier in enumerate(carriers):
        shards[carrier].append(shard)
    return shards


@dataclass(frozen=True)
class Channel:
    """A process group of a site's ranks, for one thread. All must make the same calls in the same order.

    Without a group, the rank is alone at its site, and each call returns its argument uncopied.

    Attributes:
        shards: How many shards a tensor is cut into.
        teams: Ranks whose numbers differ by a multiple of this are a team. ``rank``, ``size`` and all
            the exchanges but exchange() are those of the team. FSDP has one for each part of the model.
        carriers: The rank that carries each shard, unless they are dealt in turn. One may have none.
    """

    group: Any
    shards: int
    teams: int = 1
    carriers: tuple[int, ...] = ()
    landing: Landing = field(default_factory=Landing)

    @property
    def rank(self) -> int:
        return self.group.rank() // self.teams if self.group else 0

    @property
    def size(self) -> int:
        return self.group.size() // self.teams if self.group else 1

    @property
    def mine(self) -> Sequence[int]:
        """The shards that this rank carries between sites."""
        return self.shards_of(self.rank)

    def in_teams(self, teams: int) -> Channel:
        if not self.group:
            return self
        carriers = tuple(rank // teams for rank in self.carriers[self.group.rank() % teams :: teams])
        return replace(self, shards=self.shards // teams, teams=teams, carriers=carriers)

    def by_ranks(self) -> Channel:
        """One in which each rank has one shard, and whose results keep their memory."""
        return replace(self, shards=self.size, carriers=(), landing=Landing())

    def cut(self, elements: int) -> list[int]:
        """The length of each shard of so many elements. Only the last are shorter, so padding at the end makes all alike."""
        longest = -(-elements // self.shards)
        whole, rest = divmod(elements, longest or 1)
        return ([longest] * whole + [rest] + [0] * (self.shards - whole))[: self.shards]

    def reduce_scatter(self, flat: Tensor, op: Reduction) -> Sequence[Tensor]:
        """Reduce a flat tensor, and return this rank's shards."""
        lengths = self.cut(flat.numel())
        if self.size == 1:
            return flat.split(lengths)
        if self._is_for_tree(flat.nbytes):
            rows = lambda everyones: raw(fold(everyones.view(flat.dtype).view(self.size, len(flat)), op))
            totals = self._through_tree(flat, [len(flat)] * self.size, len(flat), rows).split(lengths)
            return [totals[i] for i in self.mine]
        if not self._has_one_each:
            shards = flat.split(lengths)
            flat = torch.cat([shards[i] for i in self._by_rank()])
        shares = self._shares(lengths)
        # The backend's own reduce-scatter would add in 16 bits, and overflow where an average does not.
        if self._is_large:
            share = self._through_grid(shares, lambda grid: grid.reduce_scatter(flat.cpu(), op, self.landing))
        else:
            share = fold(self._swap(flat, shares, [shares[self.rank]] * self.size).view(self.size, shares[self.rank]), op)
        return share.split([lengths[i] for i in self.mine])

    def all_gather(self, mine: Sequence[Tensor], lengths: list[int]) -> Tensor:
        """Lay all the shards end to end, given this rank's, or an empty tensor if it has none. The result is good until the next call."""
        flat = mine[0] if len(mine) == 1 else torch.cat(list(mine))
        if self.size == 1:
            return flat
        gathered = self._spread(flat, self._shares(lengths))
        if self._has_one_each:
            return gathered
        order = self._by_rank()
        shards = dict(zip(order, gathered.split([lengths[i] for i in order])))
        return torch.cat([shards[i] for i in range(self.shards)])

    def broadcast(self, tensor: Tensor, root: int) -> Tensor:
        if self.size == 1 or tensor.numel() == 0:
            return tensor
        if self._is_for_tree(tensor.nbytes):
            counts = [tensor.numel() * (rank == root) for rank in range(self.size)]
            return self._through_tree(tensor.view(-1)[: counts[self.rank]], counts, tensor.numel()).view(tensor.shape)
        tensor = tensor.cpu()
        options = dist.BroadcastOptions()
        options.rootRank = root
        self.group.broadcast([raw(tensor)], options).wait()
        return tensor

    def exchange(self, number: int, timeout: float | None = None) -> set[int]:
        """The numbers that the site's ranks passed. After a timeout, as always on Gloo, the channel is broken."""
        if not self.group:
            return {number}
        if self._is_large:
            own, size = torch.tensor([number], dtype=torch.int64, device="cpu"), self.group.size()
            return set(self._through_tree(own, [1] * size, size, timeout=timeout).tolist())
        numbers = torch.empty(self.group.size(), dtype=torch.int64, device="cpu")
        limit = [timedelta(seconds=timeout)] if timeout else []
        self.group.alltoall_base(numbers, torch.full_like(numbers, number), [], [], *limit).wait()
        return set(numbers.tolist())

    @property
    def _is_large(self) -> bool:
        return getattr(self.group, "tree", None) is not None

    def _is_for_tree(self, size: int) -> bool:
        return self.teams == 1 and size <= _tree.SMALL and self._is_large

    def _through_grid(self, shares: list[int], exchange: Callable[[Grid], Tensor]) -> Tensor:
        messages = _tree.Messages(self.group, self.group.timeout)
        result = exchange(Grid(messages, range(self.group.rank() % self.teams, self.group.size(), self.teams), self.rank, shares))
        self.group.tree.confirm(messages)
        return result

    def _through_tree(
        self, own: Tensor, counts: list[int], count: int, answer: Callable[[Tensor], Tensor] = lambda all: all, timeout: float | None = None
    ) -> Tensor:
        """So many elements from each rank give an answer of ``count``."""
        if count == 0:
            return own.cpu()
        limit, itemsize = timedelta(seconds=timeout) if timeout else self.group.timeout, own.element_size()
        sizes = [each * itemsize for each in counts]
        return self.group.tree.combine(raw(own.cpu()), sizes, answer, count * itemsize, _tree.Messages(self.group, limit)).view(own.dtype)

    @property
    def _has_one_each(self) -> bool:
        return self.shards == self.size and not self.carriers

    def shards_of(self, rank: int) -> Sequence[int]:
        return _dealt(self.carriers, self.size)[rank] if self.carriers else range(rank, self.shards, self.size)

    def _by_rank(self) -> list[int]:
        return [i for rank in range(self.size) for i in self.shards_of(rank)]

    def _shares(self, lengths: list[int]) -> list[int]:
        if self._has_one_each:
            return lengths
        return [sum(lengths[i] for i in self.shards_of(rank)) for rank in range(self.size)]

    def _swap(self, flat: Tensor, sent: list[int], received: list[int]) -> Tensor:
        """Send so many elements to each of the team, and receive so many from each."""

        def in_bytes(counts: list[int]) -> list[int]:
            by_rank = [0] * self.group.size()
            by_rank[self.group.rank() % self.teams :: self.teams] = [n * flat.element_size() for n in counts]
            return by_rank

        flat = flat.cpu()
        result = self.landing.take(flat, sum(received))
        self.group.alltoall_base(raw(result), raw(flat), in_bytes(received), in_bytes(sent)).wait()
        return result

    def _spread(self, flat: Tensor, received: list[int]) -> Tensor:
        """Send one tensor to all of the team, and receive so many elements from each."""
        if self._is_for_tree(sum(received) * flat.element_size()):
            return self._through_tree(flat, received, sum(received))
        flat = flat.cpu()
        if self._is_large:
            return self._through_grid(received, lambda grid: grid.all_gather(flat, self.landing))
        result = self.landing.take(flat, sum(received))
        parts, works = result.split(received), []
        for member, part in enumerate(parts):
            if member != self.rank:
                peer = self.group.rank() + (member - self.rank) * self.teams
                works += [self.group.recv([raw(part)], peer, 0)] if len(part) else []
                works += [self.group.send([raw(flat)], peer, 0)] if len(flat) else []
        parts[self.rank].copy_(flat)
        for work in works:
            work.wait()
        return result


class Site:
    """A site's two channels: one for what is on its way to Braid, and one for what has come back.

    One would not do. Whether a result arrives before the next input is ready differs from rank
    to rank, and they would use the channel in different orders.

    Attributes:
        groups: The job's groups that this rank is in, one for each of its shards. None is the rank's own.
        native: The site's own backend, if there is a ``store`` in which its ranks can meet.
        has_dealt: Whether the job has groups that move from a slow host.
    """

    def __init__(self, job: Job, new_group: Callable[[str, timedelta], Any], store: Any = None) -> None:
        self._timeout, outlasting = job.timeout, _outlasting(job.timeout)
        sending, receiving = new_group("sending", outlasting), new_group("receiving", outlasting)
        rank, size = (sending.rank(), sending.size()) if sending else (0, 1)
        counts = {len(hosts) for hosts in (job.ranks or {}).values()}
        shards, self.groups = len(job._carriers) or size, job._groups if job._carriers else [None]
        carriers = tuple(job._carriers) if any(each != shard % size for shard, each in enumerate(job._carriers)) else ()
        if len(counts) > 1 or (counts and sending):
            if (rank, size) != (job.site_rank, len(job.ranks[job.site])):
                raise BraidError(f"the job lists this rank as number {job.site_rank} of {job.ranks[job.site]}, but it is "
                                 f"{rank} of {size} in its site's group: pass that group, and list the ranks in its order")
            shards = max(counts)
            self.groups = list(range(rank, shards, size))
        self.sending, self.receiving = Channel(sending, shards, 1, carriers), Channel(receiving, shards, 1, carriers)
        self.native = None if store is None else Teams(store, rank, size, outlasting, _uses_nccl())
        self._first_dealt, self._hosts, self.has_dealt = job._first_dealt, (job.ranks or {}).get(job.site, []), job._first_dealt > 0

    def dealt(self, hosts: Sequence[int]) -> Site:
        """The same site, for the sums of one step that travel in its dealt groups. ``hosts`` is what Step.dealt_hosts() gave."""
        site, carriers = copy.copy(self), carriers_of(hosts, self._hosts)
        site.sending, site.receiving = replace(self.sending, carriers=carriers), replace(self.receiving, carriers=carriers)
        site.groups = [self._first_dealt + shard for shard in site.sending.mine]
        return site

    def close(self) -> None:
        """Free the groups. No thread may be using them."""
        for channel in (self.sending, self.receiving):
            if isinstance(channel.group, _Lent):
                channel.group.group = None
        if self.native:
            self.native.close()

    def set_timeout(self, timeout: float) -> None:
        if timeout == self._timeout:
            return
        self._timeout = timeout
        for channel in (self.sending, self.receiving):
            if channel.group:
                channel.group.set_timeout(_outlasting(timeout))
        if self.native:
            self.native.set_timeout(_outlasting(timeout))

    @classmethod
    def like(cls, job: Job, group: Any) -> Site:
        """The site of a group's ranks. The group itself is left to its owner, whose thread may be using it."""

        def new_group(name: str, outlasting: timedelta) -> Any:
            if group is None or group.size() == 1:
                return None
            # PyTorch would keep a group of new_group()'s for ever, and may give a destroyed one's name to the next.
            like = f"{group.group_name}/{zlib.crc32(repr(dist.get_process_group_ranks(group)).encode())}"
            _copies[like] += 1
            store = dist.PrefixStore(f"braid/like/{like}/{_copies[like]}", _compat.groups.default_store())
            return threads_group(store, group.rank(), group.size(), outlasting)

        return cls(job, new_group)
