"""Arrays as bytes, and containers as their arrays. Whatever speaks DLPack is taken as a NumPy array."""

from __future__ import annotations

import copy
import operator
import sys
from typing import Any, Callable, Literal, get_args

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Bytes = NDArray[np.uint8]
Tree = Any  # an array, or dicts, lists, tuples and JAX's pytrees of them, to any depth
Reduction = Literal["sum", "avg", "product", "min", "max", "and", "or", "xor"]

_WIRE_DTYPES = {
    "float32": "f32",
    "bfloat16": "bf16",
    "float16": "f16",
    "float64": "f64",
    "uint8": "u8",
    "int8": "i8",
    "int16": "i16",
    "int32": "i32",
    "int64": "i64",
}
_DLPACK_CPU = 1


def as_array(array: Any, writable: bool = False) -> Array:
    """A NumPy view of the array. Unless it is to be written to, a copy will do, as from a GPU."""
    if isinstance(array, np.ndarray):
        if array.dtype.hasobject:
            raise TypeError(f"Braid needs a NumPy array of plain data, not {array.dtype}")
        return array
    if isinstance(array, (int, float, np.generic, getattr(sys.modules.get("jax"), "Array", int))):
        if writable:
            raise ValueError(f"out must be writable, and {type(array)} is not: leave it out, and use the result")
        return as_array(np.asarray(array))  # DLPack would take neither JAX's bfloat16, nor an array on several devices
    if not hasattr(array, "__dlpack__"):
        raise TypeError(f"Braid needs NumPy or DLPack arrays, or containers of them, not {type(array)}: call numpy.asarray()")
    on_cpu = array.__dlpack_device__()[0] == _DLPACK_CPU
    if writable and not on_cpu:
        raise ValueError("out must be in the CPU's memory: leave it out and copy the result, or use braid.torch")
    try:
        return np.from_dlpack(array) if on_cpu else np.from_dlpack(array, device="cpu")
    except (BufferError, RuntimeError, TypeError) as error:
        raise TypeError(
            f"NumPy cannot take this array ({error}): for bfloat16, pass a view as int16 with bf16=True"
        ) from error


def _open(tree: Tree) -> tuple[list[tuple[str, Tree]], Callable[[list[Tree]], Tree]] | None:
    """A container's items with their keys, and what makes one like it of other items. None for a leaf."""
    kind = type(tree)
    if tree is None:
        return [], lambda items: None
    if isinstance(tree, dict):
        keys, empty = list(tree), copy.copy(tree)
        empty.clear()
        return [(f"[{key!r}]", tree[key]) for key in keys], lambda items: _filled(copy.copy(empty), keys, items)
    if isinstance(tree, (list, tuple)):
        return [(f"[{i}]", item) for i, item in enumerate(tree)], getattr(kind, "_make", kind)
    pytrees = None if isinstance(tree, np.ndarray) else sys.modules.get("jax.tree_util")
    if pytrees is None or pytrees.all_leaves([tree]):
        return None
    leaves, structure = pytrees.tree_flatten_with_path(tree)
    return [(pytrees.keystr(path), leaf) for path, leaf in leaves], structure.unflatten


def _filled(empty: dict[Any, Tree], keys: list[Any], items: list[Tree]) -> Tree:
    empty.update(dict(zip(keys, items)))
    return empty


def flatten(
    tree: Tree, writable: bool = False, convert: Callable[[Any, bool], Array] = as_array
) -> tuple[dict[str, Array], Callable[[dict[str, Array]], Tree]]:
    """Its arrays by path, and what puts others in their places. They are sorted, since sites may fill their dicts in any order."""
    leaves: dict[str, Array] = {}

    def walk(node: Tree, path: str) -> Callable[[dict[str, Array]], Tree]:
        if opened := _open(node):
            parts, make = [walk(item, path + key) for key, item in opened[0]], opened[1]
            return lambda others: make([part(others) for part in parts])
        if path in leaves:
            raise ValueError(f"two keys print as {path}, so other sites could not tell them apart: use strings or numbers")
        leaves[path] = convert(node, writable)
        return operator.itemgetter(path)

    rebuild = walk(tree, "")
    return {path: leaves.pop(path) for path in sorted(leaves)}, rebuild  # walk() refers to itself, and must keep no array alive


def bytes_of(array: Array) -> Bytes:
    """The array's bytes in C order: a view if it is contiguous, or else a copy."""
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8)


def shaped_like(data: Bytes, array: Array) -> Array:
    """A view of the bytes, with the array's type and shape."""
    return data.view(array.dtype).reshape(array.shape)


def reduction(dtype: str, op: Reduction) -> dict[str, Any]:
    """The fields of a request to reduce elements of the type that NumPy and PyTorch give this name."""
    if op not in get_args(Reduction):
        raise ValueError(f"op must be one of {', '.join(get_args(Reduction))}, not {op!r}")
    if dtype not in _WIRE_DTYPES:
        raise TypeError(f"Braid reduces {', '.join(_WIRE_DTYPES)}, not {dtype}: convert it to one of those")
    if "float" in dtype and op in ("and", "or", "xor"):
        raise TypeError(f"{op!r} is for integers, not {dtype}: use min or max")
    if "float" not in dtype and op == "avg":
        raise TypeError(f"an average needs floats, not {dtype}: take the sum and divide it")
    return {"dtype": _WIRE_DTYPES[dtype], "op": op}


def reduction_of(array: Array, op: Reduction, bf16: bool) -> dict[str, Any]:
    if bf16 and array.itemsize != 2:
        raise TypeError(f"bf16=True needs 16-bit elements, not {array.dtype}")
    if not array.dtype.isnative:
        raise TypeError(f"Braid reduces little-endian numbers, not {array.dtype}: convert with astype()")
    return reduction("bfloat16" if bf16 else array.dtype.name, op)
