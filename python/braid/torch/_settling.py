"""What a rank owes the others when it has called settle() amid an iteration, and no step has failed.

Its script may have had a signal and be about to begin again, or may have wanted only the count. Both make the same calls, so Braid does not guess.
The rank's next step that could be a repeat carries one more operation. That commits if every rank has settled there, and otherwise aborts at them all.
"""

from __future__ import annotations

import threading
import weakref
from typing import TYPE_CHECKING, Iterable, NamedTuple

from ._compat import in_backward
from ._progress import has_updated, updates

if TYPE_CHECKING:
    from ._place import Place
    from .sync import Sync

_scripts: weakref.WeakKeyDictionary[threading.Thread, Script] = weakref.WeakKeyDictionary()


class _Pass(NamedTuple):
    """Enough to judge it alike at every rank, though each frees a model that has been dropped in its own time."""

    place: weakref.ref[Place]
    parameters: set[int]  # their ids
    updates: int


class Script:
    """What one thread has done, in all its groups."""

    def __init__(self) -> None:
        self.syncs: weakref.WeakSet[Sync] = weakref.WeakSet()
        self.has_model = False
        self._pass: _Pass | None = None  # its last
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

    def note_pass(self, place: Place, parameters: Iterable[object], discarded: bool) -> None:
        self._pass = _Pass(weakref.ref(place), set(map(id, parameters)), updates())
        self._has_discarded |= discarded

    def note_call(self, sync: Sync) -> bool:
        """Returns whether it must show the settle(). A pass that adds to the gradients which were there is no repeat."""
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
