"""The PyTorch schedulers that a script has not given to DiLoCo. Nobody steps those for the iterations that a site misses.

So each sync compares how many steps they had taken after the round's first iteration. A site that has jumped is *unproven* until
its count is that of the other sites. If it is not, the sync counts nowhere, and that site stops.
The same goes for its *lag*: how many of those steps came too late for the optimizer's step in that iteration.
The count in the checkpoint that a run resumed from is part of the job's state, and so outlasts the site that loaded it.
"""

from __future__ import annotations

import gc
import operator
from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from ._rates import FirstSteps

_NONE = -(1 << 62)  # in a claim, for what is left to other sites
CLAIM_LENGTH = 8


def _with_its_parts(schedule: object) -> list[object]:
    """A scheduler such as SequentialLR steps those that it holds."""
    found = [schedule]
    for each in found:
        for value in getattr(each, "__dict__", {}).values():
            parts = value if isinstance(value, (list, tuple)) else [value]
            found += [part for part in parts if isinstance(part, LRScheduler) and part not in found]
    return found


def _bounds(number: int | None) -> list[int]:
    return [_NONE] * 2 if number is None else [number, -number]


def _is_within(inner: Sequence[int], outer: Sequence[int]) -> bool:
    return all(map(operator.le, inner, outer))


class Schedulers:
    """Those of a model's parameters, but for the one that was ``given``.

    Attributes:
        sent: The count of steps that goes with the weights which are being synced.
        begins_round: Whether the last iteration that was handed out is its round's first.
    """

    def __init__(self, model: torch.nn.Module, given: LRScheduler | None) -> None:
        self._model, self._given = model, given
        self._found: list[LRScheduler] | None = None
        self._steps: int | None = None
        self._lag: int | None = None  # also if no optimizer stepped, as when a gradient overflowed
        self._first_steps = FirstSteps(self._so_far, given)
        self._early: list[LRScheduler] | None = None  # those that were found amid an iteration
        self._resumed: tuple[int, int | None, int] | None = None  # the start of a checkpoint's round, its count and its lag
        self.sent: int | None = None
        self._sent_lag: int | None = None
        self.begins_round = self._has_jumped = self._is_unproven = False

    def look_again(self) -> None:
        """The script may have made more."""
        self._found = None

    def for_checkpoint(self) -> int | None:
        """The count after the round's first iteration, which a site that resumes amid the round could not take again."""
        steps = self._count() if self.begins_round else self._steps
        return None if self._found == [] else steps

    def lag_for_checkpoint(self) -> int | None:
        return self._first_steps.lag() if self.begins_round else self._lag

    def needs_proof(self) -> bool:
        return (self._has_jumped or self._is_unproven) and bool(self._all())

    def resume(self, iteration: int, steps: int | None, needs_proof: bool, lag: int | None = None) -> None:
        self._steps, self._lag, self._resumed = steps, lag, None if needs_proof else (iteration, steps, lag or 0)
        self._has_jumped = self._is_unproven = needs_proof

    def state_dict(self) -> dict[str, Any]:
        return {"resumed": self._resumed}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self._resumed = state["resumed"]

    def note_jump(self) -> None:
        self._has_jumped, self._found, self._steps = True, None, None

    def begin_iteration(self, begins_round: bool) -> None:
        self.begins_round = begins_round
        if (begins_round or self._steps is None):
            self._first_steps.watch()

    def note_iteration(self, iteration: int) -> None:
        """The script has run it. Schedulers that have had a step for every iteration need no other proof."""
        self._first_steps.stop()
        self._early = None
        if self.begins_round or self._steps is None:
            self._steps, self._lag = self._count(), self._first_steps.lag()
        if self._has_jumped:
            level = (iteration, iteration + 1) if iteration else (0,)
            self._has_jumped, self._is_unproven = False, any(each.last_epoch not in level for each in self._all())
            self._is_unproven |= (self._lag or 0) > 1
            lag = self._resumed[2] if self._resumed and self._lag is None else self._lag
            self._is_unproven &= (iteration, self._steps, lag) != self._resumed

    def note_send(self, has_trained: bool) -> None:
        if has_trained and self._steps is None:  # it has only just resumed
            self._steps = self._count()
        self.sent, self._sent_lag = (self._steps, self._lag) if has_trained else (None, None)

    def claim(self) -> list[int]:
        """Numbers whose maxima bound the counts and lags of the proven sites, and then of the unproven."""
        lag = self._sent_lag if self._is_unproven or self.sent is None else self._sent_lag or 0
        own, none = _bounds(self.sent) + _bounds(lag), [_NONE] * 4
        return none + own if self._is_unproven else own + none

    def judge(self, maxima: Sequence[int]) -> tuple[bool, str]:
        """Whether the sync counts, and why this site must stop, if so."""
        proven, most, least = maxima[:4], maxima[0], -maxima[1]
        counts = _is_within(maxima[4:], proven)
        if not self._is_unproven or self.sent is None:
            return counts, ""
        if _is_within(self.claim()[4:], proven):
            self._is_unproven = False
            return counts, ""
        names = " and ".join(sorted({type(each).__name__ for each in self._all()}))
        theirs = "no site that has not jumped can confirm that" if most == _NONE else f"the other sites' had taken {most}"
        if least <= self.sent <= most:
            theirs = "its optimizer had stepped before they were level"
        return counts, (
            f"it has jumped to another iteration, its {names} had taken {self.sent} steps, and {theirs}. Give DiLoCo a scheduler "
            "that steps in each iteration as schedule=, step any other until it is level with the iteration "
            "before the optimizer's step, and launch this site again"
        )

    def _count(self) -> int:
        return sum(int(each.last_epoch) for each in self._all())

    def _all(self) -> list[LRScheduler]:
        if self._found is None:
            self._found = self._search()
        return self._found

    def _so_far(self) -> list[LRScheduler]:
        """The rest of the iteration may make more."""
        if self._early is None:
            self._early = self._search() if self._found is None else self._found
        return self._early

    def _search(self) -> list[LRScheduler]:
        """Neither a model nor its optimizer refers to them, so only the garbage collector knows them."""
        parameters, given = set(map(id, self._model.parameters())), set(map(id, _with_its_parts(self._given)))
        return [
            each
            for each in gc.get_objects()
            if issubclass(type(each), LRScheduler)
            and not isinstance(each, ReduceLROnPlateau)  # which follows each site's own loss
            and id(each) not in given
            and {"optimizer", "last_epoch"} <= vars(each).keys()
            and any(id(p) in parameters for group in each.optimizer.param_groups for p in group["params"])
        ]
