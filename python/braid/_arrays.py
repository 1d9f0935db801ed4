"""Arrays as bytes. Whatever speaks DLPack is taken as a NumPy array."""

from __future__ import annotations

from typing import Any, Literal, get_args

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Bytes = NDArray[np.uint8]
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
        return array
    if not hasattr(array, "__dlpack__"):
        raise TypeError(f"Braid needs a NumPy or DLPack array, not {type(array)}: call numpy.asarray()")
    on_cpu = array.__dlpack_device__()[0] == _DLPACK_CPU
    if writable and not on_cpu:
        raise ValueError("out must be in the CPU's memory: leave it out and copy the result, or use braid.torch")
    try:
        return np.from_dlpack(array) if on_cpu else np.from_dlpack(array, device="cpu")
    except (BufferError, RuntimeError, TypeError) as error:
        if not writable and type(array).__module__.startswith("jax"):
            return np.asarray(array)  # JAX gives NumPy a bfloat16, which DLPack cannot
        raise TypeError(
            f"NumPy cannot take this array ({error}): for bfloat16, pass a view as int16 with bf16=True"
        ) from error


def bytes_of(array: Array) -> Bytes:
    """The array's bytes in C order: a view if it is contiguous, or else a copy."""
    if array.dtype.hasobject:
        raise TypeError(f"Braid needs a NumPy array of plain data, not {array.dtype}")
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
