"""The "braid" backend of torch.distributed."""

# PyTorch declares overloads that torch.distributed never calls, and they vary by version.
# mypy: disable-error-code="override, assignment, call-arg, attr-defined"

from __future__ import annotations

import functools
import json
import uuid
from datetime import timedelta
from typing import Any, Callable, NoReturn, Sequence

import torch
import torch.distributed as dist

from ..errors import BraidError
from ..job import join, locate
from . import _collectives
from ._collectives import REDUCIBLE, Collective
from ._mean import mean
from ._site import Site
from ._work import Work
from .sync import Sync

Tensor = torch.Tensor

# What Braid cannot add on the way is gathered, and folded in rank order.
_FOLDS: list[tuple[Any, Callable[[Tensor, Tensor], Tensor]]] = [
    (dist.ReduceOp.SUM, torch.add),
    (dist.ReduceOp.PRODUCT, torch.mul),
    (dist.ReduceOp.MIN, torch.minimum),
    (dist.ReduceOp.MAX, torch.maximum),
    (dist.ReduceOp.BAND, torch.bitwise_and),
    (dist.ReduceOp.BOR, torch.bitwise_or),
    (dist.ReduceOp.BXOR, torch.bitwise_xor),
]


def _only(items: list[Any]) -> Any:
    if len(items) != 1:
        raise ValueError(f"the braid backend takes one tensor for each rank, not {len(items)}")
    return items[0]


def _fold(op: Any, dtype: torch.dtype) -> Callable[[Tensor], Tensor]:
    """The function that reduces the ranks' tensors, stacked."""
    if op == dist.ReduceOp.AVG and dtype.is_floating_point:
        return mean
    bitwise = any(op == known for known in (dist.ReduceOp.BAND, dist.ReduceOp.BOR, dist.ReduceOp.BXOR))
    for known, combine in _FOLDS:
        if op == known and not (bitwise and dtype.is_floating_point):
            return functools.partial(functools.reduce, combine)
    raise TypeError(f"the braid backend cannot reduce {dtype} with {op}")


def _check_parts(call: str, parts: Sequence[Tensor], count: int, like: Tensor) -> None:
    if len(parts) != count or any(part.numel() != like.numel() or part.dtype != like.dtype for part in parts):
        raise ValueError(f"{call} needs {count} tensors, each with {like.numel()} elements of {like.dtype}")


def _check_whole(call: str, whole: Tensor, count: int, like: Tensor) -> None:
    if whole.numel() != count * like.numel() or whole.dtype != like.dtype:
        raise ValueError(f"{call} needs a tensor with {count} x {like.numel()} elements of {like.dtype}")


class BraidProcessGroup(dist.ProcessGroup):
    """A process group that spans sites. init_process_group("braid") makes one.

    Ranks tell each other where they are through the store. Those of one site
    share a Gloo group, and Braid carries only what must leave the site.
    """

    def __init__(self, store: Any, rank: int, size: int, timeout: timedelta) -> None:
        super().__init__(rank, size)
        site, host = locate()
        store.set(f"braid/{rank}", json.dumps([site, host, uuid.uuid4().hex]))
        cards = [json.loads(store.get(f"braid/{r}")) for r in range(size)]
        layout: dict[str, dict[int, list[int]]] = {}
        for r, (their_site, their_host, _) in enumerate(cards):
            layout.setdefault(their_site, {}).setdefault(their_host, []).append(r)
        if len({(len(hosts), len(ranks)) for hosts in layout.values() for ranks in hosts.values()}) > 1:
            raise BraidError(f"every site needs as many hosts, and every host as many ranks, as the others: {layout}")

        job = join(
            f"torch-{cards[0][2]}",
            local_rank=layout[site][host].index(rank),
            local_size=len(layout[site][host]),
            hosts={name: list(hosts) for name, hosts in layout.items()},
            timeout=timeout.total_seconds(),
        )
        by_site = [[r for h in sorted(layout[name]) for r in layout[name][h]] for name in job.sites]
        self._places = {r: (s, i) for s, ranks in enumerate(by_site) for i, r in enumerate(ranks)}
        neighbours = len(by_site[job.rank])

        def new_group(name: str, outlasting: timedelta) -> Any:
            if neighbours == 1:
                return None
            site_store = dist.PrefixStore(f"braid/site/{site}/{name}", store)
            return dist.ProcessGroupGloo(site_store, self._places[rank][1], neighbours, outlasting)

        self.sync = Sync(job, Site(new_group, job.timeout))

    def getBackendName(self) -> str:  # noqa: N802 (PyTorch's name)
        return "braid"

    def shutdown(self) -> None:
        self.sync.close()

    def allreduce(self, tensors: Any, opts: Any = None) -> Work:
        tensor = tensors if isinstance(tensors, Tensor) else _only(tensors)
        return self.sync.start(self._reduced([tensor], opts))

    def reduce(self, tensors: list[Tensor], opts: Any) -> Work:
        outputs = [_only(tensors)] if opts.rootRank == self.rank() else []
        reduced = self._reduced([_only(tensors)], opts)
        return self.sync.start(reduced.then(f"to {opts.rootRank}", outputs, lambda total: [total] * len(outputs)))

    def broadcast(self, tensors: list[Tensor], opts: Any = None) -> Work:
        return self.sync.broadcast(_only(tensors), *self._places[opts.rootRank if opts else 0])

    def allgather(self, output_lists: list[list[Tensor]], tensors: list[Tensor], opts: Any = None) -> Work:
        outputs, tensor = list(_only(output_lists)), _only(tensors)
        _check_parts("all_gather", outputs, self.size(), tensor)
        return self.sync.start(self._gathered([tensor]).then("to a list", outputs, list))

    def _allgather_base(self, output: Tensor, tensor: Tensor, opts: Any = None) -> Work:
        _check_whole("all_gather", output, self.size(), tensor)
        return self.sync.start(self._gathered([tensor]).then("to a tensor", [output], lambda parts: [parts]))

    def reduce_scatter(self, outputs: list[Tensor], input_lists: list[list[Tensor]], opts: Any = None) -> Work:
        output, inputs = _only(outputs), list(_only(input_lists))
        _check_parts("reduce_scatter", inputs, self.size(), output)
        return self.sync.start(self._scattered(output, inputs, opts))

    def _reduce_scatter_base(self, output: Tensor, tensor: Tensor, opts: Any = None) -> Work:
        _check_whole("reduce_scatter", tensor, self.size(), output)
        return self.sync.start(self._scattered(output, [tensor], opts))

    # What later versions of PyTorch call those two.
    all_gather_single = _allgather_base
    reduce_scatter_single = _reduce_scatter_base

    def barrier(self, opts: Any = None) -> Work:
        return self.sync.barrier()

    def _unsupported(self, *args: Any, **kwargs: Any) -> NoReturn:
        raise NotImplementedError(
            "the braid backend has all_reduce, reduce, broadcast, all_gather, reduce_scatter and barrier; "
            'for other calls, pass group=new_group(backend="gloo")'
        )

    send = recv = recv_anysource = gather = scatter = alltoall = alltoall_base = all_to_all_single = _unsupported
    allreduce_coalesced = allgather_coalesced = _unsupported

    def _gathered(self, inputs: list[Tensor]) -> Collective:
        """Yields the ranks' inputs, a row for each rank."""
        sites, ranks = zip(*(self._places[r] for r in range(self.size())))
        gathered = _collectives.all_gather(inputs, len(self.sync.job.sites))
        return gathered.then("by rank", [], lambda all_: [torch.stack([all_[r, s] for s, r in zip(sites, ranks)])])

    def _reduced(self, inputs: list[Tensor], opts: Any) -> Collective:
        op = getattr(opts, "reduceOp", dist.ReduceOp.SUM if opts is None else opts)
        dtype, average = inputs[0].dtype, op == dist.ReduceOp.AVG
        if dtype in REDUCIBLE and (average or op == dist.ReduceOp.SUM):
            return _collectives.all_reduce(inputs, "avg" if average else "sum")
        fold = _fold(op, dtype)
        return self._gathered(inputs).then(str(getattr(op, "op", op)), inputs, lambda parts: [fold(parts)])

    def _scattered(self, output: Tensor, inputs: list[Tensor], opts: Any) -> Collective:
        mine = slice(self.rank() * output.numel(), (self.rank() + 1) * output.numel())
        return self._reduced(inputs, opts).then("scattered", [output], lambda total: [total[mine]])


def _sync(group: Any) -> Sync:
    group = dist.group.WORLD if group is None else group
    if not isinstance(group, BraidProcessGroup):
        raise BraidError('this needs a process group of the "braid" backend; with ddp_hook, call the Sync\'s own method')
    return group.sync


def begin(group: Any = None) -> None:
    """Put all that follows, up to commit(), into one step. See Sync.begin."""
    _sync(group).begin()


def commit(group: Any = None) -> None:
    """Commit the step at every rank, or raise. Call it before the optimizer's update."""
    _sync(group).commit()


def abort(reason: str, group: Any = None) -> None:
    """In place of commit(): abort the step at every rank."""
    _sync(group).abort(reason)


def resolve(timeout: float | None = None, group: Any = None) -> bool:
    """After InDoubtError, wait for the true outcome: True for committed, False for aborted."""
    return _sync(group).resolve(timeout)


def settle(group: Any = None) -> int:
    """After any exception, end all that is under way. Returns how many steps have committed. See Sync.settle."""
    return _sync(group).settle()


dist.Backend.register_backend("braid", BraidProcessGroup, devices=["cpu", "cuda"])
