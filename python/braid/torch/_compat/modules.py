"""What a torch.nn.Module keeps in its attributes."""

from __future__ import annotations

from typing import Any

import torch

_PYTORCHS = vars(torch.nn.Module()).keys() - {"_buffers", "_non_persistent_buffers_set"}
# The first pass in which Transformers records outputs adds hooks, and marks the model.
# They do nothing unless a pass asks, so both may stay.
_RECORDERS, RECORDERS_MARK = "transformers.utils.output_capturing", "_output_capturing_hooks_installed"
_NOT_OWN = {*vars(torch.nn.Module()), RECORDERS_MARK} - {"training"}


def is_wrapper(module: torch.nn.Module) -> bool:
    """Whether it is DDP or a compiled module, whose attributes are PyTorch's."""
    return isinstance(module, torch.nn.parallel.DistributedDataParallel) or "dynamo_ctx" in vars(module)


def own_attributes(module: torch.nn.Module) -> list[tuple[str, Any]]:
    """Its mode, and those that its class or the script has given it. FSDP2's have random names."""
    return [item for item in vars(module).items() if item[0] not in _NOT_OWN and not item[0].startswith("__")]


def own_state(module: torch.nn.Module) -> list[Any]:
    """The containers of its buffers, and the attributes that its class or the script has given it."""
    return [value for name, value in vars(module).items() if name not in _PYTORCHS]


def scripted_state(module: Any) -> dict[str, Any]:
    """The buffers and attributes that TorchScript keeps for it, in C++."""
    if not isinstance(module, torch.jit.ScriptModule):
        return {}
    kind = getattr(module, "_concrete_type", None)
    names = [name for name, (_, is_parameter) in (kind.get_attributes() if kind else {}).items() if not is_parameter]
    return {name: getattr(module, name) for name in names} | dict(module.named_buffers(recurse=False))


def outline(module: torch.nn.Module) -> object:
    """It compares equal for as long as the module has the same children, as many hooks, and parameters of the same names."""
    hooks = module._forward_pre_hooks, module._forward_hooks, module._backward_pre_hooks, module._backward_hooks
    counts = [sum(getattr(hook, "__module__", "") != _RECORDERS for hook in kind.values()) for kind in hooks]
    return dict(module._modules), counts, {name for name, value in module._parameters.items() if value is not None}


def own_parameters(module: torch.nn.Module) -> list[Any]:
    """A module may override named_parameters(). Some may be None."""
    return list(module._parameters.values())
