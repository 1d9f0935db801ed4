"""The PyTorch schedulers that a script has not given to DiLoCo. Nobody steps those for the iterations that a site misses.

So each sync compares how many steps they had taken after the round's first iteration. A site that has jumped is *unproven* until
its count is that of the other sites. If it is not, the sync counts nowhere, and that site stops.
The count in the checkpoint that a run resumed from is part of the job's state, and so outlasts the site that loaded it.
"""

from __future__ import annotations

import gc
from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

_NONE = -(1 << 62)  # in a claim, for what is left to other sites
CLAIM_LENGTH = 4


def _with_its_parts(schedule: object) -> list[object]:
    """A scheduler such as SequentialLR steps those that it holds."""
    found = [schedule]
    for each in found:
        for value in getattr(each, "__dict__", {}).values():
            parts = value if isinstance(value, (list, tuple)) else [value]
            found += [part for part in parts if isinstance(part, LRScheduler) and part not in found]
    return found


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
        self._resumed: tuple[int, int | None] | None = None  # the start of a checkpoint's round, and its count
        self.sent: int | None = None
        self.begins_round = self._has_jumped = self._is_unproven = False

    def look_again(self) -> None:
        """The script may have made more."""
        self._found = None

    def for_checkpoint(self) -> int | None:
        """The count after the round's first iteration, which a site that resumes amid the round could not take again."""
        steps = self._count() if self.begins_round else self._steps
        return None if self._found == [] else steps

    def needs_proof(self) -> bool:
        return (self._has_jumped or self._is_unproven) and bool(self._all())

    def resume(self, iteration: int, steps: int | None, needs_proof: bool) -> None:
        self._steps, self._resumed = steps, None if needs_proof else (iteration, steps)
        self._has_jumped = self._is_unproven = needs_proof

    def state_dict(self) -> dict[str, Any]:
        return {"resumed": self._resumed}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self._resumed = state["resumed"]

    def note_jump(self) -> None:
        self._has_jumped, self._found, self._steps = True, None, None

    def note_iteration(self, iteration: int) -> None:
        """The script has run it. Schedulers that have had a step for every iteration need no other proof."""
        if self.begins_round or self._steps is None:
            self._steps = self._count()
        if self._has_jumped:
            level = (iteration, iteration + 1) if iteration else (0,)
            self._has_jumped, self._is_unproven = False, any(each.last_epoch not in level for each in self._all())
            self._is_unproven &= (iteration, self._steps) != self._resumed

    def note_send(self, has_trained: bool) -> None:
        if has_trained and self._steps is None:  # it has only just resumed
            self._steps = self._count()
        self.sent = self._steps if has_trained else None

    def claim(self) -> list[int]:
        """Numbers whose maxima bound the counts of the proven sites, and then of the unproven."""
        own, none = [_NONE] * 2 if self.sent is None else [self.sent, -self.sent], [_NONE] * 2
        return none + own if self._is_unproven else own + none

    def judge(self, maxima: Sequence[int]) -> tuple[bool, str]:
        """Whether the sync counts, and why this site must stop, if so."""
        most, least = maxima[0], -maxima[1]
        counts = maxima[2] <= most and least <= -maxima[3]
        if not self._is_unproven or self.sent is None:
            return counts, ""
        if least <= self.sent <= most:
            self._is_unproven = False
            return counts, ""
        names = " and ".join(sorted({type(each).__name__ for each in self._all()}))
        theirs = "no site that has not jumped can confirm that" if most == _NONE else f"the other sites' had taken {most}"
        return counts, (
            f"it has jumped to another iteration, its {names} had taken {self.sent} steps, and {theirs}. Give DiLoCo a scheduler "
            "that steps in each iteration as schedule=, step any other until it is level with the iteration, "
            "and launch this site again"
        )

    def _count(self) -> int:
        return sum(int(each.last_epoch) for each in self._all())

    def _all(self) -> list[LRScheduler]:
        """Neither a model nor its optimizer refers to them, so only the garbage collector knows them."""
        if self._found is None:
            parameters, given = set(map(id, self._model.parameters())), set(map(id, _with_its_parts(self._given)))
            self._found = [
                each
                for each in gc.get_objects()
                if issubclass(type(each), LRScheduler)
                and not isinstance(each, ReduceLROnPlateau)  # which follows each site's own loss
                and id(each) not in given
                and {"optimizer", "last_epoch"} <= vars(each).keys()
                and any(id(p) in parameters for group in each.optimizer.param_groups for p in group["params"])
            ]
        return self._found
