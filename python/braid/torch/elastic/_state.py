"""An elastic job's state, as the bytes that a rank hands to its peers at other sites."""

from __future__ import annotations

import copy
import hashlib
import io
import itertools
import pickle
from typing import Any, Callable, Iterator, Mapping, Protocol

import numpy as np
import torch
import torch.distributed as dist

from ..._arrays import Bytes
from ...errors import BraidError, DivergedError
from .._compat.buffers import slots
from .._data._site import Channel
from .._data._staging import host_copy_of
from .._models._guard import digest
from ._packed import Packed, head_of, is_flat, unpack
from ._unsaved import Unsaved

Tensor = torch.Tensor
Digests = list[tuple[str, int]]


class Stateful(Protocol):
    def state_dict(self) -> Any: ...

    def load_state_dict(self, state: Any, /) -> Any: ...


def _in_order(value: Any) -> Iterator[Tensor]:
    """The same at all the ranks that divide them, however each has filled its dicts."""
    if isinstance(value, Tensor):
        yield value
    elif isinstance(value, (dict, list, tuple)):
        for item in [value[key] for key in sorted(value, key=str)] if isinstance(value, dict) else value:
            yield from _in_order(item)


class Snapshot(pickle.Pickler):
    """This rank's part of a state. ``keep`` is given the number and the shard of each tensor that falls to it."""

    def __init__(self, content: dict[str, Any], team: Channel, unsaved: Unsaved, keep: Callable[[int, Tensor], Tensor]) -> None:
        super().__init__(file := io.BytesIO(), pickle.HIGHEST_PROTOCOL)
        self._shards, self._mine, self._unsaved, self._keep = team.shards, team.mine, unsaved, keep
        self._numbers = {id(tensor): number for number, tensor in enumerate(_in_order(content) if team.shards > 1 else [])}
        self._count, self._gpus = max(self._numbers.values(), default=-1) + 1, set()
        self.tensors: dict[int, Tensor] = {}
        with torch.no_grad():
            self.dump(content)
        self.clear_memo()
        self._outline = file.getvalue()

    def reducer_override(self, tensor: Any) -> Any:
        if not isinstance(tensor, Tensor):
            return NotImplemented
        number, layout, self._count = self._numbers.get(id(tensor), self._count), None, self._count + 1
        if hasattr(tensor, "to_local"):
            layout = _mesh_of(tensor), tensor.placements, tensor.shape, tensor.stride()
            tensor = tensor.to_local()
        if number % self._shards in self._mine:
            self.tensors[number] = self._keep(number, tensor.detach())
            self._gpus.update([tensor.device] if tensor.is_cuda else [])
        return _Taken, (number, layout)

    def pack(self) -> list[Packed]:
        """One for each shard that the rank carries."""
        for gpu in self._gpus:
            torch.cuda.synchronize(gpu)  # nothing has waited for the copies
        index, unsaved = self._unsaved.save()
        outline, own = {**pickle.loads(self._outline), "unsaved": index}, {~place: tensor for place, tensor in enumerate(unsaved)}
        return [Packed(outline, {n: each for n, each in self.tensors.items() if n % self._shards == shard} | own) for shard in self._mine]


def progress_of(part: Bytes) -> Any:
    with torch.serialization.safe_globals([_Taken]):
        return head_of(part)[1][0]["progress"]


class State:
    """The objects that Elastic was given.

    The ranks of a team (see Channel) hold the same, so each saves only its share of the tensors.
    Each also saves its unsaved buffers, under negative numbers, for its peer alone.
    """

    def __init__(self, parts: Mapping[str, Stateful], site: Channel, teams: int, unsaved: Unsaved) -> None:
        self._unsaved = unsaved
        self._parts, self._site, self._team = parts, site, site.in_teams(teams)
        self._copies: dict[int, tuple[object, Tensor]] = {}  # the last snapshot's, each with its source's layout

    def named(self) -> list[tuple[str, Any]]:
        """The tensors and plain values in it."""
        return _named(self._dicts())

    def digests(self) -> Digests:
        return _digests(self._dicts(), self._unsaved.ignores)

    def advice_on(self, name: str) -> str:
        """A sentence on a part that differs, if it may be meant to."""
        if isinstance(dict(self.named()).get(name), (bytes, bytearray)):
            return f". If equal states may differ in those bytes, as pickles do, call ignore({name!r}) before the loop"
        return ""

    def pack(self, progress: Any, with_digests: bool = False) -> list[Packed]:
        """This rank's part, which must be read before the state changes. ``progress`` travels with it.

        With the digests of all that each rank holds, one that loads it learns whether the team's ranks held the same.
        """
        dicts = self._dicts()
        content = {"progress": progress, "outline": dicts, "digests": _digests(dicts, self._unsaved.ignores) if with_digests else []}
        return Snapshot(content, self._team, self._unsaved, lambda number, tensor: tensor).pack()

    def snapshot(self, progress: Any) -> Snapshot:
        """A copy in host memory, which lasts until the next."""
        return Snapshot({"progress": progress, "outline": self._dicts(), "digests": []}, self._team, self._unsaved, self._copy)

    def _copy(self, number: int, tensor: Tensor) -> Tensor:
        if type(tensor) is not Tensor or tensor.layout != torch.strided or tensor.is_quantized:
            return tensor.to("cpu", copy=True)
        layout = tensor.shape, tensor.stride(), tensor.dtype
        if number not in self._copies or self._copies[number][0] != layout:
            if not is_flat(tensor):
                return tensor.to("cpu", copy=True)
            with torch.inference_mode(False):
                self._copies[number] = layout, host_copy_of(tensor)
        return self._copies[number][1].copy_(tensor, non_blocking=tensor.is_cuda)

    def load(self, part: Bytes, source: list[str], first: bool) -> Any:
        """Load what the ``source`` sites packed, and return its progress. Every rank of the site must.

        All raise unless each then holds what it was given. The ``first`` time, at which every site
        loads, that may also have added something, as an optimizer does with its defaults.
        """
        with torch.serialization.safe_globals([_Taken]):
            by_rank = [list(unpack(each)) for each in self._gather(part)]
        (mine, own), (parts, shares) = by_rank[self._team.rank][0], zip(*itertools.chain(*by_rank))
        name = self._first_at_any_rank({leaf for other in parts for leaf in set(mine["digests"]) ^ set(other["digests"])})
        if name:
            error = DivergedError(name, source, [])
            error.args = (f"{error}{self.advice_on(name)}",)
            raise error
        tensors = {number: tensor for share in shares for number, tensor in share.items()}
        meshes = {_mesh_of(leaf): leaf.device_mesh for _, leaf in self.named() if hasattr(leaf, "to_local")}

        def put_in(taken: _Taken) -> Tensor:
            if taken.layout is None:
                return tensors[taken.number]
            mesh, placements, shape, stride = taken.layout
            if mesh not in meshes:
                raise BraidError(f"{', '.join(source)} has the mesh {mesh}, and this site {list(meshes)}: they may differ only in their rows")
            return dist.tensor.DTensor.from_local(tensors[taken.number], meshes[mesh], placements, shape=shape, stride=stride)

        dicts = copy.deepcopy(mine["outline"], {_Taken: put_in})
        saved = set(mine["digests"] or _digests(dicts, self._unsaved.ignores))
        for key, stateful in self._parts.items():
            if isinstance(stateful, torch.nn.Module):
                _make_room(stateful, dicts[key])
            load_in_place(stateful, dicts[key])
            if type(stateful).state_dict is torch.optim.Optimizer.state_dict:
                _undo_casts(stateful.state, stateful.param_groups, dicts[key])
        self._unsaved.load(mine["unsaved"], {~number: tensor for number, tensor in own.items() if number < 0})
        loaded = set(self.digests())
        name = self._first_at_any_rank(saved - loaded if first else saved ^ loaded)
        if name:
            raise BraidError(
                f"{name} is not what {', '.join(source)} saved, so this site has left the job: "
                f"load_state_dict() must restore every bit of what state_dict() gave{self.advice_on(name)}"
            )
        return mine["progress"]

    def _dicts(self) -> dict[str, Any]:
        return {name: part.state_dict() for name, part in self._parts.items()}

    def _gather(self, part: Bytes) -> list[Bytes]:
        """The parts of all the team."""
        if self._team.size == 1:
            return [part]
        return _from_each_rank(self._team, part)

    def _first_at_any_rank(self, leaves: set[tuple[str, int]]) -> str:
        names = [min(leaves)[0] if leaves else ""]
        if self._site.exchange(len(leaves)) != {0} and self._site.group is not None:
            names = [name.tobytes().decode() for name in _from_each_rank(self._site, np.array(bytearray(names[0].encode()), np.uint8))]
        return min(filter(None, names), default="")


def _from_each_rank(channel: Channel, part: Bytes) -> list[Bytes]:
    channel = channel.by_ranks()
    lengths = channel.all_gather([torch.tensor([part.size], device="cpu")], [1] * channel.size).tolist()
    return [each.numpy() for each in channel.all_gather([torch.from_numpy(part)], lengths).split(lengths)]


class _Taken:
    """Marks the place of a tensor in the outline of a state. A DTensor has a layout."""

    def __init__(self, number: int, layout: Any) -> None:
        self.number, self.layout = number, layout

    def __deepcopy__(self, memo: dict[Any, Any]) -> Tensor:
        """A copy of the outline is the state. The memo says how to find its tensors."""
        return memo[_Taken](self)


def _mesh_of(tensor: Any) -> str:
    """The same for the corresponding mesh at every site. A larger site has more rows, each of which is a replica."""
    mesh = tensor.device_mesh
    rows = "any" if mesh.ndim > 1 and tensor.placements[0].is_replicate() else mesh.shape[0]
    return f"{mesh.mesh_dim_names} {(rows, *mesh.shape[1:])}"


def _leaves(name: str, value: Any) -> Iterator[tuple[str, Any]]:
    """Tensors, and values whose repr() is the same wherever they are equal. A device is each rank's own."""
    if isinstance(value, (Mapping, list, tuple)):
        for key, item in value.items() if isinstance(value, Mapping) else enumerate(value):
            yield from _leaves(f"{name}.{key}", item)
    elif isinstance(value, (Tensor, int, float, complex, str, bytes, bytearray, torch.dtype, np.generic)):
        yield name, value
    elif isinstance(value, (set, frozenset)):  # whose order differs between processes
        yield name, sorted(digest(_digests({"": item})) for item in value)
    elif isinstance(value, np.ndarray) and not value.dtype.hasobject:
        data = repr(value.tolist()).encode() if value.dtype.char in "gGV" else value.tobytes()  # those have padding
        yield name, (value.dtype.str, value.shape, hashlib.sha256(data).digest())


def _named(dicts: Mapping[str, Any]) -> list[tuple[str, Any]]:
    return sorted((leaf for name, value in dicts.items() for leaf in _leaves(name, value)), key=lambda leaf: leaf[0])


def _digests(dicts: Mapping[str, Any], ignores: Callable[[str], bool] = lambda name: False) -> Digests:
    named = [(name, value) for name, value in _named(dicts) if not (isinstance(value, (bytes, bytearray)) and ignores(name))]
    return [(name, digest((name, digest(value)))) for name, value in named]


def _make_room(model: torch.nn.Module, saved: Any) -> None:
    """load_state_dict() refuses a value for a buffer that is None, as it may be until the first forward pass."""
    for name, (module, attribute) in slots(model, persistent=True).items():
        if getattr(module, attribute) is None and isinstance(saved, Mapping) and isinstance(saved.get(name), Tensor):
            neighbours = itertools.chain(module.parameters(), module.buffers(), model.parameters())
            setattr(module, attribute, saved[name].to(next(neighbours, saved[name]).device, copy=True))


def load_in_place(stateful: Any, saved: Any) -> None:
    """PyTorch gives an optimizer new groups and a new state, though the script may hold the old. One that loads in its own way may have passed the new ones on."""
    if getattr(type(stateful), "load_state_dict", None) is not torch.optim.Optimizer.load_state_dict:
        stateful.load_state_dict(saved)
        return

    def set_state(state: dict[str, Any]) -> None:
        if type(stateful).state_dict is torch.optim.Optimizer.state_dict:
            _undo_casts(state["state"], state["param_groups"], saved)
        # A group's values are replaced: they may be the script's own, as a base rate is.
        used = {id(value) for group in stateful.param_groups for value in group.values()}
        type(stateful).__setstate__(stateful, _refilled({key: getattr(stateful, key, None) for key in state}, state, used))

    # The new groups arrive through __setstate__(). They must go no further, since it or a hook may hand them to another optimizer.
    vars(stateful)["__setstate__"] = set_state
    try:
        stateful.load_state_dict(saved)
    finally:
        vars(stateful).pop("__setstate__", None)


def _refilled(old: Any, new: Any, used: set[int]) -> Any:
    """The old dict, list or tensor with the new one's content, or else the new one. None is used twice, though groups may share it."""
    if old is new or type(old) is not type(new) or id(old) in used:
        return new
    used.add(id(old))
    if isinstance(old, dict):
        items = {key: _refilled(old.get(key), item, used) for key, item in new.items()}
        old.clear()
        old.update(items)
    elif isinstance(old, list) and len(old) == len(new):
        old[:] = [_refilled(was, item, used) for was, item in zip(old, new)]
    elif isinstance(old, Tensor) and (old.shape, old.dtype, old.device, old.layout) == (new.shape, new.dtype, new.device, torch.strided):
        old.detach().copy_(new)
    else:
        return new
    return old


def _undo_casts(state: Any, groups: Any, saved: Mapping[str, Any]) -> None:
    """PyTorch loads an optimizer's state in the type of its parameter, which rounds float32 beside 16-bit weights."""
    for group, saved_group in zip(groups, saved["param_groups"]):
        for parameter, number in zip(group["params"], saved_group["params"]):
            for key, value in saved["state"].get(number, {}).items():
                loaded = state[parameter].get(key)
                if isinstance(value, Tensor) and isinstance(loaded, Tensor) and loaded.dtype != value.dtype:
                    state[parameter][key] = value.to(loaded.device)
