"""Which releases of PyTorch this package works with."""

from __future__ import annotations

import functools
import warnings

import torch

TESTED = (2, 11), (2, 15)  # the oldest and the newest


@functools.cache
def check_version() -> None:
    oldest, newest = (".".join(map(str, version)) for version in TESTED)
    version = tuple(map(int, torch.__version__.split(".")[:2]))
    if version < TESTED[0]:
        raise RuntimeError(f"Braid needs PyTorch {oldest} or later, not {torch.__version__}")
    if version > TESTED[1]:
        warnings.warn(
            f"Braid is tested with PyTorch {oldest} to {newest}, not {torch.__version__}, and relies on private parts "
            "of DDP and FSDP2 that may have changed: upgrade Braid, or compare a short run's losses with Gloo's",
            stacklevel=2,
        )
