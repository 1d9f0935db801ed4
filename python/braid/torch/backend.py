"""The "braid" backend of torch.distributed."""

# PyTorch declares overloads that torch.distributed never calls, and they vary by version.
# mypy: disable-error-code="override, assignment, call-arg, attr-defined"

from __future__ import annotations

import functools
import os
import threading
import time
import warnings
import weakref
import zlib
from contextlib import ExitStack, suppress
from dataclasses import replace
from datetime import timedelta
from pathlib import Path
from typing import Any, Callable, Sequence, cast

import torch
import torch.distributed as dist

from .._arrays import Bytes
from .._connection import DEFAULT_SOCKET
from .._mail import Delivery
from ..errors import BraidError
from . import _alone, _compat, _objects, _ray, _trainers
from ._checkpoints import mark_as_across_sites, refuse_mixed_saves, save_to_each_disk
from ._compat.autograd import in_backward
from ._data import _collectives
from ._data._calls import Calls
from ._data._collectives import Collective, check_tensors, flatten
from ._data._options import Options, overloaded
from ._data._site import Site, native_group, threads_group
from ._data._staging import Ready, Streams, raw, tensor_of
from ._layout import Layout
from ._models import _ddp, _start
from ._models._across import ShardedAcrossSites, Traffic
from ._models.fsdp import Unadapted
from ._steps._futures import Callbacks, caller
from ._steps._position import Iteration, Script
from ._steps._work import CoalescedWork, MessageWork, Work, in_seconds
from ._steps.sync import Sync, end_forward_steps
from ._store import GroupStore, serve

Tensor = torch.Tensor

_LEAST_SETUP = 60.0  # seconds: a short timeout is meant for calls, and meeting across the world takes longer
_UNADAPTED = "FSDP2 waits for each layer's all-reduce between the sites, and cannot overlap them with compute: call braid.torch.hsdp(model)"

_receiving_streams = Streams()  # PyTorch deals 32 in turn, so one for each message would come round to those that FSDP2 holds
_scripts: weakref.WeakKeyDictionary[dist.ProcessGroup, Script] = weakref.WeakKeyDictionary()  # by world


def _only(items: Any) -> Any:
    """PyTorch passes a list of one for each device, though a caller of the group's own methods need not."""
    if isinstance(items, Tensor):
        return items
    if len(items) != 1:
        raise ValueError(f"the braid backend takes one tensor for each rank, not {len(items)}")
    return items[0]


def _setup_time(timeout: timedelta) -> float:
    return max(timeout.total_seconds(), _LEAST_SETUP)


@_compat.dynamo.untraced
class BraidProcessGroup(_compat.groups.ProcessGroup):
    """A process group that spans sites. init_process_group("braid") makes one.

    Ranks of one site share a Gloo group, and Braid carries only what must leave the site.
    """

    def __init__(self, store: Any, layout: Layout, timeout: timedelta, owns_mailbox: bool = False) -> None:
        _compat.version.check_version()
        super().__init__(layout.rank, len(layout.cards))
        self.layout, self.timeout = layout, timeout
        self.on_shutdown: Callable[[], None] = lambda: None
        self.before_shutdown = self.on_shutdown
        self._store, self._mailbox, self._owns_mailbox = store, layout.mailbox, owns_mailbox
        self._number = zlib.crc32(layout.name.encode())  # tells its messages from those of the mailbox's other groups
        self.launched_apart = layout.launched_apart
        self._group_store = GroupStore(layout.mailbox, layout.cards[0].address, layout.name, timeout) if self.launched_apart else store
        self._checks_nan = os.environ.get("TORCH_DIST_NAN_CHECK") == "1"
        self._coalescing: dict[threading.Thread, CoalescedWork] = {}
        self.has_unused_parameters = False  # a DDP model on it may have
        self._barrier_tag = 0  # it counts down, as a caller's tags are never negative
        self._keepers: list[list[Work]] = []
        self._trainer: threading.Thread | None = None
        self._script = _scripts.setdefault(dist.group.WORLD or self, Script())
        self._syncs = [self._join("")]  # and perhaps the other threads'
        self.sync = self._syncs[0]
        self._unadapted, self._has_warned = Unadapted(self.sync), False
        places = [(self.sync.job.sites.index(card.site), layout.site_rank(r)) for r, card in enumerate(layout.cards)]
        self._calls = Calls(layout.rank, places, self.sync.job.elastic)
        self.set_timeout(timeout)
        _ddp.watch_new_models()

    @classmethod
    def connect(cls, store: Any, rank: int, size: int, timeout: timedelta) -> BraidProcessGroup:
        """A group of the ranks that share a store."""
        return cls(store, Layout.of_store(store, rank, size, _setup_time(timeout)), timeout, owns_mailbox=True)

    def _time_to_join(self, purpose: str) -> float:
        return _setup_time(self.timeout)

    def _connect_site(self, purpose: str, store: Any, rank: int, size: int, timeout: timedelta) -> Any:
        return threads_group(store, rank, size, timeout)

    def _join(self, purpose: str) -> Sync:
        job, neighbours = self.layout.join(purpose, self._time_to_join(purpose)), len(self.layout.neighbours)

        def new_group(name: str, outlasting: timedelta) -> Any:
            store = dist.PrefixStore(f"{self.layout.name}{purpose}/{job.site}/{name}", self._store)
            return self._connect_site(purpose, store, job.site_rank, neighbours, outlasting) if neighbours > 1 else None

        # Other threads' calls must launch nothing beside the trainer's.
        store = None if purpose else dist.PrefixStore(f"{self.layout.name}/{job.site}/native", self._store)
        with ExitStack() as unless_it_connects:
            unless_it_connects.enter_context(job)
            sync = Sync(job, Site(job, new_group, store), self._script)
            unless_it_connects.pop_all()
        sync.has_model = False
        self._choose_failures(sync)
        return sync

    def _choose_failures(self, sync: Sync) -> None:
        sync.lose_job_at_first_failure()

    def reserve_for_this_thread(self) -> None:
        """Give other threads' calls steps of their own from now on.

        On Gloo, HSDP's gradients use the mesh's groups, which leaves the world's free for a thread that saves a
        checkpoint, and on GPUs DDP's use another backend. Here they share the world's steps, and that thread's calls would fall among them differently at each rank.
        """
        self._trainer = caller()
        self.sync.claim()

    def keep_next_all_reduce(self, keeper: list[Work]) -> None:
        """Add its Work to the list. PyTorch's C++ can wait for one only while Python holds it too."""
        self._keepers = [keeper]

    def _own_sync(self) -> Sync:
        if in_backward() or (self._trainer in (None, caller()) and not _compat.state_dicts.is_saving_thread(caller())):
            return self.sync
        if len(self._syncs) == 1:
            self.layout.follow(self.sync.job)
            self._syncs.append(self._join("/beside"))
            self.set_timeout(self.timeout)
        return self._syncs[1]

    def shutdown(self) -> None:
        self.before_shutdown()
        self._close(wait=True)

    def abort(self) -> None:
        """Leave at once. A step under way aborts."""
        self._close(wait=False)

    def _close(self, wait: bool) -> None:
        self._mailbox.withdraw_all(self._number)
        if self._owns_mailbox:
            self._mailbox.close(self.timeout.total_seconds() if wait else 0)
        for sync in self._syncs:
            sync.close(wait)
        self.on_shutdown()

    def getBackendName(self) -> str:  # noqa: N802 (PyTorch's name)
        return "braid"

    def set_timeout(self, timeout: timedelta) -> None:
        self.timeout = timeout
        for sync in self._syncs:
            sync.job.timeout = timeout.total_seconds()
            sync.site.set_timeout(sync.job.timeout)

    def get_group_store(self) -> dist.Store:
        return self._group_store

    def split_group(self, ranks: Sequence[int], timeout: timedelta | None = None, **options: Any) -> dist.ProcessGroup | None:
        end_forward_steps()
        if self.rank() not in ranks:
            return None
        group = _group_of(self._store, self.layout.part(ranks, self.sync.job), timeout or self.timeout, nccl_options=options.get("opts"))
        _compat.groups.name(group, options.get("group_name") or "", options.get("group_desc") or "")
        return group

    # Collectives.

    def _start(self, opts: Options, *collectives: Collective, outputs: Sequence[Tensor] | None = None, in_order: bool = False) -> Work:
        for collective in collectives:
            self._check_for_nan(collective.inputs)
        if timeout := in_seconds(opts.timeout):
            collectives = tuple(replace(collective, timeout=timeout) for collective in collectives)
        self.collectives += 1
        sync = self._sync_for_collective()
        return _objects.start(sync, collectives, lambda: sync.start(*collectives, outputs=outputs, in_order=in_order))

    def _check_for_nan(self, inputs: Sequence[Tensor]) -> None:
        """PyTorch's own check hooks only calls that pass through C++."""
        if self._checks_nan and any(tensor.isnan().any() for tensor in inputs):
            raise RuntimeError(f"NaN found in an input of rank {self.rank()}, with TORCH_DIST_NAN_CHECK=1")

    @overloaded("op")
    def allreduce(self, tensors: Any, opts: Options) -> Work:
        unit = None if opts.is_async else _compat.fsdp.calling_fsdp()
        if unit and not self._has_warned:
            self._has_warned = self.sync.has_model = True
            warnings.warn(_UNADAPTED, stacklevel=3)
        tensor = _only(tensors)
        parts = [self._calls.all_reduce(views, opts.reduction) for views in _collectives.parts(tensor, self.sync.site.sending.shards)]
        is_bucket = tensor.is_floating_point() and _compat.stack.is_ddps_bucket()
        parts = [replace(part, spoils=True) for part in parts] if is_bucket else parts
        work = self._start(opts, *parts, outputs=[tensor], in_order=(is_bucket and self._are_buckets_in_order()) or not (opts.is_async or in_backward()))
        if self._keepers:
            self._keepers.pop().append(work)
        if unit:
            self._unadapted.note_sum(unit, work.operation.attempt)
        return work

    def _are_buckets_in_order(self) -> bool:
        """Ranks that leave different parameters unused fill a bucket at different points among their calls on other groups."""
        return not self.has_unused_parameters or _compat.groups.count() == 1

    @overloaded("op")
    def allreduce_coalesced(self, tensors: Sequence[Tensor], opts: Options) -> Work:
        return self._start(opts, self._calls.all_reduce(tensors, opts.reduction))

    @overloaded("root", "op")
    def reduce(self, tensors: Any, opts: Options) -> Work:
        return self._start(opts, self._calls.reduce(_only(tensors), opts.reduction, opts.root), outputs=[_only(tensors)])

    @overloaded("root")
    def broadcast(self, tensors: Any, opts: Options) -> Work:
        parts = self._calls.broadcast(_only(tensors), opts.root, alone=not self._sync_for_collective().is_open())
        return self._start(opts, *parts, outputs=[_only(tensors)])

    @overloaded()
    def allgather(self, outputs: Any, tensors: Any, opts: Options) -> Work:
        parts = outputs if isinstance(tensors, Tensor) else _only(outputs)
        return self._start(opts, self._calls.all_gather(parts, _only(tensors)))

    @overloaded()
    def allgather_coalesced(self, by_rank: list[list[Tensor]], tensors: list[Tensor], opts: Options) -> Work:
        if any(len(outputs) != len(tensors) for outputs in by_rank):
            raise ValueError(f"all_gather_coalesced needs {len(tensors)} outputs for each rank")
        return self._start(opts, *map(self._calls.all_gather, zip(*by_rank), tensors))

    @overloaded()
    def all_gather_single(self, output: Tensor, tensor: Tensor, opts: Options) -> Work:
        return self._start(opts, self._calls.all_gather_single(output, tensor))

    @functools.cached_property
    def fsdp_traffic(self) -> Traffic:
        return Traffic(self.sync, self._calls, self.size(), functools.partial(self._start, Options()))

    def _follow_fsdp(self, unit: Any) -> None:
        """FSDP2 needs no adapter to shard across the sites, but its passes are compared all the same."""
        if not _compat.fsdp.is_taken_over(unit) and (root := _compat.fsdp.calling_fsdp_root()):
            self.sync.has_model = True
            ShardedAcrossSites(root, self.sync)

    @overloaded()
    def all_gather_single_coalesced(self, outputs: list[Tensor], tensors: list[Tensor], opts: Options) -> Work:
        return self._start(opts, *(self._calls.all_gather_single(*pair) for pair in zip(outputs, tensors, strict=True)))

    @overloaded("op")
    def reduce_scatter(self, outputs: Any, inputs: Any, opts: Options) -> Work:
        parts = inputs if isinstance(outputs, Tensor) else _only(inputs)
        return self._start(opts, self._calls.reduce_scatter(_only(outputs), parts, opts.reduction))

    @overloaded("op")
    def reduce_scatter_single(self, output: Tensor, tensor: Tensor, opts: Options) -> Work:
        return self._start(opts, self._calls.reduce_scatter_single(output, tensor, opts.reduction))

    @overloaded("op")
    def reduce_scatter_single_coalesced(self, outputs: list[Tensor], tensors: list[Tensor], opts: Options) -> Work:
        pairs = zip(outputs, tensors, strict=True)
        return self._start(opts, *(self._calls.reduce_scatter_single(*pair, opts.reduction) for pair in pairs))

    @overloaded("root")
    def gather(self, outputs: Any, tensors: Any, opts: Options) -> Work:
        parts = [] if opts.root != self.rank() else outputs if isinstance(tensors, Tensor) else _only(outputs)
        return self._start(opts, self._calls.gather(parts, _only(tensors), opts.root))

    @overloaded("root")
    def gather_single(self, output: Tensor, tensor: Tensor, opts: Options) -> Work:
        return self._start(opts, self._calls.gather_single(output, tensor, opts.root))

    @overloaded("root")
    def scatter(self, outputs: Any, inputs: Any, opts: Options) -> Work:
        parts = [] if opts.root != self.rank() else inputs if isinstance(outputs, Tensor) else _only(inputs)
        return self._start(opts, self._calls.scatter(_only(outputs), parts, opts.root))

    @overloaded()
    def alltoall(self, outputs: Sequence[Tensor], inputs: Sequence[Tensor], opts: Options) -> Work:
        return self._start(opts, *self._calls.all_to_all(outputs, inputs), outputs=outputs)

    @overloaded()
    def all_to_all_single(self, output: Tensor, tensor: Tensor, output_sizes: list[int], input_sizes: list[int], opts: Options) -> Work:
        outputs, inputs = self._calls.split(output, output_sizes), self._calls.split(tensor, input_sizes)
        return self._start(opts, *self._calls.all_to_all(outputs, inputs), outputs=[output])

    @overloaded()
    def barrier(self, opts: Options) -> Work:
        return self._start(opts, _collectives.barrier(alone=not self._sync_for_collective().is_open()))

    def start_coalescing(self, device: torch.device) -> None:
        self._coalescing[caller()] = CoalescedWork()

    def _sync_for_collective(self) -> Sync:
        """Coalesced calls begin a step only at their first collective, since only some ranks may take part in messages."""
        sync, coalesced = self._own_sync(), self._coalescing.get(caller())
        if coalesced is not None and coalesced.has_begun_step is None:
            coalesced.has_begun_step = not sync.is_open()
            if coalesced.has_begun_step:
                sync.begin()
        return sync

    def end_coalescing(self, device: torch.device) -> CoalescedWork:
        coalesced = self._coalescing.pop(caller())
        if coalesced.has_begun_step is not None:  # results are written in the order of the calls, so a barrier's is the last
            coalesced.works.append(cast(Work, self._own_sync().commit(async_op=True)) if coalesced.has_begun_step else self.barrier())
        return coalesced

    # Messages.

    @_compat.tensors.on_plain_tensors
    def send(self, tensors: Any, dstRank: int, tag: int = 0) -> MessageWork:  # noqa: N803 (PyTorch's name)
        tensor, peer = _only(tensors), dstRank
        check_tensors([tensor], [])
        self._check_for_nan([tensor])
        self._note_message("send", peer, tag)
        if (self._number, self.layout.cards[peer].address, tag) in self._mailbox.abandoned:
            raise BraidError(f"an earlier send to rank {peer} with tag {tag} has timed out, and may yet arrive in this one's place: use another tag")
        data = raw(flatten([tensor]).to("cpu", copy=True)).numpy()  # a timeout or a signal may end the call before it is sent
        delivery = self._mailbox.send(self._number, self.rank(), peer, self.layout.cards[peer].address, tag, data)
        return self._work_of(delivery, tensor)

    @_compat.tensors.on_plain_tensors
    def recv(self, tensors: Any, srcRank: int | None, tag: int = 0) -> MessageWork:  # noqa: N803
        tensor, peer = _only(tensors), srcRank
        check_tensors([], [tensor])
        self._note_message("recv", peer, tag)
        ready = Ready.now([tensor])

        @torch.inference_mode()
        def take(data: Bytes) -> None:
            if data.size != tensor.nbytes:
                raise BraidError(f"{data.size} bytes were sent to a tensor of {tensor.nbytes}: give both one shape and dtype")
            with _receiving_streams.after(ready):
                tensor.data.copy_(tensor_of(data, tensor.dtype).view(tensor.shape))

        address = "" if peer is None else self.layout.cards[peer].address
        return self._work_of(self._mailbox.receive(self._number, peer, tag, take, address), tensor)

    def _work_of(self, delivery: Delivery, tensor: Tensor) -> MessageWork:
        def who_has_gone() -> str:
            return self.layout.missed([delivery.peer], self.sync.job)

        work = MessageWork(self._mailbox, delivery, tensor, self.timeout.total_seconds(), who_has_gone)
        if caller() in self._coalescing:
            self._coalescing[caller()].works.append(work)
        return work

    def _note_message(self, *kind: object) -> None:
        self.sync.check_call()
        Callbacks.of(caller()).note_message((self._number, *kind))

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
        verdicts = {str(peer): self.send(passed.fill_(not missing), peer, self._barrier_tag) for peer in others}
        for work in [work for peer, work in verdicts.items() if peer not in missing]:  # which may be paused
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


def _new_group(options: Any, nccl_options: Any) -> dist.ProcessGroup:
    store, timeout, world = options.store, options.timeout, dist.group.WORLD
    borrows = isinstance(world, BraidProcessGroup)
    if borrows:
        layout = world.layout.part(options.global_ranks_in_group, world.sync.job)
    else:
        layout = Layout.of_store(store, options.group_rank, options.group_size, _setup_time(timeout))
    if world is None:
        if len(layout.by_site) == 1:
            _ray.check_launch([card.host for card in layout.cards])
        return _new_world(store, layout.with_other_sites(store, _setup_time(timeout)), timeout)
    return _group_of(store, layout, timeout, owns_mailbox=not borrows, nccl_options=nccl_options)


def _save(folder: Path, group: Any, save: _compat.state_dicts.Save) -> Any:
    if isinstance(group or dist.group.WORLD, BraidProcessGroup):
        mark_as_across_sites(save)
    return save_to_each_disk(folder, group, save) if isinstance(dist.group.WORLD, BraidProcessGroup) else save.run()


def _before_load(folder: Path | None, group: Any) -> None:
    if isinstance(group or dist.group.WORLD, BraidProcessGroup):
        refuse_mixed_saves(folder, group)


def _prepare_unit(unit: Any, shards: Any) -> None:
    if isinstance(shards, BraidProcessGroup):
        shards._follow_fsdp(unit)


def _spans_sites(ranks: list[int] | None) -> bool:
    cards = dist.group.WORLD.layout.cards  # type: ignore[union-attr]
    return ranks is None or len({cards[rank].site for rank in ranks if 0 <= rank < len(cards)}) > 1


def _group_of(store: Any, layout: Layout, timeout: timedelta, owns_mailbox: bool = False, nccl_options: Any = None) -> dist.ProcessGroup:
    if len(layout.by_site) > 1:
        return BraidProcessGroup(store, layout, timeout, owns_mailbox)
    if owns_mailbox:
        layout.mailbox.close(0)
    # A subgroup within one site, such as FSDP's, has no use for Braid and is PyTorch's own.
    return native_group(dist.PrefixStore(layout.name, store), layout.rank, len(layout.cards), timeout, nccl_options)


def _new_world(store: Any, layout: Layout, timeout: timedelta) -> BraidProcessGroup:
    """Its rank and size are not the launch's. Trainers that read those from the environment must find the world's there."""
    world = BraidProcessGroup(store, layout, timeout, owns_mailbox=True)
    launch = {name: os.environ[name] for name in ("RANK", "WORLD_SIZE") if name in os.environ}
    os.environ.update({name: str(world.rank() if name == "RANK" else world.size()) for name in launch})
    world.on_shutdown = lambda: os.environ.update(launch)
    if world.launched_apart:
        world.before_shutdown = serve(layout.mailbox)
        _compat.trainers.show_the_world(world.rank(), world.size())
    return world


def site_group() -> dist.ProcessGroup:
    """A new process group of this site's ranks, as for a checkpoint of the site's own. Every rank must call it."""
    world = dist.group.WORLD
    if not isinstance(world, BraidProcessGroup):
        raise BraidError('this needs a "braid" world; any other is the site\'s already')
    return dist.new_subgroups_by_enumeration(list(world.layout.by_site.values()), world.timeout)[0]


def _sync(group: Any) -> Sync:
    group = dist.group.WORLD if group is None else group
    if not isinstance(group, BraidProcessGroup):
        raise BraidError('this needs a "braid" process group that spans sites; with a Sync, call its own method')
    return group._own_sync()


def begin(group: Any = None) -> None:
    """Put all that follows, up to commit(), into one step. See Sync.begin."""
    _sync(group).begin()


def commit(group: Any = None, async_op: bool = False) -> Work | None:
    """Commit the step at every rank, or raise. Call it before the optimizer's update. See Sync.commit."""
    return _sync(group).commit(async_op)


def abort(reason: str, group: Any = None) -> None:
    """In place of commit(): abort the step at every rank, which loses the job."""
    _sync(group).abort(reason)


def iteration(n: Iteration) -> None:
    """Say which iteration this rank begins, at every rank. Ranks that are at different points then commit nothing, and lose the job.

    ``n`` is an integer, a string or a tuple of them, and must not be the last again.
    """
    world = dist.group.WORLD
    if world is None:
        raise BraidError("iteration() needs a world: call init_process_group() first; with a Sync, call its own method")
    _scripts.setdefault(world, Script()).begin_iteration(n)


def settle(group: Any = None) -> int:
    """After any exception, end all that is under way, which loses the job if a step is open. Returns how many steps have committed. See Sync.settle."""
    return _sync(group).settle()


_compat.groups.allow_monitored_barriers()
_compat.groups.around_new_groups(end_forward_steps, _spans_sites)
_compat.state_dicts.around_each_save(_save)
_compat.state_dicts.before_each_load(_before_load)
_compat.trainers.let_name_the_backend()
_compat.fsdp.before_first_passes(_prepare_unit)
_trainers.guard_all()
_alone.watch_new_optimizers()
if os.environ.get("BRAID_AGENT") or os.path.exists(DEFAULT_SOCKET):  # a script may load its checkpoint before it makes any group
    _start.follow_loads()
dist.Backend.register_backend("braid", _new_group, extended_api=True, devices=["cpu", "cuda"])
