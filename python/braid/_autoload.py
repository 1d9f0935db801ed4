"""PyTorch's entry point for out-of-tree backends."""

import importlib


def register() -> None:
    """Register the "braid" backend. Safe while braid.torch is itself importing torch."""
    if importlib.import_module("torch.distributed").is_available():
        importlib.import_module("braid.torch")
