"""DDP needs no line of Braid's, so Braid finds the models that are wrapped on its groups, and watches them."""

from __future__ import annotations

import functools
import weakref
from contextlib import nullcontext
from typing import Any, Callable

import torch
from torch.nn.parallel import DistributedDataParallel
from torch.utils.weak import WeakIdKeyDictionary

from ...errors import BraidError
from .. import _compat
from .._steps._work import Work
from .._steps.sync import Sync
from . import _guard, _start
from ._forecast import Forecast
from ._guard import Named, Watch, digest
from ._passes import Passes
from ._written import Written, renormed_in

Tensor = torch.Tensor

_HOOKS_THAT_LET_RANKS_DIFFER = {"post_localSGD_hook", "noop_hook"}
_AFTER_A_JOIN = (
    "join() leaves ranks that took fewer steps with other states of their optimizers and schedulers: "
    "give all ranks the same after it, or set BRAID_GUARD=0"
)
_starts: weakref.WeakKeyDictionary[DistributedDataParallel, _start.Start] = weakref.WeakKeyDictionary()
_wrappings: weakref.WeakKeyDictionary[DistributedDataParallel, _Wrapping] = weakref.WeakKeyDictionary()
_models: weakref.WeakKeyDictionary[DistributedDataParallel, _Model] = weakref.WeakKeyDictionary()


class _Wrapping:
    """What is the same at every rank as a model is wrapped. Each may later freeze other layers. A copy of a model has no number."""

    def __init__(self, ddp: DistributedDataParallel, number: int | None = None) -> None:
        self.name = f"model {number}"
        self.trained = {name for name, parameter in ddp.module.named_parameters() if parameter.requires_grad}


def _sync_of(ddp: DistributedDataParallel) -> Sync | None:
    return getattr(ddp.process_group, "sync", None)


@functools.cache
def watch_new_models() -> None:
    torch.nn.modules.module.register_module_module_registration_hook(_adopt)
    _start.follow_loads()
    _compat.ddp.after_each_wrapping(_finish_wrapping)
    _compat.ddp.around_each_forward(_prepare_forward, _finish_forward)
    _compat.ddp.around_buffer_broadcasts(_broadcast_buffers)
    _compat.ddp.before_each_reduction(_expect_gradients)
    _compat.ddp.before_builtin_hooks(_check_builtin_hook)
    _compat.ddp.around_joins(_note_join)
    _compat.ddp.bracket_joined_passes(_sync_of)


@_compat.dynamo.untraced
def _adopt(parent: torch.nn.Module, name: str, child: Any) -> None:
    _start.registrations += 1
    if isinstance(parent, DistributedDataParallel) and name == "module" and _sync_of(parent):
        parent.process_group.reserve_for_this_thread()
        parent.register_forward_pre_hook(_enter_forward)
        parent.register_forward_hook(_leave_forward, always_call=True)
        if _guard.is_on() and isinstance(child, torch.nn.Module):
            _starts[parent] = _start.Start(child, parent.process_group.rank())


def _finish_wrapping(ddp: DistributedDataParallel, has_broadcast: bool) -> None:
    """Rows that max_norm has scaled are not compared, as they differ between the sites' checkpoints of one iteration."""
    if (start := _starts.pop(ddp, None)) and has_broadcast:
        renormed, named = renormed_in(ddp.module), ddp.module.named_parameters()
        start.compare(ddp.process_group, [(n, p) for n, p in named if id(p) not in renormed and n not in ddp.parameters_to_ignore])
    if sync := _sync_of(ddp):
        _wrappings[ddp] = _Wrapping(ddp, next(sync.model_numbers))


def _check_builtin_hook(ddp: DistributedDataParallel, kind: Any) -> None:
    """That one takes only a future whose value was made in C++."""
    if _sync_of(ddp) and kind == torch.distributed.BuiltinCommHookType.FP16_COMPRESS:
        raise BraidError("DDP's built-in FP16 hook cannot run between sites: use register_comm_hook(model.process_group, default_hooks.fp16_compress_hook)")


def _model_of(ddp: Any) -> _Model | None:
    if isinstance(ddp, DistributedDataParallel) and _sync_of(ddp) and ddp not in _models:
        _models[ddp] = _Model(ddp)
    return _models.get(ddp) if isinstance(ddp, DistributedDataParallel) else None


def weights_to_compare(ddp: Any) -> Named:
    """Those that its backward passes compare, if it is a DDP model on one of Braid's groups."""
    model = _model_of(ddp)
    return model._compared() if model and model._watch.compares else []


def _note_join(joinables: list[Any], entered: bool) -> None:
    for model in filter(None, map(_model_of, joinables)):
        model.note_join(entered)
    for joinable in joinables:
        if sync := getattr(joinable.join_process_group, "sync", None):
            sync.position.note_join(entered)


@_compat.dynamo.untraced_hook
def _enter_forward(ddp: DistributedDataParallel, inputs: Any) -> None:
    sync = _sync_of(ddp)
    # DDP acts at once on the broadcast that reorders its buckets, so that must have committed.
    if sync and torch.is_grad_enabled() and not _compat.ddp.is_joining(ddp) and not _compat.ddp.may_reorder_buckets(ddp):
        sync.enter_forward(id(ddp))


@_compat.dynamo.untraced_hook
def _leave_forward(ddp: DistributedDataParallel, inputs: Any, output: Any) -> None:
    if sync := _sync_of(ddp):
        sync.enter_forward(None)


@_compat.dynamo.untraced_hook
def _prepare_forward(ddp: DistributedDataParallel) -> None:
    if model := _model_of(ddp):
        model.prepare_forward(ddp)


@_compat.dynamo.untraced_hook
def _finish_forward(ddp: DistributedDataParallel) -> None:
    if model := _model_of(ddp):
        model.finish_forward()


@_compat.dynamo.untraced_hook
def _broadcast_buffers(ddp: DistributedDataParallel, broadcast: Callable[[], None]) -> None:
    """A rank that validates alone makes this call there, and the others in their next training pass. So it can share no step with that."""
    if sync := _sync_of(ddp):
        sync.take_apart(broadcast)
    else:
        broadcast()


@_compat.dynamo.untraced_hook
def _expect_gradients(reducer: Any) -> None:
    for ddp, model in list(_models.items()):
        if ddp.reducer is reducer:
            model.expect_gradients()


class _Model:
    """What Braid keeps of a DDP model, from its first forward pass on. It must not keep the model alive."""

    def __init__(self, ddp: DistributedDataParallel) -> None:
        sync = _sync_of(ddp)
        self._module, self._ignored = ddp.module, ddp.parameters_to_ignore
        self._wrapping = _wrappings.get(ddp) or _Wrapping(ddp)
        self._watch = Watch(sync, 1, _weakly(self._compared))
        self._in_iteration = False  # a forward pass with gradients has begun, and none has been reduced since
        self._passes = Passes(sync, 1, _weakly(self._reduced), self._wrapping.name)
        self._is_in_step = True  # every rank makes the same reduced passes
        self._expects_gradients = False  # as DDP's reducer does
        self._unhooked = [parameter for _, parameter in self._parameters()]
        self._listed, self._registrations = self._unhooked, _start.registrations
        self._count_of_active_ranks: list[Work] = []
        self._in_join = False
        self._is_guarded, self._written = _guard.is_on(), Written(ddp.module)
        self._is_thorough = False  # this forward pass's writes are looked for in the values
        self._first_digests = WeakIdKeyDictionary()
        for name, parameter in self._parameters() if self._watch.compares else []:
            if name not in self._wrapping.trained or id(parameter) in self._written.embeddings:
                self._first_digests[parameter] = digest(parameter)
        self._forecast = Forecast(sync.job, ddp.module.parameters())
        sync.models.add(self)

    def note_join(self, entered: bool) -> None:
        """Inside one, a rank that has run out of inputs answers only DDP's own calls. At its end all have one rank's weights."""
        self._in_join = entered
        if not entered:
            self._first_digests.clear()
            self._watch.restart(_AFTER_A_JOIN)
            self._passes.restart()

    def expect_gradients(self) -> None:
        self._expects_gradients = True

    def finish_forward(self) -> None:
        if self._is_guarded:
            with self._watch.guard.timed() if self._is_thorough else nullcontext():
                self._written.after_forward()

    def _look_for_writes(self, ddp: DistributedDataParallel) -> None:
        first_or_last = torch.is_grad_enabled() and (ddp.require_backward_grad_sync or not self._in_iteration)
        if not self._in_iteration or self._registrations != _start.registrations:  # a walk takes as long as a small model's pass
            self._listed, self._registrations = [parameter for _, parameter in self._parameters()], _start.registrations
        frozen = [parameter for parameter in self._listed if not parameter.requires_grad]
        self._is_thorough = bool(frozen and first_or_last and self._is_in_step and self._watch.guard.is_due_next())
        with self._watch.guard.timed() if self._is_thorough else nullcontext():
            self._written.before_forward(frozen, self._is_thorough)

    def prepare_forward(self, ddp: DistributedDataParallel) -> None:
        hooks = {getattr(hook, "__name__", "") for hook in _compat.ddp.comm_hooks(ddp)}
        self._is_in_step = not (self._in_join or hooks & _HOOKS_THAT_LET_RANKS_DIFFER)
        self._watch.compares = self._is_guarded and self._is_in_step
        if self._is_guarded:
            self._look_for_writes(ddp)
        self._forecast.before_forward()
        if _compat.ddp.is_counting_active_ranks(ddp):
            self._count_of_active_ranks.clear()
            ddp.process_group.keep_next_all_reduce(self._count_of_active_ranks)
        if not torch.is_grad_enabled():
            return
        ddp.process_group.reserve_for_this_thread()
        ddp.process_group.has_unused_parameters |= ddp.find_unused_parameters
        self._in_iteration = True
        self._expects_gradients |= ddp.require_backward_grad_sync
        for parameter in self._unhooked:
            if parameter.requires_grad:
                parameter.register_hook(_weakly(self._before_gradient))
                parameter.register_post_accumulate_grad_hook(_weakly(self._note_gradient))
        self._unhooked = [parameter for parameter in self._unhooked if not parameter.requires_grad]

    def is_in_pass(self) -> bool:
        return _compat.autograd.may_reach(self._module.parameters())

    def is_cut_short(self) -> bool:
        return False  # DDP says so itself

    def _before_gradient(self, gradient: Tensor) -> None:
        if self._expects_gradients:
            self._forecast.before_reducing()
        self._passes.look()

    def _note_gradient(self, parameter: Tensor) -> None:
        """The model's own backward pass books its comparison. A forward pass may have none, and may be one rank's alone."""
        if self._expects_gradients:
            self._expects_gradients = self._in_iteration = False
            self._watch.expect_gradients()
            if self._is_in_step:
                self._passes.expect_gradients(self._watch)

    def _parameters(self) -> list[tuple[str, Tensor]]:
        """Not the buffers, which each rank's forward pass changes in its own way."""
        return [(name, parameter) for name, parameter in self._module.named_parameters() if name not in self._ignored]

    def _reduced(self) -> list[Tensor]:
        return [p for name, p in self._parameters() if name in self._wrapping.trained and id(p) not in self._written.embeddings]

    def _compared(self) -> Named:
        """Those that may come to differ must still have been the same before the first forward pass."""
        named = self._parameters()
        first = [(name, self._first_digests[parameter]) for name, parameter in named if parameter in self._first_digests]
        return [*first, *((name, self._written.to_compare(parameter)) for name, parameter in named)]


def _weakly(method: Any) -> Callable[..., Any]:
    """The method, which does nothing once its object has gone."""
    reference, function = weakref.ref(method.__self__), method.__func__  # WeakMethod is slow, for a hook on every parameter
    return lambda *args: None if (owner := reference()) is None else function(owner, *args)
