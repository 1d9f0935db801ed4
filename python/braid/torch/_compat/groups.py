"""Process groups."""

from __future__ import annotations

import functools
import inspect
import json
import os
from collections.abc import Callable
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist

from .dynamo import untraced

if _SELF_RECORDING := getattr(dist.distributed_c10d, "_FR_SELF_RECORDING_BACKENDS", None):  # they are given no recorder
    dist.distributed_c10d._FR_SELF_RECORDING_BACKENDS = _SELF_RECORDING | {"braid"}


def wrap(owner: Any, name: str, around: Callable[..., Any]) -> None:
    """Replace a function with ``around``, which is given that before its arguments."""
    theirs = getattr(owner, name)
    setattr(owner, name, functools.wraps(theirs)(lambda *args, **kwargs: around(theirs, *args, **kwargs)))


def is_launched_apart(group: Any) -> bool:
    """Whether its ranks share no store, so that only Braid joins them."""
    return isinstance(group, ProcessGroup) and group.launched_apart


def default_store() -> Any:
    """The launch's."""
    return dist.distributed_c10d._world.pg_map[dist.group.WORLD][1]


def native_group(store: Any, rank: int, size: int, timeout: timedelta, nccl: bool, nccl_options: Any = None) -> dist.ProcessGroup:
    """A process group of PyTorch's own: Gloo, and perhaps NCCL for tensors on a GPU."""
    group, kinds = dist.ProcessGroup(store, rank, size), dist.ProcessGroup.BackendType
    gloo = dist.ProcessGroupGloo(dist.PrefixStore("cpu/", store), rank, size, timeout)
    group._set_default_backend(kinds.GLOO)
    group._register_backend(torch.device("cpu"), kinds.GLOO, gloo)
    if nccl:
        group._register_backend(torch.device("cuda"), kinds.NCCL, _nccl(dist.PrefixStore("cuda/", store), rank, size, timeout, nccl_options))
    elif torch.cuda.is_available():
        group._register_backend(torch.device("cuda"), kinds.GLOO, gloo)
    return group


def lazy_gloo(store: Any, rank: int, size: int, timeout: timedelta) -> Any:
    """A Gloo backend in which two ranks connect only when they first exchange something."""
    gloo, options = dist.ProcessGroupGloo, dist.ProcessGroupGloo._Options()
    interfaces = filter(None, os.environ.get("GLOO_SOCKET_IFNAME", "").split(","))
    devices = [gloo.create_device(interface=name, lazy_init=True) for name in interfaces]
    options._devices, options._timeout = devices or [gloo.create_default_device(lazy_init=True)], timeout
    # Another thread will look addresses up, and must not queue behind one of the caller's waits in the store. So it has a copy.
    addresses, names = dist.HashStore(), [str(each) for each in range(size)]
    backend = gloo(addresses, rank, size, options)
    store.set(names[rank], json.dumps({key: addresses.get(key).hex() for key in addresses.list_keys()}))
    store.wait(names, timeout)
    for entries in store.multi_get(names):
        for key, value in json.loads(entries).items():
            addresses.set(key, bytes.fromhex(value))
    group, kind = dist.ProcessGroup(store, rank, size), dist.ProcessGroup.BackendType.GLOO
    group._set_default_backend(kind)
    group._register_backend(torch.device("cpu"), kind, backend)
    return group


def _nccl(store: Any, rank: int, size: int, timeout: timedelta, given: Any = None) -> Any:
    options = given if isinstance(given, dist.ProcessGroupNCCL.Options) else dist.ProcessGroupNCCL.Options()
    options._timeout = timeout
    return dist.ProcessGroupNCCL(store, rank, size, options)


def one_backend(store: Any, rank: int, size: int, timeout: timedelta, device: torch.device) -> dist.ProcessGroup:
    """A process group of PyTorch's own for one kind of device. A GPU's has no Gloo, which would connect every pair of ranks."""
    if device.type == "cpu":
        return native_group(store, rank, size, timeout, False)
    group, kind = dist.ProcessGroup(store, rank, size), dist.ProcessGroup.BackendType.NCCL
    group._set_default_backend(kind)
    group._register_backend(torch.device("cuda"), kind, _nccl(store, rank, size, timeout))
    return group


def reduce_scatter(group: Any, share: torch.Tensor, rows: torch.Tensor) -> Any:
    """Launch a sum."""
    return (getattr(group, "reduce_scatter_single", None) or group._reduce_scatter_base)(share, rows, dist.ReduceScatterOptions())


def all_gather(group: Any, rows: torch.Tensor, share: torch.Tensor) -> Any:
    options = dist.distributed_c10d.AllgatherOptions()
    return (getattr(group, "all_gather_single", None) or group._allgather_base)(rows, share, options)


def name(group: dist.ProcessGroup, its_name: Any, description: str) -> None:
    group._set_group_name(its_name)
    group._set_group_desc(description)


def count() -> int:
    """How many groups this rank is in."""
    return len(dist.distributed_c10d._world.pg_map)


def native_groups() -> list[dist.ProcessGroup]:
    """This rank's groups whose calls Braid does not see, if they have other ranks."""
    return [group for group in list(dist.distributed_c10d._world.pg_map) if not isinstance(group, ProcessGroup) and group.size() > 1]


def collectives_made(group: dist.ProcessGroup) -> int:
    """How many this rank has started on a group of PyTorch's own."""
    return sum(group._get_backend(device)._get_sequence_number_for_group() for device in group._device_types)


def around_new_groups(prepare: Callable[[], None], spans_sites: Callable[[list[int] | None], bool]) -> None:
    """Have nothing that spans sites meet in a launch's store, where it would wait for ever.

    ``prepare`` is called wherever every rank of the world calls new_group(), whether or not it is a member.
    """
    c10d = dist.distributed_c10d

    def make(theirs: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        given = inspect.signature(theirs).bind(*args, **kwargs).arguments
        if not given.get("use_local_synchronization"):
            prepare()
        if is_launched_apart(dist.group.WORLD) and str(given.get("backend")).lower() != "fake":
            given["ranks"] = None if given.get("ranks") is None else list(given["ranks"])
            if spans_sites(given["ranks"]):
                given.update(backend="braid", backend_options=None)
        return theirs(**given)

    def barrier(theirs: Callable[..., None], rank: int, store: Any, name: Any, count: int, *more: Any) -> None:
        if not is_launched_apart(dist.group.WORLD):
            return theirs(rank, store, name, count, *more)
        dist.barrier(dist.group.WORLD if count == dist.get_world_size() else c10d._resolve_process_group(name))

    def store_of(theirs: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        group, *_ = *args, *kwargs.values(), dist.group.WORLD
        return group.get_group_store() if is_launched_apart(group) else theirs(*args, **kwargs)

    wrap(c10d, "_new_group_with_tag", make)
    wrap(c10d, "_store_based_barrier", barrier)  # under TORCH_DIST_INIT_BARRIER=1
    wrap(c10d, "_get_default_store", store_of)
    wrap(c10d, "_get_process_group_store", store_of)


def _alias(name: str) -> Callable[..., Any]:
    return lambda self, *args, **kwargs: getattr(self, name)(*args, **kwargs)


@untraced
class ProcessGroup(dist.ProcessGroup):
    """What PyTorch asks of a group that has no C++ backend, and its other names for a subclass's methods."""

    # PyTorch asks a group for the backend of a device, and asks that what it can do.
    supports_coalescing = supports_reconfigure = supports_window = supports_abort_hooks = supports_completion_hooks = False
    supports_splitting = True
    launched_apart = False
    collectives = 0  # that it has started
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
        if self not in dist.distributed_c10d._world.pg_map and not _SELF_RECORDING:
            return []
        return [torch.device("cpu"), *([torch.device("cuda")] if torch.cuda.is_available() else [])]

    def _get_backend(self, device: torch.device) -> ProcessGroup:
        return self

    def eager_connect_single_device(self, device: torch.device) -> None:
        """It is connected once it is made."""

    def _get_sequence_number_for_group(self) -> int:
        return self.collectives

    def register_pre_hook(self, hook_id: int, hook: Any) -> None:
        raise NotImplementedError("the braid backend would never call this hook, as its calls do not pass through PyTorch's C++")

    register_post_hook = register_pre_hook
    _set_default_timeout = _alias("set_timeout")
    _start_coalescing = _alias("start_coalescing")
    _end_coalescing = _alias("end_coalescing")
    _allgather_base = _alias("all_gather_single")
    _reduce_scatter_base = _alias("reduce_scatter_single")
    allgather_into_tensor_coalesced = _alias("all_gather_single_coalesced")
    reduce_scatter_tensor_coalesced = _alias("reduce_scatter_single_coalesced")
    alltoall_base = _alias("all_to_all_single")
    gather_into_tensor = _alias("gather_single")
    get_backend = _alias("_get_backend")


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

    def synchronize(self) -> None:
        self.wait()

    block_current_stream = synchronize
