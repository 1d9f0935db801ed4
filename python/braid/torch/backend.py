"""The "braid" backend of torch.distributed."""

# PyTorch declares overloads that torch.distributed never calls, and they vary by version.
# mypy: disable-error-code="override, assignment, call-arg, attr-defined"

from __future__ import annotations

import time
import warnings
from contextlib import suppress
from datetime import timedelta
from typing import Any, Sequence

import torch
import torch.distributed as dist

from .._arrays import Bytes
from .._mail import Mailbox
from ..errors import BraidError
from . import _join
from ._calls import Calls, reduction_in
from ._collectives import check_tensors, flatten
from ._layout import Layout
from ._site import Site, native_group
from ._staging import Ready, Streams, raw, tensor_of
from ._work import MessageWork, Work
from .sync import Sync, in_backward

Tensor = torch.Tensor

_LEAST_SETUP = 60.0  # seconds: a short timeout is meant for calls, and meeting across the world takes longer
_UNADAPTED = (
    "a backward pass waits for each all-reduce on one dimension of a DeviceMesh, as FSDP2's does. It cannot overlap them "
    "with compute, or be retried, as each of the mesh's groups commits by itself: call braid.torch.hsdp(model)"
)


def _only(items: Any) -> Any:
    """PyTorch passes a list of one for each device, though a caller of the group's own methods need not."""
    if isinstance(items, Tensor):
        return items
    if len(items) != 1:
        raise ValueError(f"the braid backend takes one tensor for each rank, not {len(items)}")
    return items[0]


def _setup_time(timeout: timedelta) -> float:
    return max(timeout.total_seconds(), _LEAST_SETUP)


def _root(opts: Any) -> int:
    return getattr(opts, "rootRank", opts or 0)


class BraidProcessGroup(dist.ProcessGroup):
    """A process group that spans sites. init_process_group("braid") makes one.

    Ranks of one site share a Gloo or NCCL group, and Braid carries only what must leave the site.
    """

    # PyTorch asks a group for the backend of a device, and asks that what it can do.
    supports_coalescing = supports_splitting = False

    def __init__(self, store: Any, rank: int, layout: Layout, mailbox: Mailbox, timeout: timedelta) -> None:
        super().__init__(rank, len(layout.cards))
        self.layout = layout
        self._mailbox = mailbox
        self._name = self._description = ""
        self._coalescing = False  # a step is open for the sake of _coalescing_manager
        self._barrier_tag = 0  # it counts down, as a caller's tags are never negative
        job = layout.join(_setup_time(timeout))

        def new_group(name: str, outlasting: timedelta) -> Any:
            if len(layout.neighbours) == 1:
                return None
            site_store = dist.PrefixStore(f"{layout.name}/{job.site}/{name}", store)
            return native_group(site_store, job.site_rank, len(layout.neighbours), outlasting)

        self._site = Site(job, new_group)
        self.sync = Sync(job, self._site)
        places = [(job.sites.index(card.site), layout.site_rank(r)) for r, card in enumerate(layout.cards)]
        self._calls = Calls(rank, places)
        self.set_timeout(timeout)
        _join.install()

    @classmethod
    def connect(cls, store: Any, rank: int, size: int, timeout: timedelta) -> BraidProcessGroup:
        mailbox = Mailbox(rank, _setup_time(timeout))
        return cls(store, rank, Layout(store, rank, size, mailbox), mailbox, timeout)

    def shutdown(self) -> None:
        self._mailbox.close()
        self.sync.close()

    def abort(self) -> None:
        """Leave at once. A step under way aborts."""
        self.sync.close(wait=False)
        self._mailbox.close(wait=False)

    # What PyTorch's C++ would keep in a backend. Its names are PyTorch's.

    def getBackendName(self) -> str:  # noqa: N802
        return "braid"

    def getGroupName(self) -> str:  # noqa: N802
        return self._name

    def setGroupName(self, name: str) -> None:  # noqa: N802
        self._name = name

    def getGroupDesc(self) -> str:  # noqa: N802
        return self._description

    def setGroupDesc(self, description: str) -> None:  # noqa: N802
        self._description = description

    @property
    def _device_types(self) -> list[torch.device]:
        # Were there any while PyTorch sets the group up, it would attach a recorder to their C++ backend.
        if self not in dist.distributed_c10d._world.pg_map:
            return []
        return [torch.device("cpu"), *([torch.device("cuda")] if torch.cuda.is_available() else [])]

    def _get_backend(self, device: torch.device) -> BraidProcessGroup:
        return self

    def set_timeout(self, timeout: timedelta) -> None:
        self.sync.job.timeout = self._mailbox.timeout = timeout.total_seconds()
        self._site.set_timeout(timeout.total_seconds())

    # Collectives.

    def allreduce(self, tensors: Any, opts: Any = None) -> Work:
        blocking = not getattr(opts, "asyncOp", True)
        if blocking and in_backward() and self._description.startswith("mesh_") and not self.sync.no_retry:
            self.sync.no_retry = _UNADAPTED
            warnings.warn(_UNADAPTED, stacklevel=2)
        return self.allreduce_coalesced([_only(tensors)], opts)

    def allreduce_coalesced(self, tensors: Sequence[Tensor], opts: Any = None) -> Work:
        return self.sync.start(self._calls.all_reduce(tensors, reduction_in(opts)))

    def reduce(self, tensors: Any, opts: Any = None) -> Work:
        return self.sync.start(self._calls.reduce(_only(tensors), reduction_in(opts), _root(opts)))

    def broadcast(self, tensors: Any, opts: Any = None) -> Work:
        return self.sync.start(self._calls.broadcast(_only(tensors), _root(opts)))

    def allgather(self, outputs: Any, tensors: Any, opts: Any = None) -> Work:
        parts = outputs if isinstance(tensors, Tensor) else _only(outputs)
        return self.sync.start(self._calls.all_gather(parts, _only(tensors)))

    def allgather_coalesced(self, by_rank: list[list[Tensor]], tensors: list[Tensor], opts: Any = None) -> Work:
        if any(len(outputs) != len(tensors) for outputs in by_rank):
            raise ValueError(f"all_gather_coalesced needs {len(tensors)} outputs for each rank")
        return self.sync.start(*map(self._calls.all_gather, zip(*by_rank), tensors))

    def all_gather_single(self, output: Tensor, tensor: Tensor, opts: Any = None) -> Work:
        return self.all_gather_single_coalesced([output], [tensor])

    def all_gather_single_coalesced(self, outputs: list[Tensor], tensors: list[Tensor], opts: Any = None) -> Work:
        return self.sync.start(*(self._calls.all_gather_single(*pair) for pair in zip(outputs, tensors, strict=True)))

    def reduce_scatter(self, outputs: Any, input_lists: Any, opts: Any = None) -> Work:
        return self.sync.start(self._calls.reduce_scatter(_only(outputs), _only(input_lists), reduction_in(opts)))

    def reduce_scatter_single(self, output: Tensor, tensor: Tensor, opts: Any = None) -> Work:
        return self.reduce_scatter_single_coalesced([output], [tensor], opts)

    def reduce_scatter_single_coalesced(self, outputs: list[Tensor], tensors: list[Tensor], opts: Any = None) -> Work:
        pairs, op = zip(outputs, tensors, strict=True), reduction_in(opts)
        return self.sync.start(*(self._calls.reduce_scatter_single(*pair, op) for pair in pairs))

    def gather(self, output_lists: Any, tensors: Any, opts: Any = None) -> Work:
        outputs = _only(output_lists) if _root(opts) == self.rank() else []
        return self.sync.start(self._calls.gather(outputs, _only(tensors), _root(opts)))

    def gather_single(self, output: Tensor, tensor: Tensor, opts: Any = None) -> Work:
        return self.sync.start(self._calls.gather_single(output, tensor, _root(opts)))

    def scatter(self, outputs: Any, input_lists: Any, opts: Any = None) -> Work:
        inputs = _only(input_lists) if _root(opts) == self.rank() else []
        return self.sync.start(self._calls.scatter(_only(outputs), inputs, _root(opts)))

    def alltoall(self, outputs: Sequence[Tensor], inputs: Sequence[Tensor], opts: Any = None) -> Work:
        return self.sync.start(*self._calls.all_to_all(outputs, inputs), outputs=outputs)

    def all_to_all_single(
        self, output: Tensor, tensor: Tensor, output_sizes: list[int], input_sizes: list[int], opts: Any = None
    ) -> Work:
        outputs, inputs = self._calls.split(output, output_sizes), self._calls.split(tensor, input_sizes)
        return self.sync.start(*self._calls.all_to_all(outputs, inputs), outputs=[output])

    def barrier(self, opts: Any = None) -> Work:
        return self.sync.barrier()

    # What earlier versions of PyTorch call those.
    _allgather_base = all_gather_single
    _reduce_scatter_base = reduce_scatter_single
    allgather_into_tensor_coalesced = all_gather_single_coalesced
    reduce_scatter_tensor_coalesced = reduce_scatter_single_coalesced
    alltoall_base = all_to_all_single

    def _start_coalescing(self, device: torch.device) -> None:
        self._coalescing = not self.sync.is_open()
        if self._coalescing:
            self.sync.begin()

    def _end_coalescing(self, device: torch.device) -> Work:
        # Results are written in the order of the calls, so a barrier's is the last.
        return self.sync.commit(async_op=True) if self._coalescing else self.sync.barrier()

    # Messages.

    def send(self, tensors: Any, peer: int, tag: int = 0) -> MessageWork:
        tensor = _only(tensors)
        check_tensors([tensor], [])
        data = raw(flatten([tensor]).cpu()).numpy()
        return MessageWork(self._mailbox, self._mailbox.send(peer, self.layout.cards[peer].address, tag, data), tensor)

    def recv(self, tensors: Any, peer: int | None, tag: int = 0) -> MessageWork:
        tensor = _only(tensors)
        check_tensors([], [tensor])
        ready = Ready.now([tensor])

        @torch.inference_mode()
        def take(data: Bytes) -> None:
            if data.size != tensor.nbytes:
                raise BraidError(f"{data.size} bytes were sent to a tensor of {tensor.nbytes}: give both one shape and dtype")
            with Streams().after(ready):
                tensor.data.copy_(tensor_of(data, tensor.dtype).view(tensor.shape))

        return MessageWork(self._mailbox, self._mailbox.receive(peer, tag, take), tensor)

    def recv_anysource(self, tensors: Any, tag: int = 0) -> MessageWork:
        return self.recv(tensors, None, tag)

    def monitored_barrier(self, timeout: timedelta | None = None, wait_all_ranks: bool = False) -> None:
        """A barrier at which rank 0 names those that have not come. Its errors begin as Gloo's do."""
        self._barrier_tag -= 1  # so that a rank which comes late is not taken for the next barrier's
        passed, others = torch.zeros(1, dtype=torch.bool, device="cpu"), range(1, self.size())
        if self.rank() != 0:
            self.send(passed, 0, self._barrier_tag).wait()
            self.recv(passed, 0, self._barrier_tag).wait()
            if not passed:
                raise BraidError(
                    f"Rank {self.rank()} successfully reached monitoredBarrier, but received errors while "
                    "waiting for send/recv from rank 0. Its error names the ranks that did not come in time"
                )
            return
        seconds = self.sync.job.timeout if timeout is None else timeout.total_seconds()
        deadline = time.monotonic() + seconds
        missing = [str(peer) for peer in others if not self._reaches_barrier(peer, deadline)]
        for work in [self.send(passed.fill_(not missing), peer, self._barrier_tag) for peer in others]:
            with suppress(BraidError):  # a rank that has gone needs no answer
                work.wait()
        if missing and seconds <= 0:
            raise BraidError("Rank 0 timed out in monitoredBarrier at once: give it a timeout above zero")
        if missing:
            who = f"Ranks {', '.join(missing)}" if wait_all_ranks else f"Rank {missing[0]}"
            raise BraidError(f"{who} failed to pass monitoredBarrier in {1000 * seconds:.0f} ms")

    def _reaches_barrier(self, peer: int, deadline: float) -> bool:
        work = self.recv(torch.zeros(1, dtype=torch.bool, device="cpu"), peer, self._barrier_tag)
        with suppress(BraidError):
            work.wait(timedelta(seconds=max(deadline - time.monotonic(), 1e-3)))
        return work.is_success()


def _new_group(store: Any, rank: int, size: int, timeout: timedelta) -> dist.ProcessGroup:
    """A subgroup within one site, such as FSDP's, has no use for Braid and is PyTorch's own."""
    mailbox = Mailbox(rank, _setup_time(timeout))
    layout = Layout(store, rank, size, mailbox)
    if len(layout.by_site) > 1 or not dist.is_initialized():
        return BraidProcessGroup(store, rank, layout, mailbox, timeout)
    mailbox.close()
    return native_group(dist.PrefixStore(layout.name, store), rank, size, timeout)


def _sync(group: Any) -> Sync:
    group = dist.group.WORLD if group is None else group
    if not isinstance(group, BraidProcessGroup):
        raise BraidError('this needs a "braid" process group that spans sites; with a Sync, call its own method')
    return group.sync


def begin(group: Any = None) -> None:
    """Put all that follows, up to commit(), into one step. See Sync.begin."""
    _sync(group).begin()


def commit(group: Any = None, async_op: bool = False) -> Work | None:
    """Commit the step at every rank, or raise. Call it before the optimizer's update. See Sync.commit."""
    return _sync(group).commit(async_op)


def abort(reason: str, group: Any = None) -> None:
    """In place of commit(): abort the step at every rank."""
    _sync(group).abort(reason)


def resolve(timeout: float | None = None, group: Any = None) -> bool:
    """After InDoubtError, wait for the true outcome: True for committed, False for aborted."""
    return _sync(group).resolve(timeout)


def settle(group: Any = None) -> int:
    """After any exception, end all that is under way. Returns how many steps have committed. See Sync.settle."""
    return _sync(group).settle()


dist.Backend.register_backend("braid", _new_group, devices=["cpu", "cuda"])
