"""Finds the group, and the teams of ranks, that reduce a sharded model's gradients."""

from __future__ import annotations

import torch
import torch.distributed as dist

from . import _compat
from ._compat.fsdp import Unit
from ._layout import Layout
from ._models.fsdp import reduce_across_sites
from ._steps.sync import Sync
from .backend import BraidProcessGroup


def hsdp(model: torch.nn.Module) -> Sync:
    """Reduce a sharded model's gradients across sites during the backward pass, in one step.

    Call it at every rank, after the last fully_shard(). The mesh's first dimension replicates across
    sites, and the others lie within one.

    Returns the Sync whose steps these are. If the mesh is the whole "braid" world, that is the world's.
    """
    units = Unit.all_of(model)
    if not units:
        raise ValueError("the model is not sharded: call fully_shard() first, or use DDP, which needs no adapter")
    if any(unit.is_taken_over for unit in units):
        raise ValueError("hsdp() has been called on this model already: call it once, after the last fully_shard()")
    if any(unit.replicas is None for unit in units):
        raise ValueError("shard every layer over a mesh of (sites, ranks at a site)")
    # A unit without tensor parallelism has only a slice of the mesh, and its neighbours the other slices.
    meshes = (parameter.device_mesh.mesh for unit in units for parameter in unit.parameters)
    ranks = sorted(max(meshes, key=torch.numel).flatten().tolist())
    group = _group_of(ranks)
    teams = [_count_teams(unit, ranks, group.layout) for unit in units]
    group.reserve_for_this_thread()
    group.sync.has_model = True
    reduce_across_sites(units, group.sync, teams)
    return group.sync


def _group_of(ranks: list[int]) -> BraidProcessGroup:
    """One group for all the mesh's ranks, so that all shards commit or none does."""
    world = dist.group.WORLD
    if isinstance(world, BraidProcessGroup) and len(ranks) == world.size():
        return world
    store = dist.PrefixStore(f"braid/hsdp/{ranks}", _compat.groups.default_store())
    if isinstance(world, BraidProcessGroup):
        return BraidProcessGroup(store, world.layout.part(ranks, world.sync.job), world.timeout)
    return BraidProcessGroup.connect(store, ranks.index(dist.get_rank()), len(ranks), dist.default_pg_timeout)


def _count_teams(unit: Unit, ranks: list[int], layout: Layout) -> int:
    """How many ranks make one replica. Those that hold the same part of the unit must be a team: see Channel."""
    replicas = dist.get_process_group_ranks(unit.replicas)
    teams = max(len(ranks) // len(replicas), 1)
    team = [rank for r, rank in enumerate(ranks) if layout.site_rank(r) % teams == layout.site_rank(layout.rank) % teams]
    if team != sorted(replicas) or any(len(neighbours) % teams for neighbours in layout.by_site.values()):
        raise ValueError(
            f"each row of the mesh must be consecutive ranks of one site, but a column is {replicas} and the sites "
            f"are {layout.by_site}: number the ranks site by site, and shard over a number that divides every site's"
        )
    return teams
