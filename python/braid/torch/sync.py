"""Tensor collectives in two levels: the site's own backend inside it, Braid between sites."""

from __future__ import annotations

from collections import deque
from typing import Any, Callable

import torch

from ..errors import AbortedError, BraidError, InDoubtError
from ..job import Job
from ..step import Array, Handle, Reduction, Step
from ._site import Site, raw
from ._work import Work, after_backward

REDUCIBLE = (torch.float32, torch.float16, torch.bfloat16)


def _staged(tensor: torch.Tensor) -> torch.Tensor:
    """The tensor in contiguous host memory: its own, if that is where it lies."""
    return _dense(tensor).cpu().contiguous()


def _dense(tensor: torch.Tensor) -> torch.Tensor:
    if tensor.layout != torch.strided:
        raise TypeError(f"Braid needs a dense tensor, not {tensor.layout}: call to_dense()")
    return tensor.detach()


def _store(tensor: torch.Tensor, result: torch.Tensor) -> None:
    if result.device != tensor.device or result.data_ptr() != tensor.data_ptr():
        tensor.detach().copy_(result.view(tensor.shape))


def _floats(tensor: torch.Tensor) -> Array:
    return (tensor.view(torch.int16) if tensor.dtype == torch.bfloat16 else tensor).numpy()


class Sync:
    """Collectives on tensors, across all the ranks of a job.

    With ``site_group``, the process group of this site's ranks, an all-reduce is
    a reduce-scatter on that group, an all-reduce of each shard over Braid, and
    an all-gather on the group. Peers across sites must have the same rank in
    their site groups. Without one, a rank reduces with its peers alone.

    Operations join the open step, which commits when one of them is waited
    for, or as the backward pass that started them ends. After begin(), only
    commit() does that, and results are provisional until then. An abort puts
    back the inputs of all-reduces and broadcasts.

    All calls on the site's group are made by the caller's thread, in program
    order, and are made even in a step that has failed, so that the site's ranks
    stay in line with each other.
    """

    def __init__(self, job: Job, site_group: Any = None) -> None:
        self.job = job
        self._site = Site(site_group) if site_group is not None and site_group.size() > 1 else None
        self._step: Step | None = None
        self._explicit = False
        self._failure: Exception | None = None  # of the last step, until another opens
        self._works: list[Work] = []  # of the open step
        # C++ code such as DDP waits for works that are already finished. It does not
        # keep their Python half alive, and without that its wait() would never return.
        self._retired: deque[list[Work]] = deque(maxlen=2)
        self._report_due = False  # backward() is about to raise, so nothing in it should

    def all_reduce(self, tensor: torch.Tensor, op: Reduction = "sum") -> Work:
        """Start to sum or average the tensor in place."""
        if tensor.dtype not in REDUCIBLE:
            raise TypeError(f"Braid reduces float32, float16 and bfloat16, not {tensor.dtype}")
        site = self._site if tensor.numel() else None
        flat = _dense(tensor).contiguous().view(-1)
        shard = _staged(site.reduce_scatter(flat, op == "avg") if site else flat)

        def deliver() -> None:
            _store(tensor, site.all_gather(shard).view(-1)[: tensor.numel()] if site else shard)

        array, bf16 = _floats(shard), tensor.dtype == torch.bfloat16
        work = self._start([tensor], deliver, lambda step: step.all_reduce(array, op, out=array, bf16=bf16))
        if site:
            original = flat.clone()
            work.undo = lambda: _store(tensor, original)
        else:
            work.undo = deliver  # the step has put the shard back
        return work

    def broadcast(self, tensor: torch.Tensor, site: int = 0, site_rank: int = 0) -> Work:
        """Start to copy the tensor of rank ``site_rank`` at site number ``site`` to every rank."""
        original, data = _staged(tensor).clone(), _staged(tensor).clone()
        local = self._site

        def deliver() -> None:
            _store(tensor, local.broadcast(data, site_rank) if local else data)

        def launch(step: Step) -> Handle | None:
            if local and local.rank != site_rank:
                return None
            array = raw(data).numpy()
            return step.broadcast(array, site, out=array)

        work = self._start([tensor], deliver, launch)
        work.undo = lambda: _store(tensor, original)
        return work

    def all_gather(
        self, tensor: torch.Tensor, outputs: list[torch.Tensor], use: Callable[[torch.Tensor], None]
    ) -> Work:
        """Start to gather every rank's tensor.

        ``use`` is given them, indexed by site and then by rank in the site, and fills ``outputs``.
        """
        data = _staged(tensor)
        sites = len(self.job.sites)
        peers = data.new_zeros((sites, *data.shape))

        def deliver() -> None:
            use(self._site.all_gather(peers).transpose(0, 1) if self._site else peers.unsqueeze(1))

        array, out = raw(data).numpy(), raw(peers).numpy()
        return self._start(outputs, deliver, lambda step: step.all_gather(array, out=out.reshape(sites, array.size)))

    def barrier(self) -> Work:
        """Start to wait for every rank."""
        if self._site:
            self._site.anyone(False)
        return self._start([], lambda: None, lambda step: step.barrier())

    def begin(self) -> None:
        """Keep the step open until commit() or abort(), or until it fails."""
        self._open()
        self._explicit = True

    def commit(self) -> None:
        """Commit the open step, across all its operations and all ranks, or raise its failure.

        If no step is open, repeats the last one's outcome.
        """
        if self._failure:
            raise self._failure
        if self._step is not None:
            self._explicit = False
            self._drain()

    def abort(self, reason: str) -> None:
        """In place of commit(): abort the open step at every rank, whose commit() raises."""
        if self._step is None:
            return
        try:
            self._step.abort(reason)
        except BraidError:
            pass  # commit() raises it again, once the site's ranks are in line
        try:
            self.commit()
        except AbortedError:
            return
        raise BraidError("too late to abort: the step has committed")

    def resolve(self, timeout: float | None = None) -> bool:
        """After InDoubtError, wait for the true outcome: True for committed, False for aborted."""
        committed = self.job.resolve(timeout)
        self._failure = None if committed else AbortedError("the step that was in doubt has aborted")
        self._close(undo=not committed)
        return committed

    def _open(self) -> Step:
        if self._step is None:
            self._step, self._failure = self.job.step(), None
        return self._step

    def _start(
        self, outputs: list[torch.Tensor], deliver: Callable[[], None], launch: Callable[[Step], Handle | None]
    ) -> Work:
        work = Work(self, outputs, deliver)
        self._report_due = False  # in case the last pass died of something else first
        try:
            work.handle = launch(self._open())
        except BraidError as error:
            work.error = error  # raising amid a backward pass would wedge DDP
        self._works.append(work)
        return work

    def _drain(self) -> None:
        """Finish every operation started so far, and the step too unless it is explicit."""
        error = self._deliver()
        try:
            if error is None and self._site and self._site.anyone(False):
                self._explicit = False  # a neighbour saw the step fail, so the commit will
            elif error is not None and self._site:
                self._site.anyone(True)
            if error is None and not self._explicit and self._step is not None:
                self._step.commit()
                self._close(undo=False)
        except BraidError as failure:
            error = failure
        if error is None:
            return
        self._failure = error
        for work in self._works:
            work.error = error
        if isinstance(error, InDoubtError):
            self._step, self._explicit = None, False  # resolve() needs the works
        else:
            self._close(undo=isinstance(error, AbortedError))
        raise error

    def _deliver(self) -> Exception | None:
        error: Exception | None = None
        # A future's callback may start more operations, and those lengthen the list.
        for work in self._works:
            if work.finished:
                continue
            work.finished = True
            try:
                if work.handle is not None:
                    work.handle.wait()
            except BraidError as failure:
                work.error = failure
            error = error or work.error
            work.deliver()
            if work.future is not None:
                # Even on failure: DDP must finish its pass before backward() raises.
                work.future.set_result(work.outputs)
        return error

    def _close(self, undo: bool) -> None:
        works, self._works, self._step, self._explicit = self._works, [], None, False
        self._retired.append(works)
        for work in reversed(works):
            if undo and work.undo:
                work.undo()
            work.undo, work.handle, work.deliver = None, None, lambda: None

    def _defer_to_backward(self) -> bool:
        """Arrange to drain as the backward pass ends, if one is running."""
        return after_backward(self._end_backward)

    def _end_backward(self) -> None:
        # This runs before DDP's own callback, which waits for the futures.
        if all(work.finished for work in self._works):
            return
        try:
            self._drain()
        except BraidError as failure:
            error, self._report_due = failure, True

            def report() -> None:
                self._report_due = False
                raise error

            after_backward(report)  # and this after it
