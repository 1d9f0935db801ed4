"""Keeps the script of a site that has fetched an elastic job's state in the same epoch as the members' scripts.

An epoch is one call of attempts(). A site passes over one whose end its state is past, or whose number is less than the members'.
For epochs that have neither, the state says where the members have used ``break``, but only since the run's checkpoint:
a site that may have missed earlier ones stops before its first attempt.
A script may still count otherwise, so the sites compare their numbers in every step, and their states in the step after a break.
The step is void if a site that has fetched its state is the odd one.
"""

from __future__ import annotations

import enum
import math
from typing import Any, Callable, Iterable

import torch

from ..errors import BraidError

_STAMP_BITS = 31
_STAMPS = (1 << _STAMP_BITS) - 1


class Verdict(enum.Enum):
    """What a site is to make of a step that has committed. It counts at no site unless it is one of the first two."""

    AGREED = enum.auto()
    UNEVEN = enum.auto()  # sites with equal right differ, which is for the guard to judge
    VOID = enum.auto()  # try again
    FOLLOW = enum.auto()  # the members have left their loops, and this site must too
    MISSED = enum.auto()  # the same, but it is too late to: this site needs a later state
    ASTRAY = enum.auto()  # this site's script is in another epoch
    NAMELESS = enum.auto()  # every site has begun an epoch that has neither a number nor an end of its own


class Epochs:
    """Where the job's epochs have ended, and how far this site's script has come.

    Attributes:
        shared: Part of the job's state.
        in_loop: The script's last call of attempts() has yielded, and not returned.
        end: What that call was given.
        number: The number that it gave the epoch, if any.
        began: The iteration with which the script's present epoch began.
        since: The commit at which this site last fetched a state, or 0 if it has only had its own.
        blind: It has missed epochs that nothing counts, and its script has yet to show that it is in the present one.
        uncounted: It has missed epochs from before the run's checkpoint, and has yet to show that its script is in the members'.
        in_doubt: The next step is to compare the states, as after one that was void.
    """

    def __init__(self) -> None:
        self.in_loop = self.blind = self.in_doubt = self.uncounted = False
        self.end = math.inf
        self.number: int | None = None
        self.began = self.since = self._stamp = 0
        self._passed = False  # over the script's last epoch, with a state of the job's
        self._passed_break = math.inf  # with which the members left the epoch that the script is in
        self._broke = False  # before the present attempt
        self._left_with: int | None = None  # the state's digest as the script left its loop
        self._breaks: list[int] = []  # the iterations at which the members ended epochs with one
        self._numbered: list[tuple[int, int]] = []  # their epochs' numbers, each with the iteration at which they first gave it
        self._counted_from = 0  # there may have been others until then
        self._started = 0  # the iteration of the checkpoint that the job began with
        self._opened = 0  # the iteration of their last call of attempts()
        self._their_end, self._their_number = 0.0, -1  # what that was given
        self._reopened = -1  # the iteration at which this script gave the same end again, and may have changed the state

    @property
    def shared(self) -> tuple[Any, ...]:
        return self._breaks, self._numbered, self._started, self._counted_from, self._opened, self.in_doubt, self._their_end, self._their_number

    def load(self, shared: tuple[Any, ...], first: bool) -> None:
        """Take in the members' word, for the ``first`` time or again."""
        self._breaks, self._numbered, self._started, self._counted_from, self._opened, self.in_doubt, self._their_end, self._their_number = shared
        if first and self.number is None:
            self.blind, self.uncounted = self.began < self._counted_from, self.began < self._started

    def start(self, iteration: int) -> None:
        """The job may start from this site's checkpoint."""
        self._started = self._counted_from = self._opened = iteration
        self._numbered = []
        self.lead(iteration)

    def lead(self, iteration: int) -> None:
        """The script's present epoch is the job's."""
        if self.number is not None and (not self._numbered or self._numbered[-1][0] < self.number):
            self._numbered.append((self.number, iteration))
        self._their_end, self._their_number = float(self.end), self._place()
        self.uncounted = self._passed = False

    def follow(self, end: float, number: int | None, loaded: bool) -> None:
        """The script calls attempts(), and has passed over the last call."""
        self.in_loop, self.end, self.number, self._passed = False, end, number, loaded
        self._passed_break = math.inf

    def other_end(self, iteration: int) -> int | None:
        """The end of the members' epoch, if a script that has passed over others gives another."""
        ends = self.end, self._their_end
        differs = self._passed and iteration < min(ends) < max(ends) < math.inf and self._place() == self._their_number
        return int(self._their_end) if differs else None

    def may_lag(self) -> bool:
        """Whether the script may be in an earlier epoch than the members', which it cannot pass over."""
        return self.uncounted and (self.end == math.inf or self.end < self._their_end)

    def _place(self) -> int:
        return -1 if self.number is None else self.number

    def leave(self, iteration: int, digest: Callable[[], int]) -> None:
        """The script has just left its loop, with `break` or for an exception."""
        self._left_with = digest() if self._needs_digest(iteration) else None

    def _needs_digest(self, iteration: int) -> bool:
        return self.number is None and self.end < math.inf and (self.blind or iteration > self._opened + 1)

    def begin(self, iteration: int, end: float, number: int | None, digest: Callable[[], int]) -> bool:
        """The script calls attempts(), and has not passed over the last call.

        If it gives the same end again after one iteration, or with the state as it left it, it only goes on with its loop.
        Otherwise that needs a number, and the result is False if there is none: a site could never tell such epochs from one loop.
        """
        if self.in_loop and iteration > self.began:
            if number != self.number or (number is None and (end != self.end or end == math.inf)):
                self.note_break(iteration)
            elif self._needs_digest(iteration):
                if self._left_with == digest():
                    self._counted_from, self.in_doubt = iteration, True  # Python may have told of the leaving late
                elif iteration < end and (self.blind or self._left_with is not None):
                    return False
                else:  # the script has kept the generator, and the next step shows whether every site has left its loop
                    self.note_break(iteration)
                    self._reopened = iteration if iteration < end else -1
        self.in_loop, self._left_with, self._opened = False, None, iteration
        self.end, self.number, self._passed_break = end, number, math.inf
        self.lead(iteration)
        return True

    def may_straggle(self) -> bool:
        """Whether this site's script could still be in a loop that the others have left."""
        return self.since != 0 and self._may_break()

    def _may_break(self) -> bool:
        return self.end == math.inf or self.number is not None or bool(self._breaks)

    def note_break(self, iteration: int) -> None:
        self.began = iteration
        if not self.broke_at(iteration):
            self._breaks.append(iteration)

    def broke_at(self, iteration: int) -> bool:
        return self._breaks[-1:] == [iteration]

    def missed(self) -> int:
        """How many epochs the members have left that this script has not."""
        if self.number is not None:
            return max(self._their_number - self.number, 0)
        return sum(end > self.began for end in self._breaks)

    def pass_over(self, iterations: float) -> bool:
        """Go to the end of the script's epoch and return True, if the members have left it."""
        if self.number is not None:
            self.began = max([self.began, *self._breaks[-1:]])
            if self.number >= self._their_number:
                return False
            self._passed_break = next(began for number, began in self._numbered if number > self.number)
            return True
        if not self._breaks or self._breaks[-1] <= self.began:
            return False
        self._passed_break = next(end for end in self._breaks if end > self.began)
        self.began = int(self.passed_end(iterations))
        return True

    def passed_end(self, iterations: float) -> float:
        """The iteration at which the members ended an epoch that is passed over, as far as is known."""
        return min(self._passed_break, iterations)

    def stamp(self, iteration: int, digest: Callable[[], int]) -> None:
        """An attempt begins."""
        self._broke = self.broke_at(iteration)
        self._stamp = ((digest() + 2 * self._place()) | 1) & _STAMPS if self._broke or self.in_doubt else 0

    def claim(self) -> list[int]:
        """Numbers whose maxima tell of the sites that have had the state longest, and then of all: the least and greatest stamp and epoch, and who has left its loop."""
        since, stamp, broke = min(self.since, _STAMPS) << _STAMP_BITS, self._stamp, int(self._broke)
        return [-(since | stamp), -(since | _STAMPS - stamp), -(since | broke), -stamp, stamp, -broke, broke, -self._place(), self._place()]

    def judge(self, iteration: int, maxima: list[int]) -> Verdict:
        """A site that replays a step has had no part in its maxima."""
        theirs, greatest, they_broke = -maxima[0] & _STAMPS, _STAMPS - (-maxima[1] & _STAMPS), -maxima[2] & _STAMPS
        void, all_broke, some_broke = -maxima[3] != maxima[4] and theirs == greatest, maxima[5] != 0, maxima[6] != 0
        if -maxima[7] != maxima[8] and not void:
            if theirs != greatest and theirs != 0:  # sites with equal right are in different epochs
                return Verdict.ASTRAY
            self.in_doubt = True
            return Verdict.VOID
        self.in_doubt = void
        if void and (self._stamp == theirs or 0 in (self._stamp, theirs)):
            return Verdict.VOID  # in the next step every site gives its digest
        if theirs == greatest and self._stamp != theirs:
            if self._broke or (void and not (they_broke and self._may_break())):
                return Verdict.ASTRAY
            return Verdict.FOLLOW if void and self.began < iteration else Verdict.MISSED
        if all_broke and self._reopened == iteration:
            return Verdict.NAMELESS
        if all_broke:
            self.note_break(iteration)
        elif self._broke:  # it was not the end of an epoch
            self._breaks.pop()
        if some_broke and not all_broke:
            self._counted_from = iteration
        return Verdict.AGREED if theirs == greatest else Verdict.UNEVEN


class PassedEnd:
    """The end of an epoch that a site passes over. A script may read it or save the state, which is of another iteration, but not both."""

    def __init__(self, site: str, end: int, iteration: int) -> None:
        self._site, self._end, self._iteration = site, end, iteration
        self._read = self._saved = False

    def read(self) -> int:
        self._read = True
        self._check()
        return self._end

    def save(self) -> None:
        self._saved = True
        self._check()

    def _check(self) -> None:
        if self._read and self._saved:
            raise BraidError(
                f"{self._site} passes over the epoch that ended at iteration {self._end}, and has the state of {self._iteration}, so a checkpoint "
                "would be wrong: call state_dict() only `if not elastic.passed_over`, and launch this site again"
            )


class Embargo:
    """Calls ``check``, which may raise, whenever a model or an optimizer is about to be saved or copied."""

    def __init__(self, parts: Iterable[Any], check: Callable[[], None] | None = None) -> None:
        self._check = check
        # The model may be saved without its wrappers, but not without its first layer.
        layers = (
            next((layer for layer in part.modules() if list(layer.parameters(recurse=False))), part) if isinstance(part, torch.nn.Module) else part
            for part in parts
        )
        self._hooks = [layer.register_state_dict_pre_hook(self) for layer in layers if hasattr(layer, "register_state_dict_pre_hook")]

    def __call__(self, *arguments: object) -> None:
        check, self._check = self._check, None  # it may look at the state itself
        try:
            if check:
                check()
        finally:
            self._check = check

    def __reduce__(self) -> tuple[Any, ...]:
        self()
        return Embargo, ((),)

    def lift(self) -> None:
        for hook in self._hooks:
            hook.remove()
