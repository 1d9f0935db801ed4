"""The handle that PyTorch's collectives return."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any, Callable

import torch
from torch._C._distributed_c10d import Work as TorchWork
from torch.autograd import Variable

from ..step import Handle

if TYPE_CHECKING:
    from .sync import Sync


def after_backward(callback: Callable[[], None]) -> bool:
    """Run the callback as the current backward pass ends, or return False if there is none."""
    try:
        Variable._execution_engine.queue_callback(callback)
    except RuntimeError:
        return False
    return True


class Work(TorchWork):
    """One collective. Its wait() raises if the step failed.

    PyTorch's own way to make a Work from a future reports success for a failed
    one, which would let a training loop apply half a gradient.
    """

    def __init__(self, sync: Sync, outputs: list[torch.Tensor], deliver: Callable[[], None]) -> None:
        super().__init__()
        self.outputs = outputs
        self.deliver = deliver  # finishes inside the site what arrived from the others
        self.undo: Callable[[], None] | None = None
        self.handle: Handle | None = None
        self.error: Exception | None = None
        self.finished = False
        self.future: torch.futures.Future[list[torch.Tensor]] | None = None
        self._sync = sync

    def wait(self, timeout: Any = None) -> bool:
        """Wait, for the job's timeout at most. Outside begin() and commit(), also commit."""
        if not self.finished:
            self._sync._drain()
        if self.error and not self._sync._report_due:
            raise self.error
        return True

    def get_future(self) -> torch.futures.Future[list[torch.Tensor]]:
        """A future of the outputs. Outside a backward pass it is complete on return."""
        if self.future is not None:
            return self.future
        future: torch.futures.Future[list[torch.Tensor]] = torch.futures.Future()
        if not self.finished and self._sync._defer_to_backward():
            self.future = future
        else:
            self.wait()  # raises here, as C++ takes a future's Python exception for a value
            future.set_result(self.outputs)
        return future

    def is_completed(self) -> bool:
        return self.finished or self.handle is None or self.handle.done()

    def is_success(self) -> bool:
        return self.finished and self.error is None

    def exception(self) -> Exception | None:
        return self.error

    def result(self) -> list[torch.Tensor]:
        self.wait()
        return self.outputs
