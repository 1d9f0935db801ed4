"""FSDP2 inside a site, Braid between sites.

FSDP2 waits for each unit's all-reduce, and then divides, casts and accumulates the result. Here that
all-reduce does nothing, so FSDP2 goes on at once and makes this site's share of the unit's gradient.
The share is taken from it and reduced in the background, and the result is added to ``.grad`` (_steps/_sums.py). The order
does not matter, as the division and the cast are the same at every site.
"""

from __future__ import annotations

import functools
import math
import weakref
from dataclasses import replace
from typing import Any, Callable, Sequence

import torch
import torch.distributed as dist

from ..._arrays import Reduction
from .. import _compat
from .._compat.fsdp import Unit
from .._data import _collectives
from .._data._collectives import Collective
from .._data._options import Options
from .._data._site import Channel
from .._steps._pipeline import Attempt
from .._steps.sync import Sync
from ._guard import Watch
from ._passes import Passes
from ._sharded import Sharded

Tensor = torch.Tensor


def reduce_across_sites(units: Sequence[Unit], sync: Sync, teams: Sequence[int]) -> None:
    """For a mesh that spans the sites. ``teams`` says how many ranks make one replica of each unit."""
    watch = Watch(sync, math.lcm(*teams), lambda: [named for unit in units for named in zip(unit.names, unit.parameters)])
    sharded = Sharded(units, sync, math.lcm(*teams))
    sent, model = _tell(watch, sharded.passes), next(sync.model_numbers)
    for number, (unit, count) in enumerate(zip(units, teams)):
        _Reducer(unit, sync, count, sharded, f"model {model} unit {number}", sent)


def _tell(watch: Watch, passes: Passes) -> Callable[[Unit, Attempt], None]:
    """What to call when a unit's gradient has set off."""
    outside: set[Unit] = set()  # those of this iteration that set off outside a backward pass

    def sent(unit: Unit, attempt: Attempt) -> None:
        if _compat.autograd.in_backward():
            watch.expect_gradients()
            passes.expect_gradients(watch)
            return
        if unit in outside or not outside:
            outside.clear()
            watch.compare_after(attempt)
        outside.add(unit)

    return sent


def teams_of(unit: Unit) -> int:
    """How many ranks of a site that is a world of its own make one replica of it."""
    replicas = [dist.get_rank()] if unit.replicas is None else dist.get_process_group_ranks(unit.replicas)
    teams = dist.get_world_size() // len(replicas)
    if replicas != list(range(dist.get_rank() % teams, dist.get_world_size(), teams)):
        raise ValueError(f"the mesh's first dimension must be the one that replicates, but its ranks here are {replicas}")
    return teams


class Unadapted:
    """Compares the weights of the units whose gradients FSDP2 itself all-reduces on a group, as it does without hsdp()."""

    def __init__(self, sync: Sync) -> None:
        self._sync = sync
        self._watches: weakref.WeakKeyDictionary[Any, Watch] = weakref.WeakKeyDictionary()

    def note_sum(self, unit: Any, attempt: Attempt) -> None:
        if unit not in self._watches:
            self._watches[unit] = Watch(self._sync, 1, functools.partial(_compat.fsdp.named_shards, weakref.proxy(unit)))
        watch = self._watches[unit]
        watch.guard.peers = len(self._watches)
        if _compat.autograd.in_backward():
            watch.expect_gradients()
        else:
            watch.compare_after(attempt)


class _ReduceScatter:
    """FSDP2's reduce-scatter inside a site. Gloo's own is an all-reduce of a copy, and so moves twice the bytes."""

    def __init__(self, default: Any) -> None:
        self.allocate = default.allocate

    def __call__(self, output_tensor: Tensor, input_tensor: Tensor, group: Any, op: Any) -> None:
        # A new one each time: after a signal on this thread, Gloo may still be writing to the last one's memory.
        channel = Channel(group, shards=group.size())
        (share,) = channel.reduce_scatter(input_tensor, Options(op).reduction)
        output_tensor.copy_(share)


class _NoAllReduce(dist.ProcessGroup):
    """Stands in for the group of replicas, and only notes what FSDP2 asks of it."""

    def __init__(self, group: Any) -> None:
        super().__init__(group.rank(), group.size())
        self.asked: tuple[Reduction, torch.dtype] | None = None

    def allreduce(self, tensors: list[Tensor], opts: Any) -> None:
        self.asked = Options(opts.reduceOp).reduction, tensors[0].dtype


def take_over(unit: Unit, post_backward: Callable[[], None]) -> None:
    unit.take_over(post_backward)
    if unit.device.type == "cpu" and unit.shards is not None and not isinstance(unit.shards, _compat.groups.ProcessGroup):
        unit.replace_default("reduce_scatter", _ReduceScatter)


def take_shares(unit: Unit, replicas: Any, reduce: Callable[[Sequence[Any], Sequence[Any]], None]) -> None:
    """End the unit's backward pass, and give ``reduce`` the parameters for which that has made gradients, and those."""
    params = unit.parameters
    if unit.has_gradient_hooks:
        raise ValueError("a gradient has not committed when its hook runs: step the optimizer after backward()")
    if unit.has_all_reduce_hook:
        raise ValueError("set_all_reduce_hook() would see one site's gradient, and not the sum: change .grad after backward()")
    earlier = [param.grad for param in params]
    try:
        for param in params:
            param.grad = None
        unit.post_backward(replicas)
        shares = [(param, param.grad) for param in params if param.grad is not None]
    finally:
        for param, grad in zip(params, earlier):
            param.grad = grad
    if shares:
        with torch.no_grad(), unit.after_post_backward():
            reduce(*zip(*shares))


def sum_of(unit: Unit, name: str, teams: int, params: Sequence[Any], shares: Sequence[Any], op: Reduction, dtype: Any) -> Collective:
    """The unit's ``name`` is the same at every rank, and no other unit's."""
    reduced, ids = _collectives.all_reduce([share.to_local() for share in shares], op, dtype), set(map(id, params))
    subject = f"{name} {[id(param) in ids for param in unit.parameters]}"
    return replace(reduced, subject=subject).in_teams(teams, f"gradients {op} {dtype} {[param.numel() for param in params]}")


class _Reducer:
    """Takes over the end of one unit's backward pass."""

    def __init__(self, unit: Unit, sync: Sync, teams: int, sharded: Sharded, name: str, sent: Callable[[Unit, Attempt], None]) -> None:
        self._name, self._stand_in = name, _NoAllReduce(unit.replicas)
        self._unit, self._sync, self._teams, self._sharded, self._sent = unit, sync, teams, sharded, sent
        take_over(unit, self._post_backward)

    def _post_backward(self) -> None:
        self._sharded.enter_backward(self._unit)
        take_shares(self._unit, self._stand_in, self._reduce_across_sites)
        self._sharded.leave_backward(self._unit)

    def _reduce_across_sites(self, params: Sequence[Any], shares: Sequence[Any]) -> None:
        reduced = sum_of(self._unit, self._name, self._teams, params, shares, *self._stand_in.asked)
        work = self._sync.start(replace(reduced, spoils=True), in_order=True)
        self._sent(self._unit, work.operation.attempt)
        self._sync.add_to_gradients(work, params, shares)
