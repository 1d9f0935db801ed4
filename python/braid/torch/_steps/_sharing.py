"""How many of its queued calls a rank offers to a step. The least offer is taken, so ranks' limits may differ."""

from __future__ import annotations

import functools
from collections.abc import Iterable, Sequence

from ... import _memory
from ...job import Job
from .._data._collectives import Collective

Call = Sequence[Collective]

_MOST_CALLS = 1024  # each is compared with all before it
_MOST_BYTES = 2 << 30  # they take seconds between sites, beside which one more commit is little
_COPIES, _PART_OF_MEMORY = 4, 0.25  # a step holds so many of its bytes, and a host's ranks may spend so much of what is free
_LEAST_RATE = 1e6  # bytes a second that a shared step is allowed the time for
_REJOINING_BYTES = 1 << 20  # a rank that joins again finds its place by Job.commits, so a large call must be one by itself


def may_lead(call: Call) -> bool:
    """Whether the ranks count their queued calls in this one's step. That would make a barrier slower, which sends nothing."""
    return any(collective.inputs or collective.outputs for collective in call)


class Room:
    """What one job's shared steps may hold."""

    def __init__(self, job: Job) -> None:
        self._job = job

    def offer(self, taken: Sequence[Call], queued: Iterable[Call]) -> int:
        """How many of the queued calls, from the first on, may join those that are taken. Any other step is an empty call."""
        offered, size = 0, sum(map(self._size, taken))
        for call in queued:
            size += self._size(call)
            has_own_timeout = any(collective.timeout for collective in (*taken[0], *call))
            if not call or has_own_timeout or size > self._bytes or len(taken) + offered == _MOST_CALLS:
                break
            offered += 1
        return offered

    def timeout(self, taken: Sequence[Call]) -> float:
        """Calls that would each end in time may together not. A broadcast's root waits for all of them in its commit."""
        each = self._job.timeout
        return each + sum(min(each, self._size([collective]) / _LEAST_RATE) for call in taken for collective in call)

    @functools.cached_property
    def _bytes(self) -> float:
        spare = _PART_OF_MEMORY * _memory.free() / (_COPIES * self._job.local_size)
        return min(spare, _REJOINING_BYTES if self._job.rejoin else _MOST_BYTES)

    def _size(self, call: Call) -> int:
        size = 0
        for collective in call:
            senders = 1 if collective.reduces or collective.keeps else len(self._job.sites)  # whose inputs may all come here
            inputs, outputs = (sum(tensor.nbytes for tensor in tensors) for tensors in (collective.inputs, collective.outputs))
            size += max(senders * inputs, outputs)
        return size
