"""A process group for torchft, so that its DiLoCo, LocalSGD and DDP run over Braid.

    manager = torchft.Manager(pg=braid.torch.torchft.ProcessGroupBraid(), ...)
"""

from __future__ import annotations

import time
from datetime import timedelta
from typing import Any

import torch
from torchft.process_group import ProcessGroupWrapper
from torchft.work import _DummyWork

from .._connection import LOOK_EVERY
from ..errors import AgentError, BraidError
from ..job import locate
from ._alone import expect_other_sites
from ._compat.autograd import after_backward, in_backward
from ._layout import Layout, log
from ._steps._position import Script
from ._steps.sync import Sync
from .backend import BraidProcessGroup, _setup_time


class _Quorum(BraidProcessGroup):
    """It is no part of the replica's own world, so its loss must not reach the next quorum."""

    @classmethod
    def meet(cls, store: Any, rank: int, size: int, timeout: timedelta, limit: float) -> _Quorum:
        """As connect(), but each wait for the other replicas ends after ``limit`` seconds."""
        layout = Layout.of_store(store, rank, size, _setup_time(timeout), limit)
        try:
            group = cls(store, layout, timedelta(seconds=limit), owns_mailbox=True)
        except BaseException:
            layout.mailbox.close(0)
            raise
        group.set_timeout(timeout)
        return group

    def _time_to_join(self, purpose: str) -> float:
        return super()._time_to_join(purpose) if purpose else self.timeout.total_seconds()

    def _connect_site(self, purpose: str, store: Any, rank: int, size: int, timeout: timedelta) -> Any:
        group = super()._connect_site(purpose, store, rank, size, timeout if purpose else self.timeout)
        group.set_timeout(timeout)
        return group

    def _join(self, purpose: str) -> Sync:
        if not purpose:  # its first job
            self._script = Script()
        return super()._join(purpose)

    def _choose_failures(self, sync: Sync) -> None:
        sync.stop_at_first_failure()


class ProcessGroupBraid(ProcessGroupWrapper):
    """Joins a new job whenever torchft's quorum changes.

    A backward pass's all-reduces are one of Braid's steps. Any other is final once it has been waited for.
    Manager.should_commit() asks for errored(), which waits for them all to commit, so every replica gets the same answer.
    """

    def __init__(self, timeout: timedelta = timedelta(seconds=60)) -> None:
        super().__init__(timeout)
        expect_other_sites()
        self._aborted: Exception | None = None
        self._unjoined: Exception | None = None  # why this quorum has no job
        self._next_limit = 0.0  # seconds for the replicas to meet, if the last quorum's have not

    def configure(self, *args: Any, **kwargs: Any) -> None:
        """If the replicas cannot meet, errored() says so. To raise would crash torchft's DDP, as it should only if the agent stays away."""
        self._unjoined = None
        self.abort(errored=False)
        self._await_agent()
        try:
            super().configure(*args, **kwargs)
        except (RuntimeError, TimeoutError) as error:
            log.warning("the quorum's replicas have not met, so its step will not commit: %s", error)
            self._unjoined = error

    def _await_agent(self) -> None:
        """The other replicas may go on without this one meanwhile."""
        deadline = time.monotonic() + _setup_time(self._timeout)
        while True:
            try:
                locate()
                return
            except AgentError:
                if time.monotonic() > deadline:
                    raise
            time.sleep(LOOK_EVERY)

    def _create_pg(self, store: Any, rank: int, world_size: int) -> BraidProcessGroup:
        """A replica that has died holds up the others for their timeout. That may be too short to meet across the world, so it doubles."""
        limit = max(self._timeout.total_seconds(), self._next_limit)
        self._next_limit = min(2 * limit, _setup_time(self._timeout))
        group = _Quorum.meet(store, rank, world_size, self._timeout, limit)
        self._next_limit = 0.0
        group.sync.follows_backward = False  # torchft reports a failure itself, and backward() must not raise
        return group

    def getBackendName(self) -> str:  # noqa: N802 (PyTorch's name)
        return "torchft-braid"

    def allreduce(self, tensors: list[torch.Tensor], opts: Any) -> Any:
        if self._unjoined:
            return _DummyWork(tensors)
        self._begin()
        return super().allreduce(tensors, opts)

    def allreduce_coalesced(self, tensors: list[torch.Tensor], opts: Any) -> Any:
        if self._unjoined:
            return _DummyWork(tensors)
        self._begin()
        return super().allreduce_coalesced(tensors, opts)

    def send(self, tensors: list[torch.Tensor], dst_rank: int, tag: int) -> Any:
        """A healthy replica outlasts a newcomer that it cannot heal. A receive still raises, or it would pass for a checkpoint."""
        return _DummyWork(tensors) if self._unjoined else super().send(tensors, dst_rank, tag)

    def errored(self) -> Exception | None:
        """Wait for the calls that have been made to commit. If any of this quorum's has not, return the reason.

        All later calls fail too, until the next quorum, which torchft forms after each step that it discards. So a script may ask first.
        """
        if self._pg is None:
            return self._unjoined or self._aborted
        try:
            if not in_backward():  # whose step ends with it
                self.parent.sync.commit()
        except Exception as error:  # Gloo's too, if a replica at this site has died. torchft expects none to be raised
            return error
        return None

    def abort(self, errored: bool = True) -> None:
        if self._pg is not None:
            self._aborted = BraidError("the process group was aborted, so its last step may not have committed")
        super().abort(errored)

    def shutdown(self) -> None:
        if self._pg is not None:
            self._pg.shutdown()
        super().shutdown()

    def _begin(self) -> None:
        sync = self.parent.sync
        if in_backward():
            sync.begin()
            after_backward(lambda: sync.commit(async_op=True))
