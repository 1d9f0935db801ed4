"""Undoes a failed attempt, from when it was yielded until the loop's body has ended.

    as the `with` block fails    saved buffers go back, since the rest of the body may write a checkpoint
    as the body ends             everything does, after whatever the script has undone by itself,
                                 but weights stay if they were written only after the block, and with no attribute
    as the retry commits         it must have done again what the script or the state may believe to be done
"""

from __future__ import annotations

from collections.abc import Mapping

import torch
from torch.nn.parallel import DistributedDataParallel

from .._compat.buffers import slots
from .._compat.modules import RECORDERS_MARK
from .._models._contents import Contents, Entry
from .._models._snapshots import Weights
from ._trained import Trained

Tensor = torch.Tensor

_ADVICE = "do that in every attempt at the iteration, or only `if attempt.committed`"
_NOT_REPEATED = (
    "a failed attempt changed the model, so all that it did to the state was undone, "
    f"and the next has not changed it again: {_ADVICE}"
)
_TORN = (
    "a failed attempt changed an attribute or a buffer, which was undone, and another object, which was not. "
    f"The next has not changed them again: {_ADVICE}"
)
_STEPS_AGAIN = (
    "a failed attempt has changed an optimizer's state, and the next has taken that step again: step only `if attempt.committed`"
)


class Undo:
    """Methods that return a string give the reason why the site must stop, if there is one."""

    def __init__(
        self, models: list[torch.nn.Module], parameters: list[Tensor], in_ddp: list[Tensor], state: Mapping[str, object]
    ) -> None:
        self._models, self._parameters = models, parameters
        self.trained = Trained([*parameters, *in_ddp], state)
        self._contents, self._frozen = Contents(), Weights()  # these three are as the attempt began
        self._buffers: list[tuple[torch.nn.Module, str, Tensor | None]] = []
        self._had_written = False  # to any weight, as the block failed
        self._changed: set[Entry] = set()  # in the models, by then
        self._noted: set[Entry] = set()  # the same, in the state's other parts and in objects that cannot go back
        self._undone: set[Entry] = set()  # those of the first that were put back at this iteration
        self._kept: set[Entry] = set()  # those of the second that were not
        self._repeated: set[Entry] = set()
        self._place: object = None

    def begin(self, place: object) -> None:
        if place != self._place:
            self._place, self._undone, self._kept = place, set(), set()
        self._repeated = set()
        self._contents = Contents(module for module in self._modules() if not isinstance(module, DistributedDataParallel))
        saved = (slot for model in self._models for slot in slots(model, persistent=True).values())
        self._buffers = [(module, key, getattr(module, key)) for module, key in saved]
        self._frozen = Weights(parameter for parameter in self._parameters if not parameter.requires_grad)
        self.trained.begin(place)

    def _modules(self) -> list[torch.nn.Module]:
        return [module for model in self._models for module in model.modules()]

    def enter(self) -> str:
        if self.trained.steps_again():
            return _STEPS_AGAIN
        return "" if self.trained.enter() else _NOT_REPEATED

    def look(self) -> None:
        self.trained.look()
        if self._undone and self._kept:
            self._repeated |= self._changes() | self._notes()

    def accept(self) -> str:
        self.look()
        if not self.trained.accept():
            return _NOT_REPEATED
        return _TORN if self._undone - self._repeated and self._kept - self._repeated else ""

    def end(self) -> str:
        self.trained.end()
        return "" if self.trained.is_repeated() else _NOT_REPEATED

    def _changes(self) -> set[Entry]:
        """Every pass moves BatchNorm's statistics, and no other object notes that. Transformers' mark never goes back."""
        norms = (module for module in self._modules() if getattr(module, "track_running_stats", False))
        changes = {entry for entry in self._contents.changes() if entry[1] != RECORDERS_MARK}
        return changes - {(id(buffer), None) for module in norms for buffer in module.buffers()}

    def _notes(self) -> set[Entry]:
        return self.trained.notes() | {entry for entry, _ in self._contents.changes_of_objects()}

    def fail(self) -> str:
        """Returns what has changed and cannot be put back, if anything. So does put_back()."""
        self._had_written = self.trained.fail() or self._frozen.differ()
        self._changed, self._noted = self._changes(), self._notes()
        for module, key, buffer in self._buffers:
            if buffer is not None:
                if getattr(module, key, buffer) is not buffer:
                    setattr(module, key, buffer)
                self._contents.put_back_tensor(buffer)
        return "an optimizer's state" if self.trained.was_stepped else ""

    def put_back(self) -> str:
        """An object that a module holds stays as it is, unless it is plain data. A site that returns is not given it either."""
        # An attribute that changed after the block may describe such a write, as LoRA's `merged` does, and it goes back.
        keeps_writes = not self._had_written and self._changes() <= self._changed
        self._contents.put_back()
        change = self.trained.put_back(keeps_writes)
        self._undone |= self._changed
        self._kept |= self._noted & self._notes()
        tears_frozen = not keeps_writes and self._frozen.differ()
        return change or ("a frozen parameter" if tears_frozen else self._contents.lasting_change_of_modules())
