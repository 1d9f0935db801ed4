"""When a try is begun again, a model's buffers and attributes are put back, and its gradients must be cleared.

Nothing takes back a change of its weights, frozen or not, whoever made it.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence

import torch

from .._compat.autograd import NO_PASS, backward_pass, in_backward
from .._steps._position import NEEDS_ITERATION
from .._steps._tries import Recoverer, Setback
from .._steps.sync import Sync
from ._contents import Contents
from ._snapshots import Weights
from ._spoilt import is_clear, local, spoilt
from ._strays import Strays

Tensor = torch.Tensor

_IN_THE_TRY = (
    "an iteration cannot be begun again once a model's weights have changed in it, even frozen ones; "
    "change them after the try, or give what follows another name"
)
_LASTING = "an iteration cannot be begun again, as it has changed what cannot be put back: {}; change that outside the try"
_UNNAMED = f"the try that failed had no name, so its model cannot be put back; {NEEDS_ITERATION}, the first included"
_IN_THE_PASS = "it cannot be tried again, as the weights have changed inside backward()"


class Restart(Recoverer):
    """Call before_forward() as any forward pass begins, and look() as any backward pass does.

    It costs a copy of the buffers in each named iteration, and a read of the weights there and in each backward pass.
    """

    def __init__(self, sync: Sync, roots: Sequence[torch.nn.Module], parameters: Callable[[], Iterable[Tensor] | None]) -> None:
        self._sync, self._roots = sync, roots
        self._parameters = lambda: parameters() or ()  # the model may be collected before this is
        self._weights, self._contents = Weights(), Contents()  # as the try began
        self._weights_of_pass: Weights | None = None  # as the first backward pass since a forward pass began
        self._last_pass = NO_PASS  # of this try
        self._has_run_unnamed = False  # it has made a forward pass of which it has no snapshot
        self.strays = Strays(self._parameters)
        sync.recoverers.add(self)
        if sync.position.is_named:
            self.begin_try(sync.position.iteration, again=False)

    def before_forward(self) -> None:
        if not in_backward():
            self._weights_of_pass = None
            self._has_run_unnamed = not self._sync.position.iteration

    def look(self) -> None:
        self._last_pass = backward_pass()
        self.strays.look()
        if self._weights_of_pass is None:  # not in each of the passes that reentrant checkpoints run inside it
            self._weights_of_pass = Weights(parameter for parameter in self._parameters() if parameter.requires_grad)

    def recover(self, setback: Setback) -> None:
        is_spoilt = setback.spoilt_pass is not None and self._last_pass >= setback.spoilt_pass
        if is_spoilt and self._weights_of_pass and self._weights_of_pass.differ():
            self._sync.no_retry = _IN_THE_PASS

    @torch.no_grad()
    def begin_try(self, iteration: str, again: bool) -> None:
        if self._has_run_unnamed and self._sync.position.has_failed:
            raise self._sync.give_up(_UNNAMED)
        self.strays.begin_try(again)
        if again:
            self._go_back()
        else:
            modules = (module for root in self._roots for module in root.modules())
            self._weights, self._contents = Weights(self._parameters()), Contents(modules)
        self._last_pass, self._weights_of_pass, self._has_run_unnamed = NO_PASS, None, False

    def _go_back(self) -> None:
        if self._weights.were_written(self._parameters()) or self._weights.differ():
            raise self._sync.give_up(_IN_THE_TRY)
        if change := self._contents.lasting_change():
            raise self._sync.give_up(_LASTING.format(change))
        self._contents.put_back()
        if self._last_pass != NO_PASS:
            trained = [parameter for parameter in self._parameters() if parameter.requires_grad and local(parameter).numel()]
            spoilt.add(trained, has_cleared=any(map(is_clear, trained)))
