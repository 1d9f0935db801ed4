"""The two threads that take a rank's steps, so that none of it depends on when the caller waits.

    caller     says which collectives make a step, and ends it            (sync.py)
    sender     opens the step; reduces each input in the site; launches it; claims its outputs
    receiver   gathers each result in the site; writes its outputs; commits or undoes the step

Each handles collectives in the order of the calls. Before either moves data within the site, the
site's ranks tell each other what they are about to do. At the first difference, that thread stops
at every rank for the rest of the step. So ranks that leave a failed step at different points,
as after a signal, still begin the next one in line. A sum that has a Launch differs only in who moves it within the site.

Lone calls that every rank has queued share a step. No rank can know which those are, since another may wait for one
call before it makes the next. So behind a lone call travels a count, the least number that any rank has queued,
and so many join its step. Behind those travels another, until one is 0. A step thus never waits for a call yet to be made.
"""

from __future__ import annotations

import functools
import hashlib
import time
import zlib
from collections import deque
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from typing import Any, Callable, Iterator, Sequence

import torch

from ..._arrays import reduction
from ..._threads import Changes, Worker
from ..._undo import Undo
from ...errors import AbortedError, AgentError, BraidError, ExcludedError, InDoubtError, JobLostError
from ...job import Job
from ...step import Handle, Step
from .._data._collectives import Collective, Transfer, flatten
from .._data._site import Site, reprieve
from .._data._staging import Arrival, Ready, Streams, copy_in, extents, is_freed, overlap, raw, shaped_like
from ._launches import PROPOSALS, Launch, Stage
from ._outcomes import Outcomes
from ._sharing import Room, may_lead
from ._spans import AWAIT, BUCKET, GATHER, REDUCE, span
from ._sums import Sums

# What a rank tells its neighbours, besides a signature's checksum, which is never negative. A count of n is _COUNT - n.
_END, _FAILED, _COUNT = -1, -2, -3

STOP_TIMEOUT = 1.0  # once the job is closed, only a neighbour that hangs can hold a thread

_UNFINISHED = "a step committed though this site did not finish it, so it must catch up"
_MOST_COUNTS = 8  # in one step, or a script that keeps making calls would never see the first complete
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
    label: str = ""  # see _position.py
    iteration: str = ""  # as of its last call
    calls: int = 0
    alone: list[Operation] = field(default_factory=list)  # if it is one call, that call's, until they are sent
    sharing: list[Attempt] = field(default_factory=list)  # later lone calls that are taken in its step
    offered: int = 0  # the site's least count, if that is what its senders last agreed on
    skipped: bool = False
    failing: bool = False  # it cannot commit; the caller should end it
    discordant: bool = False  # the site's own ranks made different calls
    ended: bool = False  # the outcome is known, or is in doubt
    error: Exception | None = None
    sending: bool = True  # the site's senders are still in line
    receiving: bool = True  # and its receivers
    held: list[tuple[Operation, list[Launched], Any]] = field(default_factory=list)  # see Pipeline.writes_after_commit
    writers: list[Operation] = field(default_factory=list)  # those that may have yet to write
    gpus: set[torch.device] = field(default_factory=set)  # on which it has outputs
    launches: list[Launch] = field(default_factory=list)  # of its calls
    subjects: str = ""  # a digest of theirs, as far as they have been sent
    dealt: Site | None = None  # once a call has needed its dealt groups
    sums: Sums = field(default_factory=Sums)  # the caller's alone

    def note_call(self, iteration: str) -> None:
        """A step may stay open from one iteration to the next."""
        if iteration != self.iteration:
            self.iteration = iteration
            self.add_to_label(f"call {self.calls} in iteration {iteration}")
        self.calls += 1

    def add_to_label(self, later: str) -> None:
        self.label = f"{later}, after {_digest(self.label)}"


def _digest(text: str) -> str:
    return hashlib.blake2b(text.encode(), digest_size=8).hexdigest()


@dataclass(eq=False)
class Operation:
    """One collective of an attempt."""

    attempt: Attempt
    collective: Collective
    ready: Ready | None  # if it has tensors on a GPU
    launch: Launch | None = None  # if the caller has offered to move it within the site
    delivered: bool = False  # the outputs hold its provisional result

    @functools.cached_property
    def read(self) -> list[range]:
        return extents(self.collective.inputs)

    @functools.cached_property
    def written(self) -> list[range]:
        return extents(self.collective.outputs)


@dataclass(frozen=True)
class Launched:
    """A transfer that is under way, and the type and place that its result is to have."""

    handle: Handle
    dtype: torch.dtype
    device: torch.device
    began: float = field(default_factory=time.monotonic)

    def wait(self) -> torch.Tensor:
        arrival = Arrival(self.handle.shared, self.dtype, self.device)
        for start, stop in self.handle.arrivals():
            arrival.copy_out(start, stop)
        return arrival.tensor


def _is_freed_or_same(a: torch.Tensor, b: torch.Tensor) -> bool:
    return is_freed(a) or torch.equal(raw(flatten([a])), raw(flatten([b])))


def _write(outputs: Sequence[torch.Tensor], values: Sequence[torch.Tensor]) -> None:
    for output, value in zip(outputs, values, strict=True):
        # A broadcast's root is given its own tensor, and reshape() may change the stride of a dimension of 1.
        output.copy_(value if value.shape == output.shape else value.reshape(output.shape))


def _collectives_of(call: list[Operation]) -> list[Collective]:
    return [operation.collective for operation in call]


def _feeds(earlier: Operation, later: Operation) -> bool:
    """Whether the later one may read what the earlier one writes."""
    return overlap(earlier.written, later.read)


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
        has_rounds: If False, every attempt after a failed one is skipped.
        writes_after_commit: No result is written, or can be waited for, before its step has committed.
    """

    def __init__(self, job: Job, site: Site) -> None:
        self.changes = Changes()
        self.awaited, self.shared = False, 0
        self.has_rounds, self.writes_after_commit = True, False
        self._job = job
        self._unopened: deque[Attempt] = deque()  # the caller appends, and the sender takes
        self._room = Room(job)
        self._site = site
        self._undo = Undo(shaped_like)
        self._previous: Attempt | None = None  # the sender's
        self._broken: Exception | None = None  # why no more steps can be taken, as when the site's ranks are out of line
        self.outcomes = Outcomes(job)
        self._sender = Worker("braid-sender")
        self._receiver = Worker("braid-receiver")
        self._gatherer: Worker | None = None  # it writes what the caller has had gathered
        self._sender_streams, self._receiver_streams, self._gatherer_streams = Streams(), Streams(), Streams()
        self._is_stopping = False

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

    def fail(self, attempt: Attempt, reason: str) -> None:
        """Have the attempt abort, though it stays open."""
        self._sender.submit(self._guard, attempt, self._fail, attempt, reason)

    def watch(self, attempt: Attempt) -> None:
        """Say that someone waits for results before the attempt's end. See Step.watch()."""
        self._sender.submit(self._guard, attempt, self._watch, attempt)

    def resolve(self, attempt: Attempt, timeout: float | None) -> None:
        """Ask again for the outcome of an elastic job's attempt that ended in doubt."""
        attempt.ended = False
        self._receiver.submit(self._resolve, attempt, timeout)

    def give_up(self, why: str, error: Exception | None) -> None:
        """Lose the job, and leave the site's groups, in which a neighbour may be waiting."""
        if self._broken is None:
            self._abort_launches()
            self._sender.submit(self._receiver.submit, self._site.close)
        self._broken = self.outcomes.give_up(why, error)
        self.changes.announce()

    @property
    def is_broken(self) -> bool:
        return self._broken is not None

    def stop(self) -> None:
        self._is_stopping = True
        self.changes.announce()
        workers = filter(None, [self._sender, self._receiver, self._gatherer])
        if all([worker.stop(STOP_TIMEOUT) for worker in workers]) and self._broken is None:
            self._site.close()  # a group with an exchange under way would wait for it
        else:
            self._abort_launches()

    def _abort_launches(self) -> None:
        if self._site.native:
            self._site.native.abort()

    def _wait_for_caller(self, launch: Launch, has_launched: Callable[[], bool]) -> bool:
        """Returns False if it never will."""
        self.changes.wait(lambda: has_launched() or self._is_stopping or self.is_broken, also=launch.launches.changes)
        return has_launched()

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

    def _fail(self, attempt: Attempt, reason: str) -> None:
        attempt.failing = True
        self._request_abort(attempt, reason)

    def _request_abort(self, attempt: Attempt, reason: str) -> None:
        if attempt.step is not None:
            with suppress(BraidError):  # commit() will raise it again
                attempt.step.request_abort(reason)

    # The sender.

    def _take_alone(self, attempt: Attempt) -> None:
        if not attempt.alone:
            return  # it was taken with an earlier one
        self._guard(attempt, self._open, attempt)
        first, attempt.alone = attempt.alone, []
        leads = may_lead(_collectives_of(first)) and not self._job.elastic
        sent = 1 if leads and first[0].collective.foretells else len(first)  # the count need not wait with the rest
        self._send_calls(attempt, [first[:sent]])
        if leads:
            self._guard(attempt, self._share, attempt, first, first[sent:])
        self._guard(attempt, self._send_end, attempt, None)
        self._receiver.submit(self._conclude, attempt)

    def _send_calls(self, attempt: Attempt, calls: list[list[Operation]]) -> None:
        for call in calls:
            for operation in call:
                self._guard(attempt, self._send, replace(operation, attempt=attempt))

    def _share(self, attempt: Attempt, first: list[Operation], unsent: list[Operation]) -> None:
        """Each count but the first goes ahead of the calls that the last has added, or it would wait for their bytes."""
        self.changes.wait(lambda: self.awaited or attempt.failing, _LINGER)
        taken, added = [_collectives_of(first)], [unsent]
        for _ in range(_MOST_COUNTS):
            count = self._send_count(attempt, taken)
            self._send_calls(attempt, added)
            added = [self._adopt(attempt) for _ in range(self._await_count(attempt, count, taken) if count else 0)]
            if not added:
                return
            taken += map(_collectives_of, added)
            self._allow(attempt, self._room.timeout(taken))
        self._send_calls(attempt, added)

    def _send_count(self, attempt: Attempt, taken: list[list[Collective]]) -> Launched | None:
        """Returns None if no more calls can join, whatever the other sites offer."""
        offer = self._room.offer(taken, (_collectives_of(later.alone) for later in list(self._unopened)))
        if not self._agree(attempt, _COUNT - offer):
            return None
        transfer = Transfer("all_reduce", torch.tensor([attempt.offered], device="cpu"), 1, reduction("int64", "min"))
        with _unless_failed(attempt.step):
            counts = [self._launch(attempt.step, group, transfer) for group in self._site.groups]
            return counts[0] if attempt.offered else None
        attempt.failing = True  # or neighbours that learn it would seem to make other calls
        return None

    def _await_count(self, attempt: Attempt, count: Launched, taken: list[list[Collective]]) -> int:
        self._allow(attempt, self._room.timeout(taken))  # it travels behind them
        with _unless_failed(attempt.step):
            return int(count.wait())
        attempt.failing = True
        return 0

    def _adopt(self, attempt: Attempt) -> list[Operation]:
        later = self._unopened.popleft()
        attempt.sharing.append(later)
        attempt.add_to_label(later.label)
        call, later.alone = later.alone, []
        return call

    def _open(self, attempt: Attempt) -> None:
        self._unopened.popleft()
        previous, self._previous = self._previous, attempt
        if previous is not None:
            self.changes.wait(lambda: previous.ended)
            if previous.error is not None and (previous.round == attempt.round or not self.has_rounds):
                attempt.skipped, attempt.sending, attempt.failing = True, False, True
                attempt.error = previous.error
                return
        if isinstance(self._broken, BraidError):
            raise self._broken
        if self._broken is not None:  # a script may take such an error, as of too little memory, for one that passes
            raise JobLostError(f"this rank can take no more steps after {self._broken!r}: launch every site again, from a checkpoint")
        attempt.step = self._job.step(borrow=True)

    def _allow(self, attempt: Attempt, timeout: float | None) -> None:
        """A step has the longest of its calls' timeouts, where None is the job's. Where that is final, a named iteration gets the reprieve too."""
        if attempt.step is not None:
            if attempt.iteration and self.outcomes.are_final and (timeout is None or attempt.sharing):
                timeout = (timeout or self._job.timeout) + reprieve(self._job.timeout)
            attempt.step._timeouts.add(timeout)
            self._site.set_timeout(max(attempt.step.timeout, self._job.timeout))

    def _send(self, operation: Operation) -> None:
        launch = operation.launch
        try:
            self._send_shards(operation)
        finally:
            if launch and launch.stage is Stage.PROPOSED:
                launch.enter(Stage.OVER)

    def _send_shards(self, operation: Operation) -> None:
        attempt, collective, launch = operation.attempt, operation.collective, operation.launch
        if operation.ready is not None:
            attempt.gpus.add(operation.ready.device)
        if collective.subject:
            attempt.subjects = _digest(attempt.subjects + collective.subject)
        self._wait_for_inputs(operation)
        self._allow(attempt, collective.timeout)
        self._learn_deal(attempt, collective)
        site = self._site_for(operation)
        checksum = zlib.crc32(collective.signature.encode(), hash(site.sending.carriers) & 0xFFFFFFFF)
        intent = checksum * PROPOSALS + (launch.proposal if launch else 0)
        with self._in_site(attempt, AWAIT):
            intents = self._agree(attempt, intent, collective.timeout)
        if not intents:
            return
        if launch and len(intents) > 1:  # some rank may wait for it at another point
            launch.enter(Stage.OVER)
            launch = None
        launched, outputs = [], None
        try:
            with self._sender_streams.after(operation.ready):
                with self._in_site(attempt, REDUCE):
                    prepared = self._have_scattered(launch, site) if launch else None
                    prepared = collective.prepare(site.sending) if prepared is None else prepared
                transfers = zip(site.groups, prepared, strict=True)
                with _unless_failed(attempt.step):
                    launched = [self._launch(attempt.step, group, transfer) for group, transfer in transfers if transfer]
                    if site is not self._site and site.sending.rank == 0:
                        self._keep_place(attempt.step, collective)
                    is_late = launch is not None and launch.after_commit
                    outputs = [output.data if is_late else self._claim(collective, output.data) for output in collective.outputs]
        except AgentError as error:
            self._broken = error  # before the receiver can wait for neighbours, whose results may need this host
            raise
        finally:
            # The neighbours' receivers expect this rank's, whatever happened here.
            if self.writes_after_commit:
                attempt.held.append((operation, launched, outputs))
            else:
                attempt.writers += [] if launch else [operation]  # a call that touches a Launch's outputs has waited for it
                self._receiver.submit(self._guard, attempt, self._receive, operation, launched, outputs, launch)

    def _in_site(self, attempt: Attempt, stage: int) -> Any:
        return span(attempt.step if self._site.sending.group else None, stage)

    def _learn_deal(self, attempt: Attempt, collective: Collective) -> None:
        if collective.is_dealt and self._site.has_dealt and not attempt.dealt and attempt.sending and not (attempt.failing or self._broken):
            with _unless_failed(attempt.step):
                attempt.dealt = self._site.dealt(attempt.step.dealt_hosts())
            if not attempt.dealt:
                attempt.failing = True

    def _keep_place(self, step: Step, collective: Collective) -> None:
        """An empty sum stands for a dealt one among the other calls. Otherwise a site that made one of those in its place would be waited for."""
        nothing = torch.empty(0, dtype=collective.addends.dtype, device="cpu")
        self._launch(step, self._site.groups[0], Transfer("all_reduce", nothing, 0, collective.addends.fields))

    def _site_for(self, operation: Operation) -> Site:
        return (operation.collective.is_dealt and operation.attempt.dealt) or self._site

    def _have_scattered(self, launch: Launch, site: Site) -> list[Transfer] | None:
        if site is not self._site:
            launch.shares.carry_as(site.sending)
        launch.enter(Stage.AGREED)
        if not self._wait_for_caller(launch, lambda: launch.stage is Stage.SCATTERED):
            raise AgentError("the job is closed")
        if launch.error:
            raise launch.error
        return launch.shares.transfers()

    def _claim(self, collective: Collective, output: torch.Tensor) -> torch.Tensor:
        if collective.keeps and output.is_cpu:
            return self._undo.claim(output, _is_freed_or_same)
        # A script may free a provisional result once it has used it, as FSDP1 does.
        return output if collective.spoils else self._undo.claim(output, lambda output, copy: is_freed(output))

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
        feeding = [writer for writer in attempt.writers if _feeds(writer, operation)]
        if feeding:
            self._watch(attempt)
        self.changes.wait(lambda: attempt.failing or all(writer.delivered for writer in feeding))

    def _send_end(self, attempt: Attempt, abort: str | None) -> None:
        if abort is not None:
            self._fail(attempt, abort)
        elif attempt.step is not None:
            with _unless_failed(attempt.step):
                attempt.step.label(f"{attempt.label} (layers {attempt.subjects})".lstrip() if attempt.subjects else attempt.label)
        agreed = self._agree(attempt, _END)
        if self._job.elastic and attempt.step is not None:  # its results come only with the outcome
            if not agreed:
                self._request_abort(attempt, "a rank of this site failed")
            attempt.step.seal()

    def _watch(self, attempt: Attempt) -> None:
        if attempt.step is not None:
            attempt.step.watch()

    def _agree(self, attempt: Attempt, intent: int, timeout: float | None = None) -> set[int]:
        """Tell the neighbours what this rank does next. Returns what they said, or nothing unless all do the same."""
        if not attempt.sending or self._broken:
            return set()
        attempt.sending = False
        intents = self._site.sending.exchange(_FAILED if attempt.failing else intent, timeout)
        if _FAILED in intents:
            attempt.failing = True
        elif len({max(told, _COUNT) if told < 0 else told // PROPOSALS for told in intents}) > 1:
            attempt.failing = attempt.discordant = True
            self._request_abort(attempt, "the ranks of this site made different calls")
        else:
            attempt.sending, attempt.offered = True, max(_COUNT - max(intents), 0)
        return intents if attempt.sending else set()

    # The receiver.

    def _receive(self, operation: Operation, launched: list[Launched], outputs: list[torch.Tensor] | None, launch: Launch | None) -> None:
        """Write a collective's result to its claimed outputs, which are None if it was never launched."""
        if launch:
            return self._receive_shards(operation, launched, outputs, launch)
        with self._receiver_streams.after(operation.ready):
            arrived = self._arrivals(operation.attempt, launched, outputs is not None)
            if arrived is None:
                return
            with self._in_site(operation.attempt, GATHER):
                _write(outputs, operation.collective.finish(self._site_for(operation).receiving, arrived))
        operation.delivered = True

    def _arrivals(self, attempt: Attempt, launched: list[Launched], was_sent: bool) -> list[torch.Tensor] | None:
        """None unless every rank of the site has its own."""
        if not attempt.receiving or self._broken:
            return None
        arrived = None
        if was_sent:
            size = sum(transfer.handle.shared.size for transfer in launched)
            with _unless_failed(attempt.step), span(attempt.step if launched else None, BUCKET, size, launched[0].began if launched else None):
                arrived = [transfer.wait() for transfer in launched]
        attempt.receiving = False
        if _FAILED in self._site.receiving.exchange(_FAILED if arrived is None else 0):
            attempt.failing = True
            return None
        attempt.receiving = True
        return arrived

    def _receive_shards(self, operation: Operation, launched: list[Launched], outputs: list[torch.Tensor] | None, launch: Launch) -> None:
        """The receiver goes on at once, as the caller may want later results before it wants this."""
        stage = Stage.OVER
        try:
            with self._receiver_streams.after(operation.ready):
                arrived = self._arrivals(operation.attempt, launched, outputs is not None)
                if arrived is None:
                    return
                launch.shares.keep(arrived)
            self._gatherer = self._gatherer or Worker("braid-gatherer")
            gather = self._guard, operation.attempt, self._write_gathered, operation, outputs, launch
            launch.when_gathering = functools.partial(self._gatherer.submit, self._gather, launch, *gather)
            stage = Stage.HELD if launch.after_commit else Stage.ARRIVED
        finally:
            launch.enter(stage)

    def _gather(self, launch: Launch, task: Callable[..., None], *args: Any) -> None:
        """Only once a failure has been noted may the step end."""
        task(*args)
        launch.enter(Stage.OVER)

    def _write_gathered(self, operation: Operation, outputs: list[torch.Tensor], launch: Launch) -> None:
        if launch.error:
            raise launch.error
        with self._in_site(operation.attempt, GATHER), self._gatherer_streams.after(operation.ready):
            _write(outputs, launch.shares.values(operation.collective))
        launch.shares.free()
        operation.delivered = True

    def _see_gathered(self, attempt: Attempt) -> None:
        """What is owed is gathered even after an abort, as a neighbour may have launched it."""
        launches = [launch for call in (attempt, *attempt.sharing) for launch in call.launches]
        for launch in launches:
            if launch.stage is Stage.HELD:
                launch.enter(Stage.OVER if attempt.error else Stage.ARRIVED)
        for launch in launches:
            if not self._wait_for_caller(launch, lambda: launch.stage is Stage.OVER):
                attempt.error = attempt.error or self._broken or AgentError("the job is closed")
                launch.enter(Stage.OVER)
        for call in (attempt, *attempt.sharing):
            call.launches = []

    def _conclude(self, attempt: Attempt) -> None:
        if attempt.step is not None:
            try:
                if attempt.failing:  # whoever failed first has asked for the abort, and the blame is theirs
                    attempt.step.abstain()
                self.outcomes.commit(attempt.step, attempt.discordant)
                if attempt.failing and self._job.elastic:
                    raise ExcludedError(_UNFINISHED)
                if attempt.failing:
                    raise BraidError("a step committed though this rank did not finish it")
            except JobLostError as lost:
                attempt.error, self._broken = attempt.error or lost, lost
            except Exception as error:
                attempt.error = attempt.error or error
        self._see_gathered(attempt)
        self._receive_held(attempt)
        self._finish(attempt)

    def _receive_held(self, attempt: Attempt) -> None:
        """After a failure this only tells the neighbours, whose step may have committed."""
        if isinstance(attempt.error, InDoubtError):
            return
        held, attempt.held = attempt.held, []
        for operation, launched, outputs in held:
            self._guard(attempt, self._receive, operation, launched, None if attempt.error else outputs, None)
        if held and attempt.failing and attempt.error is None:
            attempt.error = ExcludedError(_UNFINISHED)

    def _resolve(self, attempt: Attempt, timeout: float | None) -> None:
        doubt = attempt.error
        try:
            committed = self._job.resolve(timeout)
            if committed and attempt.failing:
                raise ExcludedError(_UNFINISHED)
            attempt.error = None if committed else AbortedError("the step in doubt has aborted", doubt.step, doubt.site)
        except Exception as error:
            attempt.error = error
        self._receive_held(attempt)
        self._finish(attempt)

    @torch.inference_mode()
    def _finish(self, attempt: Attempt) -> None:
        # The caller has ended the attempt, and keeps off its tensors until it hears the outcome. Any sooner,
        # and its own "x /= n" on a provisional result could land on top of what was put back.
        try:
            if attempt.error is None:
                self._undo.forget()
                self.shared += len(attempt.sharing)
            elif attempt.skipped or not isinstance(attempt.error, InDoubtError):
                self._restore(attempt)
        except Exception as error:
            self._broken = attempt.error = error  # no longer an AbortedError, which would promise that all was put back
        attempt.writers = []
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
        for gpu in attempt.gpus:
            torch.cuda.synchronize(gpu)
