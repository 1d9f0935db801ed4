"""Makes a launch fail once its script has ended. An exception would come sooner, and could keep the script from saving."""

from __future__ import annotations

import ctypes
import multiprocessing.util
import os
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from typing import cast

import torch.distributed as dist

from .._layout import log

_WAIT = timedelta(seconds=30)  # for the site's other ranks to end. It is short, since they may be waiting for this one
_AFTER_THE_OTHERS = -1000  # multiprocessing's own finalizers go down to -100


def at_exit(call: Callable[[], None]) -> Callable[[], None]:
    """Returns what cancels it. Unlike atexit's, the call is made in multiprocessing's forked processes too."""
    return multiprocessing.util.Finalize(None, call, exitpriority=_AFTER_THE_OTHERS).cancel


class Status:
    """A site's exit status. Its ranks fail together or not at all: a launcher would kill the rest, or restart one node alone."""

    def __init__(self, token: int) -> None:
        """``token`` is the same at all the site's ranks, and new in each launch."""
        group = cast(dist.ProcessGroup, dist.group.WORLD)
        self._store, self._key = group.get_group_store(), f"braid/ended/{token}"
        self._size = group.size()

    def fail(self, reason: str) -> None:
        """Call it as the process exits, at every rank. One that ends on an exception keeps its status."""
        error = sys.exc_info()[1]  # as multiprocessing ends a process
        if hasattr(sys, "last_value") or (error.code if isinstance(error, SystemExit) else error):
            return
        log.error("%s", reason)
        if multiprocessing.parent_process():  # which has yet to wait for its threads, and one may be saving
            threading._shutdown()  # type: ignore[attr-defined]
        if not self._all_end():
            return
        if multiprocessing.parent_process() and multiprocessing.get_start_method() != "spawn":
            sys.stdout.flush()
            os._exit(1)
        libc = ctypes.CDLL(None)  # whose handlers run once Python has run its own, and closed its files
        libc["__cxa_atexit"](libc._exit, ctypes.c_void_p(1), None)

    def _all_end(self) -> bool:
        verdict = f"{self._key}/verdict"
        with suppress(RuntimeError):  # the rank that serves the store has gone
            is_last = self._store.add(self._key, 1) == self._size
            if not is_last:
                with suppress(RuntimeError):
                    self._store.wait([verdict], _WAIT)
            return self._store.compare_set(verdict, "", str(is_last)) == b"True"
        return False
