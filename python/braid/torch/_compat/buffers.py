"""A model's buffers, without a call of state_dict(), whose hooks FSDP2 cannot run amid a pass."""

from __future__ import annotations

from typing import Any

import torch


def slots(model: torch.nn.Module, persistent: bool) -> dict[str, tuple[Any, str]]:
    """By full name, the module and the attribute of each buffer of that kind, even if it is None."""
    return {
        f"{prefix}.{name}" if prefix else name: (module, name)
        for prefix, module in model.named_modules()
        for name, _ in module._buffers.items()
        if (name not in getattr(module, "_non_persistent_buffers_set", ())) == persistent
    }
