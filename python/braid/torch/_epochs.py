"""Keeps the script of a site that has fetched an elastic job's state in the same epoch as the members' scripts.

An epoch is one call of attempts(). Where it ends at the iteration that it was given, a site that has a later
state just passes over it. Where the members left it with ``break``, their state says so, for the same end.
A script may still count otherwise, so the sites compare their states in the step after a break, which is void if a site
that has fetched its state is the odd one.
"""

from __future__ import annotations

import enum
from typing import Any, Callable, Iterable

import torch

_STAMP_BITS = 31
_STAMPS = (1 << _STAMP_BITS) - 1
_BROKE = 1  # a stamp's last bit


class Verdict(enum.Enum):
    """What a site is to make of a step that has committed. It counts at no site unless it is one of the first two."""

    AGREED = enum.auto()
    UNEVEN = enum.auto()  # sites with equal right differ, which is for the guard to judge
    VOID = enum.auto()  # try again
    FOLLOW = enum.auto()  # the members have left their loops, and this site must too
    MISSED = enum.auto()  # the same, but it is too late to: this site needs a later state
    ASTRAY = enum.auto()  # this site's script is in another epoch


class Epochs:
    """Where the job's epochs have ended, and how far this site's script has come.

    Attributes:
        shared: Part of the job's state: the iterations at which loops were left, and whether the last step was void.
        in_loop: The script's last call of attempts() has yielded, and not returned.
        began: The iteration with which the script's present epoch began.
        since: The commit at which this site fetched a state, or 0 if it has ended an epoch with the others since.
    """

    def __init__(self) -> None:
        self.in_loop = False
        self.began = self.since = self._stamp = 0
        self._breaks: list[int] = []
        self._disputed = False

    @property
    def shared(self) -> tuple[list[int], bool]:
        return self._breaks, self._disputed

    @shared.setter
    def shared(self, value: tuple[list[int], bool]) -> None:
        self._breaks, self._disputed = value

    def begin(self, iteration: int) -> None:
        """The script calls attempts()."""
        if self.in_loop and iteration > self.began:
            self.note_break(iteration)
        self.in_loop = False

    def note_break(self, iteration: int) -> None:
        self.began = iteration
        if not self.broke_at(iteration):
            self._breaks.append(iteration)

    def broke_at(self, iteration: int) -> bool:
        return self._breaks[-1:] == [iteration]

    def missed(self) -> int:
        """How many epochs the members have left that this script has not."""
        return sum(end > self.began for end in self._breaks)

    def pass_over(self, iterations: float) -> bool:
        """Go to the end of the script's epoch and return True, if the members have left it."""
        if not self._breaks or self._breaks[-1] <= self.began:
            return False
        end = next(end for end in self._breaks if end > self.began)
        self.began = int(min(end, iterations))
        return True

    def stamp(self, iteration: int, digest: Callable[[], int]) -> None:
        """An attempt begins."""
        broke = self.broke_at(iteration)
        self._stamp = (digest() << 2 | 2 | broke) & _STAMPS if broke or self._disputed else 0

    def claim(self) -> list[int]:
        """Numbers whose maxima give the least and greatest stamp of the sites that have had the state longest, and then of all."""
        since = min(self.since, _STAMPS) << _STAMP_BITS
        return [-(since | self._stamp), -(since | _STAMPS - self._stamp), -self._stamp, self._stamp]

    def judge(self, iteration: int, maxima: list[int]) -> Verdict:
        """A site that replays a step has had no part in its maxima."""
        theirs, greatest, void = -maxima[0] & _STAMPS, _STAMPS - (-maxima[1] & _STAMPS), -maxima[2] != maxima[3]
        disputed, self._disputed = self._disputed, void and theirs == greatest
        if self.broke_at(iteration) and (theirs != greatest or not theirs & _BROKE):
            self._breaks.pop()
        if theirs != greatest:
            return Verdict.UNEVEN
        if theirs == self._stamp:
            if theirs & _BROKE:
                self.since = 0
            return Verdict.VOID if void else Verdict.AGREED
        if theirs & _BROKE and not self._stamp & _BROKE:
            return Verdict.FOLLOW if void and self.began < iteration else Verdict.MISSED
        # A loop that only this site has left, as for an exception, does no harm if the next step finds the states alike.
        return Verdict.VOID if void and not theirs and not disputed else Verdict.ASTRAY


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
