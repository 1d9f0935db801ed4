"""What a try has done to a model, when it is begun again: its buffers and attributes are put back, and its gradients must be cleared.

Nothing takes back a change of its weights, frozen or not, whoever made it.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence, Sized

import torch

from .._compat.autograd import NO_PASS, backward_pass, in_backward
from .._steps._tries import Recoverer, Setback
from .._steps.sync import Sync
from ._contents import Contents
from ._snapshots import Weights
from ._spoilt import is_clear, local, spoilt
from ._unnamed import UnnamedRestart

Tensor = torch.Tensor

_IN_THE_TRY = (
    "an iteration cannot be begun again once a model's weights have changed in it, even frozen ones; "
    "change them after the try, or give what follows another name"
)
_LASTING = "an iteration cannot be begun again, as it has changed in a model what cannot be put back: {}; change that outside the try"
_IN_THE_PASS = "it cannot be tried again, as the weights have changed inside backward()"


class Restart(Recoverer):
    """Call before_forward() as any forward pass begins, and look() as any backward pass does.

    It costs a copy of the buffers in each iteration, and a read of the weights in each backward pass and each named iteration.
    ``holding`` is not empty while the model has gradients that are not in .grad.

    Attributes:
        unnamed: It acts for a script that names no iteration.
    """

    def __init__(
        self, sync: Sync, roots: Sequence[torch.nn.Module], parameters: Callable[[], Iterable[Tensor] | None], holding: Sized = ()
    ) -> None:
        self._sync, self._roots = sync, roots
        self._parameters = lambda: parameters() or ()  # the model may be collected before this is
        self._modules = {module for root in roots for module in root.modules() if list(module.buffers(recurse=False))}
        self._weights, self._contents = Weights(), Contents()  # as the try began
        self._weights_of_pass: Weights | None = None  # as the first backward pass since a forward pass began
        self._last_pass = NO_PASS  # of this try
        self.unnamed = UnnamedRestart(sync, self._modules, self._parameters, holding)
        sync.recoverers.add(self)
        if sync.position.is_named:
            self.begin_try(sync.position.iteration, again=False)

    def before_forward(self) -> None:
        if not in_backward():
            self._weights_of_pass = None
            self.unnamed.before_forward()

    def look(self) -> None:
        self._last_pass = backward_pass()
        if self._weights_of_pass is None:  # not in each of the passes that reentrant checkpoints run inside it
            self._weights_of_pass = Weights(parameter for parameter in self._parameters() if parameter.requires_grad)
            self.unnamed.before_backward(self._weights_of_pass)

    def recover(self, setback: Setback) -> None:
        is_spoilt = setback.spoilt_pass is not None and self._last_pass >= setback.spoilt_pass
        if is_spoilt and self._weights_of_pass and self._weights_of_pass.differ():
            self._sync.no_retry = _IN_THE_PASS

    @torch.no_grad()
    def begin_try(self, iteration: str, again: bool) -> None:
        if again:
            self._go_back()
        else:
            modules = (module for root in self._roots for module in root.modules())
            self._weights, self._contents = Weights(self._parameters()), Contents(modules)
        self._last_pass, self._weights_of_pass = NO_PASS, None

    def _go_back(self) -> None:
        if self._weights.were_written(self._parameters()) or self._weights.differ():
            raise self._sync.give_up(_IN_THE_TRY)
        if change := self._contents.lasting_change():
            raise self._sync.give_up(_LASTING.format(change))
        self._contents.put_back()
        if self._last_pass != NO_PASS:
            trained = [parameter for parameter in self._parameters() if parameter.requires_grad and local(parameter).numel()]
            spoilt.add(trained, has_cleared=any(map(is_clear, trained)))
