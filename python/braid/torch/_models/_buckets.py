"""DDP reorders its buckets once, in the forward pass after one that has reduced gradients, by two broadcasts of rank 0's order.

Ranks that leave a failed iteration at different points must still do so all or none. Buckets in different orders may have one size, and would be
summed. So the commits decide: only a pass that has committed gives an order, and a rank adopts it if the second broadcast has.
"""

from __future__ import annotations

from typing import Any, Callable

from torch.nn.parallel import DistributedDataParallel

from .. import _compat
from .._steps._pipeline import Attempt
from .._steps._work import Work
from .._steps.sync import Sync
from ._guard import Watch

_BROADCASTS = 2


class Buckets:
    """What has become of one model's.

    Attributes:
        reorderings: One item for each. The ranks compare how many, since between begin() and commit() the broadcasts are provisional.
        has_forgotten: The reducer has had to, and so reorders them once more.
    """

    def __init__(self, ddp: DistributedDataParallel, sync: Sync, watch: Watch) -> None:
        self.reorderings: list[bool] = []
        self.has_forgotten = False
        self._sync, self._watch = sync, watch
        self._due_at = 0 if _compat.ddp.reorders_buckets(ddp) else -1  # so many reorderings
        self._broadcasts: list[Work] = []  # of one that was cut short
        self._giver: Attempt | None = None  # the last reduced pass, as of the last reordering that was begun
        self._spent: Attempt | None = None  # and as of the last that ended, or was forgotten
        self._first: Attempt | None = None  # the reducer's first, once a forward pass has followed it
        self._is_settled = not self.is_due

    @property
    def is_due(self) -> bool:
        return len(self.reorderings) == self._due_at

    @property
    def has_order(self) -> bool:
        """Whether the next forward pass reorders them at every rank."""
        return self.is_due and self._watch.attempt not in (None, self._spent)

    def is_settled(self) -> bool:
        """Whether a pass has been reduced in the new order, and so no rank has still to adopt it."""
        self._is_settled |= not self.is_due and self._watch.attempt not in (None, self._giver)
        return self._is_settled

    def reorder(self, rebuild: Callable[[Any], bool], reducer: Any) -> bool:
        """In place of the reducer's method."""
        if not self.is_due:
            return rebuild(reducer)
        self._giver = self._watch.attempt
        self._first = self._first or (self._giver if self.has_order else None)
        if len(self._broadcasts) != _BROADCASTS or not self._broadcasts[-1].is_success():
            self._broadcasts = []
        # No handler can run between the reordering and its count, as no line of Python does.
        self._sync.take_once(self._broadcasts, lambda: self.reorderings.extend(filter(None, map(rebuild, [reducer]))))
        self._broadcasts, self._spent = [], self._giver
        return not self.is_due

    def is_learning_graph(self) -> bool:
        """Whether a static graph's first pass, which finds the parameters that are used, has yet to commit."""
        return not (self.has_order or self.reorderings) if self._first is None else self._first.error is not None

    def forget_graph(self, ddp: DistributedDataParallel) -> None:
        _compat.ddp.forget_static_graph(ddp)
        self._first, self._spent = None, self._watch.attempt

    def forget(self, ddp: DistributedDataParallel) -> None:
        """Have the reducer forget its forward passes. A rank that validates alone may be waiting for an order that is due."""
        if self.has_order:
            _compat.ddp.reorder_buckets(ddp)
        _compat.ddp.forget_forward_passes(ddp)
        self._broadcasts, self._spent, self.has_forgotten = [], self._watch.attempt, True
        if _compat.ddp.reorders_buckets(ddp):
            self._due_at, self._is_settled = len(self.reorderings), False
