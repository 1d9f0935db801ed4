"""Where a script is. Steps are matched by their order, so each carries this as its label, and ranks that differ commit nothing.

No call shows whether a script has gone back or gone on, so it says which, with iteration(n), or is refused:

    With iteration(n), a step's label is n and the number of steps that its group has begun since.
    Ranks can part where a step has failed, or one has called settle(). So only iteration(n) may follow either.
"""

from __future__ import annotations

import functools
import operator
import threading
import time
from collections import Counter, OrderedDict, deque
from typing import Any, NamedTuple, SupportsIndex

from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from .. import _compat
from ._outcomes import lost
from ._updates import Update, note_step

Iteration = SupportsIndex | str | tuple["Iteration", ...]

NEEDS_ITERATION = "call braid.torch.iteration(n) at every rank, at the start of every try"

_LONGEST_NAME = 100  # characters, so that any label fits in a step's
_MOST_GIVEN_UP = 128
_MOST_PAST = 1 << 14  # iterations by which a script may have run ahead of a step that fails
_UPDATES_TWICE = "the script has gone back over an optimizer's step, which nothing takes back, and has made it again"
_running = threading.local()  # its "position" is the one that this thread last named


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


@functools.cache
def _follow_optimizers() -> None:
    """A step counts if it finds gradients, which it may free, or leaves some, which its closure may have made."""

    def before(optimizer: Optimizer, *unused: Any) -> None:
        _running.had_gradients = _has_gradients(optimizer)
        is_first = hasattr(_running, "position") and not _running.position.has_updated
        _running.update = Update(optimizer) if is_first else None

    def after(optimizer: Optimizer, *unused: Any) -> None:
        note_step(optimizer)
        if hasattr(_running, "position") and (getattr(_running, "had_gradients", False) or _has_gradients(optimizer)):
            _running.position.note_update(getattr(_running, "update", None))

    register_optimizer_step_pre_hook(_compat.dynamo.untraced_hook(before))
    register_optimizer_step_post_hook(_compat.dynamo.untraced_hook(after))


def _has_gradients(optimizer: Optimizer) -> bool:
    return any(parameter.grad is not None for group in optimizer.param_groups for parameter in group["params"])


class _Done(NamedTuple):
    """What nothing takes back of an iteration."""

    messages: tuple[object, ...] = ()  # their kinds
    update: Update | None = None  # the first


class Position:
    """One thread's, in all the groups of one world. A group is known by any key.

    Attributes:
        iteration: The name that the script last gave, or "".
        retries: How often it has given that name again.
        stops: How many tries it has ended early, in all.
        given_up: The last tries of this iteration that it has ended early.
        told: The groups whose last step has failed, in this try.
        has_called: It has made a call or a forward pass in this try.
        made: How many collectives this rank had started on groups of PyTorch's own, as the try began.
        has_updated: An optimizer has stepped in this try.
        has_settled: settle() has been called in this try.
        has_failed: It has been told of a failed step in this try.
        is_uneven: It is inside join(), where a rank that has run out of inputs names no iteration.
        lost: Why it can make no more calls, if it cannot.
    """

    def __init__(self) -> None:
        self.iteration = self.lost = ""
        self.retries = self.made = self.stops = 0
        self._began = self._longest = 0.0
        self.given_up: deque[str] = deque(maxlen=_MOST_GIVEN_UP)
        self.told: set[object] = set()
        self.has_called = self.has_updated = self.has_settled = self.has_failed = self.is_uneven = False
        self._steps: Counter[object] = Counter()  # by group, those begun in this try
        self._messages: dict[object, int] = {}  # by kind, the try of this iteration in which the first was started
        self._started: Counter[object] = Counter()  # by kind, how many in this iteration, less those taken back
        self._past: OrderedDict[str, _Done] = OrderedDict()  # each iteration that it has left, in order
        self._to_repeat: dict[str, _Done] = {}  # those that it has gone back over
        self._update: Update | None = None  # this iteration's first
        self._undone: Update | None = None  # the earliest that it has gone back over, until it makes another
        self._revisited: list[Update] = []  # those of the iterations that it has come to again, until it makes another
        self._repeats_update = False  # it has gone back over one of this iteration's

    @property
    def is_named(self) -> bool:
        return bool(self.iteration) and not self.is_uneven

    @property
    def this_try(self) -> str:
        """The same at all the ranks that are in it, even at one that began again before it had made a call."""
        return f"{self.iteration} {len(self.given_up)} {self.stops}"

    def follow_this_thread(self) -> None:
        _follow_optimizers()
        _running.position = self

    def longest_try(self) -> float:
        """In seconds, this one included."""
        return max(self._longest, time.monotonic() - self._began if self.iteration else 0)

    def begin(self, iteration: str, made: int = 0, has_stopped: bool = False) -> None:
        """The last try's stop counts only now: a rank that a signal sends back must find its neighbours in the same one."""
        if iteration != self.iteration:
            self._turn_to(iteration)
            self.given_up.clear()
            self._started.clear()
        elif has_stopped:
            self.given_up.append(self.this_try)
        self.made, self.stops = made, self.stops + has_stopped
        self._longest, self._began = self.longest_try(), time.monotonic()
        self.retries = self.retries + 1 if iteration == self.iteration else 0
        self.iteration, self.has_called, self.has_updated = iteration, False, False
        self.has_settled &= self.is_uneven
        self.has_failed &= self.is_uneven
        self.told.clear()
        self._steps.clear()

    def _turn_to(self, iteration: str) -> None:
        """An earlier name straight after a failure goes back. At any other time it is a new iteration's, as in the next epoch."""
        self._past[self.iteration] = _Done(tuple(self._messages), self._update)
        goes_back = self.told or self.has_failed or (self.retries and not self.has_called)
        while goes_back and iteration in self._past:
            name, done = self._past.popitem()
            self._to_repeat[name], self._undone = done, done.update or self._undone
        self._past.pop(iteration, None)
        if len(self._past) > _MOST_PAST:
            self._past.popitem(last=False)
        done = self._to_repeat.pop(iteration, _Done())
        self._messages, self._update, self._repeats_update = dict.fromkeys(done.messages, -1), None, bool(done.update)
        if done.update:
            self._revisited.append(done.update)

    def note_join(self, entered: bool) -> None:
        """Ranks leave it in different iterations."""
        self.is_uneven, self.iteration, self.retries = entered, "", 0

    def repeats_message(self, kind: object) -> bool:
        """Note a send or a receive, and return whether an earlier try has started one like it."""
        if not self.iteration:
            return False
        self._started[kind] += 1
        return self._messages.setdefault(kind, self.retries) != self.retries

    def note_update(self, update: Update | None) -> None:
        """A script that has gone back may repeat updates only if it has put the weights back. Only a try's first is given."""
        self.has_updated, self._update = True, self._update or update
        undone, revisited, self._undone, self._revisited = self._undone, self._revisited, None, []
        if not (update and undone and self._repeats_update):
            return
        if update.comes_on_top_of(undone) or all(map(update.goes_on_from_last, [undone, *revisited])):
            self.lost = _UPDATES_TWICE
            raise lost(self.lost, None)

    def take_back(self, kind: object) -> None:
        """A receive has been withdrawn. The next try may repeat it, once all of its kind have been."""
        self._started[kind] -= 1
        if not self._started[kind]:
            self._messages.pop(kind, None)

    def next_step(self, group: object) -> int:
        """Count one more of this try's, and return how many came before it."""
        self._steps[group] += 1
        return self._steps[group] - 1
