"""All that Braid needs of PyTorch and PyTorch does not make public. No other module uses a private name.

When a release breaks something, the repair is here. test_versions.py runs on both ends of TESTED.
"""

from __future__ import annotations

import functools
import inspect
import sys
import threading
import warnings
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from datetime import timedelta
from typing import Any, Callable, Iterator, TypeVar

import torch
import torch.distributed as dist
from torch.distributed.algorithms.join import Join
from torch.nn.parallel import DistributedDataParallel
from torch.utils._pytree import tree_leaves
from torch.utils._pytree import tree_map_only as map_leaves  # noqa: F401

T = TypeVar("T")

current_frames = sys._current_frames  # Python's own, and documented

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


# Autograd.

NO_PASS = -1


def backward_pass() -> int:
    """The number of the backward pass that this thread is in, or NO_PASS."""
    return torch._C._current_graph_task_id()


def in_backward() -> bool:
    return backward_pass() != NO_PASS


def in_compiled_backward() -> bool:
    """Whether compiled autograd is running this thread's pass, and so will drop the callbacks of after_backward()."""
    return in_backward() and getattr(sys.modules.get("torch._dynamo.compiled_autograd"), "in_compiled_autograd_region", False)


def in_autograd_node() -> bool:
    """False in a pass's last callbacks."""
    return torch._C._current_autograd_node() is not None


def after_backward(callback: Callable[[], None]) -> None:
    """Run the callback as the pass ends, after those that are queued already."""
    torch.autograd.Variable._execution_engine.queue_callback(callback)


def after_node(callback: Callable[[], None]) -> None:
    """Run the callback once, in the pass of the node that this thread is running, when that node has returned."""

    def hook(*unused: Any) -> None:
        handle.remove()
        callback()

    handle = torch._C._current_autograd_node().register_hook(hook)


def version_of(tensor: Any) -> int:
    """A number that grows whenever the tensor, or this rank's shard of it, is changed in place."""
    return tensor._version + (tensor._local_tensor._version if hasattr(tensor, "to_local") else 0)


def has_made_optimizer(kind: type = torch.optim.Optimizer) -> bool:
    """Whether this process has. The first of each class marks its step()."""
    return getattr(kind.step, "hooked", False) or any(map(has_made_optimizer, kind.__subclasses__()))


def check_on_wait(future: torch.futures.Future[Any], check: Callable[[], Any]) -> None:
    """Have whoever takes the future's value in Python call ``check`` first, which may raise."""
    future._set_unwrap_func(lambda value: check())


def is_future_done(future: Any) -> bool:
    return torch._C.Future.done(future)


def around_collect_all(replace: Callable[[list[Any], Any], Any]) -> None:
    """Have collect_all() and wait_all() use the future that ``replace`` makes, of their arguments and PyTorch's own."""
    collect_all = torch._C._collect_all
    torch._C._collect_all = lambda futures: replace(futures, collect_all(futures))


def wait_by_method(kinds: tuple[type, ...]) -> None:
    """Have torch.jit.wait() call the wait() of such futures. Its own keeps the interpreter's lock, so no thread of Python's could complete them."""
    wait = torch._C.wait
    torch._C.wait = functools.wraps(wait)(lambda future: future.wait() if isinstance(future, kinds) else wait(future))


# State dicts.


def own_parameters(module: torch.nn.Module) -> dict[str, Any]:
    """By name. A module may override named_parameters()."""
    return {name: parameter for name, parameter in module._parameters.items() if parameter is not None}


def after_each_file(read: Callable[[list[Any]], None]) -> None:
    """Call it with all that torch.load() has read, however the script has imported that."""

    def followed(load: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(load)
        def loads(*args: Any, **kwargs: Any) -> Any:
            content = load(*args, **kwargs)
            with suppress(Exception):  # as when it contains itself
                read(tree_leaves(content))
            return content

        return loads

    torch.serialization._load, torch.serialization._legacy_load = map(followed, (torch.serialization._load, torch.serialization._legacy_load))


def after_each_mapping(mapped: Callable[[str, torch.UntypedStorage], None]) -> None:
    """Call it with the name of each file that is mapped, and its storage, which is how safetensors opens one."""
    from_file = torch.UntypedStorage.from_file

    @functools.wraps(from_file)
    def mapping(filename: str, *args: Any, **kwargs: Any) -> Any:
        storage = from_file(filename, *args, **kwargs)
        with suppress(Exception):  # it may hold anything
            mapped(filename, storage)
        return storage

    torch.UntypedStorage.from_file = staticmethod(mapping)


def after_each_unpacking(read: Callable[[list[Any]], None]) -> None:
    """Call it with the tensors that from_pretrained() makes of a file that it does not map, if transformers has been imported by now."""
    module = sys.modules.get("transformers.modeling_utils")
    unpack = getattr(module, "_safe_load_bytes", None)
    if unpack is None or hasattr(unpack, "__wrapped__"):
        return

    @functools.wraps(unpack)
    def unpacking(*args: Any, **kwargs: Any) -> Any:
        content = unpack(*args, **kwargs)
        with suppress(Exception):
            read(list(content.values()))
        return content

    module._safe_load_bytes = unpacking


def is_saving_thread(thread: threading.Thread) -> bool:
    """Whether it is one that dcp.async_save() has started."""
    return thread.name.startswith("AsyncCheckpointExecutor")


def around_state_dicts(
    saved: Callable[[torch.nn.Module], None],
    loading: Callable[[torch.nn.Module, Any, str], AbstractContextManager[None]],
    loading_in_place: Callable[[list[Any]], AbstractContextManager[None]],
) -> None:
    """Follow each module's part in state_dict() and load_state_dict(), and dcp.load(). None has a hook that is global."""
    save, load = torch.nn.Module._save_to_state_dict, torch.nn.Module._load_from_state_dict

    @functools.cache
    def follow_dcp(loader: Any) -> None:
        read = loader._load_state_dict

        @functools.wraps(read)
        def reading(state_dict: Any, *args: Any, **kwargs: Any) -> Any:
            with loading_in_place(tree_leaves(state_dict)):
                return read(state_dict, *args, **kwargs)

        loader._load_state_dict = reading

    @functools.wraps(save)
    def saving(module: Any, *args: Any, **kwargs: Any) -> None:
        save(module, *args, **kwargs)
        if torch.compiler.is_compiling():
            return
        saved(module)
        loader = sys.modules.get("torch.distributed.checkpoint.state_dict_loader")  # it is slow to import
        if hasattr(loader, "_load_state_dict"):
            follow_dcp(loader)

    @functools.wraps(load)
    def loads(module: Any, state_dict: Any, prefix: str, *args: Any, **kwargs: Any) -> None:
        with nullcontext() if torch.compiler.is_compiling() else loading(module, state_dict, prefix):
            load(module, state_dict, prefix, *args, **kwargs)

    torch.nn.Module._save_to_state_dict, torch.nn.Module._load_from_state_dict = saving, loads


# torch.compile.


def untraced(target: T) -> T:
    """Keep torch.compile out of a function, or a class's methods, and of all that they call, even when C++ calls them.

    torch.compiler.disable would do, but takes seconds to import in a script that compiles nothing.
    """
    frames = torch._C._dynamo.eval_frame
    skip = frames._FrameExecStrategy(frames._FrameAction.SKIP, frames._FrameAction.SKIP)
    for function in filter(inspect.isfunction, [target, *vars(target).values()]):
        frames.set_code_exec_strategy(function.__code__, skip)
    return target


untraced_hook = torch._disable_dynamo  # for a function that compiled Python calls


# Process groups.


def default_store() -> Any:
    return dist.distributed_c10d._get_default_store()


def native_group(store: Any, rank: int, size: int, timeout: timedelta, nccl: bool) -> dist.ProcessGroup:
    """A process group of PyTorch's own: Gloo, and perhaps NCCL for tensors on a GPU."""
    group, kinds = dist.ProcessGroup(store, rank, size), dist.ProcessGroup.BackendType
    gloo = dist.ProcessGroupGloo(dist.PrefixStore("cpu/", store), rank, size, timeout)
    group._set_default_backend(kinds.GLOO)
    group._register_backend(torch.device("cpu"), kinds.GLOO, gloo)
    if nccl:
        options = dist.ProcessGroupNCCL.Options()
        options._timeout = timeout
        backend = dist.ProcessGroupNCCL(dist.PrefixStore("cuda/", store), rank, size, options)
        group._register_backend(torch.device("cuda"), kinds.NCCL, backend)
    elif torch.cuda.is_available():
        group._register_backend(torch.device("cuda"), kinds.GLOO, gloo)
    return group


def native_groups() -> dict[dist.ProcessGroup, list[int]]:
    """The ranks of each of this rank's groups whose calls Braid does not see, if it has others."""
    groups = list(dist.distributed_c10d._world.pg_map)
    return {group: dist.get_process_group_ranks(group) for group in groups if not isinstance(group, ProcessGroup) and group.size() > 1}


def collectives_made(group: dist.ProcessGroup, device: torch.device) -> int:
    """How many this rank has started on a group of PyTorch's own."""
    return group._get_backend(device)._get_sequence_number_for_group()


@functools.cache
def before_each_group(prepare: Callable[[], None]) -> None:
    """Call it wherever every rank of the world calls new_group(), whether or not it is a member."""
    make = dist.distributed_c10d._new_group_with_tag

    @functools.wraps(make)
    def making(*args: Any, **kwargs: Any) -> Any:
        if not inspect.signature(make).bind(*args, **kwargs).arguments.get("use_local_synchronization"):
            prepare()
        return make(*args, **kwargs)

    dist.distributed_c10d._new_group_with_tag = making


def _alias(name: str) -> Callable[..., Any]:
    return lambda self, *args, **kwargs: getattr(self, name)(*args, **kwargs)


@untraced
class ProcessGroup(dist.ProcessGroup):
    """What PyTorch asks of a group that has no C++ backend, and its other names for a subclass's methods."""

    # PyTorch asks a group for the backend of a device, and asks that what it can do.
    supports_coalescing = supports_splitting = False
    _name = description = ""

    def getGroupName(self) -> str:  # noqa: N802
        return self._name

    def setGroupName(self, name: str) -> None:  # noqa: N802
        self._name = name

    def getGroupDesc(self) -> str:  # noqa: N802
        return self.description

    def setGroupDesc(self, description: str) -> None:  # noqa: N802
        self.description = description

    @property
    def _device_types(self) -> list[torch.device]:
        # Were there any while PyTorch sets the group up, it would attach a recorder to their C++ backend.
        if self not in dist.distributed_c10d._world.pg_map:
            return []
        return [torch.device("cpu"), *([torch.device("cuda")] if torch.cuda.is_available() else [])]

    def _get_backend(self, device: torch.device) -> ProcessGroup:
        return self

    _start_coalescing = _alias("start_coalescing")
    _end_coalescing = _alias("end_coalescing")
    _allgather_base = _alias("all_gather_single")
    _reduce_scatter_base = _alias("reduce_scatter_single")
    allgather_into_tensor_coalesced = _alias("all_gather_single_coalesced")
    reduce_scatter_tensor_coalesced = _alias("reduce_scatter_single_coalesced")
    alltoall_base = _alias("all_to_all_single")


def allow_monitored_barriers() -> None:
    """Older releases refuse every backend but Gloo, by its name, before they would call the group's method."""
    theirs = dist.monitored_barrier
    if not any("only implemented for GLOO" in str(constant) for constant in theirs.__code__.co_consts):
        return

    @functools.wraps(theirs)
    def monitored_barrier(group: Any = None, timeout: Any = None, wait_all_ranks: bool = False) -> None:
        ours = dist.group.WORLD if group is None else group
        if not isinstance(ours, dist.ProcessGroup) or dist.get_backend(ours) != "braid":
            return theirs(group, timeout, wait_all_ranks)
        if timeout is None and not isinstance(ours, ProcessGroup):  # one inside a site, which is Gloo's
            timeout = dist.default_pg_timeout
        return ours.monitored_barrier(timedelta(seconds=timeout) if isinstance(timeout, float) else timeout, wait_all_ranks)

    dist.monitored_barrier = dist.distributed_c10d.monitored_barrier = monitored_barrier


class Work(dist.Work):
    _source_rank = _alias("source_rank")


# DDP.


def comm_hooks(ddp: DistributedDataParallel) -> list[Callable[..., Any]]:
    return [hook for hook, _ in ddp._comm_hooks]


def comm_hook_states(ddp: DistributedDataParallel) -> list[Any]:
    return [state for _, state in ddp._comm_hooks]


def before_builtin_hooks(check: Callable[[DistributedDataParallel, Any], None]) -> None:
    """Call it with the kind of each hook of C++'s that is about to be registered."""
    register = DistributedDataParallel._register_builtin_comm_hook

    @functools.wraps(register)
    def registering(ddp: Any, comm_hook_type: Any) -> None:
        check(ddp, comm_hook_type)
        register(ddp, comm_hook_type)

    DistributedDataParallel._register_builtin_comm_hook = registering


def reorders_buckets(ddp: DistributedDataParallel) -> bool:
    return ddp.static_graph or not ddp.find_unused_parameters


def forget_forward_passes(ddp: DistributedDataParallel) -> None:
    """Have the reducer expect no gradients, and forget which parameters were used. It will also reorder its buckets again."""
    ddp.reducer._reset_state()
    ddp._has_rebuilt_buckets = False


def forget_static_graph(ddp: DistributedDataParallel) -> None:
    """Make the reducer anew, as unpickling does. Only its first pass finds which parameters no rank uses."""
    ddp.reducer._remove_autograd_hooks()
    parameters, are_sparse = ddp._build_params_for_reducer()
    ddp._ddp_init_helper(parameters, are_sparse, ddp._build_debug_param_to_name_mapping(parameters), True)
    ddp.reducer._set_static_graph()
    ddp.logger._set_static_graph()
    if ddp.mixed_precision is not None:
        ddp.reducer._set_mixed_precision_param_dtype(ddp.mixed_precision.param_dtype)
    if getattr(ddp, "_require_manual_backward_finalization", False):
        ddp.reducer._set_manual_finalization_required(True)
    for hook, state in ddp._comm_hooks:
        dist._register_comm_hook(ddp.reducer, state, hook)
    ddp._static_graph_delay_allreduce_enqueued = False


def reorder_buckets(ddp: DistributedDataParallel) -> None:
    """If that is due, as a forward pass with gradients would first."""
    with torch.inference_mode(False), torch.enable_grad():
        ddp._has_rebuilt_buckets |= ddp.reducer._rebuild_buckets()


def around_reorderings(reorder: Callable[[Callable[[Any], bool], Any], bool]) -> None:
    """Have ``reorder`` call what reorders a reducer's buckets, if that is due. It is given that, and the reducer."""
    rebuild = dist.Reducer._rebuild_buckets
    dist.Reducer._rebuild_buckets = lambda reducer: reorder(rebuild, reducer)


def is_joining(ddp: DistributedDataParallel) -> bool:
    """Whether DDP.join() has been entered. DDP does not note that it has been left."""
    return ddp._join_config.enable


def around_joins(block: Callable[[list[Any], bool], None]) -> None:
    """Call ``block`` with a Join's joinables, and True as it is entered or False once it has been left."""
    enter, leave = Join.__enter__, Join.__exit__

    def entering(join: Any) -> Any:
        block(join._joinables if join._enable else [], True)
        return enter(join)

    def leaving(join: Any, *exception: Any) -> Any:
        try:
            return leave(join, *exception)
        finally:
            block(join._joinables if join._enable else [], False)

    Join.__enter__, Join.__exit__ = entering, leaving


def after_each_broadcast(wrapped: Callable[[DistributedDataParallel], None]) -> None:
    """Call ``wrapped`` at the end of DDP's constructor, unless that has left each rank its own weights."""
    construct = DistributedDataParallel.__init__

    @functools.wraps(construct)
    def constructing(ddp: Any, *args: Any, **kwargs: Any) -> None:
        construct(ddp, *args, **kwargs)
        if inspect.signature(construct).bind(ddp, *args, **kwargs).arguments.get("init_sync", True):
            wrapped(ddp)

    DistributedDataParallel.__init__ = constructing


def around_each_forward(prepare: Callable[[DistributedDataParallel], None], finish: Callable[[DistributedDataParallel], None]) -> None:
    """Call them wherever DDP prepares and finishes a forward pass. A module's hooks would miss model.forward(), and replicate()."""
    pre_forward, post_forward = DistributedDataParallel._pre_forward, DistributedDataParallel._post_forward

    def prepared(ddp: Any, *args: Any, **kwargs: Any) -> Any:
        prepare(ddp)
        return pre_forward(ddp, *args, **kwargs)

    def finished(ddp: Any, *args: Any, **kwargs: Any) -> Any:
        finish(ddp)
        return post_forward(ddp, *args, **kwargs)

    DistributedDataParallel._pre_forward, DistributedDataParallel._post_forward = prepared, finished


def around_buffer_broadcasts(make: Callable[[DistributedDataParallel, Callable[[], None]], None]) -> None:
    """Have ``make`` call what gives every rank the buffers of one."""
    broadcast = DistributedDataParallel._default_broadcast_coalesced
    DistributedDataParallel._default_broadcast_coalesced = lambda ddp, *args, **kwargs: make(ddp, functools.partial(broadcast, ddp, *args, **kwargs))


def before_each_reduction(expect: Callable[[Any], None]) -> None:
    """Call it with any reducer that is told to reduce the next pass. A pipeline's stage tells it so without a forward pass."""
    prepare = dist.Reducer.prepare_for_backward

    def prepared(reducer: Any, *args: Any) -> None:
        expect(reducer)
        prepare(reducer, *args)

    dist.Reducer.prepare_for_backward = prepared


def is_counting_active_ranks(ddp: DistributedDataParallel) -> bool:
    """Whether the reducer will wait for the first call of the forward pass, of whose Work it keeps only the C++ half."""
    return is_joining(ddp) and not ddp._divide_by_initial_world_size


@functools.cache
def bracket_joined_passes(sync_of: Callable[[DistributedDataParallel], Any]) -> None:
    """Put into one step the calls with which a rank that has joined answers the others' backward pass.

    It makes them outside any backward pass, where each would be a step by itself, and nothing in them shows
    that they belong together. Without a Sync it behaves as before.
    """
    match_buckets = DistributedDataParallel._match_all_reduce_for_bwd_pass
    match_unused = DistributedDataParallel._match_unused_params_allreduce

    def buckets(ddp: Any) -> None:
        sync = sync_of(ddp)
        if sync:
            sync.begin()
        with sync.waiting_futures() if sync else nullcontext():
            match_buckets(ddp)
        if sync and not ddp.find_unused_parameters:
            sync.commit()

    def unused(ddp: Any) -> None:
        match_unused(ddp)
        sync = sync_of(ddp)
        if sync:
            sync.commit()

    DistributedDataParallel._match_all_reduce_for_bwd_pass = buckets
    DistributedDataParallel._match_unused_params_allreduce = unused


# FSDP2.


def calling_fsdp() -> Any:
    """The group of parameters for which FSDP2 has made the torch.distributed call that is under way, or None."""
    return _calling("FSDPParamGroup")


def calling_fsdp_root() -> torch.nn.Module | None:
    """The root module whose pass has made that call, or else the module that the script has told to unshard()."""
    state = _calling("FSDPState")
    states = state._state_ctx.all_states if state else []
    return states[0]._modules[0] if states else _calling("FSDPModule")


def _callers() -> Iterator[Any]:
    """Their frames, from the nearest, as far as they are PyTorch's or Braid's."""
    frame: Any = sys._getframe(1)
    while frame is not None and frame.f_globals.get("__name__", "").startswith(("braid.", "torch.")):
        yield frame
        frame = frame.f_back


def unresumable_caller() -> str:
    """The name of the code of PyTorch's that is making this call, if it can neither be resumed nor begun again."""
    for frame in _callers():
        caller, name = frame.f_locals.get("self"), frame.f_code.co_name
        if (name == "step" and isinstance(caller, torch.optim.Optimizer)) or (name == "__exit__" and isinstance(caller, Join)):
            return f"{type(caller).__name__}.{name}()"
    return ""


def _calling(class_name: str) -> Any:
    """The nearest of the callers that is of this class."""
    for frame in _callers():
        if "_fully_shard" in frame.f_globals["__name__"]:
            caller = frame.f_locals.get("self")
            if any(cls.__name__ == class_name for cls in type(caller).__mro__):
                return caller
    return None


def is_taken_over(group: Any) -> bool:
    return "post_backward" in vars(group)


class Unit:
    """The parameters of one call of fully_shard(), which FSDP2 reduces together."""

    def __init__(self, group: Any, state: Any) -> None:
        self._group, self._state = group, state
        self._pre_backward, self._post_backward = group.pre_backward, group.post_backward
        self.modules = state._modules
        self.replicas = getattr(group.mesh_info, "replicate_process_group", None)
        self.shards = getattr(group.mesh_info, "shard_process_group", None)
        self.device = group.device

    @classmethod
    def all_of(cls, model: torch.nn.Module) -> list[Unit]:
        from torch.distributed.fsdp import FSDPModule  # it takes a second to import

        groups = {}  # several modules may share one
        for module in model.modules():
            if isinstance(module, FSDPModule):
                state = module._get_fsdp_state()
                own = state._fsdp_param_groups if hasattr(state, "_fsdp_param_groups") else [state._fsdp_param_group]
                groups.update({id(group): (group, state) for group in own if group is not None})
        return [cls(*pair) for pair in groups.values()]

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
        return any(param._post_accumulate_grad_hooks for param in self.parameters)

    @property
    def has_all_reduce_hook(self) -> bool:
        return self._group._all_reduce_hook is not None

    @property
    def site_groups(self) -> list[dist.ProcessGroup]:
        """The groups of PyTorch's own on which its passes make collectives: as for its shards, or tensor parallelism."""
        groups = [self.shards, *(group for parameter in self.parameters for group in parameter.device_mesh.get_all_groups())]
        return [group for group in native_groups() if any(group is used for used in groups)]

    @property
    def gathered_parameters(self) -> list[Any]:
        """The whole ones, while they stand in the modules in place of the sharded."""
        return [param.unsharded_param for param in self._group.fsdp_params] if self._group.is_unsharded else []

    @property
    def whole_parameters(self) -> list[Any]:
        """The same, gathered or not, once they have been. They keep their gradients while they have no memory."""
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

    @property
    def forward_roots(self) -> list[torch.nn.Module]:
        """The modules with which that pass began."""
        return list(self._state._state_ctx.iter_forward_root._modules) if self.is_in_forward else []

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

    def drop_held_gradients(self) -> None:
        group = self._group
        for param in group.fsdp_params:
            if getattr(param, "_unsharded_param", None) is not None:
                param._unsharded_param.grad = None
            if "unsharded_accumulated_grad" in vars(param):  # in later releases it is only a view of the other
                param.unsharded_accumulated_grad = None
        group._partial_reduce_output = None
        if hasattr(group, "_partial_reduce_output_layout"):
            group._partial_reduce_output_layout.clear()

    def before_backward(self, callback: Callable[[], None]) -> None:
        """Call it whenever a backward pass reaches the unit, before any of its gradients is computed."""

        def pre_backward(*args: Any, **kwargs: Any) -> None:
            callback()
            self._pre_backward(*args, **kwargs)

        self._group.pre_backward = pre_backward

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

    def replace_default_reduce_scatter(self, replacement: Callable[[Any], Any]) -> None:
        """``replacement`` makes the new one from PyTorch's. One that the user has chosen stays."""
        from torch.distributed.fsdp._fully_shard._fsdp_collectives import DefaultReduceScatter

        if type(self._group._reduce_scatter_comm) is DefaultReduceScatter:
            self._group._reduce_scatter_comm = replacement(self._group._reduce_scatter_comm)
