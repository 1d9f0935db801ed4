"""Steps: operations that commit or abort together, at every rank of every site."""

from __future__ import annotations

import functools
import hashlib
import math
import threading
import time
from collections import deque
from types import TracebackType
from typing import TYPE_CHECKING, Any, Callable, Concatenate, Iterator, Sequence

import numpy as np

from ._arena import EMPTY, Span
from ._arrays import Array, Bytes, Reduction, Tree, bytes_of, flatten, reduction_of, shaped_like
from ._connection import Request, milliseconds
from ._threads import P, T, uninterrupted
from .errors import AbortedError, AgentError, BraidError, ExcludedError, InDoubtError, from_reply

if TYPE_CHECKING:
    from .job import Job

Piece = tuple[Request, int, int]  # and the range of the result's bytes that it fills
Plan = tuple[tuple[int, ...], dict[str, Any]]  # the shape of an operation's result, and the fields of its request
# Copies an input into shared memory, and yields each time the next of the given ranges is there.
Fill = Callable[[Bytes, Sequence[tuple[int, int]]], Iterator[None]]

# A large all-reduce travels as several, so that the first is on its way while
# the rest are copied in, and each is copied out as it ends.
_MOST_PIECES = 8
_SMALLEST_PIECE = 4 << 20
# A container's arrays are followed by so many small sums, whose sizes spell a digest of its keys and shapes. Peers
# must agree on sizes for a step to commit. A label would not do: it is the same at all ranks, and only peers' containers are.
MARKS = 4
_MOST_LEAVES = 32_768  # half the requests that an agent holds for a rank
_MOST_SPANS = 8192  # the last so many of a step's are reported

_LONGEST_LABEL, _LONGEST_ANNOUNCEMENT = 1024, 200  # bytes

_ABORT_TIMEOUT = 10.0  # for which an exception is held up; an abort needs two wide-area delays
GRACE = 60.0  # how long past a request's own timeout a live agent may take


def pieces(size: int, itemsize: int) -> list[tuple[int, int]]:
    """The byte ranges in which an all-reduce of so many bytes travels."""
    count = max(1, min(_MOST_PIECES, size // _SMALLEST_PIECE))
    cuts = [size // itemsize * i // count * itemsize for i in range(count + 1)]
    return list(zip(cuts, cuts[1:]))


def _check_out(out: Array, shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
    if out.shape != shape or out.dtype != dtype or not out.flags.writeable:
        raise ValueError(f"out must be a writable {dtype} array of shape {shape}, not {out.dtype} of {out.shape}")


def _reported(spans: deque[tuple[int, float, float, int]]) -> list[tuple[int, ...]]:
    """Take them, as the agent wants them. Other threads may be adding more."""
    taken, now = [spans.popleft() for _ in range(len(spans))], time.monotonic()
    return [(stage, int((now - began) * 1e6), int((now - ended) * 1e6), size) for stage, began, ended, size in taken]


def _atomic(method: Callable[Concatenate[Step, P], T]) -> Callable[Concatenate[Step, P], T]:
    """Let neither a signal nor another thread come between the parts of a step's method.

    An operation's last piece, if sent after the request to commit, would be taken for the next step's.
    """

    @uninterrupted
    @functools.wraps(method)
    def call(step: Step, /, *args: P.args, **kwargs: P.kwargs) -> T:
        with step._lock:
            return method(step, *args, **kwargs)

    return call


class Handle:
    """An operation under way."""

    def __init__(self, step: Step, dst: Span, result: Array, sent: list[Piece]) -> None:
        self._step = step
        self._dst = dst
        self._result = result
        self._pieces = sent
        self._copied = 0  # how many of them are in the result

    def done(self) -> bool:
        """Whether the result is in place, so that wait() would not block. Raises as wait() does."""
        self._step.watch()
        ended = self._step._await(lambda: all(r.reply for r, _, _ in self._pieces), 0) or self._step._failed()
        if ended:
            self.wait()
        return ended

    @property
    def shared(self) -> Bytes:
        """The shared memory in which the result arrives."""
        return self._dst.bytes

    def wait(self) -> Tree:
        """Return the result, which is provisional until the step commits, or raise the step's error."""
        self._step.watch()
        self._wait_for(len(self._pieces))
        return self._value()

    def _value(self) -> Tree:
        return self._result

    def arrivals(self) -> Iterator[tuple[int, int]]:
        """Yield every range of ``shared`` once it holds its part of the result, whoever else has waited for it."""
        for count, (_, start, stop) in enumerate(self._pieces, 1):
            self._wait_for(count)
            yield start, stop

    def _wait_for(self, count: int) -> None:
        if not self._collect(count):
            # This returns only if the step has committed after all, and then every piece is in place.
            self._step._give_up(timed_out=not any(request.failed for request, _, _ in self._pieces))

    def _collect(self, count: int | None = None) -> bool:
        """Put the first so many pieces in place, or all. False if one failed or did not come in time."""
        step = self._step
        if step._error and not isinstance(step._error, InDoubtError):
            return False
        for request, start, stop in self._pieces[self._copied : count]:
            step._await(lambda: request.reply is not None, step.timeout)
            if request.reply is None or request.failed:
                return False
            self._copy_out(start, stop)
            self._copied += 1  # only now, so that a copy which a signal cuts short is made again
        return True

    def _copy_out(self, start: int, stop: int) -> None:
        result, data = self._result, self._dst.bytes
        if np.may_share_memory(result, data):
            return  # it is borrowed
        if result.flags.c_contiguous:
            bytes_of(result)[start:stop] = data[start:stop]
        elif stop == data.size:
            result[...] = shaped_like(data, result)


class _Handles(Handle):
    """The operations on a container's arrays."""

    def __init__(self, step: Step, parts: dict[str, Handle], rebuild: Callable[[dict[str, Array]], Tree]) -> None:
        super().__init__(step, EMPTY, EMPTY.bytes, [piece for part in parts.values() for piece in part._pieces])
        self._parts, self._rebuild = parts, rebuild

    def _value(self) -> Tree:
        """Made only once the arrays are filled, as a pytree's constructor may copy them."""
        return self._rebuild({path: part._result for path, part in self._parts.items()})

    def _collect(self, count: int | None = None) -> bool:
        return all(part._collect() for part in self._parts.values())


class Step:
    """Operations that share one outcome. Get one from Job.step().

    Every rank of the job takes part in every step, even with no operation.
    Operations start at once, and are matched across sites by their order. Each
    copies its input before it returns. If the step aborts, every ``out`` is put
    back as it was.

    In place of an array, each takes dicts, lists, tuples or JAX's pytrees of them, to any depth, and gives
    NumPy's arrays in the same containers. If keys, shapes or types differ between peers, the step aborts.

    As a context manager, a step commits on the way out, or aborts if the block raised.
    """

    def __init__(self, job: Job, borrow: bool) -> None:
        self._job = job
        self._borrow = borrow
        self._lock = threading.RLock()
        self._connection = job._connection
        self._handles: list[Handle] = []
        self._undescribed: list[object] = []  # the lone arrays whose shapes or types the agent is not told: they share one set of MARKS
        self._verdict: Request | None = None
        self._error: BraidError | None = None
        self._voted = False
        self._patience = 0.0  # for the verdict
        self._committed = False
        self._began = time.monotonic()
        self._watched = False
        self._label = ""
        self._timeouts: set[float | None] = set()  # that its calls have asked for, where None is the job's
        # For `braid trace`: each a stage, its beginning and end, and its bytes. They go with the request to commit, or else with the next step's.
        self._spans: deque[tuple[int, float, float, int]] = deque(maxlen=_MOST_SPANS)
        self._late_spans, job._last_spans = job._last_spans, self._spans

    def all_reduce(self, array: Tree, op: Reduction = "sum", *, out: Tree = None, bf16: bool = False) -> Handle:
        """Reduce across sites. With ``bf16``, any 16-bit elements are taken as bfloat16."""
        return self._operate_on_all("all_reduce", array, out, lambda leaf: (leaf.shape, reduction_of(leaf, op, bf16)))

    def reduce_scatter(self, array: Tree, op: Reduction = "sum", *, bf16: bool = False) -> Handle:
        """Reduce the flattened array; site i of k gets elements [i*n//k, (i+1)*n//k)."""
        i, k = self._job.rank, len(self._job.sites)

        def plan(leaf: Array) -> Plan:
            return ((i + 1) * leaf.size // k - i * leaf.size // k,), reduction_of(leaf, op, bf16)

        return self._operate_on_all("reduce_scatter", array, None, plan)

    def broadcast(self, array: Tree, root: int = 0, *, out: Tree = None) -> Handle:
        """Copy the array of site number ``root``. Elsewhere only its shape and dtype count."""
        if not 0 <= root < len(self._job.sites):
            raise ValueError(f"root must number one of the sites {self._job.sites}, not {root}")
        return self._operate_on_all("broadcast", array, out, lambda leaf: (leaf.shape, {"root": root}))

    def all_gather(self, array: Tree, *, out: Tree = None) -> Handle:
        """Stack every site's array, in the order of Job.sites."""
        return self._operate_on_all("all_gather", array, out, lambda leaf: ((len(self._job.sites), *leaf.shape), {}))

    def barrier(self) -> Handle:
        """End once this rank's peer at every site has reached it."""
        return self._operate("barrier", EMPTY.bytes, (0,), None)

    @_atomic
    def launch(self, kind: str, size: int, result_size: int, itemsize: int, fill: Fill, **fields: Any) -> Handle:
        """Start any of the agent's operations, on so many bytes that ``fill`` provides. The result is borrowed bytes.

        This is for data that NumPy cannot see, such as a GPU's.
        """
        dst, sent = self._send(kind, size, result_size, itemsize, fill, fields)
        self._handles.append(Handle(self, dst, dst.bytes, sent))
        return self._handles[-1]

    def dealt_hosts(self) -> list[int]:
        """This site's host of each dealt group in this step, or [] if they are as listed. Raises as Handle.wait() does. See docs/dealt.md."""
        request = self._ask_for_deal()
        Handle(self, EMPTY, EMPTY.bytes, [(request, 0, 0)]).wait()
        assert request.reply is not None
        return request.reply.get("hosts", [])

    @_atomic
    def _ask_for_deal(self) -> Request:
        if self.sealed:
            raise self._error or BraidError("the step takes no more operations: begin another")
        return self._connection.send("deal")

    @_atomic
    def watch(self) -> None:
        """Have results come as soon as they can. Waiting for one before the step is sealed does so.

        An elastic job otherwise holds them until the commit, so that it can sum them again if the members
        change. Once a result has come, such a change aborts the step.
        """
        if self._job.elastic and self._verdict is None and not self._watched:
            self._watched = True
            self._connection.send("watch")

    @property
    def timeout(self) -> float:
        """Seconds for which any of its calls waits."""
        return max((own or self._job.timeout for own in self._timeouts.copy()), default=self._job.timeout)

    @property
    def sealed(self) -> bool:
        """Whether it takes no more operations, since its commit or its abort has been asked for."""
        return self._verdict is not None

    @_atomic
    def label(self, text: str) -> None:
        """Let the step commit only if every rank gives it this text; otherwise all get MislabelledError.

        A rank that gives none has "". The last call counts. It goes with the vote, and adds no delay.
        """
        if len(text.encode()) > _LONGEST_LABEL:
            raise ValueError(f"a label may have at most {_LONGEST_LABEL} bytes")
        if self.sealed:
            raise self._error or BraidError("the step is sealed: label it before that")
        self._label = text

    @_atomic
    def seal(self) -> None:
        """Say that this rank has no more operations, so that the commit overlaps its waiting."""
        if self._undescribed and not self.sealed:
            self._mark(self._undescribed)
        self._ask(self.timeout)

    def request_abort(self, reason: str, timeout: float = math.inf) -> None:
        """Ask for an abort without waiting for it, unless the step is sealed. commit() gives the outcome."""
        self._ask(min(self.timeout, timeout), abort=reason[:200] or "no reason given")

    def announce(self, data: str, timeout: float = math.inf) -> None:
        """As request_abort(), to tell every rank something: unless another cause prevails, it is AbortedError.announcement."""
        if not 0 < len(data.encode()) <= _LONGEST_ANNOUNCEMENT:
            raise ValueError(f"an announcement must have from 1 to {_LONGEST_ANNOUNCEMENT} bytes")
        self._ask(min(self.timeout, timeout), announce=data)

    def abstain(self) -> None:
        """In place of seal(), if this rank stopped early because the step is known to fail: neither vote nor take the blame."""
        self._ask(self.timeout, abstain=True)

    def commit(self) -> None:
        """Return once the step has committed everywhere, or raise AbortedError or InDoubtError."""
        if not self._committed and not self._error:
            self.seal()
            self._conclude()
        if self._error:
            raise self._error

    def abort(self, reason: str) -> None:
        """Abort the step at every site. Raises only if it may have committed all the same."""
        self.request_abort(reason)
        try:
            self.commit()
        except AbortedError:
            return
        raise BraidError("too late to abort: the step has committed")

    def __enter__(self) -> Step:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        if error is None:
            self.commit()
        elif self._verdict is None and not self._error:
            try:
                self.request_abort(repr(error), _ABORT_TIMEOUT)
                self.commit()
            except BraidError:
                pass  # the block's own exception says more; the job remembers a doubt

    @_atomic
    def _operate_on_all(self, kind: str, tree: Tree, out: Tree, plan: Callable[[Array], Plan]) -> Handle:
        """Start an operation for each array, or for none if one is refused."""
        (leaves, rebuild), (outs, _) = flatten(tree), flatten(out, writable=True)
        if tree is None or len(leaves) > _MOST_LEAVES:
            raise TypeError(f"{kind} needs an array, or containers of at most {_MOST_LEAVES}: call numpy.asarray()")
        if out is not None and outs.keys() != leaves.keys():
            raise ValueError(f"out must have the input's containers, but only one of them has out{min(outs.keys() ^ leaves.keys())}")
        plans = {path: plan(leaf) for path, leaf in leaves.items()}
        for path, target in outs.items():
            _check_out(target, plans[path][0], leaves[path].dtype)
        parts = {path: self._operate(kind, leaves[path], shape, outs.get(path), **fields) for path, (shape, fields) in plans.items()}
        if "" in parts and ("dtype" in plans[""][1] or not np.isscalar(tree)):  # 0 and 0.0 have one size, and look alike
            lone = leaves[""]
            if lone.ndim > 1 or ("dtype" not in plans[""][1] and lone.dtype != np.uint8):
                self._undescribed.append((len(self._handles), lone.shape or (1,), lone.dtype.name))
            return parts[""]
        self._mark([(path, leaf.shape, leaf.dtype.name) for path, leaf in leaves.items()])
        return _Handles(self, parts, rebuild)

    def _mark(self, outline: object) -> None:
        for size in hashlib.sha256(repr(outline).encode()).digest()[:MARKS]:
            self.all_reduce(np.zeros(1 + size, np.uint8))

    @_atomic
    def _operate(self, kind: str, array: Array, shape: tuple[int, ...], out: Array | None, **fields: Any) -> Handle:
        """Start an operation whose result has the given shape."""
        data = bytes_of(array)

        def fill(src: Bytes, ranges: Sequence[tuple[int, int]]) -> Iterator[None]:
            for start, stop in ranges:
                src[start:stop] = data[start:stop]
                yield

        dst, sent = self._send(kind, array.nbytes, math.prod(shape) * array.itemsize, array.itemsize, fill, fields)
        if out is not None:
            result = self._job._undo.claim(out)  # after sending, so that the copy overlaps the journey
        elif self._borrow:
            result = dst.bytes.view(array.dtype).reshape(shape)
        else:
            result = np.empty(shape, array.dtype)
        self._handles.append(Handle(self, dst, result, sent))
        return self._handles[-1]

    def _send(
        self, kind: str, size: int, result_size: int, itemsize: int, fill: Fill, fields: dict[str, Any]
    ) -> tuple[Span, list[Piece]]:
        if self._error:
            raise self._error
        if self._verdict is not None:
            raise BraidError("the step takes no more operations: begin another")
        sends = kind not in ("broadcast", "scatter") or fields["root"] == self._job.rank
        src = self._job._inputs.take(size if sends else 0)
        dst = self._job._results.take(result_size)
        ranges = pieces(size, itemsize) if kind == "all_reduce" else [(0, src.bytes.size)]
        result_ranges = ranges if kind == "all_reduce" else [(0, result_size)]
        sent = []
        for _, source, result in zip(fill(src.bytes, ranges), ranges, result_ranges):
            spans = {"src": src.part(*source).wire(), "dst": dst.part(*result).wire()}
            sent.append((self._connection.send(kind, **spans, **fields), *result))
        return dst, sent

    def _failed(self) -> bool:
        return self._verdict is not None and self._verdict.failed

    def _await(self, condition: Callable[[], bool], timeout: float) -> bool:
        self._connection.wait(lambda: condition() or self._failed(), timeout)
        return condition()

    @_atomic
    def _ask(self, timeout: float, **fields: Any) -> None:
        if self._verdict is None:
            self._voted = self._voted or not fields
            self._patience = timeout + GRACE
            fields.update(label=self._label, spans=_reported(self._spans), late_spans=_reported(self._late_spans))
            self._verdict = self._connection.send("commit", timeout_ms=milliseconds(timeout), **fields)

    def _give_up(self, timed_out: bool) -> None:
        """Raise the outcome of a step in which an operation failed or timed out."""
        if not self._error:
            if timed_out:
                self._ask(0, timed_out=True)
            else:
                self._ask(self.timeout, abort="an operation failed")
            self._conclude(collect=False)
        if self._error:
            raise self._error

    def _settle(self) -> None:
        if isinstance(self._error, InDoubtError):
            self._ask_again(self.timeout)
        self.request_abort("interrupted")
        self.commit()

    @_atomic
    def _ask_again(self, timeout: float) -> None:
        self._verdict = self._error = None
        self._ask(timeout, abort="" if self._voted else "timed out")

    def _resolve(self, timeout: float) -> bool:
        self._ask_again(timeout)
        self._conclude(collect=False)
        if self._error and not isinstance(self._error, AbortedError):
            raise self._error
        return self._committed

    def _conclude(self, collect: bool = True) -> None:
        """Wait for the answer to the commit request, and act on it."""
        assert self._verdict is not None
        verdict: Request = self._verdict
        if collect:
            all(handle._collect() for handle in self._handles)
        self._connection.wait(lambda: verdict.reply is not None, self._patience)
        if verdict.reply is None:
            self._connection.close(goodbye=False)
            raise AgentError(f"the Braid agent at {self._connection.path} has stopped answering")
        if not verdict.failed and not all(handle._collect() for handle in self._handles):
            self._connection.close(goodbye=False)
            raise AgentError("the Braid agent committed a step without finishing its operations")
        self._end(verdict.reply)

    @_atomic
    def _end(self, verdict: dict[str, Any]) -> None:
        if "error" in verdict:
            failure = verdict["error"]
            if time.monotonic() - self._began >= self.timeout:
                failure = {**failure, "message": f"{failure['message']} (past the timeout of {self.timeout:g} s)"}
            self._error = from_reply(failure)
            if isinstance(self._error, InDoubtError):
                return
            self._job._undo.restore()
        else:
            self._committed = True
            self._job._undo.forget()
        self._handles = []
        self._job._note_members(verdict, isinstance(self._error, ExcludedError))
        self._job._step_ended(verdict["commits"] if self._committed else None)
