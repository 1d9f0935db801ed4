"""Steps: operations that commit or abort together, at every rank of every site."""

from __future__ import annotations

from types import TracebackType
from typing import TYPE_CHECKING, Any, Callable, Literal

import numpy as np
from numpy.typing import NDArray

from ._arena import EMPTY, Span
from ._connection import Request
from .errors import AbortedError, AgentError, BraidError, InDoubtError, from_reply

if TYPE_CHECKING:
    from .job import Job

Array = NDArray[Any]
Reduction = Literal["sum", "avg"]

# A large all-reduce travels as several, so that the first is on its way while
# the rest are copied in, and each is copied out as it ends.
_MOST_PIECES = 8
_SMALLEST_PIECE = 4 << 20

_ABORT_TIMEOUT = 10.0  # an abort needs two wide-area delays
GRACE = 60.0  # how long past a request's own timeout a live agent may take


def pieces(array: Array) -> list[tuple[int, int]]:
    """The byte ranges in which an all-reduce of the array travels."""
    count = max(1, min(_MOST_PIECES, array.nbytes // _SMALLEST_PIECE))
    cuts = [array.size * i // count * array.itemsize for i in range(count + 1)]
    return list(zip(cuts, cuts[1:]))


def bytes_of(array: Array) -> NDArray[np.uint8]:
    """The array's bytes in C order: a view if it is contiguous, or else a copy."""
    if not isinstance(array, np.ndarray) or array.dtype.hasobject:
        raise TypeError(f"Braid needs a NumPy array of plain data, not {getattr(array, 'dtype', type(array))}")
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8)


def _wire_dtype(array: Array, bf16: bool) -> str:
    if bf16 or array.dtype.name == "bfloat16":
        if array.itemsize != 2:
            raise TypeError(f"bf16=True needs 16-bit elements, not {array.dtype}")
        return "bf16"
    for name, dtype in (("f32", "<f4"), ("f16", "<f2")):
        if array.dtype == dtype:
            return name
    raise TypeError(f"Braid reduces float32, float16 and bfloat16, not {array.dtype}: convert with astype()")


def _reduction(array: Array, op: Reduction, bf16: bool) -> dict[str, Any]:
    if op not in ("sum", "avg"):
        raise ValueError(f'op must be "sum" or "avg", not {op!r}')
    return {"dtype": _wire_dtype(array, bf16), "average": op == "avg"}


def _result_array(out: Array | None, shape: tuple[int, ...], dtype: np.dtype[Any]) -> Array:
    if out is None:
        return np.empty(shape, dtype)
    if out.shape != shape or out.dtype != dtype or not out.flags.writeable:
        raise ValueError(f"out must be a writable {dtype} array of shape {shape}, not {out.dtype} of {out.shape}")
    return out


class Handle:
    """An operation under way."""

    def __init__(self, step: Step, out: Array, dst: Span) -> None:
        self._step = step
        self._out = out
        self._dst = dst
        self._pieces: list[tuple[Request, int, int]] = []  # not yet copied out

    def done(self) -> bool:
        """Whether wait() would find the operation ended, well or badly."""
        requests = [request for request, _, _ in self._pieces]
        return self._step._await(lambda: all(r.reply for r in requests), 0) or self._step._failed()

    def wait(self) -> Array:
        """Return the result, which is provisional until the step commits, or raise the step's error."""
        if not self._collect():
            self._step._give_up(timed_out=not any(request.failed for request, _, _ in self._pieces))
        return self._out

    def _collect(self) -> bool:
        step, out = self._step, self._out
        if step._error and not isinstance(step._error, InDoubtError):
            return False
        while self._pieces:
            request, start, stop = self._pieces[0]
            step._await(lambda: request.reply is not None, step._job.timeout)
            if request.reply is None or request.failed:
                return False
            self._pieces.pop(0)
            if out.flags.c_contiguous:
                bytes_of(out)[start:stop] = self._dst.bytes[start:stop]
            elif not self._pieces:
                out[...] = self._dst.bytes.view(out.dtype).reshape(out.shape)
        return True


class Step:
    """Operations that share one outcome. Get one from Job.step().

    Every rank of the job takes part in every step, even with no operation.
    Operations start at once, and are matched across sites by their order. Each
    copies its input before it returns. An input that is also ``out`` is put
    back if the step aborts.

    As a context manager, a step commits on the way out, or aborts if the block raised.
    """

    def __init__(self, job: Job) -> None:
        self._job = job
        self._connection = job._connection
        self._handles: list[Handle] = []
        self._undo: list[tuple[Array, Span]] = []
        self._verdict: Request | None = None
        self._error: BraidError | None = None
        self._voted = False
        self._patience = 0.0  # for the verdict
        self._committed = False

    def all_reduce(
        self, array: Array, op: Reduction = "sum", *, out: Array | None = None, bf16: bool = False
    ) -> Handle:
        """Sum or average across sites. With ``bf16``, any 16-bit elements are taken as bfloat16."""
        data = bytes_of(array)
        fields = _reduction(array, op, bf16)
        handle, src = self._prepare(array, _result_array(out, array.shape, array.dtype))
        for start, stop in pieces(array):
            src.bytes[start:stop] = data[start:stop]
            self._start(handle, "all_reduce", src.part(start, stop), start, stop, **fields)
        return handle

    def reduce_scatter(self, array: Array, op: Reduction = "sum", *, bf16: bool = False) -> Handle:
        """Reduce the flattened array; site i of k gets elements [i*n//k, (i+1)*n//k)."""
        data = bytes_of(array)
        fields = _reduction(array, op, bf16)
        i, k, n = self._job.rank, len(self._job.sites), array.size
        out = np.empty((i + 1) * n // k - i * n // k, array.dtype)
        return self._whole("reduce_scatter", array, data, out, **fields)

    def broadcast(self, array: Array, root: int = 0, *, out: Array | None = None) -> Handle:
        """Copy the array of site number ``root``. Elsewhere only its shape and dtype count."""
        if not 0 <= root < len(self._job.sites):
            raise ValueError(f"root must number one of the sites {self._job.sites}, not {root}")
        data = bytes_of(array)
        return self._whole("broadcast", array, data, _result_array(out, array.shape, array.dtype), root=root)

    def all_gather(self, array: Array, *, out: Array | None = None) -> Handle:
        """Stack every site's array, in the order of Job.sites."""
        data = bytes_of(array)
        shape = (len(self._job.sites), *array.shape)
        return self._whole("all_gather", array, data, _result_array(out, shape, array.dtype))

    def barrier(self) -> Handle:
        """End once this rank's peer at every site has reached it."""
        return self._whole("barrier", EMPTY.bytes, EMPTY.bytes, EMPTY.bytes)

    def seal(self) -> None:
        """Say that this rank has no more operations, so that the commit overlaps its waiting."""
        self._voted = self._voted or self._verdict is None
        self._ask(self._job.timeout)

    def commit(self) -> None:
        """Return once the step has committed everywhere, or raise AbortedError or InDoubtError."""
        if not self._committed and not self._error:
            self.seal()
            self._conclude()
        if self._error:
            raise self._error

    def abort(self, reason: str) -> None:
        """Abort the step at every site. Raises only if it may have committed all the same."""
        if self._verdict is None:
            self._ask(min(self._job.timeout, _ABORT_TIMEOUT), abort=reason[:200] or "no reason given")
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
                self.abort(repr(error))
            except BraidError:
                pass  # the block's own exception says more; the job remembers a doubt

    def _prepare(self, array: Array, out: Array) -> tuple[Handle, Span]:
        if self._error:
            raise self._error
        if self._verdict is not None:
            raise BraidError("the step takes no more operations: begin another")
        src = self._job._inputs.take(array.nbytes)
        handle = Handle(self, out, self._job._results.take(out.nbytes))
        self._handles.append(handle)
        if np.may_share_memory(array, out):
            self._undo.append((array, src))
        return handle, src

    def _whole(self, kind: str, array: Array, data: NDArray[np.uint8], out: Array, **fields: Any) -> Handle:
        handle, src = self._prepare(array, out)
        src.bytes[:] = data
        sends = fields.get("root", self._job.rank) == self._job.rank
        self._start(handle, kind, src if sends else EMPTY, 0, out.nbytes, **fields)
        return handle

    def _start(self, handle: Handle, kind: str, src: Span, start: int, stop: int, **fields: Any) -> None:
        dst = handle._dst.part(start, stop)
        handle._pieces.append((self._connection.send(kind, src=src.wire(), dst=dst.wire(), **fields), start, stop))

    def _failed(self) -> bool:
        return self._verdict is not None and self._verdict.failed

    def _await(self, condition: Callable[[], bool], timeout: float) -> bool:
        self._connection.wait(lambda: condition() or self._failed(), timeout)
        return condition()

    def _ask(self, timeout: float, **fields: Any) -> None:
        if self._verdict is None:
            self._patience = timeout + GRACE
            self._verdict = self._connection.send("commit", timeout_ms=int(timeout * 1000), **fields)

    def _give_up(self, timed_out: bool) -> None:
        """Raise the outcome of a step in which an operation failed or timed out."""
        if not self._error:
            if timed_out:
                self._ask(0, timed_out=True)
            else:
                self._ask(self._job.timeout, abort="an operation failed")
            self._conclude(collect=False)
        if self._error:
            raise self._error

    def _resolve(self, timeout: float) -> bool:
        self._verdict = self._error = None
        self._ask(timeout, abort="" if self._voted else "timed out")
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
        if verdict.failed:
            self._error = from_reply(verdict.reply["error"])
            if isinstance(self._error, InDoubtError):
                return
            for array, src in reversed(self._undo):
                array[...] = src.bytes.view(array.dtype).reshape(array.shape)
        elif all(handle._collect() for handle in self._handles):
            self._committed = True
        else:
            self._connection.close(goodbye=False)
            raise AgentError("the Braid agent committed a step without finishing its operations")
        self._handles, self._undo = [], []
        self._job._step_ended(verdict.reply["commits"] if self._committed else None)
