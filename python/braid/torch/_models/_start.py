"""What the ranks held before DDP gave them all the weights of rank 0.

That broadcast would hide a site that resumed from an older checkpoint. But it is also how a script with a seed for each rank
gets one model, and how one that reads a checkpoint only at rank 0 spreads it. So each parameter is compared as
load_state_dict() or dcp.load() left it, and as DDP finds it:

    ranks that have both loaded it must agree;
    of a site's ranks, only those count that have written it most;
    rank 0's site is compared with no other if rank 0 has written it more than they all have;
    the rest must agree, unless each value may be a random one, which it is not if it is much like that of rank 0.
"""

from __future__ import annotations

import functools
import itertools
import zlib
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils.weak import WeakIdKeyDictionary

from ...errors import DivergedError
from .. import _compat
from . import _likeness, _read
from ._guard import digest

Tensor = torch.Tensor

_BITS = 48  # of a digest. The count of writes goes above them, so that a maximum keeps only the ranks with most
_MASK = (1 << _BITS) - 1
_READ, _LOAD, _MOST_LOADS = 1 << 6, 1 << 7, 255  # as writes: a load outweighs a file's values, and they any writes in place
_UNTOUCHED = 623, 1 << 31  # the position and the first word of NumPy's generator, until it is seeded or drawn from
_ADVICE = (
    "DDP was about to overwrite that with the weights of rank 0: resume every site from the same checkpoint. If they are meant "
    "to differ, run `for t in model.state_dict().values(): dist.broadcast(t, 0)` first, and give DDP init_sync=False"
)


class _Held(NamedTuple):
    """One parameter at some ranks. Each set has the greatest and the least of their digests."""

    writes: int
    values: set[int]  # odd unless all its elements are equal
    samples: set[int]  # see _read.sample_of
    made_with: set[int]  # the generator's states as parameters were made, or zero if none was
    seeds: set[int]  # of whatever may have drawn it anew since


_NOTHING = _Held(0, {0}, {0}, {0}, {0})
_loads = WeakIdKeyDictionary()  # by module and name, a parameter after the last load that changed it, and after the last
_of_unknown_origin = WeakIdKeyDictionary()  # by parameter, a digest of its last load if that was, or zero
_by_value: dict[int, tuple[_Held, _Held]] = {}  # the same, of what came from files, for copies of the module
_generators: dict[int, int] = {}  # by seed, a digest of the state as the last parameter was made
registrations = 0  # of parameters and modules, in any module


@functools.cache
def follow_loads() -> None:
    torch.nn.modules.module.register_module_parameter_registration_hook(_note_new_parameter)
    _compat.state_dicts.after_each_read(_read.note)
    _compat.state_dicts.follow_state_dicts(_read.note_own, _read.origin_of, _note_load)


def _note_new_parameter(module: torch.nn.Module, *unused: object) -> None:
    global registrations
    if not torch.compiler.is_compiling():
        registrations += 1
        _read.modules[module] = None
        with suppress(RuntimeError, AssertionError):  # as under a mode that fakes tensors
            _generators[torch.initial_seed()] = zlib.crc32(torch.get_rng_state().numpy().data)


def _note_load(module: torch.nn.Module, name: str, parameter: Tensor, origin: _read.Origin | None) -> None:
    if origin in (None, _read.Origin.FILE):
        _read.note_values(parameter)
    changed, last = _loads.setdefault(module, {}).get(name, [_NOTHING] * 2)
    now = _look_at(parameter, last, is_load=True)
    if _read.has_values(parameter):
        _of_unknown_origin[parameter] = min(now.values) if origin is _read.Origin.UNKNOWN else 0
    _loads[module][name] = changed if now.values == last.values else now, now
    if min(now.samples) and (min(now.values) & 1 or parameter.flatten()[0] not in (0, 1)):  # unlike a new layer's
        _by_value[min(now.values)] = _loads[module][name]


def _seeds() -> int:
    """It differs between processes whose random values could. Another kind of machine draws others from the same seed."""
    state = np.random.get_state(legacy=False)["state"]
    numpys = "pos" in state and (state["pos"], state["key"][0]) != _UNTOUCHED and state["key"].tobytes()
    gpus = torch.cuda.is_initialized() and (torch.cuda.initial_seed(), torch.cuda.get_device_name())
    return digest((torch.initial_seed(), numpys, gpus, torch.backends.cpu.get_cpu_capability(), torch.__version__))


def _look_at(parameter: Tensor, last: _Held, is_load: bool = False) -> _Held:
    if not _read.has_values(parameter):
        return last
    is_varied = bool((parameter != parameter.flatten()[0]).any())
    value = (digest(parameter) << 1 | is_varied) & _MASK
    sample = _read.sample_of(parameter) if is_load or parameter.nbytes > 2 else 0  # 16 bits may match by chance
    if {value} == last.values and not is_load:
        return last
    loads = min(last.writes // _LOAD + is_load, _MOST_LOADS)
    # A file's values wipe out the writes before them, as where rank 0 alone had initialised the model.
    in_place = 0 if is_load or (sample and not loads) else min(1 + _compat.autograd.version_of(parameter), _READ - 1)
    made_with = sum(_generators.values()) & _MASK
    return _Held(loads * _LOAD + bool(sample) * _READ + in_place, {value}, {sample}, {made_with}, {_seeds() & _MASK})


class Start:
    """A rank's model, as it was before the broadcast."""

    def __init__(self, model: torch.nn.Module, rank: int) -> None:
        loads = {
            id(getattr(part, name, None)): last if rank else changed  # to load the same again does not put rank 0 ahead
            for part in model.modules()
            for name, (changed, last) in _loads.pop(part, {}).items()
        }
        _read.note_parts(model.parameters())
        now = {id(each): _look_at(each, loads.get(id(each), _NOTHING)) for each in model.parameters()}
        for key, held in now.items():
            if key not in loads and (original := _by_value.get(min(held.values))):
                now[key] = original[bool(rank)]
        _by_value.clear()
        self._held = {key: (loads.get(key, held), held) for key, held in now.items()}
        self._excerpts = {id(each): _likeness.excerpt(each) for each in filter(_read.has_values, model.parameters())}

    def compare(self, group: Any, parameters: Sequence[tuple[str, Tensor]]) -> None:
        """Take a step, and raise DivergedError at every rank if the sites did not start alike."""
        sizes = {site: len(ranks) for site, ranks in group.layout.by_site.items()}  # rank 0's is the first
        own = [held for _, parameter in parameters for held in self._held.get(id(parameter), [_NOTHING] * 2)]
        *table, seeded = _swap(group, [*own, _Held(0, {0}, {0}, {0}, {_seeds() & _MASK})], list(sizes).index(group.sync.job.site))
        by_site = all(len(each.seeds) == 1 for each in seeded) and any(each.seeds != seeded[0].seeds for each in seeded)
        leads = any(root.writes // _READ > max(each.writes for each in rest[1:] or rest) // _READ for root, *rest in table)
        odd_sites = functools.partial(_odd_sites, sizes=sizes, is_seeded_by_site=by_site, leads=leads)
        rows = [(*parameters[number // 2], held) for number, held in enumerate(table)]
        for name, parameter, held in rows:
            if (parameter.requires_grad or _was_loaded(held)) and (odd := odd_sites(held)):
                raise DivergedError(name, odd, [site for site in sizes if site not in odd], _ADVICE)
        self._compare_loads(group, parameters, list(sizes))
        self._compare_likeness(group, rows[::2], list(sizes))

    def _compare_loads(self, group: Any, parameters: Sequence[tuple[str, Tensor]], sites: list[str]) -> None:
        """The last values that each rank has loaded, however often it has. A rank that has loaded none does not count.

        Values of unknown origin pass for random ones only if they differ within a site, whose ranks would share a checkpoint.
        """
        own = []
        for _, parameter in parameters:
            loaded, now = self._held.get(id(parameter), [_NOTHING] * 2)
            read = min(now.samples) * (min(now.values) & 1) or min(loaded.samples) * (loaded.writes >= _LOAD)  # ones match a mask
            lacks_it = group.rank() == 0 and loaded.writes < _READ  # and would overwrite what the others have loaded
            for sample in read, _of_unknown_origin.get(parameter, min(now.values) * lacks_it):
                own.append(_Held(1, now.values, {sample}, {0}, {0}) if sample else _NOTHING)
        for number, (_, *columns) in enumerate(_swap(group, own, sites.index(group.sync.job.site))):
            name, rows = parameters[number // 2][0], {site: held for site, held in zip(sites, columns) if held.writes}
            if number % 2 and any(len(held.samples) > 1 for held in rows.values()):
                continue
            samples, values = ({n for held in rows.values() for n in getattr(held, kind)} for kind in ("samples", "values"))
            if len(samples) > 1 and len(values) > 1:
                usual = {max(next(iter(rows.values())).samples)}
                odd = [site for site, held in rows.items() if held.samples != usual]
                raise DivergedError(name, odd, [site for site in rows if site not in odd], _ADVICE)

    def _compare_likeness(self, group: Any, rows: Sequence[tuple[str, Tensor, list[_Held]]], sites: list[str]) -> None:
        """Of the differences that have passed for random, those that a whole site has, and where rank 0 has written no more."""
        suspects: dict[str, list[int]] = {site: [] for site in sites}
        for number, (_, _, (root, *columns)) in enumerate(rows):
            for site, held in zip(sites, columns):
                if len(held.values) == 1 and held.values != root.values and held.writes >= root.writes:
                    suspects[site].append(number)
        if not any(suspects.values()):
            return
        ours = torch.stack([self._excerpts.get(id(parameter), _likeness.blank()) for _, parameter, _ in rows])
        group.broadcast(roots := ours.clone(), 0).wait()
        related, site = torch.zeros(len(sites), dtype=torch.int64, device="cpu"), group.sync.job.site
        related[sites.index(site)] = _likeness.are_related((ours[n], roots[n], rows[n][1].numel()) for n in suspects[site])
        group.sync.all_reduce(related, "max").wait()
        if odd := list(itertools.compress(sites, related.tolist())):
            raise DivergedError(rows[suspects[odd[0]][0]][0], odd, [site for site in sites if site not in odd], _ADVICE)


def _swap(group: Any, own: list[_Held], site: int) -> list[list[_Held]]:
    """For each of these, what rank 0 holds, and then what each site does."""
    bounds = [[(writes << _BITS | n, writes << _BITS | _MASK - n) for (n,) in sets] for writes, *sets in map(list[Any], own)]
    rows = torch.tensor(bounds, dtype=torch.int64, device="cpu").view(len(own), 1, len(_NOTHING) - 1, 2)
    table = torch.zeros_like(rows).repeat(1, 1 + len(group.layout.by_site), 1, 1)
    table[:, [1 + site] if group.rank() else [0, 1]] = rows
    group.sync.all_reduce(table, "max").wait()
    return [
        [_Held(row[0][0] >> _BITS, *({most & _MASK, _MASK - (least & _MASK)} for most, least in row)) for row in columns]
        for columns in table.tolist()
    ]


def _was_loaded(columns: list[_Held]) -> bool:
    return any(each.writes >= _READ for each in columns)


def _odd_sites(columns: list[_Held], sizes: Mapping[str, int], is_seeded_by_site: bool, leads: bool) -> list[str]:
    """``leads`` says that rank 0 alone has loaded some parameter, from which one that nobody has loaded may have been made."""
    root, rows, (first, *others) = columns[0], dict(zip(sizes, columns[1:])), sizes
    is_ahead = all(max(root.writes, leads * _READ) > rows[site].writes for site in others)
    if max(root.writes, rows[first].writes) < _READ:  # nothing shows which of its ranks have written by hand
        rows, sizes = {**rows, first: root}, {**sizes, first: 1}
    if root.writes >= _LOAD and all(rows[site].writes == 1 for site in others):  # never written, as after to_empty()
        others = []
    for sites in ([first], others) if is_ahead else ([first, *others],):
        held = [root] * (first in sites) + [rows[site] for site in sites]
        larger = [rows[site] for site in sites if sizes[site] > 1]
        if _are_checkpoints([rows[site] for site in sites], is_seeded_by_site) or not _may_be_random(held, larger):
            return [site for site in sites if rows[site].values != root.values]
    return []


def _are_checkpoints(rows: list[_Held], is_seeded_by_site: bool) -> bool:
    """Whether each site has just loaded one value, from whatever reader, and they differ where its seed does not."""
    values = {value for each in rows for value in each.values}
    are_loaded = all(each.writes >= _LOAD and each.writes % _READ == 0 and len(each.values) == 1 for each in rows)
    return are_loaded and len(values) > 1 and (len(values) < len(rows) or not is_seeded_by_site)


def _may_be_random(held: list[_Held], of_several_ranks: list[_Held]) -> bool:
    """Whether chance could account for every difference among these."""
    values, samples = {value for each in held for value in each.values}, {sample for each in held for sample in each.samples}
    if len(values) < 2 or len(samples) > 1:
        return len(values) < 2
    if all(each.writes > _LOAD and each.writes % _LOAD == _READ for each in held):  # just as they were loaded from files
        return False
    if of_several_ranks and all(len(each.values) > 1 for each in of_several_ranks):  # a site's checkpoint is at all its ranks
        return True
    return all(_follow_their_seeds(*pair) for pair in itertools.combinations_with_replacement(held, 2))


def _follow_their_seeds(a: _Held, b: _Held) -> bool:
    """One generator does not give two values, and two do not give one."""
    values, made_with, seeds = a.values | b.values, a.made_with | b.made_with, a.seeds | b.seeds
    if len(values) > 1:
        return len(made_with) > 1 or len(seeds) > 1 or made_with == {0}
    needs_no_seed = not values.pop() & 1 and max(a.writes, b.writes) < _LOAD
    return len(made_with) == 1 or len(seeds) == 1 or needs_no_seed
