"""FSDP2 inside a site, Braid between sites.

FSDP2 waits for each layer's all-reduce, and then divides, casts and accumulates the result. Here that
all-reduce does nothing, so FSDP2 goes on at once and makes this site's share of the layer's gradient.
The share is taken from it and reduced in the background, and the result is added to ``.grad``. The order
does not matter, as the division and the cast are the same at every site.

FSDP2 has no public hook between one layer's gradient and the next, so each layer's post_backward is wrapped.
"""

from __future__ import annotations

from contextlib import AbstractContextManager, nullcontext
from typing import Any, Sequence

import torch
import torch.distributed as dist

from .._arrays import Reduction
from . import _collectives
from ._calls import reduction_in
from ._site import Channel
from .backend import BraidProcessGroup
from .sync import Sync

Tensor = torch.Tensor


def hsdp(model: torch.nn.Module, sync: Sync | None = None) -> Sync:
    """Reduce a sharded model's gradients across sites during the backward pass, in one step.

    Call it at every rank, after the last fully_shard(). The mesh's first dimension replicates across
    sites, and the others lie within one. Or each site is a world of its own, with a mesh that only
    shards, and ``sync`` joins the sites.

    If the step aborts, backward() raises, and every ``.grad`` is as it was before, or zero.
    Returns the Sync whose steps these are. If the mesh is the whole "braid" world, that is the world's.
    """
    layers = _layers_of(model)
    if not layers:
        raise ValueError("the model is not sharded: call fully_shard() first, or use DDP, which needs no adapter")
    if any(isinstance(layer.post_backward, _PostBackward) for layer in layers):
        raise ValueError("hsdp() has been called on this model already: call it once, after the last fully_shard()")
    replicated = {hasattr(layer.mesh_info, "replicate_process_group") for layer in layers}
    if replicated != {sync is None}:
        raise ValueError("shard every layer over a mesh of (sites, ranks at a site); or else over one site, and pass a Sync")
    meshes = [_mesh_of(layer) for layer in layers]
    if sync is None:
        ranks = sorted(meshes[0].flatten().tolist())
        group = _group_of(ranks)
        sync, teams = group.sync, [_count_teams(mesh, ranks, group) for mesh in meshes]
    else:
        teams = [sync.count_teams(mesh.numel()) for mesh in meshes]
    for layer, count in zip(layers, teams):
        layer.post_backward = _PostBackward(layer, sync, count)
        if _scatters_on_gloo(layer):
            layer._reduce_scatter_comm = _ReduceScatter(layer._reduce_scatter_comm)
    return sync


def _layers_of(model: torch.nn.Module) -> list[Any]:
    """FSDP2's groups of parameters. Several modules may share one."""
    from torch.distributed.fsdp import FSDPModule  # it takes a second to import

    layers = {}
    for module in model.modules():
        if isinstance(module, FSDPModule):
            state = module._get_fsdp_state()
            groups = state._fsdp_param_groups if hasattr(state, "_fsdp_param_groups") else [state._fsdp_param_group]
            layers.update({id(group): group for group in groups if group is not None})
    return list(layers.values())


def _mesh_of(layer: Any) -> Tensor:
    """The ranks that hold a layer, those of tensor parallelism included."""
    return max((param.sharded_param.device_mesh.mesh for param in layer.fsdp_params), key=Tensor.numel)


def _group_of(ranks: list[int]) -> BraidProcessGroup:
    """One group for all the mesh's ranks, so that all shards commit or none does."""
    world = dist.group.WORLD
    if isinstance(world, BraidProcessGroup) and len(ranks) == world.size():
        return world
    store = dist.PrefixStore(f"braid/hsdp/{ranks}", dist.distributed_c10d._get_default_store())
    return BraidProcessGroup.connect(store, ranks.index(dist.get_rank()), len(ranks), dist.default_pg_timeout)


def _count_teams(mesh: Tensor, ranks: list[int], group: BraidProcessGroup) -> int:
    """How many ranks make one replica. Those that hold the same part of the model must be a team: see Channel."""
    if sorted(mesh.flatten().tolist()) != ranks:
        raise ValueError("the model's layers are on different sets of ranks: call hsdp() on each part by itself")
    replicas = [[ranks.index(rank) for rank in replica] for replica in mesh.reshape(len(mesh), -1).tolist()]
    teams, layout = len(replicas[0]), group.layout
    for replica in replicas:
        in_one_site = len({layout.cards[rank].site for rank in replica}) == 1
        if not in_one_site or [layout.site_rank(rank) % teams for rank in replica] != list(range(teams)):
            raise ValueError(
                f"each row of the mesh must be consecutive ranks of one site, but the rows are {replicas} and the sites "
                f"{layout.by_site}: number the ranks site by site, and shard over a number that divides every site's"
            )
    return teams


def _scatters_on_gloo(layer: Any) -> bool:
    """Whether the layer is on the CPU, and its reduce-scatter is the one that PyTorch chose."""
    from torch.distributed.fsdp._fully_shard._fsdp_collectives import DefaultReduceScatter

    group = getattr(layer.mesh_info, "shard_process_group", None)
    on_gloo = layer.device.type == "cpu" and group is not None and not isinstance(group, BraidProcessGroup)
    return on_gloo and type(layer._reduce_scatter_comm) is DefaultReduceScatter


class _ReduceScatter:
    """FSDP2's reduce-scatter inside a site. Gloo's own is an all-reduce of a copy, and so moves twice the bytes."""

    def __init__(self, default: Any) -> None:
        self.allocate = default.allocate

    def __call__(self, output_tensor: Tensor, input_tensor: Tensor, group: Any, op: Any) -> None:
        # A new one each time: after a signal on this thread, Gloo may still be writing to the last one's memory.
        channel = Channel(group, nccl=False, shards=group.size())
        (share,) = channel.reduce_scatter(input_tensor, reduction_in(op))
        output_tensor.copy_(share)


class _NoAllReduce(dist.ProcessGroup):
    """Stands in for the group of replicas, and only notes what FSDP2 asks of it."""

    def __init__(self, group: Any) -> None:
        super().__init__(group.rank(), group.size())
        self.asked: tuple[Reduction, torch.dtype] | None = None

    def allreduce(self, tensors: list[Tensor], opts: Any) -> None:
        self.asked = reduction_in(opts), tensors[0].dtype


class _PostBackward:
    """Takes the place of one layer's post_backward."""

    def __init__(self, layer: Any, sync: Sync, teams: int) -> None:
        self._layer, self._sync, self._teams = layer, sync, teams
        self._original = layer.post_backward
        replicas = getattr(layer.mesh_info, "replicate_process_group", None)
        self._stand_in = _NoAllReduce(replicas) if replicas is not None else None

    def __call__(self, *unused: Any) -> None:
        params = [param.sharded_param for param in self._layer.fsdp_params]
        if any(param._post_accumulate_grad_hooks for param in params):
            raise ValueError("a gradient has not committed when its hook runs: step the optimizer after backward()")
        earlier = [param.grad for param in params]
        try:
            for param in params:
                param.grad = None
            self._reduce_in_site()
            shares = [(param, param.grad) for param in params if param.grad is not None]
        finally:
            for param, grad in zip(params, earlier):
                param.grad = grad
        if shares:
            with torch.no_grad(), self._after_fsdp():
                self._reduce_across_sites(*zip(*shares))

    def _reduce_in_site(self) -> None:
        if self._stand_in is None:
            self._original()
            return
        mesh_info = self._layer.mesh_info  # which layers may share
        replicas, mesh_info.replicate_process_group = mesh_info.replicate_process_group, self._stand_in
        try:
            self._original()
        finally:
            mesh_info.replicate_process_group = replicas

    def _after_fsdp(self) -> AbstractContextManager[Any]:
        """A stream on which the shares are ready. On the caller's, the next layer would wait for them."""
        layer = self._layer
        for param in layer.fsdp_params:
            if param.grad_offload_event is not None:
                param.grad_offload_event.synchronize()
        if layer.device.type != "cuda":
            return nullcontext()
        stream = layer.comm_ctx.all_reduce_stream
        stream.wait_event(layer._post_reduce_event)
        return torch.cuda.stream(stream)

    def _reduce_across_sites(self, params: Sequence[Any], shares: Sequence[Any]) -> None:
        for param, share in zip(params, shares):
            if param.grad is None:
                param.grad = torch.zeros_like(share)
        grads = [param.grad._local_tensor for param in params]
        op, dtype = self._stand_in.asked if self._stand_in else ("avg", self._layer._reduce_dtype)
        reduced = _collectives.all_reduce([share._local_tensor for share in shares], op, dtype)
        added = reduced.then(
            "added", grads, lambda *totals: [grad + total.to(grad).view(grad.shape) for grad, total in zip(grads, totals)]
        )
        signature = f"gradients {op} {dtype} {[param.numel() for param in params]}"
        self._sync.finish_with_backward(self._sync.start(added.in_teams(self._teams, signature)))
