"""Keeps other trainers from ending with different weights at the sites, or training each site alone, in silence.

DDP and FSDP2 compare weights in their backward passes. That misses trainers that reduce gradients by themselves, what a trainer
does after its last pass, and sites that have the same weights but have resumed at different steps.
"""

from __future__ import annotations

import functools
import weakref
from collections.abc import Callable
from typing import Any

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from ._alone import refuse_to_train_alone
from ._compat import trainers
from ._compat.groups import ProcessGroup, wrap
from ._models import _ddp, _guard
from ._models._guard import Guard, Named, digest
from ._models._start import Start
from ._models._written import renormed_in

_guards: weakref.WeakKeyDictionary[torch.nn.Module, dict[Any, Guard]] = weakref.WeakKeyDictionary()  # by model and group
_first_digests: weakref.WeakKeyDictionary[torch.nn.Module, dict[str, int]] = weakref.WeakKeyDictionary()


def guard_all() -> None:
    trainers.WhenImported("transformers.trainer", _guard_transformers)
    trainers.WhenImported("accelerate.accelerator", _guard_accelerate)
    trainers.WhenImported("deepspeed.runtime.engine", _guard_deepspeed)
    trainers.WhenImported("megatron.core.distributed.distributed_data_parallel", _guard_megatron)
    for package in "lightning.pytorch", "pytorch_lightning":
        trainers.WhenImported(f"{package}.strategies", _guard_lightning)
        trainers.WhenImported(f"{package}.loops", _guard_lightnings_end)
        trainers.WhenImported(f"{package}.callbacks", _guard_lightnings_averages)
    for package in "lightning.fabric", "lightning_fabric":
        trainers.WhenImported(f"{package}.fabric", _guard_fabric)


def _first(check: Callable[[Any], None]) -> Callable[..., Any]:
    """For wrap(): give a method's object to the check, and then call the method."""

    def around(theirs: Callable[..., Any], own: Any, /, *args: Any, **kwargs: Any) -> Any:
        if not torch.compiler.is_compiling():
            check(own)
        return theirs(own, *args, **kwargs)

    return around


def _is_guarded(group: Any) -> bool:
    return isinstance(group, ProcessGroup) and _guard.is_on()


def _compare(group: Any, state: Callable[[], Named]) -> None:
    if _is_guarded(group):
        Guard(group.sync, 1).compare(state)


def _compare_if_due(model: torch.nn.Module, group: Any, state: Callable[[], Named]) -> None:
    """In the first two steps, and then as often as the time allows."""
    if _is_guarded(group):
        _guards.setdefault(model, {}).setdefault(group, Guard(group.sync, 1)).compare(state)


def _compare_ddp(model: torch.nn.Module) -> None:
    for module in model.modules():
        if isinstance(module, DistributedDataParallel):
            _compare(module.process_group, functools.partial(_ddp.weights_to_compare, module))


def _note_first_weights(model: torch.nn.Module) -> None:
    """A forward pass may write to frozen parameters and to some embeddings, so those are compared as they first were."""
    if _is_guarded(dist.group.WORLD) and model not in _first_digests:
        renormed, named = renormed_in(model), _plain_parameters(model)
        _first_digests[model] = {name: digest(each) for name, each in named if not each.requires_grad or id(each) in renormed}


def _plain_parameters(model: torch.nn.Module) -> list[tuple[str, Any]]:
    """Not those that DeepSpeed has sharded."""
    named = [(name, each) for name, each in model.named_parameters() if type(each) is torch.nn.Parameter]
    return [(name, each) for name, each in named if not (hasattr(each, "ds_id") or hasattr(each, "ds_optim_param"))]


def _replicated(model: torch.nn.Module, experts: bool = False) -> list[tuple[str, Any]]:
    """DeepSpeed and Megatron-Core both mark an expert's parameters with allreduce=False."""
    first, named = _first_digests.get(model, {}), _plain_parameters(model)
    return [(name, first.get(name, each)) for name, each in named if getattr(each, "allreduce", True) != experts]


def _guard_accelerate(module: Any) -> None:
    wrap(module.Accelerator, "backward", _first(lambda accelerator: refuse_to_train_alone()))


def _guard_fabric(module: Any) -> None:
    wrap(module.Fabric, "backward", _first(lambda fabric: refuse_to_train_alone()))


def _guard_transformers(module: Any) -> None:
    class Checks(module.TrainerCallback):
        def __init__(self, trainer: Any) -> None:
            self._trainer = trainer

        def on_train_begin(self, args: Any, state: Any, control: Any, **unused: Any) -> None:
            _compare(dist.group.WORLD, lambda: [("the Trainer's global_step", state.global_step)])

        def on_epoch_end(self, args: Any, state: Any, control: Any, **unused: Any) -> None:
            if args.load_best_model_at_end:  # which would hide a difference
                _compare_ddp(self._trainer.model_wrapped)

        def on_train_end(self, args: Any, state: Any, control: Any, **unused: Any) -> None:
            trainer, has_loaded = self._trainer, args.load_best_model_at_end and state.best_model_checkpoint is not None
            has_shards = any(hasattr(each, "to_local") for each in trainer.model.parameters())
            if has_shards or trainer.is_fsdp_enabled or trainer.is_deepspeed_enabled:
                _compare(dist.group.WORLD, lambda: [("whether the best checkpoint was found", has_loaded)])
            elif args.load_best_model_at_end:
                _spread_best_model(trainer.model, has_loaded)
            if trainer.is_deepspeed_enabled:
                _compare_engine(trainer.model_wrapped)
            _compare_ddp(trainer.model_wrapped)

    def train(theirs: Callable[..., Any], trainer: Any, /, *args: Any, **kwargs: Any) -> Any:
        if not isinstance(dist.group.WORLD, ProcessGroup):
            return theirs(trainer, *args, **kwargs)
        callbacks = trainer.callback_handler.callbacks
        callbacks.insert(0, checks := Checks(trainer))  # first, so that the script's own see the best model
        try:
            return theirs(trainer, *args, **kwargs)
        finally:
            callbacks.remove(checks)

    wrap(module.Trainer, "train", train)


def _spread_best_model(model: torch.nn.Module, has_loaded: bool) -> None:
    """Only rank 0 saves, so only the ranks that share its disk can load. Tensors that all ranks have alike do not travel."""
    tensors = [value for value in model.state_dict().values() if isinstance(value, torch.Tensor)]
    own = torch.tensor([has_loaded, *map(digest, tensors)], device="cpu")
    dist.broadcast(first := own.clone(), 0)
    dist.all_reduce(differs := own != first, dist.ReduceOp.MAX)
    for tensor, is_needed in zip(tensors, differs[1:].tolist(), strict=True):
        if first[0] and is_needed:
            dist.broadcast(tensor, 0)


def _guard_lightning(strategies: Any) -> None:
    def begin(strategy: Any) -> None:
        if getattr(strategy, "process_group_backend", None) == "braid":
            trainers.refuse_another_world()
        refuse_to_train_alone()
        _compare(dist.group.WORLD, lambda: [("the trainer's global_step", strategy.lightning_module.global_step)])

    wrap(strategies.Strategy, "on_train_start", _first(begin))


def _guard_lightnings_end(loops: Any) -> None:
    """Before the script's on_train_end, in which one rank may load or cast the model to export it."""
    trainers.around_lightnings_end(loops, _first(lambda loop: _compare_ddp(loop.trainer.strategy.model)))


def _guard_lightnings_averages(callbacks: Any) -> None:
    """These copy an average over the model, after that comparison."""

    def end(theirs: Callable[..., None], callback: Any, /, trainer: Any, *args: Any, **kwargs: Any) -> None:
        theirs(callback, trainer, *args, **kwargs)
        _compare_ddp(trainer.strategy.model)

    for name in "StochasticWeightAveraging", "WeightAveraging":
        if hasattr(callbacks, name):
            wrap(getattr(callbacks, name), "on_train_end", end)


def _state_of_engine(engine: Any) -> Named:
    """In stage 3 no two ranks hold the same weights, and only the count shows an older checkpoint."""
    return [("DeepSpeed's global_steps", engine.global_steps), *_replicated(engine)]


def _compare_engine(engine: Any) -> None:
    _compare(engine.seq_data_parallel_group, lambda: _state_of_engine(engine))


def _guard_deepspeed(module: Any) -> None:
    def broadcast(theirs: Callable[[Any], None], engine: Any) -> None:
        """Like DDP's, it would hide an older checkpoint."""
        group, model = engine.seq_data_parallel_group, engine.module
        if _is_guarded(group):
            renormed = renormed_in(model)
            Start(model, group.rank()).compare(group, [pair for pair in _replicated(model) if id(pair[1]) not in renormed])
        theirs(engine)

    def before_update(engine: Any) -> None:
        refuse_to_train_alone()
        _compare_if_due(engine, engine.seq_data_parallel_group, lambda: _state_of_engine(engine))

    trainers.around_deepspeeds_broadcast(module.DeepSpeedEngine, broadcast)
    trainers.around_deepspeeds_updates(module.DeepSpeedEngine, _first(before_update))
    wrap(module.DeepSpeedEngine, "forward", _first(_note_first_weights))
    wrap(module.DeepSpeedEngine, "save_checkpoint", _first(_compare_engine))


def _guard_megatron(module: Any) -> None:
    def finish(theirs: Callable[..., None], model: Any, /, *args: Any, **kwargs: Any) -> None:
        """That is before the update, in which the distributed optimizer would make one model of the sites' different ones."""
        theirs(model, *args, **kwargs)
        refuse_to_train_alone()
        _compare_if_due(model, model.dp_cp_group, lambda: _replicated(model))
        if model.expert_parallel_buffers:
            _compare_if_due(model, model.expt_dp_group, lambda: _replicated(model, experts=True))

    wrap(module.DistributedDataParallel, "forward", _first(_note_first_weights))
    wrap(module.DistributedDataParallel, "finish_grad_sync", finish)
