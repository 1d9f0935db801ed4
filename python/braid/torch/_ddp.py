"""DDP needs no line of Braid's, so Braid finds the models that are wrapped on its groups, and watches them."""

from __future__ import annotations

import functools
import weakref
from typing import Any

import torch
from torch.nn.parallel import DistributedDataParallel

from . import _compat
from ._guard import Watch, require_cleared
from .sync import Sync

_HOOKS_THAT_LET_RANKS_DIFFER = {"post_localSGD_hook", "noop_hook"}
_watches: weakref.WeakKeyDictionary[DistributedDataParallel, Watch] = weakref.WeakKeyDictionary()
_failures: weakref.WeakKeyDictionary[DistributedDataParallel, int] = weakref.WeakKeyDictionary()  # as of its last forward pass


def _sync_of(ddp: DistributedDataParallel) -> Sync | None:
    return getattr(ddp.process_group, "sync", None)


@functools.cache
def watch_new_models() -> None:
    torch.nn.modules.module.register_module_module_registration_hook(_adopt)


def _adopt(parent: torch.nn.Module, name: str, child: Any) -> None:
    if isinstance(parent, DistributedDataParallel) and name == "module" and _sync_of(parent):
        parent.register_forward_pre_hook(_before_forward)
        parent.register_forward_hook(_after_forward, always_call=True)
        _compat.bracket_joined_passes(_sync_of)


def _reduced_parameters(module: torch.nn.Module, ignored: set[str]) -> list[tuple[str, torch.Tensor]]:
    """Not the buffers, which each rank's forward pass changes in its own way."""
    return [(name, parameter) for name, parameter in module.named_parameters() if name not in ignored]


@_compat.untraced_hook
def _before_forward(ddp: DistributedDataParallel, inputs: Any) -> None:
    sync = _sync_of(ddp)
    if sync is None:
        return
    if _failures.setdefault(ddp, sync.failures) != sync.failures:
        # Under no_sync(), ranks that heard of a failure at different points would disagree on whether to broadcast buffers.
        ddp.require_forward_param_sync = True
        _failures[ddp] = sync.failures
    if not torch.is_grad_enabled():
        return
    parameters = functools.partial(_reduced_parameters, ddp.module, ddp.parameters_to_ignore)
    if ddp not in _watches:
        _watches[ddp] = Watch(sync, 1, parameters)
    watch = _watches[ddp]
    if watch.attempt is not None and watch.attempt.error is not None:
        watch.attempt = None
        _refuse_old_gradients([parameter for _, parameter in parameters() if parameter.requires_grad])
    hooks = {getattr(hook, "__name__", "") for hook in _compat.comm_hooks(ddp)}
    if _compat.is_joining(ddp) or hooks & _HOOKS_THAT_LET_RANKS_DIFFER:
        watch.compares = False
    if ddp.require_backward_grad_sync:
        watch.expect_gradients()
    # DDP acts at once on the broadcast that reorders its buckets, so that must have committed.
    sync.enter_forward(not _compat.is_joining(ddp) and not _compat.may_reorder_buckets(ddp))


@_compat.untraced_hook
def _after_forward(ddp: DistributedDataParallel, inputs: Any, output: Any) -> None:
    sync = _sync_of(ddp)
    if sync is not None:
        sync.enter_forward(False)


def _refuse_old_gradients(parameters: list[torch.Tensor]) -> None:
    """Look just before the first new gradient is added, since many loops call zero_grad() after the forward pass."""

    def look(gradient: torch.Tensor) -> None:
        require_cleared(parameters)
        for handle in handles:
            handle.remove()

    handles = [parameter.register_hook(look) for parameter in parameters]
