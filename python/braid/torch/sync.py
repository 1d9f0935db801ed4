"""Which collectives make a step, and how its outcome reaches the caller."""

from __future__ import annotations

import atexit
import functools
import math
import re
import sys
import threading
import time
import weakref
from collections import deque
from contextlib import contextmanager, suppress
from typing import Any, Callable, Iterator, NamedTuple, NoReturn, Protocol, Sequence

import torch

from .._arrays import Reduction
from .._threads import Worker, uninterrupted
from ..errors import AbortedError, AgentError, BraidError, ExcludedError, InDoubtError, StepError
from ..job import Job
from . import _collectives, _compat, _futures
from ._collectives import Collective
from ._compat import NO_PASS, after_backward, after_node, backward_pass, in_autograd_node, in_backward
from ._futures import Callbacks, Deferred, Eventual, FailedInCallback, Future, caller, in_callback, is_done
from ._pipeline import STOP_TIMEOUT, Attempt, Operation, Pipeline
from ._progress import count_setback, count_updates, updates
from ._script import Script
from ._site import Site
from ._staging import Ready
from ._work import Work

_LEFT_OPEN = "a backward pass that raised has left its step open: call settle()"
_PART_OF_THE_WORLD = (
    "it cannot be tried again, as the ranks outside this group have not failed, "
    "and this one may have talked to them since its optimizer last stepped"
)

_COMPILED_AUTOGRAD = "compiled autograd does not tell when a backward pass ends, so its step could never commit: turn that off, and compile only the model"
_SETTLED_ALONE = "settle() was called amid an iteration, outside any except block, and perhaps not by every rank"
_LAGS = "a signal has sent this rank back to an iteration that others may have finished"
_GO_BACK = "interrupted, so every group begins its iteration again, as for signal number "

_syncs: weakref.WeakSet[Sync] = weakref.WeakSet()  # one backward pass may make steps in several
_last_message = [-1]  # updates(), when this process last sent or received one


def _times_back(abort: AbortedError) -> int:
    """The number in an abort that sends every group back, or 0. Only its reason reaches the other sites."""
    found = re.search(rf"{_GO_BACK}(\d+)", str(abort))
    return int(found[1]) if found else 0


def note_message() -> None:
    Script.of(caller()).check_retry(None)
    _last_message[0] = updates()


def end_forward_steps() -> None:
    """As a lone call would, before the caller waits for an agent. One that is being restarted stays for an open step, and takes no new job."""
    for sync in list(_syncs):
        if sync._of_forward and sync._user is caller() and not in_backward():
            sync._callbacks().wait()
            sync._end_open()


class Setback(NamedTuple):
    """What a recoverer is told of, on the caller's thread. It may be told twice.

    Attributes:
        failed: A step has failed at all the ranks of the recoverer's group. If not, one has at some of them, or settle() is about to return.
        own: That step was of the recoverer's own group.
        spoilt_pass: The backward pass that failed, if any. Those inside it have greater numbers.
    """

    failed: bool = False
    own: bool = False
    spoilt_pass: int | None = None


class Recoverer(Protocol):
    def is_interrupted(self, by_exception: bool) -> bool:
        """Whether settle() finds an iteration that must be done again. Raises if it cannot be.

        ``by_exception`` says that the script is handling one which is not Braid's. If not, it may only want the count.
        """

    def recover(self, setback: Setback) -> None: ...


class Sync:
    """Collectives on tensors, across all the ranks of a job. Use it from one thread at a time.

    With ``site_group``, the process group of this site's ranks, an all-reduce is
    a reduce-scatter among those ranks, an all-reduce of each shard over Braid, and
    an all-gather among them. Peers across sites must have the same rank in
    their site groups. Without one, a rank reduces with its peers alone.

    The calls alone say what a step is, never the waiting. It is all from begin()
    to commit(); or else all that one backward pass starts, with the forward pass of
    a DDP model before it; or else one collective. In the first two, results are provisional
    until the step's end. An abort puts back every tensor that the step wrote to.

    Nothing inside a backward pass raises a step's failure, since neither DDP nor FSDP2 can be resumed. The
    pass runs to its end on whatever its tensors hold, and the outermost one raises as its last act.

    Attributes:
        waited: The seconds that its caller has spent waiting for results and commits.
        no_retry: Why a step that fails must not be tried again, if it must not.
        is_partial: Whether some of the world's ranks are not in the job.
        world_ranks: The numbers in the world of those that are, if they are known.
        follows_backward: If False, a backward pass is no step, and nothing in it raises a step's failure. The
            caller must then call begin() before it, and commit() before it uses a result.
        riders: By owner, what to call once as the next backward pass with a step ends. It may add to that step,
            and what it gives after_backward() runs once the step has ended.
        recoverers: They mend what a failure leaves half done outside the step's tensors.
    """

    def __init__(self, job: Job, site_group: Any = None) -> None:
        self.job = job
        site = site_group if isinstance(site_group, Site) else Site.like(job, site_group)
        self.site = site
        self.waited = 0.0
        self.no_retry = ""
        self.is_partial = False
        self.world_ranks: set[int] = set()
        self.follows_backward = True
        self.riders: dict[object, Callable[[Attempt], None]] = {}
        self.recoverers: weakref.WeakSet[Recoverer] = weakref.WeakSet()
        self._pipeline = Pipeline(job, site)
        self._thread = caller()
        self.script = Script.of(self._thread)
        self._round = self._failures = 0
        self._unreported: deque[Attempt] = deque()  # from the first that is not known to have committed
        self._last: Attempt | None = None
        self._open: Attempt | None = None  # it takes more collectives
        self._explicit = False  # the open attempt ends at commit(), not with a backward pass
        self._in_forward: object = None  # the model: see enter_forward()
        self._forwarded: set[object] = set()  # models whose earlier forward pass has calls in the open attempt
        self._forward_has_calls = False
        self._of_forward = False  # the open attempt was begun there, and no backward pass has joined it
        self._doubted: Attempt | None = None
        # The backward passes that have made calls, each with the callback queued for it, which autograd drops if the pass raises.
        self._passes: dict[int, Callable[[], object]] = {}
        self._setback = Setback()  # the recoverers have yet to hear of it
        self._futures: deque[tuple[Work, Future]] = deque()  # to complete as the backward pass ends
        self._awaited: Work | None = None  # it, and so all before it, must be in place when the backward pass ends
        self._futures_wait = False
        self._completer: Worker | None = None  # of futures outside a backward pass
        self._turns: deque[bool | None] = deque()  # for each call that is queued behind callbacks, whether it begins a step or ends one
        self._has_model = False
        self._is_apart = False  # see take_apart()
        self._kept: list[Work] | None = None  # see take_once()
        self._replayed: list[Work] = []
        self._user: threading.Thread | None = None  # that made its last call
        self._last_used = -1  # updates(), as of its last call
        self._committed_at = -1  # and of the last that has committed, of those before _unreported
        self._must_compare = False  # whether an optimizer has stepped since that, in its next call: see _script.py
        self._compared_in: Attempt | None = None
        _futures.follow_collections()
        _syncs.add(self)
        self.script.syncs.add(self)
        atexit.register(self._exit)

    def all_reduce(self, tensor: torch.Tensor, op: Reduction = "sum") -> Work:
        """Start to reduce the tensor in place."""
        return self.start(_collectives.all_reduce([tensor], op))

    def broadcast(self, tensor: torch.Tensor, site: int = 0, site_rank: int = 0) -> Work:
        """Start to copy the tensor of rank ``site_rank`` at site number ``site`` to every rank."""
        return self.start(_collectives.broadcast([tensor], tensor, tensor.numel(), site, site_rank))

    def barrier(self) -> Work:
        """Start to wait for every rank."""
        return self.start(_collectives.barrier(alone=not self.is_open()))

    def start(self, *collectives: Collective, outputs: Sequence[torch.Tensor] | None = None) -> Work:
        """Start collectives, in one step. Leave their tensors alone until they are complete.

        The Work's result is ``outputs``, or else all of theirs.
        """
        if not collectives:
            raise ValueError("a call needs at least one tensor")
        if self.follows_backward and _compat.in_compiled_backward():
            raise BraidError(_COMPILED_AUTOGRAD)
        if outputs is None:
            outputs = [output for collective in collectives for output in collective.outputs]
        if self._replayed:
            earlier = self._replayed.pop(0)
            for output, result in zip(outputs, earlier.outputs, strict=True):
                output.copy_(result)
            return earlier
        ready = Ready.now([tensor for collective in collectives for tensor in (*collective.inputs, *collective.outputs)])
        now = self._last_used = updates()
        in_own_pass = self._must_compare and self.script.is_in_own_pass(self)
        shows_settle = self.script.note_call(self, repeats=not self._is_apart)
        self._user = self._calling_thread()
        return self._in_turn(lambda: self._start(collectives, outputs, ready, self._watch_backward(), shows_settle, now, in_own_pass), outputs)

    def finish_with_backward(self, work: Work) -> None:
        """Have the backward pass wait for the work as it ends. Outside one, wait now."""
        if in_backward():
            self._awaited = work
        else:
            work.wait()

    def has_committed(self, attempt: Attempt) -> bool:
        """Wait for the outcome of a step that has been ended, without raising it."""
        if not attempt.ended:  # the guard asks in every pass
            self._wait_for_end(attempt)
        return attempt.error is None

    def is_open(self) -> bool:
        """Whether a call made now would join a step, and not be one by itself."""
        queued = [] if in_callback() else [opens for opens in list(self._turns) if opens is not None]
        is_open = queued[-1] if queued else self._open is not None and not self._of_forward
        return is_open or self._in_forward is not None or in_backward()

    def carries_a_model(self) -> None:
        """Any failure may now make the script do a whole iteration again."""
        count_updates()
        self._has_model = True
        self.script.note_model(self)

    @property
    def last_attempt(self) -> Attempt | None:
        """The step of the last call."""
        return self._last

    @property
    def failures(self) -> int:
        """How many failed steps the caller has been told of. One of an elastic job that is in doubt counts only if it did not commit."""
        return self._failures

    def enter_forward(self, model: object) -> None:
        """Calls made until the next enter_forward(None) leave their step open for the backward pass, which saves a commit for each.

        If a lone call comes first, or a call of the same model's next forward pass, that step commits before it.
        """
        self._callbacks().wait()
        if self._forward_has_calls:
            self._forwarded.add(self._in_forward)
        self._in_forward, self._forward_has_calls = model, False

    def take_apart(self, calls: Callable[[], None]) -> None:
        """Make the calls one step, even in a forward pass, unless the caller or a backward pass has one open. Repeating them must do no harm."""
        self._callbacks().wait()
        if in_backward() or (self._open is not None and not self._of_forward):
            return calls()
        self._end_open()
        try:
            self._is_apart = True
            self.begin()
            calls()
        finally:
            self._is_apart = False
        self.commit()

    def take_once(self, works: list[Work], calls: Callable[[], None]) -> None:
        """Make the calls, and add their Works to the list. If it has them already, the calls only get those results again."""
        self._callbacks().wait()
        try:
            self._kept, self._replayed = works, list(works)
            calls()
        finally:
            self._kept, self._replayed = None, []

    @contextmanager
    def waiting_futures(self) -> Iterator[None]:
        """Have get_future() wait for its call, as it must if PyTorch's C++ is to chain further calls to it in order."""
        try:
            self._futures_wait = True
            yield
        finally:
            self._futures_wait = False

    def begin(self) -> None:
        """Put all that follows into one step, until commit() or abort(), or until it fails."""
        self._in_turn(self._begin, [], opens=True)

    @uninterrupted
    def _begin(self) -> None:
        if self._open is None:
            self._open_attempt()
        self._explicit, self._of_forward = True, False

    def commit(self, async_op: bool = False) -> Work | None:
        """Commit the open step, across all its operations and all ranks, or raise its failure.

        If no step is open, waits for the last one and repeats its outcome. With ``async_op`` it returns
        at once, and the Work is complete when the step has committed. Leave its tensors alone until then.
        """
        # It hides the sync: streaming DiLoCo waited under a millisecond for each (journal/hsdp.md). It is off because
        # the tensors are provisional meanwhile. Turn it on when there is work to do that does not need them.
        if async_op:
            return self._in_turn(lambda: self._work_of(self._end_last(), []), [], opens=False)
        self._callbacks().wait()
        last = self._end_last()
        self._wait_for_end(last)
        if last.error is not None:
            self._report(last)
        return None

    def abort(self, reason: str) -> None:
        """In place of commit(): abort the open step at every rank, whose commit() raises."""
        self._callbacks().wait()
        attempt = self._open
        if attempt is None:
            return
        self._end_open(abort=reason)
        try:
            self.commit()
        except AbortedError:
            if attempt.skipped:
                raise  # an earlier step has failed, and the caller has yet to hear of it

    def resolve(self, timeout: float | None = None) -> bool:
        """After an elastic job's InDoubtError, wait for the true outcome: True if all that was started has committed."""
        doubted = self._doubted
        if doubted is None:
            raise BraidError("no step is in doubt")
        self._ask_again(doubted, timeout)
        self._wait_for_end(doubted)
        self._note_resolved(doubted)
        if doubted.error is not None and not isinstance(doubted.error, AbortedError):
            raise doubted.error
        return self._last.error is None

    def settle(self) -> int:
        """End all that is under way, and return how many steps have committed. Each lone call counts as one.

        Call it after any exception, such as a signal's. An open step aborts. If none is open, one is aborted all the same
        when the exception has come between a model's forward pass and its update, so that every rank does it again. Steps that were already ended run
        their course; the first to fail is put back, and none after it is taken.
        With no exception in hand, every rank must call it there, or the next step may abort: see _script.py.
        In an elastic job it may raise InDoubtError: call it again.
        """
        self._callbacks().wait()
        self._in_forward, self._kept, self._replayed = None, None, []
        self._send_groups_back()
        by_exception = not isinstance(sys.exc_info()[1], (type(None), BraidError))
        beside = self._others_of_all_ranks() if by_exception and not (self.job.elastic or self.job.rejoin) else []
        for sync in (self, *beside):
            sync._forget_committed_pass()
        is_interrupted = not self.job.elastic and self._is_interrupted(by_exception)
        if interrupted := [sync for sync in beside if sync._has_interrupted_model(by_exception)]:
            interrupted[0]._go_back_first()
        elif is_interrupted:
            if self._has_model if self.is_partial else self._has_news_of_failure():
                self.begin()  # and abort it, or this site alone would go back
            else:
                self._go_back_first()
        self._end_open(abort="interrupted")
        is_news = self._last is not None and self._last.round == self._round
        if self._doubted is None and (is_news or not self._can_go_on()):
            with suppress(AbortedError, ExcludedError, InDoubtError):
                self.commit()
        if self._doubted is not None:
            self.resolve()
        self._passes.clear()
        self._recover()
        if not self.job.elastic:
            self.script.note_settle(self)
        return self.job.commits + self._pipeline.shared

    def send_back(self) -> None:
        """This rank has begun an iteration again, which nobody else has heard of: abort a step, so that they do too."""
        self._callbacks().wait()
        explicit = self._explicit
        self.begin()
        self.abort("it has begun its iteration again")
        if explicit:
            self.commit()  # the caller's own step has gone

    def close(self, wait: bool = True) -> None:
        """Leave the job, and end the threads. With ``wait``, steps that have been ended run their course first."""
        atexit.unregister(self._exit)
        self.script.leave(self)
        if wait:
            self._callbacks().wait()
        if wait and self._of_forward:
            self._end_open()
        if wait and self._open is None and self._last is not None:
            self._wait_for_end(self._last)  # the other ranks may need collectives that nobody here waited for
        self.job.close()
        self._stop_threads()

    def _exit(self) -> None:
        if self._of_forward and not hasattr(sys, "last_value"):
            self.close()  # leaving would abort the step, and other ranks may still need its results
        self._stop_threads()  # one left inside PyTorch would crash the exit

    def _others_of_all_ranks(self) -> list[Sync]:
        """Those that this thread uses, and whose models a signal sends back whichever group settle() is called on."""
        others = [sync for sync in list(self.script.syncs) if sync is not self and not (sync.is_partial or sync.job.rejoin or sync.job.elastic)]
        return [sync for sync in others if sync._has_model and sync._user is self._calling_thread() and sync._can_go_on()]

    def _forget_committed_pass(self) -> None:
        if self._passes and self._open is None and self._last is not None and self.has_committed(self._last):
            self._passes.clear()  # it was only waiting for that, so an abort now spoils nothing

    def _has_interrupted_model(self, by_exception: bool) -> bool:
        return any([recoverer.is_interrupted(by_exception) for recoverer in list(self.recoverers)])  # ask them all

    def _is_interrupted(self, by_exception: bool) -> bool:
        return self._has_interrupted_model(by_exception) or (by_exception and self.script.is_between_calls(self))

    def _has_news_of_failure(self) -> bool:
        last = self._last
        return last is not None and last.round == self._round and (last.failing if last is self._open else not self.has_committed(last))

    def _go_back_first(self) -> None:
        @uninterrupted
        def abort_own() -> None:
            self.script.go_back(self.script.times_back + 1, self)
            self._abort_to_go_back()

        abort_own()
        self._send_groups_back()

    def _abort_to_go_back(self) -> None:
        self._in_forward = None
        self._begin()
        self._end_open(abort=f"{_GO_BACK}{self.script.times_back}")
        self.script.to_hear.append(self)

    def _send_groups_back(self) -> None:
        """Abort the next step of this thread's groups, if the script has that to do. A signal may have cut an earlier call short.

        All are begun before any is waited for, as ranks hear in different ones.
        """
        script, users = self.script, (None, self._calling_thread())

        @uninterrupted
        def abort_all() -> None:
            due, script.to_abort = script.to_abort, []
            for sync in [sync for sync in due if sync._user in users and not sync.job.rejoin and sync._can_go_on()]:
                sync._abort_to_go_back()

        if script.to_abort:
            abort_all()
        for sync in list(script.to_hear):
            try:
                sync.commit()
            except BraidError:  # one that is final is raised again by the group's next call
                if sync.no_retry == _PART_OF_THE_WORLD:  # but by then a call to others would have been repeated
                    raise

    def _calling_thread(self) -> threading.Thread:
        return self._thread if in_backward() else caller()

    def _can_go_on(self) -> bool:
        error = self._last and self._last.error
        return not (self.no_retry or self._pipeline.is_broken or isinstance(error, AgentError))

    def _stop_threads(self) -> None:
        self._pipeline.stop()
        if self._completer is not None:
            self._completer.stop(STOP_TIMEOUT)

    def _keep_from_outsiders(self) -> None:
        """An iteration that is done again must repeat no call that they would have to answer. Even if they go back too, that may be in a later iteration."""
        if not (self.is_partial and self._has_model):
            return
        is_unseen = any(not self.world_ranks.issuperset(ranks) for ranks in _compat.native_groups().values())
        used = [_last_message[0], *(sync._last_used for sync in list(_syncs) if sync is not self and sync._thread is self._thread)]
        if is_unseen or not (updates() not in used or self.script.keep_to(self, self._setback.spoilt_pass)):
            self.no_retry = self.no_retry or _PART_OF_THE_WORLD

    def _callbacks(self) -> Callbacks:
        return Callbacks.of(self._calling_thread())

    def _in_turn(self, call: Callable[[], Any], outputs: Sequence[torch.Tensor], opens: bool | None = None) -> Any:
        """Make a call, which may give a Work, after the callbacks that were added before it. The caller need not wait for them."""
        _futures.require_turn()
        if in_backward() or self._in_forward is not None or self.job.elastic:
            self._callbacks().wait()
        if not self._callbacks().are_ahead():
            return call()
        queued = self._work_of(Attempt(-1), outputs)

        def make() -> None:
            try:
                queued.become(call() or queued)
            except Exception as error:
                queued.become(self._work_of(Attempt(-1, error=error, ended=True), outputs))
            self._turns.popleft()
            self._pipeline.changes.announce()

        self._queue(make, opens)
        return queued

    def _queue(self, make: Callable[[], None], opens: bool | None) -> None:
        callbacks, task = self._callbacks(), _futures.as_callback(make)
        uninterrupted(lambda: (self._turns.append(opens), callbacks.append(task)))()

    def _work_of(self, attempt: Attempt, outputs: Sequence[torch.Tensor]) -> Work:
        return Work(self, Operation(attempt, _collectives.barrier(alone=True), None), outputs, alone=True)

    def _end_last(self) -> Attempt:
        last = self._last or Attempt(self._round, ended=True)
        self._end_open()
        return last

    @uninterrupted
    def _start(
        self, collectives: Sequence[Collective], outputs: Sequence[torch.Tensor], ready: Ready | None, watched: bool, shows_settle: bool, now: int, in_own_pass: bool
    ) -> Work:
        joins = watched or self._in_forward is not None
        if self._of_forward and not watched and (self._in_forward is None or self._in_forward in self._forwarded):
            self._end_open()
        if self._open is not None and not (self._explicit or self._of_forward or watched):
            raise BraidError(_LEFT_OPEN)
        alone = self._open is None and not joins
        attempt = self._new_attempt() if alone else self._open or self._open_attempt()
        operations = [Operation(attempt, collective, ready) for collective in collectives]
        attempt.called_at, operations[0].shows_settle = now, _SETTLED_ALONE if shows_settle else ""
        if self._must_compare:
            self._must_compare, self._compared_in = False, attempt
            lag = operations[0].shown_times = self.script.lag(self._committed_at, now, in_own_pass)
            operations[0].shows_settle = _LAGS if lag else ""
        if alone:
            attempt.alone = operations
            self._pipeline.take_alone(attempt)
        else:
            self._of_forward = self._forward_has_calls = not (watched or self._explicit)
            for operation in operations:
                self._pipeline.start(operation)
        work = Work(self, operations[-1], outputs, alone)
        if self._kept is not None:
            self._kept.append(work)
        return work

    def _new_attempt(self) -> Attempt:
        if self._doubted is not None:
            raise self._doubted.error or BraidError("resolve() was interrupted: call settle()")
        while self._unreported and self._unreported[0].ended and self._unreported[0].error is None:
            self._committed_at = max(self._committed_at, self._unreported.popleft().called_at)
        self._last = Attempt(self._round)
        self._unreported.append(self._last)
        return self._last

    def _open_attempt(self) -> Attempt:
        self._open = self._new_attempt()
        self._pipeline.open(self._open)
        return self._open

    @uninterrupted
    def _end_open(self, abort: str | None = None) -> None:
        if self._open is not None:
            self._pipeline.end(self._open, abort)
        self._open, self._explicit, self._of_forward, self._forward_has_calls = None, False, False, False
        self._forwarded.clear()
        self._futures.clear()
        self._awaited = None

    def _wait_for_end(self, attempt: Attempt) -> None:
        self._wait_until(lambda: attempt.ended)

    def _watch(self) -> None:
        if self.job.elastic and self._open is not None:
            self._pipeline.watch(self._open)

    def _wait_until(self, condition: Callable[[], bool], timeout: float = math.inf) -> bool:
        self._watch()
        began = time.monotonic()
        self._pipeline.awaited = True
        self._pipeline.changes.announce()
        with torch.profiler.record_function("braid::wait"):
            held = self._pipeline.changes.wait(condition, timeout)
        self._pipeline.awaited = False
        self.waited += time.monotonic() - began
        return held

    def _wait(self, work: Work, timeout: float | None = None) -> None:
        if not self._wait_until(work.is_decided, timeout or math.inf):
            raise BraidError(f"Timed out after {timeout:g} s, and the call is still under way: wait again, or settle()")
        if work.is_success():
            return
        failed = work.operation.attempt
        if in_backward() and not self.follows_backward:
            return
        if failed.round != self._round or not self._watch_backward():  # or else the pass raises it
            self._report(failed)

    def _report(self, failed: Attempt) -> NoReturn:
        """Raise an attempt's failure, once all that was started since has ended too."""
        if in_callback():
            self._wait_until(lambda: failed.ended or failed is self._open)
            forbid_retry = functools.partial(setattr, self, "no_retry")
            raise FailedInCallback(failed.error, functools.partial(self._report, failed), forbid_retry) from failed.error
        self._callbacks().wait()
        if failed.round == self._round:
            self._note_setback()
            self._end_open()
            self._wait_for_end(self._last)
            self._keep_from_outsiders()
            self._next_round()
            if self._doubted is None:
                self._recover()
            if self.script.to_abort:
                self._send_groups_back()
            if isinstance(failed.error, AbortedError) and (code := _compat.unresumable_caller()):
                raise self._pipeline.give_up(f"a step has aborted inside {code}, which cannot be tried again", failed.error) from failed.error
        if self.no_retry and isinstance(failed.error, StepError):
            raise BraidError(f"{failed.error}; {self.no_retry}") from failed.error
        raise failed.error

    @uninterrupted
    def _note_setback(self) -> None:
        """A step has failed, and with it any backward pass that is still watched."""
        self._setback = Setback(True, True, min(self._passes, default=self._setback.spoilt_pass))
        self.script.note_failure(self)
        self._has_model |= bool(self._passes)
        self._passes.clear()

    def _recover(self) -> None:
        """A failure may make the script begin its iteration again, so the models of this thread's other groups hear of it too."""
        if not self.job.elastic:
            count_updates()
            count_setback()
        thread, setback = self._thread if in_backward() else threading.current_thread(), self._setback
        for sync in [sync for sync in list(_syncs) if sync is self or (setback.failed and sync._thread is thread)]:
            for recoverer in list(sync.recoverers):
                recoverer.recover(setback if sync is self else Setback(not self.is_partial, False, setback.spoilt_pass))
        self._setback = Setback()

    @uninterrupted
    def _next_round(self) -> None:
        while self._unreported[0].error is None:
            self._committed_at = max(self._committed_at, self._unreported.popleft().called_at)
        first = self._unreported[0]
        if isinstance(first.error, InDoubtError):
            self._doubted = first
        else:
            self._failures += 1
        nth = first.abort and _times_back(first.abort)
        self._must_compare |= first is self._compared_in or (bool(nth) and self.script.gets_signals(self))
        self.script.go_back(nth, self)
        self._unreported.clear()
        self._round += 1

    @uninterrupted
    def _ask_again(self, doubted: Attempt, timeout: float | None) -> None:
        if doubted.ended and isinstance(doubted.error, InDoubtError):
            self._pipeline.resolve(doubted, timeout)

    @uninterrupted
    def _note_resolved(self, doubted: Attempt) -> None:
        if isinstance(doubted.error, InDoubtError):
            return
        self._doubted = None
        self._failures += doubted.error is not None
        if self._last.skipped:
            self._last.error = AbortedError("the step was not taken, as an earlier one was in doubt")

    def _watch_backward(self) -> bool:
        """Arrange to be called as the backward pass ends, or return False if there is none."""
        current = backward_pass() if self.follows_backward else NO_PASS
        if current != NO_PASS and current not in self._passes:
            if self._open is None or self._of_forward:  # any that were cut short have left nothing open
                self._passes = {number: callback for number, callback in self._passes.items() if callback()}
            callback = functools.partial(self._leave_pass, current)
            self._passes[current] = weakref.ref(callback)
            after_backward(callback)
        return current != NO_PASS

    def _future_of(self, work: Work) -> Future | None:
        """A future that will be completed later, or None if the caller must wait now."""
        if not in_backward() and self.follows_backward and not self._futures_wait:
            future = Eventual(work.is_decided, work.result)
            if not future.done():  # which raises here, as C++ takes a future's Python exception for a value
                self._watch()
                self._completer = self._completer or Worker("braid-futures")
                self._completer.submit(lambda: self._pipeline.changes.wait(work.is_decided) and future.complete(work.outputs))
            return future
        # With no node running, the pass is in its last callbacks, and this one may wait for the future
        # before ours gets its turn. DDP does so in the first pass over a static graph.
        if work.operation.attempt is not self._open or not in_autograd_node():
            return None
        if not self._watch_backward():
            return None
        future = Deferred(self._hurry)
        self._futures.append((work, future))
        return future

    def _hurry(self, wanted: Future | None) -> None:
        """Complete futures in their order, up to the one that is wanted.

        They complete even on failure, which the pass raises as its last act. Raising any sooner would wedge DDP.
        """
        while self._futures and not (wanted is not None and is_done(wanted)):  # a callback may start more collectives
            work, future = self._futures.popleft()
            self._wait_until(work.is_decided)
            future.set_result(work.outputs)
        if wanted is not None and not is_done(wanted):
            raise BraidError("the future's step has ended without it: call settle(), and try the step again")

    def _leave_pass(self, current: int) -> None:
        """The pass has run its nodes. Callbacks that were queued after this one have yet to run, and DDP's waits for the futures."""
        if current not in self._passes:
            return
        if in_autograd_node() or any(callback() for number, callback in self._passes.items() if number != current):
            self._leave_inner_pass(current)
            return
        after_backward(_end_pass)  # behind those callbacks, in which FSDP2 reduces its last units
        if not self._futures:
            return
        self._call_riders()
        if self.job.elastic:  # commit first, so that no result is seen that may yet change
            futures = list(self._futures)
            self._end_step_of_pass()
            self._futures.extend(futures)
        self._hurry(None)

    def _leave_inner_pass(self, inner: int) -> None:
        """A node has run a pass of its own, as a reentrant checkpoint does. Its calls are the outer pass's."""

        def hand_over() -> None:
            if self._passes.pop(inner, None):
                self._watch_backward()

        self._hurry(None)  # DDP may finish in this one
        if in_autograd_node():
            self._passes[inner] = lambda: None
            after_node(hand_over)
        else:  # it has ended on another device's thread, and the outer one is watched already
            self._passes.pop(inner, None)

    def _call_riders(self) -> None:
        if self._open is not None:
            riders, self.riders = self.riders, {}
            for rider in riders.values():
                rider(self._open)

    def _end_step_of_pass(self) -> None:
        self._call_riders()
        if len(self._passes) > 1:
            self._end_open(abort=_LEFT_OPEN)
        elif not self._explicit:
            self._end_open()

    def _conclude_pass(self) -> None:
        """Wait until the pass's results are in place, and committed unless the caller will do that, or raise."""
        if len(self._passes) > 1:  # an earlier one never ended, and this one has joined its step
            self.settle()
            raise BraidError(f"{_LEFT_OPEN} before the next")
        if self._awaited is not None:
            self._wait_until(self._awaited.is_decided)
        if self._open is None or self._open.failing:
            self.commit()
            self.script.note_end_of_pass(self)
        self._passes.clear()


def _end_pass() -> None:
    """End the outermost pass's step in every group before waiting for any, since ranks may first use them in any order."""
    syncs, failures = [sync for sync in list(_syncs) if backward_pass() in sync._passes], []
    for sync in syncs:
        sync._hurry(None)
        sync._end_step_of_pass()
    for sync in syncs:
        try:
            sync._conclude_pass()
        except Exception as failure:
            failures.append(failure)
    if failures:  # one that invites a retry must not hide one that forbids it
        after_backward(functools.partial(_raise, min(failures, key=lambda failure: isinstance(failure, StepError))))


def _raise(error: Exception) -> NoReturn:
    raise error
