"""DistributedDataParallel, its reducer and its join()."""

from __future__ import annotations

import functools
import inspect
from collections.abc import Callable
from contextlib import nullcontext
from typing import Any

import torch.distributed as dist
from torch.distributed.algorithms.join import Join
from torch.nn.parallel import DistributedDataParallel


def comm_hooks(ddp: DistributedDataParallel) -> list[Callable[..., Any]]:
    return [hook for hook, _ in ddp._comm_hooks]


def before_builtin_hooks(check: Callable[[DistributedDataParallel, Any], None]) -> None:
    """Call it with the kind of each hook of C++'s that is about to be registered."""
    register = DistributedDataParallel._register_builtin_comm_hook

    @functools.wraps(register)
    def registering(ddp: Any, comm_hook_type: Any) -> None:
        check(ddp, comm_hook_type)
        register(ddp, comm_hook_type)

    DistributedDataParallel._register_builtin_comm_hook = registering


def may_reorder_buckets(ddp: DistributedDataParallel) -> bool:
    return (ddp.static_graph or not ddp.find_unused_parameters) and not ddp._has_rebuilt_buckets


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


def after_each_wrapping(wrapped: Callable[[DistributedDataParallel, bool], None]) -> None:
    """Call ``wrapped`` at the end of DDP's constructor, with whether that has given every rank the weights of one."""
    construct = DistributedDataParallel.__init__

    @functools.wraps(construct)
    def constructing(ddp: Any, *args: Any, **kwargs: Any) -> None:
        construct(ddp, *args, **kwargs)
        wrapped(ddp, inspect.signature(construct).bind(ddp, *args, **kwargs).arguments.get("init_sync", True))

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
