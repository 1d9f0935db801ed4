"""The futures of a Sync's calls, and where their callbacks run.

A callback may make calls of its own, and every rank must make those in the same order among the caller's. So inside a backward
pass callbacks run on the caller's thread, as the pass ends. Outside one they run on a thread of Braid's, in the order in
which they were added, and the calls that the caller makes meanwhile queue behind them.
"""

from __future__ import annotations

import functools
import threading
from typing import Any, Callable, Sequence

import torch

from .._threads import Changes, Worker, uninterrupted
from . import _compat

Future = torch.futures.Future

_running = threading.local()


def in_callback() -> bool:
    """Whether this thread is running a callback outside a backward pass, or a call that was queued behind one."""
    return getattr(_running, "depth", 0) > 0


def completed(value: Any) -> Future:
    future = Future()
    future.set_result(value)
    return future


class Callbacks:
    """One Sync's. The caller's thread alone adds to them."""

    def __init__(self, changes: Changes, name_failure: Callable[[Exception], None]) -> None:
        self.changes = changes
        self.name_failure = name_failure  # raises what the caller should hear in place of a callback's exception, if anything
        self._added = self._finished = 0
        self._workers: dict[str, Worker] = {}

    def are_ahead(self) -> bool:
        """Whether some must run before a call that is made now."""
        return self._finished < self._added and not in_callback()

    def wait(self) -> None:
        if self.are_ahead():
            self.changes.wait(lambda: self._finished == self._added)

    def run(self, task: Callable[[], None]) -> None:
        """Run a task as a callback, here and now."""
        depth = getattr(_running, "depth", 0)
        try:
            _running.depth = depth + 1
            task()
        finally:
            _running.depth = depth

    @uninterrupted
    def add(self, task: Callable[[], None]) -> None:
        """Run a task as a callback, after the others. It must not raise."""
        self._added += 1
        self.worker("braid-callbacks").submit(self._run_in_turn, task)

    def worker(self, name: str) -> Worker:
        if name not in self._workers:
            self._workers[name] = Worker(name)
        return self._workers[name]

    def stop(self, timeout: float) -> None:
        for worker in list(self._workers.values()):
            worker.stop(timeout)

    def _run_in_turn(self, task: Callable[[], None]) -> None:
        self.run(task)
        self._finished += 1
        self.changes.announce()


class Eventual(Future):
    """A future outside a backward pass. Whoever waits for it, or finds it done, raises the failure of its step.

    ``result`` waits, and gives the value or raises. ``is_decided`` says that it would not wait.
    """

    def __init__(self, callbacks: Callbacks, is_decided: Callable[[], bool], result: Callable[[], Any]) -> None:
        super().__init__()
        self.callbacks, self.is_decided = callbacks, is_decided
        self._result, self._completing = result, threading.Lock()
        _compat.check_on_wait(self, result)

    def complete(self, value: Any) -> None:
        with self._completing:
            if not super().done():
                self.set_result(value)

    def complete_when_decided(self, value: Any) -> None:
        self.callbacks.changes.wait(self.is_decided)
        self.complete(value)

    def done(self) -> bool:
        if not self.is_decided():
            return False
        self.wait()
        return True

    def wait(self) -> Any:
        value = self._result()  # which a signal can interrupt
        self.complete(value)
        return value

    def value(self) -> Any:
        return self.wait() if self.is_decided() else super().value()

    def then(self, callback: Callable[[Future], Any]) -> Future:
        callbacks, outcome = self.callbacks, []

        def result() -> Any:
            callbacks.changes.wait(lambda: bool(outcome))
            self.wait()  # a callback that does not look must not hide a failure
            value, error = outcome[0]
            if error is not None:
                callbacks.name_failure(error)
                raise error
            return value

        def run(caught: type[BaseException] = BaseException) -> None:
            callbacks.changes.wait(self.is_decided)
            try:
                outcome.append((callback(self), None))
            except caught as error:
                outcome.append((None, error))
            finally:
                callbacks.changes.announce()
            chained.complete(outcome[0][0])

        chained = Eventual(callbacks, lambda: bool(outcome), result)
        if in_callback() or _compat.in_backward() or (self.is_decided() and not callbacks.are_ahead()):
            callbacks.wait()
            callbacks.run(functools.partial(run, Exception))
        else:
            callbacks.add(run)
        return chained

    def add_done_callback(self, callback: Callable[[Future], None]) -> None:
        # PyTorch logs what such a callback raises.
        self.then(lambda done: completed(None).add_done_callback(lambda unused: callback(done)))


class Deferred(Future):
    """A future that the backward pass completes as it ends, or sooner if someone waits for it or polls it.

    Another thread could complete it sooner, but then a callback that starts a collective, as
    PowerSGD's does, would race with the next bucket, and ranks would start them in different orders.
    """

    def __init__(self, hurry: Callable[[Future], None]) -> None:
        super().__init__()
        self._hurry = hurry

    def done(self) -> bool:
        self._hurry(self)
        return super().done()

    def wait(self) -> Any:
        self._hurry(self)
        return super().wait()

    def then(self, callback: Callable[[Future], Any]) -> Future:
        chained = Deferred(self._hurry)

        def pass_on(_: Future) -> None:
            try:
                value = callback(self)
            except Exception as error:
                chained.set_exception(error)
            else:
                chained.set_result(value)

        self.add_done_callback(pass_on)
        return chained


def is_done(future: Future) -> bool:
    """Without hurrying it."""
    return _compat.is_future_done(future)


@functools.cache
def follow_collections() -> None:
    _compat.around_collect_all(_collected)


def _collected(futures: Sequence[Future], theirs: Future) -> Future:
    """What collect_all() gives, and wait_all() waits for. PyTorch's own would hurry nothing, and run its callbacks anywhere."""
    futures = list(futures)
    eventual = [future for future in futures if isinstance(future, Eventual)]

    def result() -> list[Future]:
        for future in futures:
            future.wait()
        return futures

    if any(isinstance(future, Deferred) and not is_done(future) for future in futures):

        def hurry(wanted: Future) -> None:
            for future in futures:
                if isinstance(future, Deferred):
                    future.done()

        ours: Future = Deferred(hurry)
        theirs.add_done_callback(lambda done: ours.set_result(futures))
    elif eventual:
        callbacks = eventual[0].callbacks
        ours = Eventual(callbacks, lambda: all(f.is_decided() if isinstance(f, Eventual) else is_done(f) for f in futures), result)
        theirs.add_done_callback(lambda done: (ours.complete(futures), callbacks.changes.announce()))
    else:
        return theirs
    return ours
