"""Libraries that would take one site's launch for the whole world. Each repair acts only where the world is Braid's."""

from __future__ import annotations

import functools
import sys
from collections.abc import Callable
from datetime import timedelta
from importlib.machinery import ModuleSpec
from typing import Any

import torch.distributed as dist

from .groups import ProcessGroup, is_launched_apart, wrap

_last_world: dict[str, int] = {}  # a script may ask its trainer for its rank once the world has been destroyed


class WhenImported:
    """Repairs a module now, or once it is imported. Scripts import in any order, and each of these would take seconds here."""

    def __init__(self, name: str, repair: Callable[[Any], None]) -> None:
        self._name, self._repair = name, repair
        if name in sys.modules:
            repair(sys.modules[name])
        else:
            sys.meta_path.insert(0, self)

    def find_spec(self, name: str, *where: Any) -> ModuleSpec | None:
        finders = sys.meta_path[sys.meta_path.index(self) + 1 :] if name == self._name else []
        spec = next(filter(None, (finder.find_spec(name, *where) for finder in finders if hasattr(finder, "find_spec"))), None)
        if spec is not None:
            wrap(spec.loader, "exec_module", self._load)
        return spec

    def _load(self, theirs: Callable[[Any], None], module: Any) -> None:
        theirs(module)
        if module.__name__ == self._name:  # a loader may serve many
            self._repair(module)


def _repair_lightning(strategies: Any) -> None:
    """It counts ranks by its own settings or by Slurm's, and would give every site the same samples."""

    def answer(owner: type, name: str, ours: Callable[[], Any]) -> None:
        theirs = getattr(owner, name)

        def get(strategy: Any) -> Any:
            return ours() if is_launched_apart(dist.group.WORLD) or not dist.is_initialized() else theirs.fget(strategy)

        setattr(owner, name, property(get))

    def validate(theirs: Callable[..., None], *args: Any, **kwargs: Any) -> None:
        if not is_launched_apart(dist.group.WORLD):  # whose sites need not have the same devices, or know each other's nodes
            theirs(*args, **kwargs)

    def train_alone(theirs: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        if is_launched_apart(dist.group.WORLD):
            raise ValueError('on one device, Lightning would train each rank by itself on the same samples: give strategy="ddp"')
        return theirs(*args, **kwargs)

    alone = strategies.SingleDeviceStrategy
    wrap(alone, "setup_optimizers" if hasattr(alone, "setup_optimizers") else "setup_optimizer", train_alone)  # or Fabric's
    answer(strategies.ParallelStrategy, "global_rank", lambda: _last_world["rank"])
    answer(strategies.ParallelStrategy, "world_size", lambda: _last_world["num_replicas"])
    for kind in strategies.DDPStrategy, strategies.FSDPStrategy:
        answer(kind, "distributed_sampler_kwargs", _last_world.copy)
    for environment in strategies.parallel.ClusterEnvironment.__subclasses__():
        wrap(environment, "validate_settings", validate)


def _repair_accelerate(state: Any) -> None:
    def prepare(theirs: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        chosen, is_named = theirs(*args, **kwargs), "braid" in (*args, *kwargs.values())
        if (is_named or is_launched_apart(dist.group.WORLD)) and chosen[1] == "NO":
            raise ValueError(
                "Accelerate takes this rank for the only one, so every rank would train by itself on the same samples: "
                "launch it with torchrun, and where there is no GPU give Accelerator cpu=True, or the Trainer use_cpu=True"
            )
        if is_named:
            refuse_another_world()
        return ("braid", chosen[1]) if is_named else chosen  # on CPUs it knows only Gloo and MPI

    if hasattr(state.PartialState, "_prepare_backend"):
        wrap(state.PartialState, "_prepare_backend", prepare)


def _repair_transformers(arguments: Any) -> None:
    """With DeepSpeed, the Trainer does not pass its ddp_backend on."""

    def set_up(theirs: Callable[[Any], None], given: Any) -> None:
        if given.ddp_backend == "braid":
            refuse_another_world()
            if not dist.is_initialized():
                dist.init_process_group("braid", timeout=timedelta(seconds=given.ddp_timeout))
        theirs(given)

    wrap(arguments.TrainingArguments, "__post_init__", set_up)


def _repair_deepspeed(backend: Any) -> None:
    def start(theirs: Callable[..., None], own: Any, backend: str, *args: Any, **kwargs: Any) -> None:
        if backend == "braid":
            refuse_another_world()
        theirs(own, backend, *args, **kwargs)

    wrap(backend.TorchBackend, "init_process_group", start)


def refuse_another_world() -> None:
    """A trainer that is told to use Braid would use any world that exists already."""
    if dist.is_initialized() and not isinstance(dist.group.WORLD, ProcessGroup):
        raise ValueError(
            f'the trainer was told to use "braid", but a {dist.get_backend()} world exists already, in which each site '
            'would train by itself: call torch.distributed.init_process_group("braid") before anything else makes one'
        )


def around_deepspeeds_broadcast(engine: Any, around: Callable[..., None]) -> None:
    wrap(engine, "_broadcast_model", around)


def around_deepspeeds_updates(engine: Any, around: Callable[..., None]) -> None:
    wrap(engine, "_take_model_step", around)


def around_lightnings_end(loops: Any, around: Callable[..., None]) -> None:
    wrap(getattr(loops, "_FitLoop", None) or loops.FitLoop, "on_run_end", around)  # which was public before 2.0


def _refuse_saving_processes(executor: Any) -> None:
    def start(theirs: Callable[..., None], info: Any, process_group: Any = None) -> None:
        if is_launched_apart(process_group or dist.group.WORLD):
            raise ValueError(
                "processes that save a checkpoint make a Gloo world of their own, which cannot span sites: give async_save "
                'process_group=braid.torch.site_group(), or let a thread save (in torchtitan, async_mode="async")'
            )
        theirs(info, process_group)

    wrap(executor._ProcessGroupInitInfo, "__init__", start)


def let_name_the_backend() -> None:
    WhenImported("accelerate.state", _repair_accelerate)
    WhenImported("transformers.training_args", _repair_transformers)
    WhenImported("deepspeed.comm.torch", _repair_deepspeed)


def show_the_world(rank: int, size: int) -> None:
    _last_world.update(num_replicas=size, rank=rank)
    _repair_all()
    if logging := sys.modules.get("lightning_utilities.core.rank_zero"):
        logging.rank_zero_only.rank = rank


@functools.cache
def _repair_all() -> None:
    for package in "lightning.pytorch", "lightning.fabric", "pytorch_lightning", "lightning_fabric":
        WhenImported(f"{package}.strategies", _repair_lightning)
    WhenImported("torch.distributed.checkpoint._async_process_executor", _refuse_saving_processes)
