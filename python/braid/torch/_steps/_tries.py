"""How a script's try of an iteration ends, in all its groups and models.

A try fails in every group of its thread, or in none. So a rank that begins again aborts a step wherever none has failed.
Those who hear of that, in any group, begin again and do the same, and all meet in the next try.
"""

from __future__ import annotations

import threading
import time
import weakref
from collections.abc import Callable, Iterable
from typing import NamedTuple, Protocol

import torch.distributed as dist

from ..._threads import uninterrupted
from ...errors import BraidError, JobLostError
from ...job import Job
from .. import _compat
from .._compat.autograd import in_backward
from ._futures import Callbacks, caller, in_callback
from ._launches import Launches
from ._outcomes import MOST_FRUITLESS, lost
from ._pipeline import Pipeline
from ._position import Iteration, Position, name_of

NEIGHBOURS_STOP = 10.0  # seconds in which a signal reaches a site's ranks
_APART = "the ranks of a Gloo or NCCL group have not stopped at the same one of its collectives, which nothing takes back"


def have_stopped_together(groups: Iterable[dist.ProcessGroup], key: str, occasion: object, seconds: float) -> bool:
    """Whether all the ranks of these groups of PyTorch's own say in time that they have started as many of their collectives.

    One that has gone past this rank waits for it there, and never says. Another thread may go on making them meanwhile.
    """
    deadline = time.monotonic() + seconds
    said: dict[dist.ProcessGroup, set[bytes]] = {group: set() for group in groups}
    is_late = False
    while said and not is_late:
        is_late, store = time.monotonic() > deadline, _compat.groups.default_store()  # a script with only a Sync has none
        Launches.of(caller()).make_due()  # for which a neighbour may be waiting
        for group in list(said):
            own, prefix = str(_compat.groups.collectives_made(group)), f"braid/{key}/{occasion}/{group.group_name}"
            store.set(f"{prefix}/{dist.get_rank()}", own)
            said[group].add(own.encode())
            keys = [f"{prefix}/{rank}" for rank in dist.get_process_group_ranks(group)]
            if store.check(keys) and said[group].issuperset(store.multi_get(keys)):
                del said[group]
        time.sleep(0.02 if said else 0)
    return not said


class Setback(NamedTuple):
    """What a recoverer is told of, on the caller's thread. It may be told twice.

    Attributes:
        failed: A step has failed at all the ranks of the recoverer's group. If not, one has at some of them, or none has.
        spoilt_pass: The backward pass that failed, if any. Those inside it have greater numbers.
        spoilt_forward: The step was a forward pass's, which had returned with its results.
    """

    failed: bool = False
    spoilt_pass: int | None = None
    spoilt_forward: bool = False


class Recoverer:
    """Mends what a failure leaves half done in a model."""

    def is_in_pass(self) -> bool:
        """Whether this thread's backward pass may reach the model. See Sync.has_model for one that cannot tell."""
        return False

    def check_stop(self) -> None:
        """The script may have been cut short. Raise if it cannot go on."""

    def recover(self, setback: Setback) -> None:
        """A step has failed, or all that was under way has been ended."""

    def begin_try(self, iteration: str, again: bool) -> None:
        """The script has called iteration(), perhaps with the same name ``again``."""


class Group(Protocol):
    """What a script needs of a Sync."""

    job: Job
    is_partial: bool
    follows_backward: bool
    no_retry: str
    recoverers: weakref.WeakSet[Recoverer]
    _pipeline: Pipeline
    _thread: threading.Thread
    _position: Position | None

    def _stop(self) -> None: ...
    def _abort_next(self, position: Position) -> None: ...
    def _end_all(self) -> None: ...


class Script:
    """The groups of one world, and where each thread is in them.

    Attributes:
        on_retry: It is given each try that is begun again, for ranks that wait for a message and so take no step.
    """

    def __init__(self) -> None:
        self.groups: weakref.WeakSet[Group] = weakref.WeakSet()
        self.positions: weakref.WeakKeyDictionary[threading.Thread, Position] = weakref.WeakKeyDictionary()
        self.on_retry: Callable[[str], None] = lambda this_try: None

    def position(self, thread: threading.Thread) -> Position:
        return self.positions.get(thread) or self.positions.setdefault(thread, Position())

    def begin_try(self, iteration: Iteration) -> None:
        if in_backward() or in_callback():
            raise BraidError("iteration() cannot be called inside a backward pass or a future's callback")
        name, position = name_of(iteration), self.position(caller())
        Callbacks.of(caller()).wait()
        position.follow_this_thread()
        groups, again = self._own_groups(), name == position.iteration
        if again and (why := self._why_no_retry(position, groups)):
            raise self.give_up(position, f"iteration {name} cannot be begun again: {why}")
        natives = _compat.groups.native_groups() if self.groups else []
        made = sum(map(_compat.groups.collectives_made, natives))
        goes_back = again or (position.told and position.has_settled)  # by the count, having run ahead of the step that failed
        stops = bool(goes_back and (position.has_called or position.told or made != position.made))  # or else it is only late
        if stops:
            self.abort_try(position)
            if again:
                self.on_retry(position.this_try)
            patience = NEIGHBOURS_STOP + 2 * position.longest_try()  # they hear only in their next step
            if not have_stopped_together(natives, "again", (name, position.stops), patience):
                raise self.give_up(position, f"iteration {name} cannot be begun again: {_APART}")
            for group in [group for group in groups if group._position is position]:
                group._end_all()
        for recoverer in [recoverer for group in groups for recoverer in list(group.recoverers)]:
            recoverer.begin_try(name, again)
        uninterrupted(position.begin)(name, made, stops)

    def abort_try(self, position: Position) -> None:
        """In all the groups before any is waited for, as ranks hear in different ones."""
        for group in [group for group in self._own_groups() if group._position is position]:
            group._stop()
        for group in self._own_groups():
            group._abort_next(position)

    def repeats_call(self, group: object) -> bool:
        """Note a call of a thread that names no iteration. Returns whether it made one there in an earlier try of another's."""
        return any([position.repeats_message(group) for position in list(self.positions.values())])

    def give_up(self, position: Position, why: str, error: Exception | None = None) -> JobLostError:
        """Leave every group that no other thread uses, since the other ranks may be waiting in any."""
        position.lost = why
        for group in list(self.groups):
            if group._position in (None, position):
                group._pipeline.give_up(why, error)
        return lost(why, error)

    def _own_groups(self) -> list[Group]:
        """Those that this thread uses, or has made and nobody uses: other ranks may have come to the first call."""
        return [group for group in list(self.groups) if group._thread is caller() and group.follows_backward]

    def _why_no_retry(self, position: Position, groups: list[Group]) -> str:
        if position.has_updated:
            return "an optimizer has stepped in it, which nothing takes back; give what follows an update another name"
        if position.is_uneven and not position.told:
            return "inside join() the other ranks may be in a later one"
        if position.retries >= MOST_FRUITLESS and not all(group.job.rejoin for group in groups):
            return f"it has been tried {position.retries + 1} times"
        if self.groups and all(group.is_partial for group in groups):
            return 'this thread has no "braid" group of all the ranks, so the others cannot be told'
        return next((group.no_retry for group in groups if group.no_retry), "")
