"""What a torch.nn.Module keeps in its attributes."""

from __future__ import annotations

from typing import Any

import torch

# The first pass in which Transformers records outputs marks the model.
_NOT_OWN = {*vars(torch.nn.Module()), "_output_capturing_hooks_installed"} - {"training"}
_WATCHERS = "braid.", "transformers.", "torch.distributed.", "torch._dynamo."  # whose hooks change no result


def is_wrapper(module: torch.nn.Module) -> bool:
    """Whether it is DDP or a compiled module, whose attributes are PyTorch's."""
    return isinstance(module, torch.nn.parallel.DistributedDataParallel) or "dynamo_ctx" in vars(module)


def own_attributes(module: torch.nn.Module) -> list[tuple[str, Any]]:
    """Its mode, and the attributes and forward hooks that its class or the script has given it. FSDP2's have random names."""
    own = [item for item in vars(module).items() if item[0] not in _NOT_OWN and not item[0].startswith("__")]
    if module._forward_pre_hooks or module._forward_hooks:
        hooks = (*module._forward_pre_hooks.values(), *module._forward_hooks.values())
        own_hooks = [hook for hook in hooks if not str(getattr(hook, "__module__", "")).startswith(_WATCHERS)]
        own.append(("forward_hooks", own_hooks or None))
    return own


def own_parameters(module: torch.nn.Module) -> list[Any]:
    """A module may override named_parameters(). Some may be None."""
    return list(module._parameters.values())
