"""Whether a parameter's values are in a file that this process has opened, whatever has parsed it."""

from __future__ import annotations

import os
import re
import stat
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any

import numpy as np
import torch

from .. import _compat

Tensor = torch.Tensor

RULE = os.environ.get("BRAID_OPENED", "any")  # of the experiment: "any", "two" parameters in a file, or "named" in it
_MOST_BYTES = 64 << 20
_NUMBER = re.compile(rb"-?\d+\.?\d*(?:[eE][-+]?\d+)?")
_paths: dict[str, None] = {}
_began = time.time()


def follow() -> None:
    sys.addaudithook(_note)


@_compat.dynamo.untraced
def _note(event: str, args: tuple[Any, ...]) -> None:
    if event == "open" and isinstance(args[0], (str, os.PathLike)) and not args[2] & os.O_WRONLY:
        with suppress(OSError):
            if not (path := os.path.abspath(args[0])).endswith((".py", ".pyc")) and not path.startswith(("/proc/", "/sys/")):
                _paths[path] = None


def _readings(data: bytes) -> Iterator[np.ndarray[Any, Any]]:
    """As text; as arrays of any alignment; and as the lists of pickle and MessagePack, with a tag before each number."""
    if b"\0" not in data[:4096]:
        with suppress(ValueError):
            yield np.array(_NUMBER.findall(data), np.float64)
    for kind, stride in ("<f4", 4), ("<f8", 8), (">f8", 9):
        for offset in range(stride if len(data) > 2 * stride else 0):
            yield np.ndarray((len(data) - offset) // stride, kind, data, offset, stride)


def _holds(numbers: np.ndarray[Any, Any], values: np.ndarray[Any, Any]) -> bool:
    """Anywhere, in one run."""
    starts = np.flatnonzero(numbers[: max(len(numbers) - len(values) + 1, 0)] == values[0])
    return any(np.array_equal(numbers[start : start + len(values)], values) for start in starts[:1000])


def found(parameters: Sequence[tuple[str, Tensor]]) -> Iterator[Tensor]:
    wanted = [(name, each) for name, each in parameters if each.dtype == torch.float32 and len(each.unique()) > 3]
    forms = {name: [each.detach().cpu().numpy().ravel(order) for order in "CF"] for name, each in wanted}
    for path in list(_paths):
        with suppress(OSError), np.errstate(all="ignore"):
            status = os.stat(path)
            if not stat.S_ISREG(status.st_mode) or status.st_size > _MOST_BYTES or (RULE == "named" and status.st_mtime > _began):
                continue
            with open(path, "rb") as file:
                data = file.read()
            names = set()
            for numbers in (reading.astype(np.float32) for reading in _readings(data)):
                names |= {name for name in forms if any(_holds(numbers, form) for form in forms[name])}
            if len(names) > (RULE == "two"):
                yield from (each for name, each in wanted if name in names and (RULE != "named" or name.encode() in data))
