"""All-reduces of JAX's arrays that no one process holds, and of those inside jit.

Each is first spread so that every element is on one device, however it was sharded. Were each process to reduce its own
copy of a replicated array, the copies would be added in different orders, and part in their last bits.
"""

from __future__ import annotations

import functools
import math
import threading
from collections.abc import Callable
from typing import Any

import jax
import numpy as np
from jax.experimental import io_callback
from jax.sharding import NamedSharding, PartitionSpec, auto_axes, use_abstract_mesh

from ._arrays import Array, Tree, flatten
from .errors import InDoubtError

Leaves = dict[str, Any]  # by path
Rows = dict[str, dict[int, Array]]  # of each array that has been spread, those that this process has
Reduce = Callable[[Leaves, str], Leaves]  # in a step with that label


def all_reduce(tree: Tree, reduce: Reduce, timeout: Callable[[], float]) -> Tree | None:
    """None if all its arrays are the process's own."""
    leaves, rebuild = flatten(tree, convert=lambda leaf, writable: leaf)
    if any(isinstance(leaf, jax.core.Tracer) for leaf in leaves.values()):
        return rebuild(_in_jit({path: jax.numpy.asarray(leaf) for path, leaf in leaves.items()}, reduce, timeout))
    wide: Leaves = {path: leaf for path, leaf in leaves.items() if isinstance(leaf, jax.Array) and not leaf.is_fully_addressable}
    if not wide:
        return None
    jax.effects_barrier()  # a jitted function that has returned may have yet to take its steps
    spread = {path: _spreader(leaf.sharding.mesh)(leaf) for path, leaf in wide.items()}
    rows = {path: {own.index[0].start: np.asarray(own.data) for own in each.addressable_shards} for path, each in spread.items()}
    shardings, (sent, unpack) = {path: each.sharding for path, each in spread.items()}, _packed(rows, wide)
    del spread, rows

    def finish(totals: Leaves) -> Tree:
        for path, own in unpack(totals).items():
            like, shape = wide[path], (shardings[path].num_devices, next(iter(own.values())).size)
            places = shardings[path].addressable_devices_indices_map(shape).items()
            parts = [jax.device_put(own[index[0].start], device) for device, index in places]
            total = jax.make_array_from_single_device_arrays(shape, shardings[path], parts)
            totals[path] = _joiner(like.sharding, like.shape)(total) if like.size else like  # XLA would not shard an empty one
        return rebuild(totals)

    try:
        return finish(reduce(leaves | sent, ""))
    except InDoubtError as doubt:
        totals = doubt._value
        doubt._value = lambda: finish(totals())  # type: ignore[method-assign]
        raise


def _packed(rows: Rows, likes: Leaves) -> tuple[Leaves, Callable[[Leaves], Rows]]:
    """One array for each path, and what takes the results apart. By its key, the step aborts if peers have other elements."""
    numbers = {path: sorted(own) for path, own in rows.items()}
    keys = {path: f"rows {own} of {likes[path].shape}" for path, own in numbers.items()}
    sent = {path: {keys[path]: np.stack([rows[path][number] for number in own])} for path, own in numbers.items()}
    return sent, lambda totals: {path: dict(zip(own, totals[path][keys[path]], strict=True)) for path, own in numbers.items()}


def _by_rows(mesh: Any) -> PartitionSpec:
    return PartitionSpec(mesh.axis_names)


def _reshaped(array: Any, mesh: Any, shape: tuple[int, ...], spec: PartitionSpec) -> Any:
    """Its elements, padded or cut to fit. XLA moves them, whether the mesh's axes are automatic or explicit."""

    def reshape(array: Any) -> Any:
        size = math.prod(shape)
        return jax.numpy.pad(array.ravel()[:size], (0, max(size - array.size, 0))).reshape(shape)

    with use_abstract_mesh(mesh):
        return auto_axes(reshape, out_sharding=spec)(array) if mesh.explicit_axes else reshape(array)


def _spread(array: Any, mesh: Any) -> Any:
    """A row for each device."""
    explicit = PartitionSpec(mesh.explicit_axes or None)
    return _reshaped(array, mesh, (mesh.size, max(-(-array.size // mesh.size), 1)), explicit)


@functools.cache
def _spreader(mesh: Any) -> Callable[[Any], Any]:
    return jax.jit(lambda array: _spread(array, mesh.abstract_mesh), out_shardings=NamedSharding(mesh, _by_rows(mesh)))


@functools.cache
def _joiner(sharding: Any, shape: tuple[int, ...]) -> Callable[[Any], Any]:
    explicit = jax.typeof(jax.ShapeDtypeStruct(shape, np.int8, sharding=sharding)).sharding
    return jax.jit(lambda rows: _reshaped(rows, explicit.mesh, shape, explicit.spec), out_shardings=sharding)


def _in_jit(leaves: Leaves, reduce: Reduce, timeout: Callable[[], float]) -> Leaves:
    """Each of a process's devices calls back with its rows, and the last to come takes the step."""
    likes = {path: jax.typeof(leaf) for path, leaf in leaves.items()}
    mesh = max((jax.sharding.get_abstract_mesh(), *(like.sharding.mesh for like in likes.values())), key=lambda mesh: mesh.size)
    if mesh.manual_axes or (jax.process_count() > 1 and mesh.size != jax.device_count()):
        raise TypeError("inside jit, this needs a mesh of all the site's devices, and no shard_map: reduce the function's result")
    if mesh.empty:
        return io_callback(lambda own: reduce(own, "jit"), leaves, leaves, ordered=True)
    given: dict[int, Leaves] = {}
    outcome: list[Any] = [None]

    def take_step() -> None:
        try:
            sent, unpack = _packed({path: {number: own[path] for number, own in given.items()} for path in likes}, likes)
            outcome[0] = unpack(reduce(sent, "jit"))
        except Exception as error:  # which would break the barrier for good
            outcome[0] = error
        given.clear()

    devices = threading.Barrier(mesh.size // jax.process_count(), take_step)

    def call_back(number: Any, own: Leaves) -> Leaves:
        given[int(number)] = own
        devices.wait(timeout())
        if isinstance(outcome[0], Exception):
            raise outcome[0]
        return {path: rows.pop(int(number)) for path, rows in outcome[0].items()}

    def at_device(own: Leaves) -> Leaves:
        return io_callback(call_back, own, jax.lax.axis_index(mesh.axis_names), own, ordered=True)

    rows = {path: _spread(leaf, mesh) for path, leaf in leaves.items()}
    rows = jax.shard_map(at_device, mesh=mesh, in_specs=_by_rows(mesh), out_specs=_by_rows(mesh), check_vma=False)(rows)
    return {path: _reshaped(rows[path], mesh, like.shape, like.sharding.spec) for path, like in likes.items()}
