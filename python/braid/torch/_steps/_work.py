"""The handles that PyTorch's calls return."""

from __future__ import annotations

from datetime import timedelta
from typing import Callable, Protocol, Sequence

import torch

from ..._mail import Delivery, Mailbox
from .. import _compat
from ._futures import Eventual, Future, completed, in_callback
from ._pipeline import Operation

Tensor = torch.Tensor


class Waiter(Protocol):
    """What a Work needs of its Sync."""

    def _wait(self, work: Work, timeout: float | None) -> None: ...
    def _watch(self) -> None: ...
    def _future_of(self, work: Work) -> Future | None: ...


def in_seconds(timeout: timedelta | None) -> float | None:
    """PyTorch passes zero for no timeout."""
    return timeout.total_seconds() if timeout and timeout.total_seconds() > 0 else None


@_compat.dynamo.untraced
class Work(_compat.groups.Work):
    """One collective. Waiting for it or polling it raises if its step failed, and changes no step.

    PyTorch's own way to make a Work from a future reports success for a failed
    one, which would let a training loop apply half a gradient.
    """

    def __init__(self, sync: Waiter, operation: Operation, outputs: Sequence[Tensor], alone: bool) -> None:
        super().__init__()
        self.operation = operation
        self.outputs = list(outputs)
        self.callbacks: list[Callable[[], object]] = []  # see Eventual
        self._sync = sync
        self._alone = alone  # it is a step by itself, and has no provisional result to show
        self._future: Future | None = None

    def become(self, started: Work) -> None:
        """It has stood for a call that was queued, and has now been started."""
        self._alone = started._alone
        self.operation = started.operation

    def wait(self, timeout: timedelta | None = None) -> bool:
        """Wait until the outputs hold the result, and, as on Gloo, its future's callbacks have run.

        The job's timeout aborts the step; this one does not.
        """
        self._sync._wait(self, in_seconds(timeout))
        if self._future is not None and _compat.autograd.in_backward() and self.is_success():
            self._future.done()  # which runs them
        for wait_for_callback in [] if in_callback() else self.callbacks:
            wait_for_callback()
        return True

    def bare_result(self) -> list[Tensor]:
        """Whether or not any callback has run."""
        self._sync._wait(self, None)
        return self.outputs

    def is_completed(self) -> bool:
        """Whether the outputs hold the result. A failure is raised, since True would pass for one."""
        self._sync._watch()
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
        """A future of the outputs."""
        future = self._future or self._sync._future_of(self)
        if future is None:
            self.wait()  # raises here, as C++ takes a future's Python exception for a value
            future = completed(self.outputs)
        if not isinstance(future, Eventual):  # which holds this Work, and the two would outlive their tensors' use
            self._future = future
        return future

    def result(self) -> list[Tensor]:
        self.wait()
        return self.outputs


@_compat.dynamo.untraced
class MessageWork(_compat.groups.Work):
    """One send or receive."""

    def __init__(self, mailbox: Mailbox, delivery: Delivery, tensor: Tensor, timeout: float, who_has_gone: Callable[[], str]) -> None:
        super().__init__()
        self._mailbox, self._delivery, self._tensor, self._timeout = mailbox, delivery, tensor, timeout
        self._who_has_gone = who_has_gone

    def wait(self, timeout: timedelta | None = None) -> bool:
        self._mailbox.wait(self._delivery, in_seconds(timeout) or self._timeout, self._who_has_gone)
        return True

    def is_completed(self) -> bool:
        return self._delivery.done and self.wait()

    def is_success(self) -> bool:
        return self._delivery.done and self._delivery.error is None

    def exception(self) -> Exception | None:
        return self._delivery.error

    def get_future(self) -> Future:
        return completed(self.result())

    def result(self) -> list[Tensor]:
        self.wait()
        return [self._tensor]

    def source_rank(self) -> int:
        self.wait()
        return self._delivery.peer


@_compat.dynamo.untraced
class CoalescedWork(_compat.groups.Work):
    """All that was started inside PyTorch's _coalescing_manager: a step of collectives, and messages, which are in no step.

    Attributes:
        has_begun_step: None until its first collective, which may find a step open already.
    """

    def __init__(self) -> None:
        super().__init__()
        self.works: list[Work | MessageWork] = []
        self.has_begun_step: bool | None = None

    def wait(self, timeout: timedelta | None = None) -> bool:
        return all(work.wait(timeout) for work in self.works)

    def is_completed(self) -> bool:
        return all(work.is_completed() for work in self.works)

    def is_success(self) -> bool:
        return all(work.is_success() for work in self.works)

    def get_future(self) -> Future:
        return torch.futures.collect_all([work.get_future() for work in self.works])
