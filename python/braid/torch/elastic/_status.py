"""Makes a launch fail once its script has ended. An exception would come sooner, and could keep the script from saving."""

from __future__ import annotations

import ctypes
import functools
import multiprocessing.util
import os
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist

from ...errors import BraidError
from .. import _compat
from .._layout import log
from .elastic import _ran_to_its_end, _script

_PREFIX = "braid/status"
_AFTER_THE_OTHERS = -1000  # multiprocessing's own finalizers go down to -100
_DRAIN = 3.0  # seconds in which a neighbour takes what this rank has sent it
_LONG_WAIT = 86_400.0  # seconds for a neighbour that validates or saves. The launch would last as long without the wait
_SHORT_WAIT = 30.0  # seconds for which sys.exit() is held up, if neighbours may be waiting for this rank and cannot be told


def _mark() -> str:
    return f"{_PREFIX}/failed/{os.environ.get('BRAID_JOB')}"


def refuse_restart() -> None:
    """torchrun's store outlives a launch that it restarts. That would train again, or wait for sites that have ended."""
    store = _compat.groups.default_store()
    if store.check([_mark()]):
        raise BraidError(f"this is a restart of a script that had ended: {store.get(_mark()).decode()}")


def _hang_up(group: Any) -> None:
    """Fail the calls that wait for this rank, as its exit would. Gloo closes all its connections when a receive times out."""
    with suppress(RuntimeError):
        group.recv_anysource([torch.empty(1, device="cpu")], 2**31 - 1).wait(timedelta(milliseconds=1))


def _note_exit(codes: list[object], exit: Callable[[object], None], code: object = None) -> None:
    """An exit handler is not told the status. This misses `raise SystemExit`, and `sys.exit(main())`, which has the old function."""
    if threading.current_thread() is threading.main_thread():
        codes.append(code)
    exit(code)


class Status:
    """Fails a site's launch at its exit, unless cancelled. Every rank must make one.

    The ranks wait for each other first: a launcher would kill one that is still saving, or restart one node alone.
    ``leave`` is called before that, so that the other sites do not wait too.
    """

    def __init__(self, token: int, reason: Callable[[], str], leave: Callable[[], None]) -> None:
        """``token`` is the same at all the site's ranks, and new in each launch."""
        self._store, self._reason, self._leave, self._script = _compat.groups.default_store(), reason, leave, _script()
        self._own_store = store = dist.PrefixStore(f"{_PREFIX}/{token}", self._store)
        self._group = _compat.groups.native_group(store, dist.get_rank(), dist.get_world_size(), timedelta(seconds=_LONG_WAIT), nccl=False)
        self._is_gloo = {group: dist.get_backend(group) == "gloo" for group in _compat.groups.native_groups()}
        self._codes: list[object] = []
        _compat.groups.wrap(sys, "exit", functools.partial(_note_exit, self._codes))
        # Unlike atexit's, this call is made in multiprocessing's forked processes too.
        self.cancel = multiprocessing.util.Finalize(None, self._fail, exitpriority=_AFTER_THE_OTHERS).cancel

    def _succeeds(self) -> bool | None:
        """Whether the script's own status is 0, if that is known."""
        if hasattr(sys, "last_value"):
            return False
        if multiprocessing.parent_process():
            error = sys.exc_info()[1]
            return not (error.code if isinstance(error, SystemExit) else error)
        return _ran_to_its_end(self._script) or (not self._codes[-1] if self._codes else None)

    def _fail(self) -> None:
        succeeds = self._succeeds()
        log.error("%s", reason := self._reason())
        if succeeds is False:
            return  # a restart may mend that
        self._leave()
        if multiprocessing.parent_process():  # which has yet to wait for its threads, and one may be saving
            threading._shutdown()  # type: ignore[attr-defined]
        if self._count(1) == self._group.size():
            self._prepare_restart(reason if succeeds else "")
        if not self._meet_neighbours(succeeds or all(self._is_gloo.values())) and self._count(0) < self._group.size():
            return  # the one that is missing fails
        if multiprocessing.parent_process() and multiprocessing.get_start_method() != "spawn":  # a forked one ends so anyway
            sys.stdout.flush()
            os._exit(1)
        libc = ctypes.CDLL(None)  # whose handlers run once Python has run its own, and closed its files
        libc["__cxa_atexit"](libc._exit, ctypes.c_void_p(1), None)

    def _prepare_restart(self, refusal: str) -> None:
        """PyTorch would take this launch's addresses from the store, and hang in init_process_group()."""
        with suppress(RuntimeError):  # the store has gone, and no restart can see it
            of_all_groups = self._store.underlying_store
            for key in of_all_groups.list_keys():
                if _PREFIX not in key:
                    of_all_groups.delete_key(key)
            if refusal:
                self._store.set(_mark(), refusal)

    def _meet_neighbours(self, is_patient: bool) -> bool:
        """Wait until all have come here. False means that one has gone, or takes too long."""
        began, limit = time.monotonic(), _LONG_WAIT if is_patient else _SHORT_WAIT
        self._group.set_timeout(timedelta(seconds=limit))
        all_end = self._group.barrier()
        while not all_end.is_completed() and time.monotonic() - began < _DRAIN:
            time.sleep(0.01)
        for group in () if all_end.is_completed() else filter(self._is_gloo.get, self._is_gloo):
            _hang_up(group)
        with suppress(RuntimeError):
            all_end.wait()
            return True
        return False

    def _count(self, more: int) -> int:
        """How many ranks' scripts have ended. If the store has gone, so has any torchrun that could kill the others."""
        with suppress(RuntimeError):
            return self._own_store.add("ended", more)
        return self._group.size()
