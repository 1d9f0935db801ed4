"""Keeps a rank that goes back in its script from repeating a call that others, who have gone on, would take for the next.

A rank that handles a signal amid an iteration aborts the next step of all its groups, since the others may be waiting in any. Each rank that
hears of that does the same, once, so that no group is left with an abort that only some of its ranks have had. A step that had aborted
for another reason, such as a timeout, does not count: the ranks that were waiting there have not heard of the signal, and will abort one more when they do.

Unless all the ranks reduce gradients in every iteration, the others may hear only in their next. So each group's first step after
the signal carries more operations at those ranks whose optimizers have not stepped since its last commit: see lag(). Unless all carry as many, the job is lost.

A script that calls settle() outside a handler may be about to begin again too, or may have wanted only the count. Both make the same calls, so Braid
does not guess. The rank's next step that could be a repeat carries one more operation. That commits if every rank has settled there, and otherwise aborts at them all.

A step that fails on a part of the world sends back only that part. If a rank has talked to the rest in that iteration, only its retry shows whether
it does so again, which would meet their later calls. So it can talk to no others until it has made the failed pass again.
"""

from __future__ import annotations

import threading
import weakref
from dataclasses import dataclass
from typing import TYPE_CHECKING, Iterable, NamedTuple

from ..errors import BraidError
from ._compat import backward_pass, has_made_optimizer, in_backward
from ._progress import has_stepped_twice, has_updated, updates

if TYPE_CHECKING:
    from ._place import Place
    from .sync import Sync

_REPEATS = (
    "a step has failed on a part of the world, and the ranks outside this group have not failed, so they may have answered "
    "this call of its iteration already: launch every site again, from a checkpoint"
)

_scripts: weakref.WeakKeyDictionary[threading.Thread, Script] = weakref.WeakKeyDictionary()


class _Pass(NamedTuple):
    """Enough to judge it alike at every rank, though each frees a model that has been dropped in its own time."""

    place: weakref.ref[Place]
    parameters: set[int]  # their ids
    updates: int
    number: int  # autograd's
    nth: int  # of its model's, since its optimizer stepped or a pass failed


class _Retry(NamedTuple):
    sync: Sync
    failed: _Pass


@dataclass
class _Doings:
    """What a script has done on one part of the world, or on any group of all its ranks. The ranks of that group have all done the same."""

    has_model: bool = False
    last_pass: _Pass | None = None
    alone_at: int = -1  # updates(), as of the last call, if no pass has come since
    has_discarded: bool = False  # gradients that were never used, since settle()


class Script:
    """What one thread has done, in all its groups.

    Attributes:
        times_back: How often a signal has sent every group back.
        to_abort: The groups in which this rank has yet to abort a step for the last.
        to_hear: Those in which it has, and has yet to hear the outcome.
    """

    def __init__(self) -> None:
        self._forget()

    def _forget(self) -> None:
        self.syncs: weakref.WeakSet[Sync] = weakref.WeakSet()
        self.times_back = 0
        self.to_abort: list[Sync] = []
        self.to_hear: list[Sync] = []
        self._whole = _Doings()
        self._parts: weakref.WeakKeyDictionary[Sync, _Doings] = weakref.WeakKeyDictionary()
        self._called_at = -1  # updates(), as of the last call, even in a pass. A model on a part keeps its own ranks in line
        self._shared_parameters: set[int] = set()  # the ids of those of the models on all the ranks
        self._retry: _Retry | None = None
        self._told: weakref.WeakSet[Sync] = weakref.WeakSet()  # those whose ranks have all heard of a failure since its last call
        self._owed: weakref.WeakKeyDictionary[Sync, int] = weakref.WeakKeyDictionary()  # with updates(), as of the settle()

    @classmethod
    def of(cls, thread: threading.Thread) -> Script:
        return _scripts.get(thread) or _scripts.setdefault(thread, cls())

    def leave(self, sync: Sync) -> None:
        """The next world may have ranks that were launched anew, and have done nothing."""
        self.syncs.discard(sync)
        self.to_abort, self.to_hear = ([other for other in syncs if other is not sync] for syncs in (self.to_abort, self.to_hear))
        if not self.syncs:
            self._forget()

    def go_back(self, nth: int | None, sync: Sync) -> None:
        """This group's step has failed: by an abort for the signal of that number, with 0 by any other abort, and with None by no abort."""
        was_due, self.to_hear = sync in self.to_hear, [other for other in self.to_hear if other is not sync]
        if nth is not None and nth > self.times_back:
            self.times_back, self.to_abort = nth, [other for other in list(self.syncs) if other is not sync]
        elif nth is not None and nth < self.times_back and was_due:
            self.to_abort.append(sync)

    def is_between_calls(self, sync: Sync) -> bool:
        """Whether it trains a model, and has made a call, on any group, that it would repeat if it began the iteration again."""
        every = [self._whole, *self._parts.values()]
        is_judged = self._trains_on_all_ranks() and self._called_at <= self._whole.last_pass.updates  # by that model, in whose iteration it was
        trains_apart = not is_judged and (any(doings.has_model for doings in every) or has_made_optimizer())
        return sync not in self._told and (_is_between_calls(every) or (trains_apart and self.gets_signals(sync) and self._called_at == updates()))

    def lag(self, since: int, now: int, in_own_pass: bool) -> int:
        """One if no optimizer has stepped between these values of updates(), and one more if none has of a model on all the ranks."""
        return (now == since and not in_own_pass) + (not has_updated(self._shared_parameters, since))

    def is_in_own_pass(self, sync: Sync) -> bool:
        """Whether a model on all the ranks is reducing gradients, and an optimizer is known to hold it. Others, which may be one rank's own, then do not count."""
        last = self._whole.last_pass
        if sync.is_partial or last is None or last.number != backward_pass():
            return False
        return (place := last.place()) in sync.riders and has_updated(last.parameters, place.born)

    def _trains_on_all_ranks(self) -> bool:
        """Not if that model has been left, as after a warm-up."""
        last = self._whole.last_pass
        return last is not None and last.place() is not None and not has_stepped_twice(last.updates)

    def gets_signals(self, sync: Sync) -> bool:
        """Whether a handler can run on its thread, and all the group's ranks will have heard of that. One that has rejoined may not."""
        return self is _scripts.get(threading.main_thread()) and not (sync.job.rejoin or sync.job.elastic)

    def note_model(self, sync: Sync) -> None:
        self._on(sync).has_model = True

    def note_settle(self, sync: Sync) -> None:
        for other in set() if sync in self._told else self._within(sync):
            shared = self._shared_by(other)
            if _is_between_calls(shared) or any(_is_amid_iteration(doings.last_pass) for doings in shared):
                self._owed[other] = updates()
                self._on(other).has_discarded = False

    def note_pass(self, sync: Sync, place: Place, parameters: Iterable[object], nth: int, discarded: bool) -> None:
        self._on(sync).last_pass = _Pass(weakref.ref(place), set(map(id, parameters)), updates(), backward_pass(), nth)
        self._on(sync).has_discarded |= discarded
        if not sync.is_partial:
            self._shared_parameters |= self._whole.last_pass.parameters

    def note_call(self, sync: Sync, repeats: bool) -> bool:
        """Returns whether it must show the settle(). A pass that adds to the gradients which were there is no repeat.

        ``repeats`` is False for a call that does no harm if it is made twice.
        """
        self.check_retry(sync)
        self._told.clear()
        if not repeats:
            return False
        if not (sync.is_partial and self._on(sync).has_model):
            self._called_at = updates()
        shared, shows = self._shared_by(sync), False
        if sync in self._owed and (not in_backward() or any(doings.has_discarded for doings in shared)):
            since = self._owed.pop(sync)
            shows = not any(doings.last_pass and has_updated(doings.last_pass.parameters, since) for doings in shared)
        for other in self._within(sync) if in_backward() else [sync]:
            self._on(other).alone_at = -1 if in_backward() else updates()
        return shows

    def note_comparison(self, sync: Sync) -> None:
        """The group's ranks are comparing their places."""
        for other in self._within(sync):
            self._owed.pop(other, None)

    def note_failure(self, sync: Sync) -> None:
        self.note_comparison(sync)
        self._told |= self._within(sync)

    def keep_to(self, sync: Sync, spoilt_pass: int | None) -> bool:
        """Refuse all other calls until the failed pass has been made again. Returns False if there is no telling when that is."""
        failed = self._on(sync).last_pass
        if spoilt_pass is None or failed is None or failed.number < spoilt_pass:
            return False
        self._retry = self._retry or _Retry(sync, failed)  # a retry that fails has come no further than the first try
        return True

    def check_retry(self, sync: Sync | None) -> None:
        """Before a call on that group, or before a message."""
        if self._retry is not None and has_updated(self._retry.failed.parameters, self._retry.failed.updates):
            self._retry = None
        if self._retry is not None and sync is not self._retry.sync:
            raise BraidError(_REPEATS)

    def note_end_of_pass(self, sync: Sync) -> None:
        """Its step has committed."""
        retry, last = self._retry, self._on(sync).last_pass
        if retry and sync is retry.sync and last.place() is retry.failed.place() and last.nth >= retry.failed.nth:
            self._retry = None

    def _on(self, sync: Sync) -> _Doings:
        return self._parts.setdefault(sync, _Doings()) if sync.is_partial else self._whole

    def _shared_by(self, sync: Sync) -> list[_Doings]:
        return [self._whole, self._on(sync)]

    def _within(self, sync: Sync) -> set[Sync]:
        """The groups whose ranks are sure to be in this one."""
        return {sync} if sync.is_partial else {other for other in list(self.syncs) if not other.job.elastic}


def _is_between_calls(doings: list[_Doings]) -> bool:
    return any(each.has_model for each in doings) and any(each.alone_at == updates() for each in doings)


def _is_amid_iteration(last: _Pass | None) -> bool:
    if last is None or has_updated(last.parameters, last.updates):
        return False
    place = last.place()  # it sees an update that no optimizer has made, but takes a forward pass that writes the weights for one
    return place is None or has_updated(last.parameters, place.born) or place.is_amid_iteration()
