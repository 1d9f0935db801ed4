"""What the ranks had loaded before DDP gave them all the weights of rank 0.

That broadcast would hide a site that resumed from an older checkpoint. But it is also how a script with a seed for each
rank gets one model, and how one that reads a checkpoint only at rank 0 spreads it. So weights may differ before it, unless:

    ranks have loaded a parameter as often as any has, and not with the value that rank 0 has;
    ranks have read as many files, and copied it by hand from the same one of them, and not with the value that rank 0 has;
    of the sites other than rank 0's, some have loaded it more often than others;
    or those sites differ from each other in one that the script may have copied from a file by hand.

A value that is not known to come from a file may be random, so it counts only where seeds would not explain the difference.
"""

from __future__ import annotations

import functools
import itertools
import json
import os
import weakref
from collections import Counter
from contextlib import contextmanager, suppress
from typing import Any, Iterator, Mapping, NamedTuple, Sequence

import numpy as np
import torch
from torch.utils.weak import WeakIdKeyDictionary

from ..errors import DivergedError
from . import _compat
from ._compat import own_parameters
from ._guard import digest

Tensor = torch.Tensor
Slot = tuple[torch.nn.Module, str]  # of a parameter. A weak reference to the tensor would keep PyTorch from swapping it

_BITS = 48  # of a digest. A count goes above them
_MASK, _MOST_LOADS = (1 << _BITS) - 1, 1 << 14
_SAMPLE, _MOST_SAMPLES = 16, 1 << 16  # elements of a tensor, and tensors: a data set may be read in the same way
_MOST_FILES = 127  # two such counts fit where a load's does
_UNTOUCHED = 623, 1 << 31  # the position and the first word of NumPy's generator, until it is seeded or drawn from
_SAFETENSORS = {"F64": torch.float64, "F32": torch.float32, "F16": torch.float16, "BF16": torch.bfloat16}
_MOST_HEADER = 100_000_000  # bytes, as that format has it
_ADVICE = "DDP was about to overwrite that with the weights of rank 0: resume every site from the same checkpoint, or set BRAID_GUARD=0"


class _Load(NamedTuple):
    """A parameter's last."""

    count: int = 0
    digest: int = 0
    seed: int | None = None  # the process's, if the value may be a random one of its own. Otherwise it came from a file


_loads = WeakIdKeyDictionary()  # by module, and then by name
# The storages that state_dict() has handed out, each with its module, its name there, and that module's loads.
_owners: weakref.WeakKeyDictionary[Any, tuple[weakref.ref[torch.nn.Module], str, dict[str, _Load]]] = weakref.WeakKeyDictionary()
_from_files: weakref.WeakSet[Any] = weakref.WeakSet()  # storages
_samples_read: dict[int | None, int] = {}  # each with the number of its file, among those that held a tensor of its shape
_files_read: Counter[torch.Size] = Counter()  # by such a shape
_files_mapped: set[tuple[int, ...]] = set()


@functools.cache
def follow_loads() -> None:
    _compat.after_each_file(_note_file)
    _compat.after_each_mapping(_note_safetensors)
    _compat.around_state_dicts(_note_owner, _loading_module, _loading_in_place)


def _is_plain(value: Any) -> bool:
    return type(value) in (Tensor, torch.nn.Parameter) and value.layout == torch.strided and not value.is_nested and value.device.type in ("cpu", "cuda")


def _digest(value: Any) -> int:
    """Zero for what cannot be trained, or has had its memory freed by whatever shards it."""
    readable = _is_plain(value) and (value.is_floating_point() or value.is_complex()) and value.untyped_storage().nbytes()
    return digest(value) & _MASK if readable else 0


def _note_file(content: list[Any]) -> None:
    """A whole module's parameters are only sampled, as the script may draw them anew in place."""
    tensors = list(filter(_is_plain, content))
    _from_files.update(tensor.untyped_storage() for tensor in tensors)
    parameters = [parameter for module in content if isinstance(module, torch.nn.Module) for parameter in module.parameters()]
    _note_samples([*tensors, *filter(_is_plain, parameters)])


def _note_samples(tensors: list[Tensor]) -> None:
    """Of one file."""
    shapes = set()
    for tensor in tensors:
        if len(_samples_read) < _MOST_SAMPLES and (sample := _sample(tensor)) is not None:
            _samples_read[sample] = _files_read[tensor.shape] + 1
            shapes.add(tensor.shape)
    _files_read.update(shapes)


def _note_safetensors(path: str, storage: torch.UntypedStorage) -> None:
    """Such a file begins with the length of a table of its tensors, which is in JSON. A data set may open one again for every sample."""
    status = os.stat(path)
    version = status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns
    if version in _files_mapped or max(len(_files_mapped), len(_samples_read)) >= _MOST_SAMPLES:
        return
    _files_mapped.add(version)
    data = torch.empty(0, dtype=torch.uint8, device="cpu").set_(storage)
    length = int.from_bytes(data[:8].numpy().tobytes(), "little")
    if length > min(_MOST_HEADER, len(data)):
        return
    table, values = json.loads(data[8 : 8 + length].numpy().tobytes()), data[8 + length :]
    entries = [entry for entry in table.values() if entry.get("dtype") in _SAFETENSORS]
    _note_file([values[slice(*entry["data_offsets"])].view(_SAFETENSORS[entry["dtype"]]).view(entry["shape"]) for entry in entries])


def _copy_of_a_file(parameter: Tensor) -> tuple[int, int]:
    """Which of how many files it seems to be from, and its sample; or zeros. One of a single value may always have had that."""
    sample = _sample(parameter) if _samples_read and _is_plain(parameter) else None
    if sample not in _samples_read or bool((parameter == parameter.flatten()[0]).all()):
        return 0, 0
    return min(_files_read[parameter.shape], _MOST_FILES) * (_MOST_FILES + 1) + min(_samples_read[sample], _MOST_FILES), sample & _MASK


def _sample(tensor: Tensor) -> int | None:
    """What a copy or a cast leaves as it is."""
    if not tensor.is_floating_point() or not tensor.numel() or not tensor.untyped_storage().nbytes():
        return None
    with suppress(RuntimeError):  # a type of four bits cannot be cast
        picked = tensor.detach().flatten()[:: -(-tensor.numel() // _SAMPLE)]
        return hash((tensor.shape, *picked.bfloat16().tolist()))
    return None


def _is_from_a_file(value: Any) -> bool:
    if not _is_plain(value):
        return False
    storage = value.untyped_storage()
    return storage in _from_files or (not storage.resizable() and _is_mapped(storage.data_ptr())) or (bool(_samples_read) and _sample(value) in _samples_read)


def _is_mapped(address: int) -> bool:
    """Other readers than torch.load(), such as safetensors, lend PyTorch a file that they have mapped. NumPy lends it any memory."""
    with suppress(OSError), open("/proc/self/maps", "rb") as mappings:
        for extent, *_, path in map(bytes.split, mappings, itertools.repeat(None), itertools.repeat(5)):
            start, stop = (int(end, 16) for end in extent.split(b"-"))
            if start <= address < stop:
                return path.startswith(b"/") and not path.startswith((b"/memfd:", b"/dev/zero", b"/dev/shm/torch_"))
    return False


def _seed() -> int:
    """It differs between processes whose random values would: PyTorch's, and NumPy's if the script has seeded that or drawn any."""
    state = np.random.get_state(legacy=False)["state"]
    has_drawn = "pos" in state and (state["pos"], state["key"][0]) != _UNTOUCHED
    return digest((torch.initial_seed(), state["key"].tolist() if has_drawn else None))


def _note_owner(module: torch.nn.Module) -> None:
    _compat.after_each_unpacking(_note_samples)  # from_pretrained() calls state_dict() before it reads
    for name, parameter in own_parameters(module).items():
        if _is_plain(parameter):
            _owners[parameter.untyped_storage()] = weakref.ref(module), name, _loads.setdefault(module, {})


@contextmanager
def _loading_module(module: torch.nn.Module, state: Mapping[str, Any], prefix: str) -> Iterator[None]:
    """Around the loading of a module's own parameters."""
    before = {name: _digest(parameter) for name, parameter in own_parameters(module).items()}
    itself = {name for name, parameter in own_parameters(module).items() if _is_alias(state.get(prefix + name), parameter)}
    yield
    for name in own_parameters(module).keys() - itself:
        if prefix + name in state:
            _note_load((module, name), before.get(name), state[prefix + name])


@contextmanager
def _loading_in_place(tensors: Sequence[Tensor]) -> Iterator[None]:
    """Around a checkpoint's reading into what state_dict() gave."""
    owners = filter(None, (_owners.get(tensor.untyped_storage()) for tensor in tensors if _is_plain(tensor)))
    before = {(module, name): _digest(own_parameters(module).get(name)) for reference, name, _ in owners if (module := reference()) is not None}
    yield
    for slot, old in before.items():
        _note_load(slot, old, None)


def _is_alias(source: Any, parameter: Tensor) -> bool:
    return _is_plain(source) and _is_plain(parameter) and source.data_ptr() == parameter.data_ptr()


def _note_load(slot: Slot, old: int | None, source: Any) -> None:
    module, name = slot
    loads, new = _loads.setdefault(module, {}), _digest(own_parameters(module).get(name))
    last = origin = loads.get(name, _Load())
    is_live = _is_plain(source) and source.untyped_storage() in _owners
    if is_live:
        _, its_name, its_loads = _owners[source.untyped_storage()]
        origin = its_loads.get(its_name, _Load())
    # A checkpoint that is read in place, with no source, may leave a part as it was.
    is_read = new != old if source is None else not is_live and _is_from_a_file(source)
    is_read = is_read or (origin.count and origin.seed is None and origin.digest == new)
    loads[name] = _Load(min(last.count + 1, _MOST_LOADS), new, None if is_read else _seed())


class _Range(NamedTuple):
    """What some ranks gave. Only those with the greatest count have a say."""

    count: int
    digests: frozenset[int]  # the greatest and the least

    @staticmethod
    def to_send(count: int, number: int) -> list[int]:
        return [count << _BITS | number, count << _BITS | _MASK - number]

    @classmethod
    def of(cls, maxima: list[int]) -> _Range:
        most, least = maxima
        return cls(most >> _BITS, frozenset({most & _MASK, _MASK - (least & _MASK)} if most >> _BITS else ()))


class _Row(NamedTuple):
    """One parameter at one site."""

    loaded: _Range
    from_files: _Range
    seeds: _Range  # as of the load, if it has one, or else as of the wrapping
    held: _Range
    copied: _Range  # see _copy_of_a_file
    may_be_read: _Range  # only its count


_FIELDS = len(_Row.__annotations__)


class Start:
    """A rank's model, as it was before the broadcast."""

    def __init__(self, model: torch.nn.Module) -> None:
        self._seed = _seed()
        self._held = {id(parameter): _digest(parameter) for parameter in model.parameters() if parameter.requires_grad}
        self._read = {id(parameter) for parameter in model.parameters() if parameter.requires_grad and _is_from_a_file(parameter)}
        self._copied = {id(parameter): _copy_of_a_file(parameter) for parameter in model.parameters() if parameter.requires_grad}
        self._loads = {id(own_parameters(module).get(name)): load for module in model.modules() for name, load in _loads.pop(module, {}).items()}

    def compare(self, group: Any, parameters: Sequence[tuple[str, Tensor]]) -> None:
        """Take a step, and raise DivergedError at every rank if the sites did not start alike."""
        sites = {site: len(ranks) for site, ranks in group.layout.by_site.items()}  # rank 0's is the first
        rows = torch.tensor([self._row(parameter) for _, parameter in parameters], dtype=torch.int64, device="cpu").view(-1, _FIELDS, 2)
        table = rows.new_zeros(len(rows), 1 + len(sites), _FIELDS, 2)
        table[:, 1 + list(sites).index(group.sync.job.site)] = rows
        if group.rank() == 0:
            table[:, 0] = rows
        group.sync.all_reduce(table, "max").wait()
        for (name, _), columns in zip(parameters, table.tolist()):
            root, *by_site = [_Row(*map(_Range.of, column)) for column in columns]
            if odd := _odd_sites(root, dict(zip(sites, by_site)), sites):
                raise DivergedError(name, odd, [site for site in sites if site not in odd], _ADVICE)

    def _row(self, parameter: Tensor) -> list[list[int]]:
        load = self._loads.get(id(parameter), _Load())
        seed = (self._seed if load.seed is None else load.seed) & _MASK
        given = (load.count, load.digest), (load.count * (load.seed is None), load.digest), (1, seed), (1, self._held.get(id(parameter), 0))
        return [_Range.to_send(*pair) for pair in (*given, self._copied.get(id(parameter), (0, 0)), (int(id(parameter) in self._read), 0))]


def _odd_sites(root: _Row, rows: dict[str, _Row], sizes: dict[str, int]) -> list[str]:
    one_seed = len({seed for row in rows.values() for seed in row.seeds.digests}) == 1
    seeded_by_site = not one_seed and all(len(row.seeds.digests) == 1 for row in rows.values())

    def is_no_chance(by_site: dict[str, _Range]) -> bool:
        """Whether each site has one value, and two ranks that have drawn their own would not share it."""
        values = [given.digests for given in by_site.values()]
        shared = len(set(values)) < len(values) or (not seeded_by_site and any(sizes.get(site, 1) > 1 for site in by_site))
        return shared and all(len(value) == 1 for value in values)

    most, wanted = max(row.loaded.count for row in rows.values()), root.loaded.digests or root.held.digests
    loads = {site: row.loaded for site, row in rows.items()}
    larger = [load for site, load in loads.items() if sizes[site] > 1]
    is_drawn = not one_seed or (bool(larger) and all(len(load.digests) > 1 for load in larger))  # as by a generator that nobody seeded
    if is_drawn and not is_no_chance(loads):
        loads = {site: row.from_files for site, row in rows.items()}
    if odd := [site for site, load in loads.items() if load.count == most > 0 and load.digests != wanted]:
        return odd
    by_hand_alike = {site: row.copied for site, row in rows.items() if not most and row.copied.count == root.copied.count > 0}
    if odd := [site for site, copied in by_hand_alike.items() if copied.digests != root.copied.digests]:
        return odd
    others = dict(list(rows.items())[1:])
    unlike = [site for site, row in others.items() if row.held.digests != root.held.digests]
    if len({row.loaded.count for row in others.values()}) > 1:
        return [site for site in unlike if others[site].loaded.count != root.loaded.count]
    by_hand = any(row.may_be_read.count for row in rows.values()) and len({row.held.digests for row in others.values()}) > 1
    return unlike if by_hand and is_no_chance({"": root.held} | {site: row.held for site, row in others.items()}) else []
