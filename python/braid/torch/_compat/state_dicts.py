"""How a script reads and loads checkpoints."""

from __future__ import annotations

import functools
import inspect
import json
import multiprocessing
import os
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves
from torch.utils.weak import WeakIdKeyDictionary

from .groups import wrap
from .trainers import WhenImported

_SAFETENSORS = {"F64": torch.float64, "F32": torch.float32, "F16": torch.float16, "BF16": torch.bfloat16}
_MOST_HEADER = 100_000_000  # bytes, as that format has it
_files_mapped: set[tuple[int, ...]] = set()


def after_each_read(read: Callable[[list[Any]], None]) -> None:
    """Call it with all that is read by torch.load(), and so DCP and pickle, by safetensors, torch.jit.load() or numpy.load()."""

    def followed(reader: Callable[..., Any], unpack: Callable[..., list[Any]] | None = None) -> Any:
        @functools.wraps(reader)
        def reading(*args: Any, **kwargs: Any) -> Any:
            content = reader(*args, **kwargs)
            with suppress(Exception):  # it may hold anything, even itself
                if not torch.compiler.is_compiling() and torch.utils.data.get_worker_info() is None:
                    read(unpack(content, *args, **kwargs) if unpack else tree_leaves(content))
            return content

        return reading

    for module, name in (torch.serialization, "_load"), (torch.serialization, "_legacy_load"), (torch, "frombuffer"), (torch.jit, "load"):
        setattr(module, name, followed(getattr(module, name)))
    np.lib.format.read_array = followed(np.lib.format.read_array, _array_as_tensor)
    torch.storage._load_from_bytes = followed(torch.storage._load_from_bytes, _storage_as_tensor)
    setattr(torch.UntypedStorage, "from_file", staticmethod(followed(torch.UntypedStorage.from_file, _safetensors_in)))


def _array_as_tensor(array: Any, *args: Any, **kwargs: Any) -> list[Any]:
    """A vector is digested whole, by PyTorch's threads, which would hang in a forked worker. A row is only sampled."""
    return [torch.from_dlpack(array if multiprocessing.parent_process() is None else array.reshape(1, -1))]


def _storage_as_tensor(storage: Any, *args: Any) -> list[Any]:
    return [torch.empty(0, dtype=storage.dtype, device=storage._untyped_storage.device).set_(storage._untyped_storage)]


def _safetensors_in(storage: torch.UntypedStorage, filename: str, *args: Any, **kwargs: Any) -> list[Any]:
    """Such a file begins with the length of a table in JSON. A data set may open one again for every sample."""
    status = os.stat(filename)
    version = status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns
    if version in _files_mapped:
        return []
    _files_mapped.add(version)
    data = torch.empty(0, dtype=torch.uint8, device="cpu").set_(storage)
    length = int.from_bytes(data[:8].numpy().tobytes(), "little")
    table = json.loads(data[8 : 8 + length].numpy().tobytes()) if length <= _MOST_HEADER else {}
    entries = [entry for entry in table.values() if entry.get("dtype") in _SAFETENSORS]
    return [data[8 + length :][slice(*entry["data_offsets"])].view(_SAFETENSORS[entry["dtype"]]) for entry in entries]


def follow_state_dicts(
    given: Callable[[Any], None], origin_of: Callable[[Any], Any], loaded: Callable[[torch.nn.Module, str, Any, Any], None]
) -> None:
    """Call ``loaded`` with the module, name and parameter of all that load_state_dict() or dcp.load() writes.

    Its last argument is what ``origin_of`` said of the source beforehand, or None for DCP. ``given`` has each module of a state_dict().
    None of them has a hook that is global. DCP writes into what state_dict() gave.
    """
    save, load = torch.nn.Module._save_to_state_dict, torch.nn.Module._load_from_state_dict
    saved = WeakIdKeyDictionary()  # modules

    @functools.cache
    def follow_dcp(loader: Any) -> None:
        read = loader._load_state_dict

        @functools.wraps(read)
        def reading(*args: Any, **kwargs: Any) -> Any:
            slots = [(module, *item) for module in list(saved) for item in module._parameters.items()]
            before = [(slot, slot[2]._version) for slot in slots if type(slot[2]) is torch.nn.Parameter and not slot[2].is_inference()]
            result = read(*args, **kwargs)
            for slot, version in before:
                if slot[2]._version != version:
                    loaded(*slot, None)
            return result

        loader._load_state_dict = reading

    @functools.wraps(save)
    def saving(module: Any, *args: Any, **kwargs: Any) -> None:
        save(module, *args, **kwargs)
        if not torch.compiler.is_compiling():
            saved[module] = None
            given(module)
            loader = sys.modules.get("torch.distributed.checkpoint.state_dict_loader")  # it is slow to import
            if hasattr(loader, "_load_state_dict"):
                follow_dcp(loader)

    @functools.wraps(load)
    def loading(module: Any, state_dict: Any, prefix: str, *args: Any, **kwargs: Any) -> None:
        own = {} if torch.compiler.is_compiling() else module._parameters  # a module may override named_parameters()
        sources = {name: state_dict[prefix + name] for name in own if prefix + name in state_dict}
        origins = {name: origin_of(source) for name, source in sources.items() if not _is_itself(source, own[name])}
        load(module, state_dict, prefix, *args, **kwargs)
        for name in origins:
            loaded(module, name, own[name], origins[name])

    torch.nn.Module._save_to_state_dict, torch.nn.Module._load_from_state_dict = saving, loading


def _is_itself(source: Any, parameter: Any) -> bool:
    with suppress(Exception):  # not everything has an address
        return source.data_ptr() == parameter.data_ptr()
    return False


def around_each_save(around: Callable[[Path, Any, Save], Any]) -> None:
    """It makes each save in which DCP's ranks write a checkpoint together, in its own format, to a disk. It is given the folder and the group."""

    def repair(saver: Any) -> None:
        from torch.distributed.checkpoint.filesystem import FileSystemWriter

        signature = inspect.signature(saver._save_state_dict)

        def save(theirs: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
            given = signature.bind(*args, **kwargs).arguments
            is_together = given.get("use_collectives", True) and not given.get("no_dist") and not given.get("coordinator_rank")
            writer = given["storage_writer"]
            if is_together and getattr(type(writer), "finish", None) is FileSystemWriter.finish and isinstance(writer.path, Path):
                return around(writer.path, given.get("process_group"), Save(writer, functools.partial(theirs, *args, **kwargs)))
            return theirs(*args, **kwargs)

        wrap(saver, "_save_state_dict", save)

    WhenImported("torch.distributed.checkpoint.state_dict_saver", repair)


class Save:
    """One that DCP is about to make."""

    def __init__(self, writer: Any, run: Callable[[], Any]) -> None:
        self._writer, self.run = writer, run

    def identify(self, name: str) -> None:
        """The metadata will hold that."""
        self._writer.save_id = name

    def run_with(self, before_files: Callable[[], object], after_metadata: Callable[[], object]) -> Any:
        """Every rank calls the first, once all have planned. The first rank calls the second, once all have written."""
        writer = self._writer
        own = {name: vars(writer)[name] for name in ("write_data", "finish") if name in vars(writer)}
        wrap(writer, "write_data", lambda write, *args, **kwargs: (before_files(), write(*args, **kwargs))[1])
        wrap(writer, "finish", lambda finish, *args, **kwargs: (finish(*args, **kwargs), after_metadata())[0])
        try:
            return self.run()
        finally:
            del writer.write_data, writer.finish
            vars(writer).update(own)


def before_each_load(loads: Callable[[Path | None, Any], None]) -> None:
    """Call it with the folder, if it is on a disk, and the group of each checkpoint that DCP's ranks read together."""

    def repair(loader: Any) -> None:
        signature = inspect.signature(loader._load_state_dict)

        def load(theirs: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
            given = signature.bind(*args, **kwargs).arguments
            if not given.get("no_dist"):
                path = getattr(given["storage_reader"], "path", None)
                loads(path if isinstance(path, Path) else None, given.get("process_group"))
            return theirs(*args, **kwargs)

        wrap(loader, "_load_state_dict", load)

    WhenImported("torch.distributed.checkpoint.state_dict_loader", repair)


def is_saving_thread(thread: threading.Thread) -> bool:
    """Whether it is one that dcp.async_save() has started."""
    return thread.name.startswith("AsyncCheckpointExecutor")
