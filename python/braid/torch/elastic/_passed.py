"""After an epoch that a site has passed over, its state is further on than its script. No checkpoint may mix the two."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

import torch

from ...errors import BraidError


def _layers_of(part: Any) -> list[Any]:
    """A model may be saved without its wrappers, or only in part."""
    layers = part.modules() if isinstance(part, torch.nn.Module) else ()
    return [layer for layer in layers if list(layer.parameters(recurse=False))] or [part]


class Embargo:
    """Until it is lifted, calls ``check``, which may raise, whenever a model or an optimizer is about to be saved or copied."""

    def __init__(self, parts: Iterable[Any] = (), check: Callable[[], None] | None = None) -> None:
        self._check = check
        hooked = (layer for part in parts for layer in _layers_of(part) if hasattr(layer, "register_state_dict_pre_hook"))
        self._hooks = [layer.register_state_dict_pre_hook(self) for layer in hooked]

    def __call__(self, *arguments: object) -> None:
        check, self._check = self._check, None  # it may look at the state itself
        try:
            if check:
                check()
        finally:
            self._check = check

    def __reduce__(self) -> tuple[Any, ...]:
        self()
        return Embargo, ()

    def lift(self) -> None:
        for hook in self._hooks:
            hook.remove()


@dataclass
class PassedEpoch:
    """Once the script has looked at passed_over, it may read the epoch's end or save the state, but not both."""

    site: str
    end: int
    iteration: int  # of the state
    is_its_state: Callable[[], bool]  # after all, as in a run that resumes at its end
    is_known: bool = False
    is_read: bool = False
    is_saved: bool = False

    def read_end(self) -> int:
        self.is_read = True
        self._refuse_if(self.is_saved and self.end != self.iteration)
        return self.end

    def save(self) -> None:
        self.is_saved = True
        self._refuse_if(self.is_read and self.end != self.iteration if self.is_known else not self.is_its_state())

    def _refuse_if(self, is_wrong: bool) -> None:
        if is_wrong:
            raise BraidError(
                f"{self.site} passes over the epoch that ended at iteration {self.end}, and has the state of "
                f"{self.iteration}, so a checkpoint would be wrong: put `if elastic.passed_over: continue` "
                "after the loop over attempts(), and launch this site again"
            )
