"""The two threads that take a rank's steps, so that none of it depends on when the caller waits.

    caller     says which collectives make a step, and ends it            (sync.py)
    sender     opens the step; reduces each input in the site; launches it; claims its outputs
    receiver   gathers each result in the site; writes its outputs; commits or undoes the step

Each handles collectives in the order of the calls. Before either moves data within the site, the
site's ranks tell each other what they are about to do. At the first difference, that thread stops
at every rank for the rest of the step. So ranks that leave a failed step at different points,
as after a signal, still begin the next one in line.

Lone calls that are outstanding together share a step. No rank can know which are at the others, since one
may wait for a call before it makes the next. So a lone reduction's step also finds the least number
of small calls that any rank has queued behind it, and so many share the next.
"""

from __future__ import annotations

import functools
import itertools
import time
import zlib
from collections import deque
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from typing import Any, Callable, Iterator, Sequence

import torch

from .._arrays import reduction
from .._threads import Changes, Worker
from .._undo import Undo
from ..errors import AbortedError, AgentError, BraidError, ExcludedError, InDoubtError, JobLostError
from ..job import Job
from ..step import Handle, Step
from ._collectives import Collective, Transfer, flatten
from ._outcomes import Outcomes
from ._site import Site
from ._staging import Arrival, Ready, Streams, copy_in, raw, shaped_like

# What a rank tells its neighbours, besides a signature's checksum, which is never negative.
_END, _FAILED, _COUNT, _SETTLED = -1, -2, -3, -4

STOP_TIMEOUT = 1.0  # once the job is closed, only a neighbour that hangs can hold a thread

_MOST_SHARING, _SMALL_CALL = 256, 1 << 20  # calls in a shared step, and bytes in each: they bound its memory
_SETTLED_BYTES = 37  # reduced with "xor", as no script's own call is likely to be
_LINGER = 0.01  # seconds in which a caller that is not waiting may queue more; a dozen calls take 3 ms


@dataclass(eq=False)
class Attempt:
    """One step, as the pipeline sees it.

    A caller may start more steps before it learns that one has failed. Were they taken, they would
    meet the retries of a rank that learned sooner, and add up unrelated tensors. So those that
    have the failed one's ``round`` are skipped, and the caller starts a new round once it knows.
    """

    round: int
    step: Step | None = None
    began: float = 0.0  # when its step did
    alone: list[Operation] = field(default_factory=list)  # if it is one call, that call's, until they are sent
    sharing: list[Attempt] = field(default_factory=list)  # later lone calls that are taken in its step
    queued: Launched | None = None  # yields how many lone calls may share the next step
    skipped: bool = False
    failing: bool = False  # it cannot commit; the caller should end it
    discordant: bool = False  # the site's own ranks made different calls
    hopeless: str = ""  # why no retry can work, if one of its results shows that
    shows_settle: str = ""  # one of its operations does
    called_at: int = -1  # updates(), as of its last call
    ended: bool = False  # the outcome is known, or is in doubt
    error: Exception | None = None
    abort: AbortedError | None = None  # as every rank was told of it, whatever its own error
    sending: bool = True  # the site's senders are still in line
    receiving: bool = True  # and its receivers
    writers: list[Operation] = field(default_factory=list)  # those that may have yet to write
    blanks: list[tuple[Sequence[torch.Tensor], float]] = field(default_factory=list)  # see Collective.blank
    gpus: set[torch.device] = field(default_factory=set)  # on which it has outputs


@dataclass(eq=False)
class Operation:
    """One collective of an attempt."""

    attempt: Attempt
    collective: Collective
    ready: Ready | None  # if it has tensors on a GPU
    delivered: bool = False  # the outputs hold its provisional result
    shows_settle: str = ""  # what it means if the others do not: see _script.py
    shown_times: int = 1


@dataclass(frozen=True)
class Launched:
    """A transfer that is under way, and the type and place that its result is to have."""

    handle: Handle
    dtype: torch.dtype
    device: torch.device

    def wait(self) -> torch.Tensor:
        arrival = Arrival(self.handle.shared, self.dtype, self.device)
        for start, stop in self.handle.arrivals():
            arrival.copy_out(start, stop)
        return arrival.tensor


def _extent(tensor: torch.Tensor) -> range:
    """The addresses from a tensor's first byte to its last."""
    last = sum((size - 1) * stride for size, stride in zip(tensor.shape, tensor.stride()))
    length = (last + 1) * tensor.element_size() if tensor.numel() else 0
    return range(tensor.data_ptr(), tensor.data_ptr() + length)


def _have_same_bits(a: torch.Tensor, b: torch.Tensor) -> bool:
    return torch.equal(raw(flatten([a])), raw(flatten([b])))


def _is_small(attempt: Attempt) -> bool:
    return sum(tensor.nbytes for o in attempt.alone for tensor in (*o.collective.inputs, *o.collective.outputs)) <= _SMALL_CALL


def _feeds(earlier: Collective, later: Collective) -> bool:
    """Whether the later one may read what the earlier one writes."""
    written, read = map(_extent, earlier.outputs), [_extent(tensor) for tensor in later.inputs]
    return any(max(a.start, b.start) < min(a.stop, b.stop) for a in written for b in read)


@contextmanager
def _unless_failed(step: Step) -> Iterator[None]:
    """Pass over what only says that the step has failed, since its commit will say why.

    Any other error, such as too little memory, is this rank's own, and must keep it from voting.
    """
    try:
        yield
    except BraidError as error:
        if isinstance(error, AgentError) or not step.sealed:
            raise


class Pipeline:
    """Takes attempts one after another. Its methods return at once, and ``changes`` tells of progress.

    Attributes:
        awaited: Whether the caller is waiting, and so will queue nothing more.
        shared: How many attempts have committed in an earlier one's step.
    """

    def __init__(self, job: Job, site: Site) -> None:
        self.changes = Changes()
        self.awaited, self.shared = False, 0
        self._job = job
        self._unopened: deque[Attempt] = deque()  # the caller appends, and the sender takes
        self._may_share = 0  # so many of those are lone and small at every rank
        self._site = site
        self._undo = Undo(shaped_like)
        self._previous: Attempt | None = None  # the sender's
        self._broken: Exception | None = None  # why no more steps can be taken, as when the site's ranks are out of line
        self._outcomes = Outcomes(job)
        self._sender = Worker("braid-sender")
        self._receiver = Worker("braid-receiver")
        self._sender_streams, self._receiver_streams = Streams(), Streams()

    def open(self, attempt: Attempt) -> None:
        self._unopened.append(attempt)
        self._sender.submit(self._guard, attempt, self._open, attempt)

    def take_alone(self, attempt: Attempt) -> None:
        """Open, start and end an attempt that is one call."""
        self._unopened.append(attempt)
        self._sender.submit(self._take_alone, attempt)

    def start(self, operation: Operation) -> None:
        self._sender.submit(self._guard, operation.attempt, self._send, operation)

    def end(self, attempt: Attempt, abort: str | None = None) -> None:
        """Commit the attempt if it can be, or abort it for the given reason."""
        self._sender.submit(self._guard, attempt, self._send_end, attempt, abort)
        self._sender.submit(self._receiver.submit, self._conclude, attempt)

    def watch(self, attempt: Attempt) -> None:
        """Say that someone waits for results before the attempt's end. See Step.watch()."""
        self._sender.submit(self._guard, attempt, self._watch, attempt)

    def resolve(self, attempt: Attempt, timeout: float | None) -> None:
        """Ask again for the outcome of an elastic job's attempt that ended in doubt."""
        attempt.ended = False
        self._receiver.submit(self._resolve, attempt, timeout)

    def give_up(self, why: str, error: Exception) -> JobLostError:
        """Lose the job, between two steps."""
        lost = self._broken = self._outcomes.give_up(why, error)
        return lost

    @property
    def is_broken(self) -> bool:
        return self._broken is not None

    def stop(self) -> None:
        if all([self._sender.stop(STOP_TIMEOUT), self._receiver.stop(STOP_TIMEOUT)]) and self._broken is None:
            self._site.close()  # a group with an exchange under way would wait for it

    @torch.inference_mode()  # in which a thread may write to any tensor, those made for inference included
    def _guard(self, attempt: Attempt, task: Callable[..., None], *args: Any) -> None:
        """Run a task. If it raises, as when a neighbour has died, the attempt aborts with that error."""
        try:
            task(*args)
        except Exception as error:
            attempt.error = attempt.error or error
            attempt.failing = True
            if self._site.sending.size > 1 and (isinstance(error, AgentError) or not isinstance(error, BraidError)):
                # The neighbours may be amid an exchange, and would take this rank's next message for its data.
                self._broken = error
            self._request_abort(attempt, repr(error))
        self.changes.announce()

    def _request_abort(self, attempt: Attempt, reason: str) -> None:
        if attempt.step is not None:
            with suppress(BraidError):  # commit() will raise it again
                attempt.step.request_abort(reason)

    # The sender.

    def _take_alone(self, attempt: Attempt) -> None:
        if not attempt.alone:
            return  # it was taken with an earlier one
        self._guard(attempt, self._open, attempt)
        attempt.sharing = [self._unopened.popleft() for _ in range(self._may_share - 1)]
        self._may_share, operations = 0, []
        for call in (attempt, *attempt.sharing):
            operations += [replace(operation, attempt=attempt) for operation in call.alone]
            call.alone = []
        for operation in operations:
            self._guard(attempt, self._send, operation)
        # The count is a reduction itself, and would make a broadcast or a barrier slower.
        if any(operation.collective.reduces for operation in operations) and not self._job.elastic:
            self._guard(attempt, self._count_queued, attempt)
        self._guard(attempt, self._send_end, attempt, None)
        self._receiver.submit(self._conclude, attempt)

    def _count_queued(self, attempt: Attempt) -> None:
        if not self._agree(attempt, _COUNT):
            return
        self.changes.wait(lambda: self.awaited, _LINGER)
        queued = itertools.takewhile(lambda later: later.alone and _is_small(later), list(self._unopened)[:_MOST_SHARING])
        least = torch.tensor([min(self._site.sending.exchange(len(list(queued))))], device="cpu")
        transfer = Transfer("all_reduce", least, 1, reduction("int64", "min"))
        with _unless_failed(attempt.step):
            attempt.queued, *_ = [self._launch(attempt.step, group, transfer) for group in self._site.groups]

    def _open(self, attempt: Attempt) -> None:
        self._unopened.popleft()
        previous, self._previous = self._previous, attempt
        if previous is not None:
            self.changes.wait(lambda: previous.ended)
            if previous.error is not None and previous.round == attempt.round:
                attempt.skipped, attempt.sending, attempt.failing = True, False, True
                attempt.error = previous.error
                return
        if isinstance(self._broken, BraidError):
            raise self._broken
        if self._broken is not None:  # a script may take such an error, as of too little memory, for one that passes
            raise JobLostError(f"this rank can take no more steps after {self._broken!r}: launch every site again, from a checkpoint")
        attempt.step, attempt.began = self._job.step(borrow=True), time.monotonic()

    def _send(self, operation: Operation) -> None:
        attempt, collective = operation.attempt, operation.collective
        if operation.ready is not None:
            attempt.gpus.add(operation.ready.device)
        if collective.blank is not None:
            attempt.blanks.append((collective.outputs, collective.blank))
        self._wait_for_inputs(operation)
        if operation.shows_settle:
            self._show_settle(attempt, operation.shows_settle, operation.shown_times)
        if not self._agree(attempt, zlib.crc32(collective.signature.encode())):
            return
        launched, outputs = [], None
        try:
            with self._sender_streams.after(operation.ready):
                transfers = zip(self._site.groups, collective.prepare(self._site.sending), strict=True)
                with _unless_failed(attempt.step):
                    launched = [self._launch(attempt.step, group, transfer) for group, transfer in transfers if transfer]
                    outputs = [self._claim(collective, output.data) for output in collective.outputs]
        except AgentError as error:
            self._broken = error  # before the receiver can wait for neighbours, whose results may need this host
            raise
        finally:
            # The neighbours' receivers expect this rank's, whatever happened here.
            attempt.writers.append(operation)
            self._receiver.submit(self._guard, attempt, self._receive, operation, launched, outputs)

    def _show_settle(self, attempt: Attempt, meaning: str, times: int) -> None:
        attempt.shows_settle = meaning
        if attempt.step is not None and self._outcomes.spares_a_difference():
            attempt.failing = True
            self._request_abort(attempt, meaning)
        for _ in range(times):
            if not self._agree(attempt, _SETTLED):
                return
            transfer = Transfer("all_reduce", torch.zeros(_SETTLED_BYTES, dtype=torch.uint8, device="cpu"), _SETTLED_BYTES, reduction("uint8", "xor"))
            with _unless_failed(attempt.step):
                for group in self._site.groups:
                    self._launch(attempt.step, group, transfer)

    def _claim(self, collective: Collective, output: torch.Tensor) -> torch.Tensor:
        if collective.keeps and output.is_cpu:
            return self._undo.claim(output, _have_same_bits)
        return self._undo.claim(output) if collective.blank is None else output

    def _launch(self, step: Step, group: int | None, transfer: Transfer) -> Launched:
        source, itemsize = transfer.source, transfer.source.element_size()
        fill = functools.partial(copy_in, source)
        handle = step.launch(
            transfer.kind, source.nbytes, transfer.result * itemsize, itemsize, fill, group=group, **transfer.fields
        )
        return Launched(handle, source.dtype, source.device)

    def _wait_for_inputs(self, operation: Operation) -> None:
        """Let earlier collectives write what this one reads, as if the caller had waited for them."""
        attempt = operation.attempt
        attempt.writers = [writer for writer in attempt.writers if not writer.delivered]
        feeding = [writer for writer in attempt.writers if _feeds(writer.collective, operation.collective)]
        if feeding:
            self._watch(attempt)
        self.changes.wait(lambda: attempt.failing or all(writer.delivered for writer in feeding))

    def _send_end(self, attempt: Attempt, abort: str | None) -> None:
        if abort is not None:
            attempt.failing = True
            self._request_abort(attempt, abort)
        agreed = self._agree(attempt, _END)
        if self._job.elastic and attempt.step is not None:  # its results come only with the outcome
            if not agreed:
                self._request_abort(attempt, "a rank of this site failed")
            attempt.step.seal()

    def _watch(self, attempt: Attempt) -> None:
        if attempt.step is not None:
            attempt.step.watch()

    def _agree(self, attempt: Attempt, intent: int) -> bool:
        """Tell the neighbours what this rank does next, and return whether all do the same."""
        if not attempt.sending or self._broken:
            return False
        attempt.sending = False
        intents = self._site.sending.exchange(_FAILED if attempt.failing else intent)
        if _FAILED in intents:
            attempt.failing = True
        elif len(intents) > 1:
            attempt.failing = attempt.discordant = True
            self._request_abort(attempt, "the ranks of this site made different calls")
        else:
            attempt.sending = True
        return attempt.sending

    # The receiver.

    def _receive(self, operation: Operation, launched: list[Launched], outputs: list[torch.Tensor] | None) -> None:
        """Write a collective's result to its claimed outputs, which are None if it was never launched."""
        attempt, site = operation.attempt, self._site.receiving
        if not attempt.receiving or self._broken:
            return
        with self._receiver_streams.after(operation.ready):
            arrived = None
            if outputs is not None:
                with _unless_failed(attempt.step):
                    arrived = [transfer.wait() for transfer in launched]
            attempt.receiving = False
            if _FAILED in site.exchange(_FAILED if arrived is None else 0):
                attempt.failing = True
                return
            attempt.receiving = True
            for output, value in zip(outputs, operation.collective.finish(site, arrived), strict=True):
                output.copy_(value.reshape(output.shape))
        operation.delivered = True

    def _conclude(self, attempt: Attempt) -> None:
        if attempt.step is not None:
            try:
                if attempt.failing:  # whoever failed first has asked for the abort, and the blame is theirs
                    attempt.step.abstain()
                self._outcomes.commit(attempt.step, attempt.began, attempt.discordant)
                if attempt.failing and self._job.elastic:
                    raise ExcludedError("a step committed though this site did not finish it, so it must catch up")
                if attempt.failing:
                    raise BraidError("a step committed though this rank did not finish it")
            except JobLostError as lost:
                attempt.error, self._broken = attempt.error or lost, lost
            except AbortedError as abort:
                attempt.error, attempt.abort = attempt.error or abort, abort
                if attempt.hopeless:
                    attempt.error = self.give_up(attempt.hopeless, abort)
            except Exception as error:
                attempt.error = attempt.error or error
        if attempt.shows_settle and isinstance(attempt.error, (AbortedError, JobLostError)):
            attempt.error.args = (f"{attempt.error}; {attempt.shows_settle}",)
        self._finish(attempt)

    def _resolve(self, attempt: Attempt, timeout: float | None) -> None:
        doubt = attempt.error
        try:
            committed = self._job.resolve(timeout)
            if committed and attempt.failing:
                raise ExcludedError("a step committed though this site did not finish it, so it must catch up")
            attempt.error = None if committed else AbortedError("the step in doubt has aborted", doubt.step, doubt.site)
        except Exception as error:
            attempt.error = error
        self._finish(attempt)

    @torch.inference_mode()
    def _finish(self, attempt: Attempt) -> None:
        # The caller has ended the attempt, and keeps off its tensors until it hears the outcome. Any sooner,
        # and its own "x /= n" on a provisional result could land on top of what was put back.
        try:
            if attempt.error is None:
                self._undo.forget()
                self._may_share = int(attempt.queued.wait()) if attempt.queued else 0
                self.shared += len(attempt.sharing)
            elif attempt.skipped or not isinstance(attempt.error, InDoubtError):
                self._restore(attempt)
        except Exception as error:
            self._broken = attempt.error = error  # no longer an AbortedError, which would promise that all was put back
        attempt.writers = []
        if not isinstance(attempt.error, InDoubtError):
            attempt.blanks = []  # they would keep the gradients alive
        for later in attempt.sharing:
            later.error = attempt.error
        for call in (attempt, *attempt.sharing):
            call.ended = True
        self.changes.announce()

    def _restore(self, attempt: Attempt) -> None:
        for gpu in attempt.gpus:
            torch.cuda.synchronize(gpu)  # the caller's "x /= n" may still be queued, on any stream
        if not attempt.skipped:
            self._undo.restore()
        for outputs, blank in attempt.blanks:
            for output in outputs:
                output.data.fill_(blank)
        for gpu in attempt.gpus:
            torch.cuda.synchronize(gpu)
