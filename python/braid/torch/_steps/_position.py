"""Where a script is. Steps are matched by their order, so each carries this as its label, and ranks that differ commit nothing.

With iteration(n), a step's label is n and the number of steps that its group has begun since.
Ranks can part where one has called settle(), or a Sync's step has failed. So only iteration(n) may follow either.
"""

from __future__ import annotations

import operator
import threading
import weakref
from collections import Counter
from typing import Protocol, SupportsIndex

from ...errors import BraidError, JobLostError
from .._compat.autograd import in_backward
from ._futures import Callbacks, caller, in_callback
from ._outcomes import lost
from ._pipeline import Pipeline

Iteration = SupportsIndex | str | tuple["Iteration", ...]

ONCE = "Braid runs nothing again: to stop at a signal, have its handler set a flag, and all-reduce that between iterations"

_LONGEST_NAME = 100  # characters, so that any label fits in a step's


def name_of(iteration: Iteration) -> str:
    """The same at every rank, whichever type of integer each has."""
    if isinstance(iteration, tuple):
        name = f"({', '.join(map(name_of, iteration))})"
    elif isinstance(iteration, str):
        name = repr(str(iteration))
    elif isinstance(iteration, SupportsIndex):
        name = str(operator.index(iteration))
    else:
        raise TypeError(f"iteration() takes an integer, a string or a tuple of them, not {type(iteration).__name__}")
    if len(name) > _LONGEST_NAME:
        raise ValueError(f"an iteration's name may have {_LONGEST_NAME} characters, not {len(name)}")
    return name


class Position:
    """One thread's, in all the groups of one world. A group is known by any key.

    Attributes:
        iteration: The name that the script last gave, or "".
        stopped_by: What has happened since, if only iteration() may follow it.
        is_uneven: It is inside join(), where a rank that has run out of inputs names no iteration.
        lost: Why it can make no more calls, if it cannot.
    """

    def __init__(self) -> None:
        self.iteration = self.stopped_by = self.lost = ""
        self.is_uneven = False
        self._steps: Counter[object] = Counter()  # by group, those begun in this iteration

    @property
    def is_named(self) -> bool:
        return bool(self.iteration) and not self.is_uneven

    def begin(self, iteration: str) -> None:
        self.iteration, self.stopped_by, self._steps = iteration, self.stopped_by * self.is_uneven, Counter()

    def note_join(self, entered: bool) -> None:
        """Ranks leave it in different iterations."""
        self.is_uneven, self.iteration = entered, ""

    def next_step(self, group: object) -> int:
        """Count one more of this iteration's, and return how many came before it."""
        self._steps[group] += 1
        return self._steps[group] - 1


class Group(Protocol):
    """What a script needs of a Sync."""

    _pipeline: Pipeline
    _position: Position | None


class Script:
    """The groups of one world, and where each thread is in them."""

    def __init__(self) -> None:
        self.groups: weakref.WeakSet[Group] = weakref.WeakSet()
        self.positions: weakref.WeakKeyDictionary[threading.Thread, Position] = weakref.WeakKeyDictionary()

    def position(self, thread: threading.Thread) -> Position:
        return self.positions.get(thread) or self.positions.setdefault(thread, Position())

    def begin_iteration(self, iteration: Iteration) -> None:
        if in_backward() or in_callback():
            raise BraidError("iteration() cannot be called inside a backward pass or a future's callback")
        name, position = name_of(iteration), self.position(caller())
        Callbacks.of(caller()).wait()
        is_final = any(group._pipeline.outcomes.are_final for group in self.groups)
        if position.lost or (name == position.iteration and is_final):
            raise self.give_up(position, position.lost or f"iteration {name} has been begun already. {ONCE}")
        position.begin(name)

    def give_up(self, position: Position, why: str, error: Exception | None = None) -> JobLostError:
        """Leave every group that no other thread uses, since the other ranks may be waiting in any."""
        position.lost = why
        for group in list(self.groups):
            if group._position in (None, position):
                group._pipeline.give_up(why, error)
        return lost(why, error)
