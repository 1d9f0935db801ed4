"""Keeps the script of a site that has fetched an elastic job's state in the same epoch as the members' scripts.

An epoch is one call of attempts(), and is known only by what that call was given: its number if it has one, and its end.

    No call may repeat the number, or else the end, of a loop that was left early.
    A site passes over the calls that the members have left, enters the one that they are in, and stops alone at any other.
    If it lacks the checkpoint that the run resumed from, only a number can tell it which that is.
    Every step compares the sites' calls and iterations, and after a loop that was left early their states too.
"""

from __future__ import annotations

import dis
import enum
import math
import operator
from collections.abc import Callable
from dataclasses import dataclass, field
from types import FrameType

from .._models._guard import digest

Call = tuple[int | None, float]  # of attempts(): the epoch's number, and its end

_LOOPS = "attempts", "iterations"
_STAMP_BITS = 31
_STAMPS = (1 << _STAMP_BITS) - 1
NUMBER = "Give each loop a greater number than the last, at every site, as in attempts(n, epoch=epoch)"
LACKS_CHECKPOINT = (
    "it lacks the checkpoint that the run resumed from, and nothing tells it how many came before its epoch, so a gradient or a "
    f"checkpoint could be wrong. {NUMBER}, or epoch=0 if there is only one; or launch this site with the newest checkpoint"
)


def _name(call: Call) -> Call:
    return call if call[0] is None else (call[0], math.inf)


def statement_of(frame: FrameType) -> str:
    """Which of its function's calls of attempts() a frame is at. Unlike a line's number, that outlasts most edits of a script."""
    earlier = (each for each in dis.get_instructions(frame.f_code) if each.offset < frame.f_lasti)
    return f"{frame.f_code.co_name} {sum(each.argval in _LOOPS for each in earlier)}"


def spelt(call: Call) -> str:
    number, end = call
    return f"attempts({', '.join([f'{end:.0f}'] * (end < math.inf) + [f'epoch={number}'] * (number is not None))})"


class Verdict(enum.Enum):
    """What a site is to make of a step that has committed. It counts only if it is one of the first two."""

    AGREED = enum.auto()
    UNEVEN = enum.auto()  # sites with equal right differ in their states, which is for the guard to judge
    VOID = enum.auto()  # another site was out of step: sum again
    FOLLOW = enum.auto()  # the members have left their loops, and this site must too
    MISSED = enum.auto()  # the same, but it is too late to: this site needs a later state
    ASTRAY = enum.auto()  # this site's script is in another epoch


@dataclass
class History:
    """The members' calls since the job began. It is part of the job's state."""

    present: Call = (None, 0)
    started: int = 0  # the iteration of the checkpoint that the job began with
    statement: str = ""  # that made the first call: see statement_of()
    opened: int = 0  # the iteration at which the present call was made
    previous: Call | None = None  # the last before it in which an attempt committed
    left: dict[Call, int] = field(default_factory=dict)  # by name, the iteration at which a loop was left before its end
    broke_at: int = -1  # the last of those
    least: float = math.inf  # of the numbers
    greatest: int = -1

    def open(self, call: Call, iteration: int) -> None:
        if call != self.present:
            self.previous = self.present if iteration > self.opened else self.previous
            self.present, self.opened = call, iteration
        if call[0] is not None:
            self.least, self.greatest = min(self.least, call[0]), call[0]

    def has_left(self, call: Call) -> bool:
        is_earlier = call == self.previous or (call[0] is not None and call[0] < self.greatest)
        return call != self.present and (is_earlier or _name(call) in self.left)


class Epochs:
    """Where the members' scripts are, and where this site's is.

    Attributes:
        call: The script's last.
        statement: Where the script made that.
        began: The iteration at which it last made one, other than after an epoch that it passed over. At first, its checkpoint's.
        since: The commit at which this site last fetched a state, or 0 if it has only had its own.
        has_tried: It has begun a sum in its last call.
    """

    def __init__(self) -> None:
        self.history = History()
        self.call: Call = None, 0
        self.statement = ""
        self.began = self.since = self._stamp = self._number = 0
        self.has_tried = False
        self._passed: set[Call] = set()  # since it last entered one
        self._unsure: set[int | None] = set()  # the numbers of those whose ends it has read, though nobody knows them

    def new_call(self, end: float, number: int | None) -> Call:
        if number is not None:
            if operator.index(number) < self._number:
                raise ValueError(f"epoch must be at least {self._number}, since it may not go back, and is {number}")
            number = self._number = int(number)
        return number, float(end)

    def start(self, iteration: int) -> None:
        """The job may start from this site's checkpoint."""
        self.history = History(self.call, started=iteration, statement=self.statement, opened=iteration)
        self.history.open(self.call, iteration)

    def begin(self, call: Call, iteration: int) -> str:
        """The script makes a call, and has not passed over the last. Returns why it must not, if so."""
        history, last = self.history, self.history.present
        if iteration < last[1] and (self.has_tried or _name(call) != _name(last)):  # and not a mere look at the first attempt
            history.left[_name(last)] = history.broke_at = iteration
        only_closes = iteration >= call[1] and _name(call) == _name(last)
        if _name(call) in history.left and not only_closes:
            return (
                f"{spelt(call)} was left early and is called again, and a site that returns could not tell the two loops apart. "
                f"{NUMBER}. To go on with one loop after an exception, catch that inside it"
            )
        if history.left and call[0] is not None and call[0] == last[0] and self.has_tried and not only_closes:
            return f"{spelt(call)} repeats a number, and after a loop that was left early, ends do not tell loops apart. {NUMBER}"
        self.call, self.began, self.has_tried = call, iteration, False
        history.open(call, iteration)
        return ""

    def follow(self, call: Call, read_its_end: bool, loaded: bool) -> None:
        """The script makes a call, and has passed over the last. A checkpoint does not say where earlier loops were left."""
        self._passed.add(self.call)
        if read_its_end and (not loaded or self.began < self.history.started):
            self._unsure.add(self.call[0])
        self.call, self.has_tried = call, False

    def is_over(self) -> bool:
        """Whether the members have gone on from the script's call."""
        return self.history.has_left(self.call)

    def passed_end(self) -> float:
        """The iteration at which the members ended an epoch that is passed over, as far as is known."""
        history, (number, end) = self.history, self.call
        is_of_an_earlier_run = number is not None and number < history.least < math.inf
        return min(end, history.started if is_of_an_earlier_run else history.left.get(_name(self.call), end))

    def enter(self, iteration: int) -> str:
        """The site has loaded the state of that iteration, and does not pass over its call. Returns why it must stop, if so."""
        history, (number, end) = self.history, self.call
        passed, unsure, self._passed, self._unsure = self._passed, self._unsure, set(), set()
        follows_a_number = history.previous in passed and (history.previous or self.call)[0] is not None
        is_unproven = number is None and self.began < history.started and not follows_a_number
        if (is_unproven or (unsure and number in (None, *unsure))) and iteration < end:
            return LACKS_CHECKPOINT
        if self.began < history.started and history.previous is None and iteration < end and self._may_be_behind(passed):
            return LACKS_CHECKPOINT
        if passed and number in (None, (history.previous or self.call)[0]) and history.previous not in (None, *passed):
            return self._other_call(history.previous or self.call)
        is_first_loop = not (passed or history.previous or history.left) and self.began == history.started
        if is_first_loop and number == history.present[0] and iteration < history.present[1]:
            return ""  # whatever its end
        # The state may have been packed just before the members made this call. The next step shows whether they did.
        if self.call != history.present and self.began < iteration < history.present[1]:
            return self._other_call(history.present)
        history.open(self.call, iteration)
        return ""

    def _may_be_behind(self, passed: set[Call]) -> bool:
        """The members are in the loop that they resumed in, and know of none before it. This site began earlier."""
        if not passed:
            return _name(self.call) == _name(self.history.present) and self.statement != self.history.statement
        numbers, ends = zip(*passed)
        return self.call[0] in (None, *numbers) and self.history.started not in ends

    def _other_call(self, theirs: Call) -> str:
        return (
            f"it calls {spelt(self.call)} where the members called {spelt(theirs)}. "
            "Work out each end from the epoch's number, as in attempts((epoch + 1) * steps, epoch=epoch)"
        )

    def may_straggle(self) -> bool:
        """Whether this site's script could still be in a loop that the others have left."""
        return self.since != 0 and (_name(self.call)[1] == math.inf or bool(self.history.left))

    def stamp(self, iteration: int, state: Callable[[], int]) -> None:
        """An attempt begins. The stamp's last bit says whether a loop has just been left early."""
        broke = self.history.broke_at == iteration
        self._stamp = (digest((self.history.present, iteration, broke and state())) << 1 | broke) & _STAMPS

    def claim(self, iteration: int) -> list[int]:
        """Numbers whose maxima bound the stamps of the sites that have had the state longest, all stamps, and all positions."""
        since, stamp, position = min(self.since, _STAMPS) << _STAMP_BITS, self._stamp, digest((self.history.present, iteration))
        return [-(since | stamp), -(since | _STAMPS - stamp), -stamp, stamp, -position, position]

    @staticmethod
    def counts(maxima: list[int]) -> bool:
        """Whether the step counts for the sites that have had the state longest."""
        return -maxima[2] == maxima[3] or -maxima[0] & _STAMPS != _STAMPS - (-maxima[1] & _STAMPS)

    def judge(self, iteration: int, maxima: list[int]) -> Verdict:
        """A site that replays a step has had no part in its maxima."""
        theirs, greatest = -maxima[0] & _STAMPS, _STAMPS - (-maxima[1] & _STAMPS)
        void, one_position = -maxima[2] != maxima[3], -maxima[4] == maxima[5]
        if theirs != greatest:
            return Verdict.UNEVEN if one_position else Verdict.ASTRAY
        if self._stamp == theirs:
            return Verdict.VOID if void else Verdict.AGREED
        if self._stamp & 1 or not theirs & 1:
            return Verdict.ASTRAY
        return Verdict.FOLLOW if void and self.began < iteration else Verdict.MISSED
