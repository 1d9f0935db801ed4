"""An elastic job's state, as the bytes that one rank hands to its peer at another site."""

from __future__ import annotations

import copy
import hashlib
import itertools
from dataclasses import replace
from typing import Any, Callable, Iterator, Mapping, Protocol

import numpy as np
import torch
import torch.distributed as dist

from ..._arrays import Bytes
from ...errors import BraidError, DivergedError
from .. import _compat
from .._compat.buffers import slots
from .._data._site import Channel, Landing
from .._models._guard import digest
from ._packed import Packed, unpack
from ._unsaved import Unsaved

Tensor = torch.Tensor
Digests = list[tuple[str, int]]


class Stateful(Protocol):
    def state_dict(self) -> Any: ...

    def load_state_dict(self, state: Any, /) -> Any: ...


class State:
    """The objects that Elastic was given.

    The ranks of a team (see Channel) hold the same, so each saves only its share of the tensors.
    Every rank saves the digests of all that it holds, and one that loads must arrive at those.
    Each also saves all its unsaved buffers, under negative numbers, for its peer alone.
    """

    def __init__(self, parts: Mapping[str, Stateful], site: Channel, teams: int, unsaved: Unsaved) -> None:
        self._unsaved = unsaved
        self._parts, self._site, self._team = parts, site, site.in_teams(teams)

    def named(self) -> list[tuple[str, Any]]:
        """The tensors and plain values in it."""
        return _named(self._dicts())

    def digests(self) -> Digests:
        return _digests(self._dicts())

    def pack(self, progress: Any) -> Packed:
        """This rank's part, which must be read before the state changes. ``progress`` travels with it."""
        dicts, numbers, share = self._dicts(), itertools.count(), {}

        def take_out(tensor: Tensor) -> _Taken:
            number, layout = next(numbers), None
            if hasattr(tensor, "to_local"):
                layout = _name_of(tensor.device_mesh), tensor.placements, tensor.shape, tensor.stride()
                tensor = tensor.to_local()
            if number % self._team.size == self._team.rank:
                share[number] = tensor.detach()
            return _Taken(number, layout)

        outline = _replaced(Tensor, take_out, dicts)
        index, unsaved = self._unsaved.save()
        share.update({~place: tensor for place, tensor in enumerate(unsaved)})
        return Packed({"progress": progress, "outline": outline, "digests": _digests(dicts), "unsaved": index}, share)

    def load(self, part: Bytes, source: list[str], first: bool) -> Any:
        """Load what the ``source`` sites packed, and return its progress. Every rank of the site must.

        All raise unless each then holds what its peer held. The ``first`` time, at which every site
        loads, that may also have added something, as an optimizer does with its defaults.
        """
        with torch.serialization.safe_globals([_Taken]):
            parts, shares = zip(*map(unpack, self._gather(part)))
        mine = parts[self._team.rank]
        saved = set(mine["digests"])
        name = self._first_at_any_rank({leaf for other in parts for leaf in saved ^ set(other["digests"])})
        if name:
            raise DivergedError(name, source, [])
        tensors = {number: tensor for share in shares for number, tensor in share.items()}
        meshes = {_name_of(leaf.device_mesh): leaf.device_mesh for _, leaf in self.named() if hasattr(leaf, "to_local")}

        def put_in(taken: _Taken) -> Tensor:
            if taken.layout is None:
                return tensors[taken.number]
            mesh, placements, shape, stride = taken.layout
            return dist.tensor.DTensor.from_local(tensors[taken.number], meshes[mesh], placements, shape=shape, stride=stride)

        dicts = _replaced(_Taken, put_in, mine["outline"])
        for key, stateful in self._parts.items():
            if isinstance(stateful, torch.nn.Module):
                _make_room(stateful, dicts[key])
            _load_in_place(stateful, dicts[key])
            if type(stateful).state_dict is torch.optim.Optimizer.state_dict:
                _undo_casts(stateful.state, stateful.param_groups, dicts[key])
        self._unsaved.load(mine["unsaved"], {~number: tensor for number, tensor in shares[self._team.rank].items() if number < 0})
        loaded = set(self.digests())
        name = self._first_at_any_rank(saved - loaded if first else saved ^ loaded)
        if name:
            raise BraidError(
                f"{name} is not what {', '.join(source)} saved, so this site has left the job: "
                "load_state_dict() must restore every bit of what state_dict() gave"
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
    channel = replace(channel, landing=Landing())  # or it would keep the memory
    lengths = channel.all_gather([torch.tensor([part.size], device="cpu")], [1] * channel.size).tolist()
    return [each.numpy() for each in channel.all_gather([torch.from_numpy(part)], lengths).split(lengths)]


class _Taken:
    """Marks the place of a tensor in the outline of a state. A DTensor has a layout."""

    def __init__(self, number: int, layout: Any) -> None:
        self.number, self.layout = number, layout


def _name_of(mesh: Any) -> str:
    """The same for the corresponding mesh at every site."""
    return f"{mesh.mesh_dim_names} {tuple(mesh.shape)}"


def _leaves(name: str, value: Any) -> Iterator[tuple[str, Any]]:
    """Tensors, and values whose repr() is the same wherever they are equal. A device is each rank's own.

    Bytes are left out, since equal states may pickle differently.
    """
    if isinstance(value, (Mapping, list, tuple)):
        for key, item in value.items() if isinstance(value, Mapping) else enumerate(value):
            yield from _leaves(f"{name}.{key}", item)
    elif isinstance(value, (Tensor, int, float, complex, str, torch.dtype, np.generic)):
        yield name, value
    elif isinstance(value, (set, frozenset)):  # whose order differs between processes
        yield name, sorted(digest(_digests({"": item})) for item in value)
    elif isinstance(value, np.ndarray) and not value.dtype.hasobject:
        data = repr(value.tolist()).encode() if value.dtype.char in "gGV" else value.tobytes()  # those have padding
        yield name, (value.dtype.str, value.shape, hashlib.sha256(data).digest())


def _named(dicts: Mapping[str, Any]) -> list[tuple[str, Any]]:
    return sorted((leaf for name, value in dicts.items() for leaf in _leaves(name, value)), key=lambda leaf: leaf[0])


def _digests(dicts: Mapping[str, Any]) -> Digests:
    return [(name, digest((name, digest(value)))) for name, value in _named(dicts)]


def _replaced(kind: type, replacement: Callable[[Any], Any], state: Any) -> Any:
    """A state with other leaves of one kind. Its dicts are copied, and not rebuilt, since a module's has its versions as an attribute."""

    def visit(value: Any) -> Any:
        if not isinstance(value, dict):
            return replacement(value)
        result = copy.copy(value)
        for key, item in value.items():
            result[key] = _replaced(kind, replacement, item)
        return result

    return _compat.state_dicts.map_leaves((kind, dict), visit, state, is_leaf=lambda value: isinstance(value, dict))


def _make_room(model: torch.nn.Module, saved: Any) -> None:
    """load_state_dict() refuses a value for a buffer that is None, as it may be until the first forward pass."""
    for name, (module, attribute) in slots(model, persistent=True).items():
        if getattr(module, attribute) is None and isinstance(saved, Mapping) and isinstance(saved.get(name), Tensor):
            neighbours = itertools.chain(module.parameters(), module.buffers(), model.parameters())
            setattr(module, attribute, saved[name].to(next(neighbours, saved[name]).device, copy=True))


def _load_in_place(stateful: Any, saved: Any) -> None:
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
