"""A process group for torchft, so that its DiLoCo, LocalSGD and DDP run over Braid.

    manager = torchft.Manager(pg=braid.torch.torchft.ProcessGroupBraid(), ...)
"""

from __future__ import annotations

from datetime import timedelta
from typing import Any

import torch
from torchft.process_group import ProcessGroupWrapper

from ..errors import BraidError
from .backend import BraidProcessGroup


class ProcessGroupBraid(ProcessGroupWrapper):
    """Joins a new job whenever torchft's quorum changes.

    All the all-reduces of one of torchft's steps are one of Braid's. They travel together, and
    commit when Manager.should_commit() asks for errored(), so every replica gets the same answer.
    """

    def __init__(self, timeout: timedelta = timedelta(seconds=60)) -> None:
        super().__init__(timeout)
        self._uncommitted = False

    def _create_pg(self, store: Any, rank: int, world_size: int) -> BraidProcessGroup:
        group = BraidProcessGroup.connect(store, rank, world_size, self._timeout)
        group.sync.follows_backward = False  # torchft reports a failure itself, and backward() must not raise
        self._uncommitted = False
        return group

    def getBackendName(self) -> str:  # noqa: N802 (PyTorch's name)
        return "torchft-braid"

    def allreduce(self, tensors: list[torch.Tensor], opts: Any) -> Any:
        self._begin()
        return super().allreduce(tensors, opts)

    def allreduce_coalesced(self, tensors: list[torch.Tensor], opts: Any) -> Any:
        self._begin()
        return super().allreduce_coalesced(tensors, opts)

    def errored(self) -> Exception | None:
        """Commit the all-reduces made since the last call, and return the reason if that fails."""
        uncommitted, self._uncommitted = self._uncommitted, False
        if not uncommitted:
            return None
        if self._pg is None:
            return BraidError("the process group was aborted before its step had committed")
        try:
            self.parent.sync.commit()
        except Exception as error:  # Gloo's too, if a replica at this site has died. torchft expects none to be raised
            return error
        return None

    def shutdown(self) -> None:
        if self._pg is not None:
            self._pg.shutdown()
        super().shutdown()

    def _begin(self) -> None:
        self.parent.sync.begin()
        self._uncommitted = True
