"""The "braid" backend of torch.distributed."""

# PyTorch declares overloads that torch.distributed never calls, and they vary by version.
# mypy: disable-error-code="override, assignment, call-arg, attr-defined"

from __future__ import annotations

import json
import uuid
from datetime import timedelta
from typing import Any, Callable, NoReturn

import torch
import torch.distributed as dist

from ..errors import BraidError
from ..job import join, locate
from ._work import Work
from .sync import REDUCIBLE, Sync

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
        site_group = None
        if (neighbours := len(by_site[job.rank])) > 1:
            site_store = dist.PrefixStore(f"braid/site/{site}", store)
            # A rank waits here while its neighbour waits on Braid: for an operation, then for the outcome,
            # then a short grace. If Gloo gave up first, it would break a healthy site and hide the outcome.
            outlasting = 2 * timeout + timedelta(seconds=10)
            site_group = dist.ProcessGroupGloo(site_store, self._places[rank][1], neighbours, outlasting)
        self.sync = Sync(job, site_group)

    def getBackendName(self) -> str:  # noqa: N802 (PyTorch's name)
        return "braid"

    def shutdown(self) -> None:
        self.sync.job.close()

    def allreduce(self, tensors: Any, opts: Any = None) -> Work:
        tensor = tensors if isinstance(tensors, Tensor) else _only(tensors)
        op = getattr(opts, "reduceOp", dist.ReduceOp.SUM if opts is None else opts)
        average = op == dist.ReduceOp.AVG
        if tensor.dtype in REDUCIBLE and (average or op == dist.ReduceOp.SUM):
            return self.sync.all_reduce(tensor, "avg" if average else "sum")
        folds = [f for known, f in _FOLDS if (dist.ReduceOp.SUM if average else op) == known]
        if not folds or average and not tensor.is_floating_point():
            raise TypeError(f"the braid backend cannot reduce {tensor.dtype} with {op}")
        original = tensor.detach().clone()

        def reduce(parts: list[Tensor]) -> None:
            total = parts[0]
            for part in parts[1:]:
                total = folds[0](total, part)
            tensor.detach().copy_(total / len(parts) if average else total)

        def undo() -> None:
            tensor.detach().copy_(original)

        work = self._gather(tensor, [tensor], reduce)
        work.undo = undo
        return work

    def broadcast(self, tensors: list[Tensor], opts: Any = None) -> Work:
        return self.sync.broadcast(_only(tensors), *self._places[opts.rootRank if opts else 0])

    def allgather(self, output_lists: list[list[Tensor]], tensors: list[Tensor], opts: Any = None) -> Work:
        outputs, tensor = _only(output_lists), _only(tensors)
        if len(outputs) != self.size() or any(out.numel() != tensor.numel() for out in outputs):
            raise ValueError(f"all_gather needs {self.size()} outputs of {tensor.numel()} elements")

        def fill(parts: list[Tensor]) -> None:
            for out, part in zip(outputs, parts):
                out.detach().copy_(part.reshape(out.shape))

        return self._gather(tensor, outputs, fill)

    def _allgather_base(self, output: Tensor, tensor: Tensor, opts: Any = None) -> Work:
        return self.allgather([list(output.view(self.size(), -1))], [tensor])

    def reduce_scatter(self, outputs: list[Tensor], input_lists: list[list[Tensor]], opts: Any = None) -> Work:
        return self._reduce_scatter_base(_only(outputs), torch.stack(_only(input_lists)), opts)

    def _reduce_scatter_base(self, output: Tensor, tensor: Tensor, opts: Any = None) -> Work:
        if tensor.numel() != output.numel() * self.size():
            raise ValueError(f"reduce_scatter needs {self.size()} inputs of {output.numel()} elements")
        return self._reduce_then(tensor, opts, output, lambda total: total.reshape(self.size(), -1)[self.rank()])

    # What later versions of PyTorch call those two.
    all_gather_single = _allgather_base
    reduce_scatter_single = _reduce_scatter_base

    def reduce(self, tensors: list[Tensor], opts: Any) -> Work:
        tensor = _only(tensors)
        original = tensor.detach().clone()
        work = self._reduce_then(tensor, opts, tensor, lambda total: total if opts.rootRank == self.rank() else original)

        def undo() -> None:
            tensor.detach().copy_(original)

        work.undo = undo
        return work

    def barrier(self, opts: Any = None) -> Work:
        return self.sync.barrier()

    def _unsupported(self, *args: Any, **kwargs: Any) -> NoReturn:
        raise NotImplementedError(
            "the braid backend has all_reduce, reduce, broadcast, all_gather, reduce_scatter and barrier; "
            'for other calls, pass group=new_group(backend="gloo")'
        )

    send = recv = recv_anysource = gather = scatter = alltoall = alltoall_base = all_to_all_single = _unsupported
    allreduce_coalesced = allgather_coalesced = _unsupported

    def _gather(self, tensor: Tensor, outputs: list[Tensor], use: Callable[[list[Tensor]], None]) -> Work:
        return self.sync.all_gather(tensor, outputs, lambda all_: use([all_[self._places[r]] for r in range(self.size())]))

    def _reduce_then(self, tensor: Tensor, opts: Any, output: Tensor, pick: Callable[[Tensor], Tensor]) -> Work:
        total = tensor.detach().clone()
        work = self.allreduce([total], opts)
        reduce = work.deliver

        def deliver() -> None:
            reduce()
            output.detach().copy_(pick(total).reshape(output.shape))

        work.outputs, work.deliver = [output], deliver
        return work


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


dist.Backend.register_backend("braid", BraidProcessGroup, devices=["cpu", "cuda"])
