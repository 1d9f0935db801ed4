"""Makes a launch fail once its script has ended. An exception would come sooner, and could keep the script from saving."""

from __future__ import annotations

import ctypes
import multiprocessing.util
import os
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import cast

import torch.distributed as dist

from .._layout import log

_POLL = 0.05  # seconds
_AFTER_THE_OTHERS = -1000  # multiprocessing's own finalizers go down to -100


def at_exit(call: Callable[[], None]) -> Callable[[], None]:
    """Returns what cancels it. Unlike atexit's, the call is made in multiprocessing's forked processes too."""
    return multiprocessing.util.Finalize(None, call, exitpriority=_AFTER_THE_OTHERS).cancel


class Status:
    """A site's exit status. Only its last rank to end fails, since a launcher then kills any that are still saving."""

    def __init__(self, token: int, timeout: float) -> None:
        """``token`` is the same at all the site's ranks, and new in each launch."""
        group = cast(dist.ProcessGroup, dist.group.WORLD)
        self._store, self._key = group.get_group_store(), f"braid/ended/{token}"
        self._size, self._timeout = group.size(), timeout
        self._serves_store = group.rank() == 0 and os.environ.get("TORCHELASTIC_USE_AGENT_STORE") != "True"

    def fail(self, reason: str) -> None:
        """Call it as the process exits, at every rank. One that ends on an exception keeps its status."""
        error = sys.exc_info()[1]  # as multiprocessing ends a process
        if hasattr(sys, "last_value") or (error.code if isinstance(error, SystemExit) else error):
            with suppress(dist.DistError):  # the first rank may have gone
                self._store.add(self._key, 1)
            return
        log.error("the launch will end with status 1: %s", reason)
        if not self._is_last():
            return
        if multiprocessing.parent_process() and multiprocessing.get_start_method() != "spawn":
            # A forked process has only this left to do, and a thread may be saving.
            threading._shutdown()  # type: ignore[attr-defined]
            sys.stdout.flush()
            os._exit(1)
        libc = ctypes.CDLL(None)  # whose handlers run once Python has run its own, and closed its files
        libc["__cxa_atexit"](libc._exit, ctypes.c_void_p(1), None)

    def _is_last(self) -> bool:
        deadline = time.monotonic() + self._timeout
        ended = self._store.add(self._key, 1)
        while self._serves_store and ended < self._size and time.monotonic() < deadline:
            time.sleep(_POLL)
            ended = self._store.add(self._key, 0)
        return self._serves_store or ended == self._size
