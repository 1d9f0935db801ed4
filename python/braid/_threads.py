"""Threads, and waiting for them in ways that a signal cannot break.

A signal's handler runs in the main thread between any two instructions, and may raise. Code that
has sent a request but not yet noted it cannot recover from that. So the main thread only waits,
and whatever changes the state of a job runs on another thread, where no handler ever runs.
threading's Condition and Event are avoided: an exception at the wrong moment leaves them locked.
"""

from __future__ import annotations

import functools
import math
import os
import sys
import threading
import time
from concurrent.futures import Future
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import Any, Callable, ParamSpec, TypeVar

P = ParamSpec("P")
T = TypeVar("T")

_PROMPT_SWITCH = 0.0002  # seconds. See journal/client-costs.md


class Changes:
    """Wakes threads that wait for a condition. Whoever may have made one true calls announce()."""

    def __init__(self) -> None:
        self._waiters: set[SimpleQueue[None]] = set()

    def announce(self) -> None:
        for waiter in self._waiters.copy():
            waiter.put(None)

    def wait(self, until: Callable[[], bool], timeout: float = math.inf, also: Changes | None = None) -> bool:
        """Return True once the condition holds, or False after the timeout. It may depend on other changes ``also``."""
        deadline = time.monotonic() + timeout
        waiter: SimpleQueue[None] = SimpleQueue()
        try:
            for changes in (self, also or self):
                changes._waiters.add(waiter)
            while not until():
                left = deadline - time.monotonic()
                if left <= 0:
                    return False
                with suppress(Empty):
                    waiter.get(timeout=min(left, threading.TIMEOUT_MAX))
            return True
        finally:
            for changes in (self, also or self):
                changes._waiters.discard(waiter)


class Worker:
    """A thread that runs tasks in the order in which they were given."""

    def __init__(self, name: str) -> None:
        self._tasks: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
        self._thread = threading.Thread(target=self._run, name=name, daemon=True)
        self._thread.start()

    def submit(self, task: Callable[..., None], *args: Any) -> None:
        """Queue a task, which must not raise."""
        self._tasks.put(functools.partial(task, *args))

    def call(self, task: Callable[[], T]) -> T:
        """Run a task, and return what it returns or raise what it raises."""
        outcome: SimpleQueue[tuple[Any, BaseException | None]] = SimpleQueue()

        def run() -> None:
            try:
                outcome.put((task(), None))
            except BaseException as error:
                outcome.put((None, error))

        self.submit(run)
        value, error = outcome.get()
        if error is not None:
            raise error
        return value

    def stop(self, timeout: float) -> bool:
        """End the thread after the tasks given so far, and wait that long for it. Returns whether it has ended."""
        self._tasks.put(None)
        self._thread.join(timeout)
        return not self._thread.is_alive()

    def _run(self) -> None:
        for task in iter(self._tasks.get, None):
            task()
            del task  # or an idle thread would keep its last task's tensors alive


class _Haste:
    """A step passes from thread to thread about a hundred times. Beside a Python thread that computes, each
    waits for the interpreter's switch interval, which is 5 ms. So that is short while any step is open."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._owners: set[int] = set()
        self._usual = self._short = 0.0

    def want(self, owner: object, wanted: bool) -> None:
        with self._lock:
            if (present := sys.getswitchinterval()) != self._short or not self._owners:  # the script may set its own at any time
                self._usual = present
            (self._owners.add if wanted else self._owners.discard)(id(owner))
            # Python rounds down to microseconds.
            sys.setswitchinterval((min(self._usual, _PROMPT_SWITCH) if self._owners else self._usual) + 5e-7)
            self._short = sys.getswitchinterval()

    def forget(self) -> None:
        self._lock = threading.RLock()
        self._owners = {id(self)}
        self.want(self, False)


haste = _Haste()
os.register_at_fork(after_in_child=haste.forget)


def in_background(call: Callable[[], T]) -> Future[T]:
    """On a thread that does not hold up the process's exit, as it may be given up."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(call())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, name="braid-background", daemon=True).start()
    return future


@functools.cache
def _stand_in() -> Worker:
    return Worker("braid-main")


os.register_at_fork(after_in_child=_stand_in.cache_clear)  # a child has none of its parent's threads


def uninterrupted(function: Callable[P, T]) -> Callable[P, T]:
    """Make a function run whole or not at all, whatever a signal's handler raises.

    That exception waits for the function to end, so the function must not wait for another site.
    """

    @functools.wraps(function)
    def call(*args: P.args, **kwargs: P.kwargs) -> T:
        if threading.current_thread() is not threading.main_thread():
            return function(*args, **kwargs)
        worker = _stand_in()
        try:
            return worker.call(lambda: function(*args, **kwargs))
        except BaseException:
            worker.call(lambda: None)  # returns once the function has
            raise

    return call
