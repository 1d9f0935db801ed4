"""The reduce-scatters and all-gathers that a thread launches on its site's own backend.

NCCL deadlocks unless all ranks launch in one order, and nothing takes a launch back. So Braid's threads launch nothing, and the
caller launches only what they have agreed with the site's other ranks. From then on it owes that launch, whatever becomes of the
step, and a signal only puts it off until the caller's next wait. The order is the same at every rank:

    A reduce-scatter comes in its call. The ranks agree on how many all-gathers they have launched, and launch none meanwhile.
    All-gathers come in the order of the calls, and only once they are wanted, as at the end of a pass or of a step.

That needs calls for which every rank waits at the same point: DDP's buckets, hsdp()'s units, and blocking calls.
"""

from __future__ import annotations

import enum
import itertools
import threading
import weakref
from collections.abc import Callable, Iterable
from contextlib import nullcontext
from typing import Any

import torch

from ..._threads import Changes, uninterrupted
from .._data._collectives import Collective
from .._data._shares import Shares
from .._data._site import Site
from .._data._staging import extents, on_stream, overlap

PROPOSALS = 1 << 30  # every proposal is less. A rank that makes none says 0
_MOST_GATHERING = 2  # each holds a whole bucket until it has been copied out


class Stage(enum.Enum):
    PROPOSED = enum.auto()  # the senders have yet to agree
    AGREED = enum.auto()  # the caller owes the reduce-scatter
    SCATTERED = enum.auto()
    HELD = enum.auto()  # every rank has its shard of the result, which awaits the commit
    ARRIVED = enum.auto()  # the caller owes the all-gather
    GATHERING = enum.auto()
    OVER = enum.auto()  # it needs no more launches, and will write nothing


class Launch:
    """One sum's two.

    Attributes:
        proposal: What the site's ranks must all say, or else Braid's threads take the sum.
        after_commit: It is a step by itself. It is gathered only if that has committed, and so needs no undo.
        when_gathering: Hands it back to Braid's threads.
        error: What the last launch raised.
    """

    def __init__(self, launches: Launches, site: Site, collective: Collective, after_commit: bool, stream: Any) -> None:
        assert site.native and collective.addends
        self.shares, self.after_commit = Shares(site.native, site.sending, collective.addends), after_commit
        self.proposal = 1 + (2 * site.native.gathers + after_commit) % (PROPOSALS - 1)
        self.extents = extents(collective.outputs)
        self._stage, self._is_over = Stage.PROPOSED, False
        self.when_gathering: Callable[[], None] = lambda: None
        self.error: Exception | None = None
        self.launches = launches
        self._stream = stream
        self.number = launches.add(self)
        if after_commit:
            want([self])

    @property
    def is_wanted(self) -> bool:
        return self.number <= self.launches.last_wanted

    @property
    def stage(self) -> Stage:
        return Stage.OVER if self._is_over else self._stage

    def enter(self, stage: Stage) -> None:
        """A thread that gives it up may do so at any time, and has the last word."""
        if stage is Stage.OVER:
            self._is_over, self.when_gathering = True, lambda: None  # which held the sum's tensors
        self._stage = stage
        self.launches.changes.announce()

    def make(self) -> None:
        stage = self.stage
        if stage is Stage.OVER:
            return
        gathers = stage is Stage.ARRIVED
        try:
            with torch.inference_mode(False), torch.no_grad(), on_stream(self._stream) if self._stream else nullcontext():
                self.shares.gather() if gathers else self.shares.scatter()
        except Exception as error:
            self.error = error
        self.enter(Stage.GATHERING if gathers else Stage.SCATTERED)
        if gathers:
            self.when_gathering()


def want(launches: Iterable[Launch | None]) -> None:
    """Have them gathered, in the caller's next wait."""
    for launch in filter(None, launches):
        launch.launches.last_wanted = max(launch.launches.last_wanted, launch.number)


class Launches:
    """One thread's, in all its groups. On a GPU a backward pass has a thread of its own, which stands for it."""

    def __init__(self) -> None:
        self.changes = Changes()
        self.last_wanted = -1  # the number of a launch. All before it are wanted too
        self._all: list[Launch] = []
        self._numbers = itertools.count()

    @classmethod
    def of(cls, thread: threading.Thread) -> Launches:
        return _by_thread.get(thread) or _by_thread.setdefault(thread, cls())

    def add(self, launch: Launch) -> int:
        """Returns its number."""
        self._all.append(launch)
        return next(self._numbers)

    def pending(self) -> list[Launch]:
        self._all = [launch for launch in self._all if launch.stage is not Stage.OVER]
        return self._all

    def want_what_is_touched(self, collectives: Iterable[Collective]) -> None:
        """Calls take effect in their order."""
        if pending := self.pending():
            touched = extents(tensor for each in collectives for tensor in {*each.inputs, *each.outputs})
            want([launch for launch in pending if overlap(launch.extents, touched)])

    def are_proposed(self) -> bool:
        return any(launch.stage in (Stage.PROPOSED, Stage.AGREED) for launch in self.pending())

    def are_wanted(self) -> bool:
        return any(launch.is_wanted for launch in self.pending())

    def make_due(self) -> None:
        """It waits for no rank, unless a team has yet to be made."""
        while launch := self._due():
            uninterrupted(launch.make)()

    def _due(self) -> Launch | None:
        stages = [(launch, launch.stage) for launch in self.pending()]
        for launch, stage in stages:
            if stage in (Stage.PROPOSED, Stage.AGREED):
                return launch if stage is Stage.AGREED else None
        for launch, stage in stages[:_MOST_GATHERING]:
            if stage not in (Stage.GATHERING, Stage.OVER):
                return launch if stage is Stage.ARRIVED and launch.is_wanted else None
        return None


_by_thread: weakref.WeakKeyDictionary[threading.Thread, Launches] = weakref.WeakKeyDictionary()
