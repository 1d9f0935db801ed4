"""Keeps a rank that goes back in its script from repeating a call that others, who have gone on, would take for the next.

A script that calls settle() amid an iteration may have had a signal and be about to begin again, or may have wanted only the count. Both make the same calls,
so Braid does not guess. The rank's next step that could be a repeat carries one more operation. That commits if every rank has settled there, and otherwise aborts at them all.

A step that fails on a part of the world sends back only that part. If a rank has talked to the rest in that iteration, only its retry shows whether
it does so again, which would meet their later calls. So it can talk to no others until it has made the failed pass again.
"""

from __future__ import annotations

import threading
import weakref
from typing import TYPE_CHECKING, Iterable, NamedTuple

from ..errors import BraidError
from ._compat import backward_pass, in_backward
from ._progress import has_updated, updates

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
    nth: int  # of its model's, since the weights moved or a pass failed


class _Retry(NamedTuple):
    sync: Sync
    failed: _Pass


class Script:
    """What one thread has done, in all its groups."""

    def __init__(self) -> None:
        self.syncs: weakref.WeakSet[Sync] = weakref.WeakSet()
        self.has_model = False
        self._pass: _Pass | None = None  # its last
        self._retry: _Retry | None = None
        self._has_discarded = False  # gradients that were never used, since settle()
        self._told: weakref.WeakSet[Sync] = weakref.WeakSet()  # those whose ranks have all heard of a failure since its last call
        self._owed: weakref.WeakSet[Sync] = weakref.WeakSet()
        self._alone_at = -1  # updates(), as of its last call, if that was outside a backward pass

    @classmethod
    def of(cls, thread: threading.Thread) -> Script:
        return _scripts.get(thread) or _scripts.setdefault(thread, cls())

    def is_between_calls(self, sync: Sync) -> bool:
        """Whether it trains a model, and has made a lone call that it would repeat if it began the iteration again."""
        return sync not in self._told and self._alone_at == updates() and self.has_model

    def note_settle(self, sync: Sync) -> None:
        if sync not in self._told and self._may_go_back(sync):
            self._owed |= self._within(sync)
            self._has_discarded = False

    def note_pass(self, place: Place, parameters: Iterable[object], nth: int, discarded: bool) -> None:
        self._pass = _Pass(weakref.ref(place), set(map(id, parameters)), updates(), backward_pass(), nth)
        self._has_discarded |= discarded

    def note_call(self, sync: Sync) -> bool:
        """Returns whether it must show the settle(). A pass that adds to the gradients which were there is no repeat."""
        self.check_retry(sync)
        shows = sync in self._owed and (self._has_discarded or not in_backward())
        if shows:
            self._owed.discard(sync)
            shows = in_backward() or self._may_go_back(sync)
        self._told.clear()
        self._alone_at = -1 if in_backward() else updates()
        return shows

    def note_comparison(self, sync: Sync) -> None:
        """The group's ranks are comparing their places."""
        self._owed -= self._within(sync)

    def note_failure(self, sync: Sync) -> None:
        self._owed -= self._within(sync)
        self._told |= self._within(sync)

    def keep_to(self, sync: Sync, spoilt_pass: int | None) -> bool:
        """Refuse all other calls until the failed pass has been made again. Returns False if there is no telling when that is."""
        if spoilt_pass is None or self._pass is None or self._pass.number < spoilt_pass:
            return False
        self._retry = self._retry or _Retry(sync, self._pass)  # a retry that fails has come no further than the first try
        return True

    def check_retry(self, sync: Sync | None) -> None:
        """Before a call on that group, or before a message."""
        if self._retry is not None and has_updated(self._retry.failed.parameters, self._retry.failed.updates):
            self._retry = None
        if self._retry is not None and sync is not self._retry.sync:
            raise BraidError(_REPEATS)

    def note_end_of_pass(self, sync: Sync) -> None:
        """Its step has committed."""
        retry, last = self._retry, self._pass
        if retry and sync is retry.sync and last.place() is retry.failed.place() and last.nth >= retry.failed.nth:
            self._retry = None

    def _may_go_back(self, sync: Sync) -> bool:
        if self.is_between_calls(sync):
            return True
        if self._pass is None or has_updated(self._pass.parameters, self._pass.updates):
            return False
        place = self._pass.place()
        return place is None or place.is_amid_iteration()  # which sees an update that no optimizer has made

    def _within(self, sync: Sync) -> set[Sync]:
        """The groups whose ranks are sure to be in this one."""
        return {sync} if sync.is_partial else {other for other in list(self.syncs) if not other.job.elastic}
