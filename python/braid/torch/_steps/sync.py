"""Which collectives make a step, and how its outcome reaches the caller."""

from __future__ import annotations

import atexit
import functools
import itertools
import math
import sys
import threading
import time
import weakref
from collections import deque
from contextlib import contextmanager, suppress
from typing import Any, Callable, Iterator, NoReturn, Protocol, Sequence

import torch

from ..._arrays import Reduction
from ..._threads import Worker, uninterrupted
from ...errors import AbortedError, AgentError, BraidError, ExcludedError, InDoubtError, JobLostError, StepError
from ...job import Job
from .. import _compat
from .._compat.autograd import NO_PASS, after_backward, after_node, backward_pass, in_autograd_node, in_backward
from .._data import _collectives
from .._data._collectives import Collective
from .._data._site import Site
from .._data._staging import Ready
from . import _futures
from ._futures import Callbacks, Deferred, Eventual, FailedInCallback, Future, caller, in_callback, is_done
from ._launches import Launch, Launches, want
from ._pipeline import STOP_TIMEOUT, Attempt, Operation, Pipeline
from ._position import ONCE, Iteration, Position, Script, name_of
from ._work import Work

_LEFT_OPEN = "a backward pass that raised has left its step open"
_UNPLACED = "a call has followed {}, and may not be the one that other ranks make; outside join(), call iteration(n) first, at every rank"
_COMPILED_AUTOGRAD = "compiled autograd does not tell when a backward pass ends, so its step could never commit: turn that off, and compile only the model"

_syncs: weakref.WeakSet[Sync] = weakref.WeakSet()  # one backward pass may make steps in several


def end_forward_steps() -> None:
    """As a lone call would, before the caller waits for an agent. One that is being restarted stays for an open step, and takes no new job."""
    for sync in list(_syncs):
        if sync._of_forward and sync._position is sync.position and not in_backward():
            sync._callbacks().wait()
            sync._end_open()


class Model(Protocol):
    def is_in_pass(self) -> bool:
        """Whether this thread's backward pass may reach it. See Sync.has_model for one that cannot tell."""

    def is_cut_short(self) -> bool:
        """Whether an exception has left it amid a pass. It raises if nothing can be waited for."""


class Sync:
    """Collectives on tensors, across all the ranks of a job. Use it from one thread at a time.

    With ``site_group``, the process group of this site's ranks, an all-reduce is
    a reduce-scatter among those ranks, an all-reduce of each shard over Braid, and
    an all-gather among them. Peers across sites must have the same rank in
    their site groups. Without one, a rank reduces with its peers alone.

    Ranks always agree on what a step is, however they wait, though where a shared one ends may differ between runs. It
    is all from begin() to commit(); or else all that one backward pass starts, with the forward pass of
    a DDP model before it; or else one collective, which queued ones may join. In the first two, results are provisional
    until the step's end. An abort puts back every tensor that the step wrote to, but for DDP's buckets.

    Nothing inside a backward pass raises its step's failure, since neither DDP nor FSDP2 can be resumed. The
    pass runs to its end on whatever its tensors hold, and the outermost one raises as its last act.

    Attributes:
        waited: The seconds that its caller has spent waiting for results and commits.
        follows_backward: If False, a backward pass is no step, and nothing in it raises a step's failure. The
            caller must then call begin() before it, and commit() before it uses a result.
        has_model: If False, a call inside a backward pass is like any other, unless that pass may reach one of the ``models``.
        riders: By owner, what to call once as the next backward pass with a step ends. It may add to that step,
            and what it gives after_backward() runs once the step has ended.
        models: Those whose gradients it reduces.
        model_numbers: Each model whose gradients it reduces takes the next, as it is wrapped.
    """

    def __init__(self, job: Job, site_group: Any = None, script: Script | None = None) -> None:
        self.job = job
        site = site_group if isinstance(site_group, Site) else Site.like(job, site_group)
        self.site = site
        self.waited = 0.0
        self.follows_backward = self.has_model = True
        self.riders: dict[object, Callable[[Attempt], None]] = {}
        self.models: weakref.WeakSet[Model] = weakref.WeakSet()
        self.model_numbers = itertools.count()
        self._pipeline = Pipeline(job, site)
        self._script = script or Script()
        self._thread = caller()  # that uses it, or else that made it
        self._position: Position | None = None  # of the thread that uses it
        self._key = object()  # for positions, which must not keep it alive
        self._round = self._failures = 0
        self._unreported: deque[Attempt] = deque()  # from the first that is not known to have committed
        self._last: Attempt | None = None
        self._open: Attempt | None = None  # it takes more collectives
        self._explicit = False  # the open attempt ends at commit(), not with a backward pass
        self._was_explicit: list[bool] = []  # before each begin() inside a backward pass that has yet to be ended
        self._in_forward: object = None  # the model: see enter_forward()
        self._forwarded: set[object] = set()  # models whose earlier forward pass has calls in the open attempt
        self._forward_has_calls = False
        self._of_forward = False  # the open attempt was begun there, and no backward pass has joined it
        self._doubted: Attempt | None = None
        self._withheld: Attempt | None = None  # the last whose call has returned inside a backward pass without its result
        # The backward passes that have made calls, each with the callback queued for it, which autograd drops if the pass raises.
        self._passes: dict[int, Callable[[], object]] = {}
        self._futures: deque[tuple[Work, Future]] = deque()  # to complete as the backward pass ends
        self._awaited: Work | None = None  # it, and so all before it, must be in place when the backward pass ends
        self._futures_wait = False
        self._completer: Worker | None = None  # of futures outside a backward pass
        self._turns: deque[bool | None] = deque()  # for each call that is queued behind callbacks, whether it begins a step or ends one
        self._is_ddps = False  # the calls are: see take_apart()
        _futures.follow_collections()
        _compat.autograd.when_backward_raises(_raise_withheld)
        _syncs.add(self)
        self._script.groups.add(self)
        atexit.register(self._exit)

    @_compat.tensors.on_plain_tensors
    def all_reduce(self, tensor: torch.Tensor, op: Reduction = "sum") -> Work:
        """Start to reduce the tensor in place."""
        return self.start(_collectives.all_reduce([tensor], op))

    @_compat.tensors.on_plain_tensors
    def broadcast(self, tensor: torch.Tensor, site: int = 0, site_rank: int = 0) -> Work:
        """Start to copy the tensor of rank ``site_rank`` at site number ``site`` to every rank."""
        return self.start(_collectives.broadcast([tensor], tensor, tensor.numel(), site, site_rank))

    def barrier(self) -> Work:
        """Start to wait for every rank."""
        return self.start(_collectives.barrier(alone=not self.is_open()))

    def start(self, *collectives: Collective, outputs: Sequence[torch.Tensor] | None = None, in_order: bool = False) -> Work:
        """Start collectives, in one step. Leave their tensors alone until they are complete.

        The Work's result is ``outputs``, or else all of theirs. ``in_order`` promises that every rank waits for it at the same
        point: at once, or else as the backward pass ends. This thread may then move it within the site: see _launches.py.
        """
        if not collectives:
            raise ValueError("a call needs at least one tensor")
        if self.follows_backward and _compat.autograd.in_compiled_backward():
            raise BraidError(_COMPILED_AUTOGRAD)
        if outputs is None:
            outputs = [output for collective in collectives for output in collective.outputs]
        ready = Ready.now([tensor for collective in collectives for tensor in (*collective.inputs, *collective.outputs)])
        self.check_call()
        position = self.claim()
        launches = self._launches()
        if launches is not None and launches.pending():
            launches.want_what_is_touched(collectives)
            self._wait_until(lambda: not (launches.are_wanted() or launches.are_proposed()))
        if not (in_order and launches is not None and self._may_launch(collectives)):
            work = self._in_turn(lambda: self._start(collectives, outputs, ready, self._joins_pass(), position), outputs)
            if in_backward() and self.follows_backward and not self._joins_pass():
                after_backward(functools.partial(self._wait_if_dropped, weakref.ref(work), work.operation.attempt))
            return work
        work = self._start(collectives, outputs, ready, self._joins_pass(), position, launches)
        self._wait_until(lambda: not (launches.are_proposed() or launches.are_wanted()))
        return work

    def _wait_if_dropped(self, work: weakref.ref[Work], attempt: Attempt) -> None:
        """A script that keeps no handle for a call of its backward pass can only be counting on the pass to wait."""
        if work() is None and attempt.round == self._round:
            self._work_of(attempt, []).wait()

    def _launches(self) -> Launches | None:
        """Those that this thread must make. A callback's makes none."""
        return None if in_callback() else Launches.of(self._calling_thread())

    def _may_launch(self, collectives: Sequence[Collective]) -> bool:
        native = self.site.native
        if not native or self._callbacks().are_ahead() or (self.is_open() and not in_backward()):
            return False
        return all(each.addends and native.take(each.addends.teams, each.inputs[0].device) for each in collectives)

    def iteration(self, iteration: Iteration) -> None:
        """Say which iteration this rank begins: see braid.torch.iteration. After AbortedError it may be the same again."""
        if self.claim().iteration == name_of(iteration) and not self.job.elastic:
            self._end_all()
        self._script.begin_iteration(iteration)

    @property
    def position(self) -> Position:
        """The calling thread's. On a GPU a backward pass has a thread of its own, which stands for the last user."""
        return self._script.position(caller() if caller() in self._script.positions else self._calling_thread())

    def claim(self) -> Position:
        """Make this one of the calling thread's groups."""
        position = self.position
        if self._position is not position:
            self._position, self._thread = position, self._calling_thread()
        return position

    def check_call(self) -> None:
        """Raise if the calling thread may make no call."""
        position = self.position
        if position.lost or (position.stopped_by and not self._pipeline.is_broken):  # or else the call says what has broken it
            raise self.give_up(position.lost or _UNPLACED.format(position.stopped_by))

    def give_up(self, why: str, error: Exception | None = None) -> JobLostError:
        """Lose the job, at every site."""
        return self._script.give_up(self.position, why, error)

    def finish_with_backward(self, work: Work) -> None:
        """Have the backward pass wait for the work as it ends. Outside one, wait now."""
        if in_backward():
            self._awaited = work
        else:
            work.wait()

    def add_to_gradients(self, work: Work, parameters: Sequence[torch.Tensor], sums: Sequence[torch.Tensor]) -> None:
        """The same, and then add the sums, which the work writes, to the parameters' gradients."""
        attempt = work.operation.attempt
        self.finish_with_backward(work)
        attempt.sums.expect(parameters, sums)
        if not in_backward():
            attempt.sums.place()
            self._add_sums(attempt)

    def _add_sums(self, attempt: Attempt | None) -> None:
        """It has ended, or else its results are provisional and all in place."""
        if attempt is not None and attempt.error is None:
            attempt.sums.add()

    def has_committed(self, attempt: Attempt) -> bool:
        """Wait for the outcome of a step that has been ended, without raising it."""
        if not attempt.ended:  # the guard asks in every pass
            self._wait_for_end(attempt)
        return attempt.error is None

    def is_open(self) -> bool:
        """Whether a call made now would join a step, and not be one by itself."""
        queued = [] if in_callback() else [opens for opens in list(self._turns) if opens is not None]
        is_open = queued[-1] if queued else self._open is not None and not self._of_forward
        return is_open or self._in_forward is not None or (in_backward() and (not self.follows_backward or self._is_models_pass()))

    @property
    def last_attempt(self) -> Attempt | None:
        """The step of the last call."""
        return self._last

    @property
    def failures(self) -> int:
        """How many failed steps the caller has been told of. One of an elastic job that is in doubt counts only if it did not commit."""
        return self._failures

    def stop_at_first_failure(self) -> None:
        """Every later step then fails as that did. It is for callers whose ranks may hear of it at different calls, and name no iteration."""
        self._pipeline.has_rounds = False

    def lose_job_at_first_failure(self) -> None:
        self._pipeline.has_rounds, self._pipeline.outcomes.are_final = False, True

    def enter_forward(self, model: object) -> None:
        """Calls made until the next enter_forward(None) leave their step open for the backward pass, which saves a commit for each.

        If a lone call comes first, or a call of the same model's next forward pass, that step commits before it.
        """
        self._callbacks().wait()
        if self._forward_has_calls:
            self._forwarded.add(self._in_forward)
        self._in_forward, self._forward_has_calls = model, False

    @contextmanager
    def in_forward_step(self) -> Iterator[None]:
        """As enter_forward(), for these calls alone. The script's own, between two such blocks, are still steps by themselves."""
        if self.is_open():
            yield
            return
        try:
            self.enter_forward(object())
            yield
        finally:
            self.enter_forward(None)

    def commit_forward_step(self) -> None:
        """Commit what in_forward_step() has left open, or raise its failure."""
        if self._of_forward and not self.is_open():
            self.commit_now()

    def take_apart(self, calls: Callable[[], None]) -> None:
        """Make DDP's broadcasts one step, even in a forward pass, unless the caller or a backward pass has one open.

        They have no position: a rank that validates alone makes them there, and the others in their next iteration.
        """
        self._callbacks().wait()
        if in_backward() or (self._open is not None and not self._of_forward):
            return calls()
        self._end_open()
        try:
            self._is_ddps = True
            self.begin()
            calls()
        finally:
            self._is_ddps = False
        self.commit()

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
        self.check_call()
        self._in_turn(functools.partial(self._begin, self.claim()), [], opens=True)

    @uninterrupted
    def _begin(self, position: Position) -> None:
        if self._open is None:
            self._open_attempt(position)
        if in_backward():
            self._was_explicit.append(self._explicit)
        self._explicit, self._of_forward = True, False

    def commit(self, async_op: bool = False) -> Work | None:
        """Commit the open step, across all its operations and all ranks, or raise its failure.

        If no step is open, waits for the last one and repeats its outcome. With ``async_op`` it returns
        at once, and the Work is complete when the step has committed. Leave its tensors alone until then.
        Inside a model's backward pass it only waits for the results, and the step ends with that pass.
        """
        if self._leaves_step_to_pass():
            results = self.barrier()  # they are written in the order of the calls
            if async_op:
                return results
            results.wait()
            return None
        # It hides the sync: streaming DiLoCo waited under a millisecond for each (journal/hsdp.md). It is off because
        # the tensors are provisional meanwhile. Turn it on when there is work to do that does not need them.
        if async_op:
            return self._in_turn(lambda: self._work_of(self._end_last(), []), [], opens=False)
        self.commit_now()
        return None

    def commit_now(self) -> None:
        """Even inside a backward pass, whose own step must have ended."""
        self._callbacks().wait()
        last = self._end_last()
        self._wait_for_end(last)
        if last.error is not None:
            self._report(last)

    def _leaves_step_to_pass(self) -> bool:
        """In place of ending the open step, if that may hold a model's gradients. Only the pass's end delivers those."""
        if self._open is None or not self._may_reach_model():
            return False
        self._explicit = bool(self._was_explicit) and self._was_explicit.pop()
        return self._watch_backward()

    def _may_reach_model(self) -> bool:
        return in_backward() and self.follows_backward and any(self.has_model or each.is_in_pass() for each in list(self.models))

    def abort(self, reason: str) -> None:
        """In place of commit(): abort the open step at every rank, whose commit() raises. Inside a model's backward pass, that does."""
        self._callbacks().wait()
        if self._open is None and in_autograd_node() and self._may_reach_model():  # no gradient has set off yet
            self.begin()
        attempt = self._open
        if attempt is None:
            return
        if self._leaves_step_to_pass():
            self._pipeline.fail(attempt, reason)
            self.barrier()  # it tells neighbours that wait in commit(), for whom this rank's next layer may wait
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

        An open step aborts. Steps that were already ended run their course; the first to fail is put back, and none after it
        is taken. The next call must come after iteration(), or it loses the job.
        An elastic job needs no iteration(). There it may raise InDoubtError: call it again.
        """
        self._callbacks().wait()
        self._in_forward, self._is_ddps, position = None, False, self.position
        if self._counts_steps:
            position.stopped_by = (self._position or position).stopped_by = "settle()"
        is_cut_short = any([model.is_cut_short() for model in list(self.models)]) or self._open is not None
        if is_cut_short and self._pipeline.outcomes.are_final:
            with suppress(JobLostError):  # the script may be about to save, and exit
                self._end_all()
            self.give_up(f"settle() has cut an iteration short. {ONCE}")
        else:
            self._end_all()
        return self.job.commits + self._pipeline.shared

    def _end_all(self) -> None:
        self._end_open(abort="interrupted")
        is_news = self._last is not None and self._last.round == self._round
        if self._doubted is None and (is_news or not self._can_go_on()):
            with suppress(AbortedError, ExcludedError, InDoubtError):
                self.commit()
        if self._doubted is not None:
            self.resolve()
        self._add_sums(self._last)
        self._passes.clear()

    def close(self, wait: bool = True) -> None:
        """Leave the job, and end the threads. With ``wait``, steps that have been ended run their course first."""
        atexit.unregister(self._exit)
        self._script.groups.discard(self)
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

    @property
    def _counts_steps(self) -> bool:
        """Elastic and torchft keep their own ranks in line."""
        return self.follows_backward and not self.job.elastic

    def _calling_thread(self) -> threading.Thread:
        return self._thread if in_backward() else caller()

    def _can_go_on(self) -> bool:
        error = self._last and self._last.error
        return not (self._pipeline.is_broken or isinstance(error, AgentError))

    def _stop_threads(self) -> None:
        self._pipeline.stop()
        if self._completer is not None:
            self._completer.stop(STOP_TIMEOUT)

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
        self, collectives: Sequence[Collective], outputs: Sequence[torch.Tensor], ready: Ready | None, watched: bool, position: Position,
        launches: Launches | None = None,
    ) -> Work:
        joins = watched or self._in_forward is not None
        if self._of_forward and not watched and (self._in_forward is None or self._in_forward in self._forwarded):
            self._end_open()
        if self._open is not None and not (self._explicit or self._of_forward or watched):
            raise self._left_open()
        alone = self._open is None and not joins
        attempt = self._new_attempt(position) if alone else self._open or self._open_attempt(position)
        operations = [Operation(attempt, collective, ready) for collective in collectives]
        for operation in operations if launches else []:
            operation.launch = Launch(launches, self.site, operation.collective, alone, ready and ready.stream)
            attempt.launches.append(operation.launch)
        if position.is_named and not self._is_ddps:
            attempt.note_call(position.iteration)
        if alone:
            attempt.alone = operations
            self._pipeline.take_alone(attempt)
        else:
            self._of_forward = self._forward_has_calls = not (watched or self._explicit)
            for operation in operations:
                self._pipeline.start(operation)
        return Work(self, operations[-1], outputs, alone)

    def _left_open(self) -> BraidError:
        return self.give_up(f"{_LEFT_OPEN}. {ONCE}") if self._pipeline.outcomes.are_final else BraidError(f"{_LEFT_OPEN}: call settle()")

    def _new_attempt(self, position: Position) -> Attempt:
        if self._doubted is not None:
            raise self._doubted.error or BraidError("resolve() was interrupted: call settle()")
        while self._unreported and self._unreported[0].ended and self._unreported[0].error is None:
            self._unreported.popleft()
        self._last = Attempt(self._round, label=self._next_label(position), iteration=position.iteration)
        self._unreported.append(self._last)
        return self._last

    def _next_label(self, position: Position) -> str:
        if not self._counts_steps:
            return position.iteration
        if self._is_ddps:
            return "a broadcast of DDP's"
        return f"step {position.next_step(self._key)} of iteration {position.iteration}" if position.is_named else ""

    def _open_attempt(self, position: Position) -> Attempt:
        self._open = self._new_attempt(position)
        self._pipeline.open(self._open)
        return self._open

    @uninterrupted
    def _end_open(self, abort: str | None = None) -> None:
        if self._open is not None:
            want(self._open.launches)
            self._pipeline.end(self._open, abort)
        self._open, self._explicit, self._of_forward, self._forward_has_calls = None, False, False, False
        self._forwarded.clear()
        self._was_explicit.clear()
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
            launches = self._launches()
            if launches is not None and launches.pending():
                held = self._pipeline.changes.wait(lambda: launches.make_due() or condition(), timeout, also=launches.changes)
            else:
                held = self._pipeline.changes.wait(condition, timeout)
        self._pipeline.awaited = False
        self.waited += time.monotonic() - began
        return held

    def _wait(self, work: Work, timeout: float | None = None) -> None:
        want([work.operation.launch])
        if not self._wait_until(work.is_decided, timeout or math.inf):
            raise BraidError(f"Timed out after {timeout:g} s, and the call is still under way: wait again, or settle()")
        if work.is_success():
            return
        failed = work.operation.attempt
        if in_backward() and not self.follows_backward:
            return
        if failed.round != self._round or not self._joins_pass():  # or else the pass raises it
            self._report(failed)
        self._withheld = failed

    def _report(self, failed: Attempt) -> NoReturn:
        """Raise an attempt's failure, once all that was started since has ended too."""
        if in_callback():
            self._wait_until(lambda: failed.ended or failed is self._open)
            give_up = functools.partial(setattr, self.position, "lost")
            raise FailedInCallback(failed.error, functools.partial(self._report, failed), give_up) from failed.error
        self._callbacks().wait()
        if failed.round == self._round:
            self._passes.clear()  # any backward pass that is still watched has failed too
            self._end_open()
            self._wait_for_end(self._last)
            self._next_round(self.position)
            if self._pipeline.outcomes.are_final:
                self.give_up(self.position.lost or f"a step has failed with {failed.error!r}")
        if self.position.lost and isinstance(failed.error, StepError):
            raise self.give_up(self.position.lost, failed.error) from failed.error
        raise failed.error

    @uninterrupted
    def _next_round(self, position: Position) -> None:
        first = next(attempt for attempt in self._unreported if attempt.error is not None)
        if isinstance(first.error, InDoubtError):
            self._doubted = first
        else:
            self._failures += 1
        if self._counts_steps and not self.job.rejoin:  # a rank that has joined again finds its place by Job.commits
            position.stopped_by = (self._position or position).stopped_by = "a failed step"
        self._unreported.clear()
        self._withheld = None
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

    def _joins_pass(self) -> bool:
        """Whether a call made now belongs to a backward pass, which is then watched."""
        return self._is_models_pass() and self._watch_backward()

    def _is_models_pass(self) -> bool:
        """One that finds a step open, or follows a pass that has yet to end, counts as such."""
        if self.has_model or self._open is not None or any(callback() for callback in list(self._passes.values())):
            return True
        return in_backward() and any(model.is_in_pass() for model in list(self.models))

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
            future = Eventual(work.is_decided, work.bare_result, False, work.callbacks)
            if not future.done():  # which raises here, as C++ takes a future's Python exception for a value
                self._watch()
                self._completer = self._completer or Worker("braid-futures")
                self._completer.submit(lambda: self._pipeline.changes.wait(work.is_decided) and future.complete(work.outputs))
            return future
        # With no node running, the pass is in its last callbacks, and this one may wait for the future
        # before ours gets its turn. DDP does so in the first pass over a static graph.
        if (self._is_models_pass() and work.operation.attempt is not self._open) or not in_autograd_node():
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
            # Only DDP has a launched sum's future, so a rank that waits for another launches nothing by itself.
            others = [pair for pair in self._futures if pair[0].operation.launch is None] if wanted is not None else []
            work, future = others[0] if others else self._futures[0]
            self._futures.remove((work, future))
            want([work.operation.launch])
            self._wait_until(work.is_decided)
            future.set_result(work.outputs)
        if wanted is not None and not is_done(wanted):
            raise BraidError("the future's step has ended without it")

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
        if self._open is not None:
            self._open.sums.place()
        if len(self._passes) > 1:
            self._end_open(abort=_LEFT_OPEN)
        elif not self._explicit:
            self._end_open()

    def _conclude_pass(self) -> None:
        """Wait until the pass's results are in place, and committed unless the caller will do that, or raise."""
        if len(self._passes) > 1:  # an earlier one never ended, and this one has joined its step
            with suppress(JobLostError):
                self.settle()
            raise self._left_open()
        if self._open is not None and (launches := self._open.launches):
            want(launches)
            self._wait_until(lambda: not launches[0].launches.are_wanted())
        if self._awaited is not None:
            self._wait_until(self._awaited.is_decided)
        if self._open is None or self._open.failing:
            self._end_open()
            self.commit()
        self._add_sums(self._last)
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


def _raise_withheld() -> None:
    """A pass that has computed on without a call's result may raise anything. The step's failure is the cause."""
    for sync in list(_syncs):
        if sync._withheld is not None and sync._thread is caller():
            sync._report(sync._withheld)


def _raise(error: Exception) -> NoReturn:
    raise error
