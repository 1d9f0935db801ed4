"""The futures of a Sync's calls, and where their callbacks run.

A callback may make calls of its own, and every rank must make those in the same order among the caller's. So inside a backward
pass callbacks run on the caller's thread, as the pass ends. Outside one they run on a thread that stands for the caller's,
in the order in which they were added, and the calls that the caller makes meanwhile, on any group, queue behind them.
"""

from __future__ import annotations

import functools
import threading
import weakref
from collections import deque
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, Callable, Iterator, Sequence

import torch

from ..._threads import Changes, uninterrupted
from ...errors import BraidError
from .. import _compat

Future = torch.futures.Future

_NO_TURN = "a callback that also waits for a future of the script's own has no place among the calls, and can make none: wait for that future first"
_OVERTAKEN = "a later message with the same peer and tag has overtaken this callback's: wait for its future first, or use another tag"
_BLIND = "a step has failed, and a callback has run that did not look at its future"


class _Running(threading.local):
    stands_for: threading.Thread | None = None  # in a callback
    has_turn = True


_running = _Running()
_callbacks: weakref.WeakKeyDictionary[threading.Thread, Callbacks] = weakref.WeakKeyDictionary()


class FailedInCallback(BraidError):
    """Only the caller may go on after a step has failed, or its own later calls would meet a callback's retry at another rank."""

    def __init__(self, error: Exception | None, report: Callable[[], None], give_up: Callable[[str], object]) -> None:
        super().__init__(f"{error or 'the step has failed'}; a callback cannot go on: whoever waits for its future is told")
        self.report, self.give_up = report, give_up


def in_callback() -> bool:
    """Whether this thread is running a callback outside a backward pass, or a call that was queued behind one."""
    return _running.stands_for is not None


def caller() -> threading.Thread:
    """This thread, or in a callback the one that added it."""
    return _running.stands_for or threading.current_thread()


def require_turn() -> None:
    if not _running.has_turn:
        raise BraidError(_NO_TURN)


def completed(value: Any) -> Future:
    future = Future()
    future.set_result(value)
    return future


def as_callback(task: Callable[[], None], has_turn: bool = True) -> Callable[[], None]:
    """The task, to be run on any thread as if on this one."""
    thread, grad_enabled, infers = caller(), torch.is_grad_enabled(), torch.is_inference_mode_enabled()
    stream = torch.cuda.current_stream() if torch.cuda.is_initialized() else None

    def run() -> None:
        with _standing_for(thread, has_turn), torch.set_grad_enabled(grad_enabled), ExitStack() as stack:
            if infers:
                stack.enter_context(torch.inference_mode())
            if stream is not None:
                stack.enter_context(torch.cuda.device(stream.device))
                stack.enter_context(torch.cuda.stream(stream))
            task()

    return run


@contextmanager
def _standing_for(thread: threading.Thread, has_turn: bool) -> Iterator[None]:
    before = _running.stands_for, _running.has_turn
    try:
        _running.stands_for, _running.has_turn = thread, has_turn and before[1]
        yield
    finally:
        _running.stands_for, _running.has_turn = before


class Callbacks:
    """Those that one thread has added, and that have yet to end."""

    def __init__(self) -> None:
        self._lock, self._changes = threading.Lock(), Changes()
        self._tasks: deque[Callable[[], None]] = deque()  # while there are any, a thread runs the first
        self._ended = 0
        self._overtaken: dict[object, int] = {}  # by a kind of message, how many callbacks had been added when the caller last started one

    @classmethod
    def of(cls, thread: threading.Thread) -> Callbacks:
        return _callbacks.get(thread) or _callbacks.setdefault(thread, cls())

    def are_ahead(self) -> bool:
        """Whether some must run before a call that is made now."""
        return bool(self._tasks) and not in_callback()

    def wait(self) -> None:
        if self.are_ahead():
            self._changes.wait(lambda: not self._tasks)

    def note_message(self, kind: object) -> None:
        """The caller's do not wait, since the others may need them first. So a callback's of the same kind would be out of order."""
        with self._lock:
            if self.are_ahead():
                self._overtaken[kind] = self._ended + len(self._tasks)
            elif self._overtaken.get(kind, 0) > self._ended:
                raise BraidError(_OVERTAKEN)

    @uninterrupted
    def append(self, task: Callable[[], None]) -> None:
        """Run what as_callback() has made, after the others. It must not raise."""
        with self._lock:
            self._tasks.append(task)
            if len(self._tasks) == 1:
                threading.Thread(target=self._run, name="braid-callbacks", daemon=True).start()

    def _run(self) -> None:
        more = True
        while more:
            self._tasks[0]()
            with self._lock:
                self._tasks.popleft()
                self._ended, more = self._ended + 1, bool(self._tasks)
                self._overtaken = self._overtaken if more else {}
        self._changes.announce()


class Eventual(Future):
    """A future outside a backward pass. Whoever waits for it, or finds it done, raises the failure of its step.

    ``result`` waits, and gives the value or raises. ``is_decided`` says that it would not wait. It is
    ``foreign`` if it waits for a future that is not Braid's, which the script may complete after any later call.
    For each callback that is chained to it, directly or not, it adds to ``callbacks`` a way to wait for that.
    """

    def __init__(self, is_decided: Callable[[], bool], result: Callable[[], Any], foreign: bool, callbacks: list[Callable[[], object]]) -> None:
        super().__init__()
        self._callbacks = callbacks
        self.is_decided, self.foreign = is_decided, foreign
        self._result, self._completing, self._looks = result, threading.Lock(), 0
        _compat.futures.check_on_wait(self, result)

    def complete(self, value: Any) -> None:
        if self._completing.acquire(blocking=False):  # for good
            self.set_result(value)

    def done(self) -> bool:
        if not self.is_decided():
            return False
        self.wait()
        return True

    def wait(self) -> Any:
        self._looks += in_callback()
        value = self._result()  # which a signal can interrupt
        self.complete(value)
        return value

    def value(self) -> Any:
        return self.wait() if self.is_decided() else super().value()

    def then(self, callback: Callable[[Future], Any]) -> Future:
        """The callback runs even if the step fails, as someone may be waiting for it. One that does not look may have spoilt what was put back."""

        def task() -> Any:
            try:
                self.complete(self._result())
            except Exception as failure:
                looks = self._looks
                with suppress(Exception):
                    callback(self)
                if isinstance(failure, FailedInCallback) and looks == self._looks:
                    failure.give_up(_BLIND)
                raise
            return callback(self)

        return self._chain(task)

    def add_done_callback(self, callback: Callable[[Future], None]) -> None:
        self.then(lambda done: completed(None).add_done_callback(lambda unused: callback(done)))  # PyTorch logs what that raises

    def _chain(self, task: Callable[[], Any]) -> Future:
        callbacks, changes, outcome = Callbacks.of(caller()), Changes(), []

        def result() -> Any:
            changes.wait(lambda: bool(outcome))
            value, error = outcome[0]
            if isinstance(error, FailedInCallback):
                error.report()
            if error is not None:
                raise error
            return value

        def run(caught: type[BaseException] = BaseException) -> None:
            try:
                outcome.append((task(), None))
            except caught as error:
                outcome.append((None, error))
            changes.announce()
            chained.complete(outcome[0][0])

        chained = Eventual(lambda: bool(outcome), result, self.foreign, self._callbacks)
        if self.foreign:
            later = as_callback(run, has_turn=False)
            super().add_done_callback(lambda unused: later())
        elif in_callback() or _compat.autograd.in_backward() or (self.is_decided() and not callbacks.are_ahead()):
            callbacks.wait()
            as_callback(functools.partial(run, Exception))()
        else:
            callbacks.append(as_callback(run))
            self._callbacks.append(functools.partial(changes.wait, chained.is_decided))
        return chained


class Deferred(Future):
    """A future that the backward pass completes as it ends, or sooner if someone waits for it or polls it.

    Another thread could complete it sooner, but then a callback that starts a collective, as
    PowerSGD's does, would race with the next bucket, and ranks would start them in different orders.
    """

    def __init__(self, hurry: Callable[[Future], None]) -> None:
        super().__init__()
        self._hurry = hurry
        self._interrupts: list[BaseException] = []  # of its callbacks, such as Ctrl-C, which PyTorch would only log

    def set_result(self, result: Any) -> None:
        super().set_result(result)
        self._raise_interrupt()

    def _raise_interrupt(self) -> None:
        if self._interrupts:
            first, self._interrupts = self._interrupts[0], []
            raise first

    def done(self) -> bool:
        self._hurry(self)
        return super().done()

    def wait(self) -> Any:
        self._hurry(self)
        return super().wait()

    def then(self, callback: Callable[[Future], Any]) -> Future:
        chained = Deferred(self._hurry)

        def run() -> None:
            try:
                value = callback(self)
            except Exception as error:
                chained.set_exception(error)
            else:
                chained.set_result(value)

        def pass_on(_: Future) -> None:
            try:
                run()
            except BaseException as interrupt:
                self._interrupts.append(interrupt)
                if not is_done(chained):  # DDP waits for it in C++
                    chained.set_exception(BraidError(f"a future's callback was interrupted by {interrupt!r}"))

        self.add_done_callback(pass_on)
        self._raise_interrupt()
        return chained


def is_done(future: Future) -> bool:
    """Without hurrying it."""
    return _compat.futures.is_future_done(future)


@functools.cache
def follow_collections() -> None:
    _compat.futures.around_collect_all(_collected)
    _compat.futures.wait_by_method((Eventual, Deferred))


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
        foreign = any(future.foreign if isinstance(future, Eventual) else not is_done(future) for future in futures)
        ours = Eventual(lambda: all(f.is_decided() if isinstance(f, Eventual) else is_done(f) for f in futures), result, foreign, [])
        theirs.add_done_callback(lambda done: ours.complete(futures))
    else:
        return theirs
    return ours
