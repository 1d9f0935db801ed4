"""FSDP2."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Any, NamedTuple

import torch
import torch.distributed as dist

from .groups import Work, native_groups, wrap
from .stack import callers
from .trainers import WhenImported

_STAND_IN = -1  # the key of no hook of PyTorch's


def calling_fsdp() -> Any:
    """The group of parameters for which FSDP2 has made the torch.distributed call that is under way, or None."""
    return _calling("FSDPParamGroup")


def calling_fsdp_root() -> torch.nn.Module | None:
    """The root module whose pass has made that call, or else the module that the script has told to unshard()."""
    state = _calling("FSDPState")
    states = state._state_ctx.all_states if state else []
    return states[0]._modules[0] if states else _calling("FSDPModule")


def _calling(class_name: str) -> Any:
    """The nearest of the callers that is of this class."""
    for frame in callers():
        if "_fully_shard" in frame.f_globals["__name__"]:
            caller = frame.f_locals.get("self")
            if any(cls.__name__ == class_name for cls in type(caller).__mro__):
                return caller
    return None


def before_first_passes(prepare: Callable[[Any, Any], None]) -> None:
    """Call it with each group of parameters, and the process group of its shards, as its root's first forward pass begins."""

    def initialize(theirs: Callable[[Any], None], group: Any) -> None:
        theirs(group)
        prepare(group, getattr(group.mesh_info, "shard_process_group", None))

    WhenImported("torch.distributed.fsdp._fully_shard._fsdp_param_group", lambda module: wrap(module.FSDPParamGroup, "lazy_init", initialize))


def named_shards(group: Any) -> list[tuple[str, Any]]:
    """The sharded parameters of what calling_fsdp() gives."""
    return [(param._param_fqn, param.sharded_param) for param in group.fsdp_params]


def gradient_hooks(parameter: Any) -> dict[int, Callable[[Any], None]]:
    """Those of register_post_accumulate_grad_hook(), which FSDP2 calls by itself."""
    return parameter._post_accumulate_grad_hooks or {}


def is_taken_over(group: Any) -> bool:
    return "post_backward" in vars(group)


class Scatter(NamedTuple):
    """A reduce-scatter that FSDP2 has asked for. Its ``total``, over any ``divisor``, has the parameters' padded shards end to end."""

    total: torch.Tensor
    packed: torch.Tensor
    op: Any
    divisor: float | None
    parameters: list[Any]
    numbers: list[int]  # their places in the unit
    lengths: list[int]


class Unit:
    """The parameters of one call of fully_shard(), which FSDP2 reduces together."""

    def __init__(self, group: Any, state: Any) -> None:
        self._group, self._state = group, state
        self._post_backward = group.post_backward
        self.modules = state._modules
        self.entries = list(self.modules)  # and the sharded modules around them that have no parameters, in which a pass may begin
        self.replicas = getattr(group.mesh_info, "replicate_process_group", None)
        self.shards: Any = getattr(group.mesh_info, "shard_process_group", None)
        self.device = group.device

    @classmethod
    def all_of(cls, model: torch.nn.Module) -> list[Unit]:
        from torch.distributed.fsdp import FSDPModule  # it takes a second to import

        groups = {}  # several modules may share one
        bare = []
        for module in model.modules():
            if isinstance(module, FSDPModule):
                state = module._get_fsdp_state()
                own = state._fsdp_param_groups if hasattr(state, "_fsdp_param_groups") else [state._fsdp_param_group]
                groups.update({id(group): (group, state) for group in own if group is not None})
                bare += [] if any(group is not None for group in own) else [module]
        units = [cls(*pair) for pair in groups.values()]
        for module in bare:
            inner = set(module.modules())
            for unit in [unit for unit in units if unit.modules[0] in inner][:1] or units[:1]:
                unit.entries.append(module)
        return units

    @property
    def parameters(self) -> list[Any]:
        """The sharded ones, as the optimizer has them."""
        return [param.sharded_param for param in self._group.fsdp_params]

    @property
    def names(self) -> list[str]:
        """The parameters', from the first forward pass on."""
        return [param._param_fqn for param in self._group.fsdp_params]

    @property
    def reduce_dtype(self) -> torch.dtype | None:
        return self._group._reduce_dtype

    @property
    def holds_back(self) -> bool:
        """Whether FSDP2 keeps this pass's gradients to itself, to reduce them with a later pass's."""
        return not (self._group.reduce_grads and self._group.all_reduce_grads)

    @property
    def has_gradient_hooks(self) -> bool:
        return any(key != _STAND_IN for param in self.parameters for key in gradient_hooks(param))

    @property
    def has_all_reduce_hook(self) -> bool:
        return self._group._all_reduce_hook is not None

    @property
    def site_groups(self) -> list[dist.ProcessGroup]:
        """The groups of PyTorch's own on which its passes make collectives: as for its shards, or tensor parallelism."""
        groups = [self.shards, *(group for parameter in self.parameters for group in parameter.device_mesh.get_all_groups())]
        return [group for group in native_groups() if any(group is used for used in groups)]

    @property
    def whole_parameters(self) -> list[Any]:
        """Those that stand in for the sharded in a pass, once they have been gathered. They keep their gradients while they have no memory."""
        return [param._unsharded_param for param in self._group.fsdp_params if getattr(param, "_unsharded_param", None) is not None]

    @property
    def root(self) -> object:
        """The same for all the units under one root, from the first forward pass on."""
        return self._state._state_ctx

    @property
    def is_in_backward(self) -> bool:
        """Whether its root has begun a backward pass, and not ended it."""
        return self._state._state_ctx.post_backward_final_callback_queued

    @property
    def is_in_forward(self) -> bool:
        """Whether its root has begun a forward pass, and not ended it."""
        return self._state._state_ctx.iter_forward_root is not None

    def rewind(self) -> None:
        """Forget a pass that an exception has cut short, but no gradient.

        FSDP2's reset_iter_state() drops those too, and the oldest PyTorch lacks it.
        """
        group, context = self._group, self._state._state_ctx
        idle = type(group._training_state).IDLE
        if self.device.type == "cuda":
            torch.cuda.synchronize(self.device)  # what is dropped here may be in use on FSDP2's streams
        for state in (self._state, *context.all_states):
            state._training_state = idle
            state._modules_to_run_forward.clear()
        context.iter_forward_root, context.post_backward_final_callback_queued = None, False
        work = getattr(group._all_gather_result, "all_gather_work", None)
        if isinstance(work, dist.Work) and not isinstance(work, Work):
            work.wait()
        group._training_state, group._all_gather_result = idle, None
        group._post_forward_indices.clear()
        getattr(group.comm_ctx, "post_forward_order", []).clear()
        group._to_sharded()
        for param in group.fsdp_params:  # the group may have been amid gathering them
            param.to_sharded()

    def before_backward(self, callback: Callable[[], None]) -> None:
        """Call it whenever a backward pass reaches the unit, before any of its gradients is computed."""
        self._before("pre_backward", callback)

    def before_gather(self, callback: Callable[[], None]) -> None:
        self._before("unshard", callback)

    def _before(self, method: str, callback: Callable[[], None]) -> None:
        theirs = getattr(self._group, method)

        def ours(*args: Any, **kwargs: Any) -> None:
            callback()
            theirs(*args, **kwargs)

        setattr(self._group, method, ours)

    def after_forward(self, callback: Callable[[], None]) -> bool:
        """Call it once, as the root's forward pass ends. False if none is under way. Not every pass runs a module's hooks."""
        root = self._state._state_ctx.iter_forward_root
        if root is None:
            return False
        callbacks = vars(root).setdefault("_braid_callbacks", {})
        callbacks[callback] = None

        def end(output: Any) -> Any:
            del root._register_pre_backward_hook
            for each in vars(root).pop("_braid_callbacks"):
                each()
            return root._register_pre_backward_hook(output)

        root._register_pre_backward_hook = end
        return True

    def gather_inputs(self) -> list[torch.Tensor]:
        """What its all-gather would send now. Nothing if it is gathered, or if a tensor's own code would have to run."""
        from torch.distributed.fsdp._fully_shard._fsdp_collectives import _get_param_all_gather_inputs

        params = self._group.fsdp_params
        is_gathered = not self._group.is_sharded or self._group._all_gather_result is not None
        if is_gathered or any(hasattr(param._sharded_local_tensor, "fsdp_pre_all_gather") for param in params):
            return []
        return [part for parts in _get_param_all_gather_inputs(params) for part in parts]

    @property
    def is_taken_over(self) -> bool:
        return is_taken_over(self._group)

    def take_over(self, post_backward: Callable[[], None]) -> None:
        """FSDP2 has no public hook between one unit's gradient and the next."""
        self._group.post_backward = lambda *unused: post_backward()

    def post_backward(self, replicas: Any) -> None:
        """FSDP2's own, with another group in the place of its replicas'."""
        with self._replicated_over(replicas) if self.replicas is not None else nullcontext():
            self._post_backward()

    @contextmanager
    def _replicated_over(self, replicas: Any) -> Iterator[None]:
        mesh_info = self._group.mesh_info  # which units may share
        try:
            mesh_info.replicate_process_group = replicas
            yield
        except ValueError as error:
            # PyTorch logs a collective's exception, such as a signal's, and fails to find a stand-in's name.
            if error.__context__ is not None and "world group map" in str(error):
                raise error.__context__ from None
            raise
        finally:
            mesh_info.replicate_process_group = self.replicas

    def after_post_backward(self) -> AbstractContextManager[Any]:
        """A stream on which the new gradients are ready. On the caller's, the next unit would wait for them."""
        for param in self._group.fsdp_params:
            if param.grad_offload_event is not None:
                param.grad_offload_event.synchronize()
        if self.device.type != "cuda":
            return nullcontext()
        stream = self._group.comm_ctx.all_reduce_stream
        stream.wait_event(self._group._post_reduce_event)
        return torch.cuda.stream(stream)

    @property
    def only_scatters(self) -> bool:
        """Whether PyTorch's own reduce-scatter among its shards is all that its gradients go through."""
        is_plain = self.replicas is None and not self.has_all_reduce_hook and self._has_default("reduce_scatter")
        return is_plain and self._group._reduce_scatter_process_group is self.shards

    @contextmanager
    def withholding_scatter(self) -> Iterator[list[Scatter]]:
        """Meanwhile its reduce-scatter is only noted in the list."""
        asked: list[Scatter] = []

        def note(output_tensor: torch.Tensor, input_tensor: torch.Tensor, group: Any, op: Any) -> None:
            reduce = next(frame.f_locals for frame in callers() if frame.f_code.co_name == "foreach_reduce")
            params, lengths = reduce["fsdp_params"], [size.numel() // group.size() for size in reduce["padded_unsharded_sizes"]]
            parameters, numbers = [param.sharded_param for param in params], list(map(self._group.fsdp_params.index, params))
            asked.append(Scatter(output_tensor, input_tensor, op, reduce["postdivide_factor"], parameters, numbers, lengths))

        default = self._group._reduce_scatter_comm
        note.allocate = default.allocate  # type: ignore[attr-defined]
        try:
            self._group._reduce_scatter_comm = note
            yield asked
        finally:
            self._group._reduce_scatter_comm = default

    @contextmanager
    def diverting_hooks(self, stand_in: Callable[[Any], None]) -> Iterator[None]:
        """Meanwhile it is called in the place of any parameter's gradient_hooks()."""
        hooks = [(own, dict(own)) for own in map(gradient_hooks, self.parameters) if own]
        try:
            for own, _ in hooks:
                own.clear()
                own[_STAND_IN] = stand_in
            yield
        finally:
            for own, saved in hooks:
                own.pop(_STAND_IN, None)
                own.update(saved)

    def replace_default(self, collective: str, replacement: Callable[[Any], Any]) -> None:
        """``replacement`` makes a new "all_gather" or "reduce_scatter" from PyTorch's. One that the user has chosen stays."""
        if self._has_default(collective):
            setattr(self._group, f"_{collective}_comm", replacement(getattr(self._group, f"_{collective}_comm")))

    def _has_default(self, collective: str) -> bool:
        return type(getattr(self._group, f"_{collective}_comm")).__name__ in ("DefaultAllGather", "DefaultReduceScatter")
