"""The handle that PyTorch's collectives return."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

import torch
from torch._C._distributed_c10d import Work as TorchWork

from ._pipeline import Operation

if TYPE_CHECKING:
    from .sync import Sync

Future = torch.futures.Future[list[torch.Tensor]]


class Work(TorchWork):
    """One collective. Waiting for it or polling it raises if its step failed, and changes no step.

    PyTorch's own way to make a Work from a future reports success for a failed
    one, which would let a training loop apply half a gradient.
    """

    def __init__(self, sync: Sync, operation: Operation, alone: bool) -> None:
        super().__init__()
        self.operation = operation
        self.outputs = list(operation.collective.outputs)
        self._sync = sync
        self._alone = alone  # it is a step by itself, and has no provisional result to show
        self._future: Future | None = None

    def wait(self, timeout: Any = None) -> bool:
        """Wait until the outputs hold the result, for the job's timeout at most."""
        self._sync._wait(self)
        return True

    def is_completed(self) -> bool:
        """Whether the outputs hold the result. A failure is raised, since True would pass for one."""
        return self.is_decided() and self.wait()

    def is_decided(self) -> bool:
        """Whether it has succeeded, or never will."""
        attempt = self.operation.attempt
        return self.is_success() or attempt.failing or attempt.ended

    def is_success(self) -> bool:
        attempt = self.operation.attempt
        if attempt.ended:
            return attempt.error is None
        return self.operation.delivered and not self._alone and not attempt.failing

    def exception(self) -> Exception | None:
        attempt = self.operation.attempt
        return attempt.error if attempt.ended else None

    def get_future(self) -> Future:
        """A future of the outputs. Outside a backward pass it is complete on return."""
        if self._future is None:
            future = Future()
            if not self._sync._defer_to_backward(self, future):
                self.wait()  # raises here, as C++ takes a future's Python exception for a value
                future.set_result(self.outputs)
            self._future = future
        return self._future

    def result(self) -> list[torch.Tensor]:
        self.wait()
        return self.outputs
