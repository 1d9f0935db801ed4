"""What each collective computes, in two levels: inside the site, and between sites.

A collective is a pure function of its input. It has no way to write to the caller's tensors, so it
has nothing to undo, and it cannot matter how they overlap. _pipeline.py does all the writing.
"""

from __future__ import annotations

from dataclasses import dataclass, field, replace
from typing import Any, Callable, Sequence

import torch

from ..._arrays import Reduction, reduction
from .._compat.tensors import is_plain
from . import _range
from ._site import Channel

Tensor = torch.Tensor

# Booleans travel as bytes, whose sum or product would not be 0 or 1.
_ON_BOOLEANS: dict[str, Reduction] = {"sum": "max", "product": "min"}

# A collective's work inside a site takes about five times its bytes of the GPU. DDP's first pass has one bucket
# for the whole gradient, so a larger tensor travels in parts, each about as large as DDP's later buckets.
_PART_BYTES = 32 << 20
# Nothing hides the first part's work inside a site, or the last's, so parts are smaller where that leaves shards of this size.
_SHARD_BYTES, _LEAST_PART_BYTES = 1 << 20, 8 << 20
# A smaller sum would only pay for asking where its groups are. That goes by size alone: a rank that has run out of inputs answers DDP's buckets with plain calls.
_LEAST_DEALT_BYTES = 256 << 10


@dataclass(frozen=True)
class Transfer:
    """What one of a rank's groups does between the sites. ``result`` counts elements of the source's type."""

    kind: str
    source: Tensor
    result: int
    fields: dict[str, Any] = field(default_factory=dict)


@dataclass(frozen=True)
class Addends:
    """What a rank adds to a sum or an average of floats, which a site's own backend could make. ``teams`` is as in Channel."""

    tensors: Sequence[Tensor]
    size: int
    dtype: torch.dtype
    op: Reduction
    fields: dict[str, Any]
    teams: int = 1


@dataclass(frozen=True)
class Collective:
    """One call, as the caller's tensors and the two stages that compute its outputs.

    Attributes:
        signature: What the ranks of a site must agree on.
        prepare: Makes a transfer for each of this rank's shards, or None where a shard has no part to play.
        finish: Makes one value for each output, from the results of those transfers.
        spoils: An abort leaves the outputs as they are, so no copy of them is kept.
        addends: If it has any, then ``of_sum`` makes the same values as ``finish``, from the whole of their sum.
        keeps: Its outputs hold their result already, and may be read-only.
        foretells: The rest of its call waits for its result.
        timeout: Its call's own, in seconds, in place of the job's.
        is_dealt: Any rank of a site can carry any of its shards, and it is large enough for that to matter. Every rank of every site must say the same.
        subject: What its tensors are, if Braid knows. The step commits only if all ranks give the same, in the same order.
    """

    signature: str
    inputs: Sequence[Tensor]
    outputs: Sequence[Tensor]
    prepare: Callable[[Channel], Sequence[Transfer | None]]
    finish: Callable[[Channel, Sequence[Tensor]], Sequence[Tensor]]
    reduces: bool = False
    keeps: bool = False
    timeout: float | None = None
    spoils: bool = False
    is_dealt: bool = False
    foretells: bool = False
    subject: str = ""
    addends: Addends | None = None
    of_sum: Callable[[Tensor], Sequence[Tensor]] = lambda whole: [whole]

    def __post_init__(self) -> None:
        check_tensors(self.inputs, self.outputs)

    def then(self, name: str, outputs: Sequence[Tensor], compute: Callable[..., Sequence[Tensor]]) -> Collective:
        """The collective that passes this one's values through ``compute``, into other outputs."""
        return replace(
            self,
            signature=f"{self.signature} {name}",
            outputs=outputs,
            finish=lambda site, arrived: compute(*self.finish(site, arrived)),
            of_sum=lambda whole: compute(*self.of_sum(whole)),
            is_dealt=False,
        )

    def in_teams(self, teams: int, signature: str) -> Collective:
        """The collective that each team of ranks makes among itself, all at once. Teams may differ in their sizes."""
        return replace(
            self,
            signature=f"{signature} in {teams} teams",
            prepare=lambda site: self.prepare(site.in_teams(teams)),
            finish=lambda site, arrived: self.finish(site.in_teams(teams), arrived),
            addends=self.addends and replace(self.addends, teams=teams),
            is_dealt=False,
        )


def check_tensors(inputs: Sequence[Tensor], outputs: Sequence[Tensor]) -> None:
    for tensor in (*inputs, *outputs):
        if tensor.layout != torch.strided:
            raise TypeError(f"Braid needs a dense tensor, not {tensor.layout}: call to_dense()")
        if hasattr(tensor, "to_local"):
            raise TypeError(
                "Braid needs a plain tensor, not a DTensor, whose ranks may hold different parts: pass its full_tensor(), "
                "and copy the result back with t.copy_(distribute_tensor(whole, t.device_mesh, t.placements))"
            )
        if not is_plain(tensor):
            raise TypeError(f"Braid needs a plain tensor, not a {type(tensor).__name__} that is quantized, nested, fake, batched by vmap or otherwise wrapped")
        if tensor.device.type not in ("cpu", "cuda"):
            raise TypeError(f"Braid needs a tensor on the CPU or a CUDA device, not {tensor.device}: call cpu()")
    for tensor in outputs:
        if any(stride == 0 and size > 1 for stride, size in zip(tensor.stride(), tensor.shape)) and tensor.numel():
            raise ValueError("an output's elements share memory, as after expand(): call contiguous()")


def flatten(tensors: Sequence[Tensor]) -> Tensor:
    """The tensors' elements in one row, which is not a copy unless it must be."""
    rows = [tensor.detach().resolve_conj().resolve_neg().contiguous().view(-1) for tensor in tensors]
    return rows[0] if len(rows) == 1 else torch.cat(rows)


def lengths(tensors: Sequence[Tensor]) -> list[int]:
    return [tensor.numel() for tensor in tensors]


def _describe(like: Tensor) -> str:
    return f"{like.dtype} on {like.device.type}"


def all_reduce(inputs: Sequence[Tensor], op: Reduction, dtype: torch.dtype | None = None) -> Collective:
    """Yields the reduction of each of the ranks' inputs, which travel as ``dtype``."""
    dtype = carried = dtype or inputs[0].dtype
    if dtype == torch.bool:
        carried, op = torch.uint8, _ON_BOOLEANS.get(op, op)
    elif dtype.is_complex and op in ("sum", "avg"):
        carried = dtype.to_real()
    fields = reduction(str(carried).removeprefix("torch."), op)
    size = sum(lengths(inputs)) * dtype.itemsize // carried.itemsize

    def prepare(site: Channel) -> list[Transfer]:
        flat = _viewed(flatten(inputs).to(dtype), carried)
        if op == "sum" and carried.is_floating_point:
            return [Transfer("all_reduce", shard, shard.numel(), {**fields, "shift": shift}) for shard, shift in _range.sums(site, flat)]
        if _multiplies_in_sites(site, dtype, op):
            return [Transfer("all_reduce", pairs, pairs.numel(), reduction("float64", op)) for pairs in _range.products(site, flat)]
        return [Transfer("all_reduce", shard, shard.numel(), fields) for shard in site.reduce_scatter(flat, op)]

    def finish(site: Channel, shards: Sequence[Tensor]) -> Sequence[Tensor]:
        mine = [reduced(site, shard, dtype, op) for shard in shards] or [torch.empty(0, dtype=carried, device="cpu")]
        return of_sum(site.all_gather(mine, site.cut(size)))

    def of_sum(whole: Tensor) -> Sequence[Tensor]:
        return _viewed(whole, dtype).split(lengths(inputs))

    addends = Addends(inputs, size, dtype, op, fields) if dtype.is_floating_point and op in ("sum", "avg") and size else None
    signature = f"all_reduce {op} {size} {dtype} {_describe(inputs[0])}"
    is_dealt = addends is not None and size * dtype.itemsize >= _LEAST_DEALT_BYTES
    return Collective(signature, inputs, inputs, prepare, finish, reduces=True, addends=addends, of_sum=of_sum, is_dealt=is_dealt)


def _multiplies_in_sites(site: Channel, dtype: torch.dtype, op: Reduction) -> bool:
    return op == "product" and dtype.is_floating_point and site.shards > 1


def reduced(site: Channel, arrived: Tensor, dtype: torch.dtype, op: Reduction) -> Tensor:
    """The elements that have arrived for one of all_reduce()'s transfers."""
    return _range.joined(arrived, dtype) if _multiplies_in_sites(site, dtype, op) else arrived


def all_reduce_in_parts(tensor: Tensor, op: Reduction) -> list[Collective]:
    return [all_reduce(views, op) for views in parts(tensor)]


def parts(tensor: Tensor, shards: int = 1) -> list[list[Tensor]]:
    """Views of the tensor, in the order of its elements. The cuts are the same whatever its shape and strides."""
    check_tensors([tensor], [tensor])
    is_bucket = shards > 1 and tensor.nbytes <= 2 * _PART_BYTES  # a larger one would only pay for more parts
    most = min(_PART_BYTES, max(shards * _SHARD_BYTES, _LEAST_PART_BYTES)) if is_bucket else _PART_BYTES
    size, count = tensor.numel(), -(-tensor.nbytes // most)
    if count <= 1:
        return [[tensor]]
    return [_between(tensor.detach(), size * i // count, size * (i + 1) // count) for i in range(count)]


def _between(tensor: Tensor, start: int, stop: int) -> list[Tensor]:
    """Views of the elements that flattening would put from start up to stop."""
    if start >= stop:
        return []
    if tensor.dim() == 1 or tensor.is_contiguous():
        return [tensor.view(-1)[start:stop]]
    row = tensor[0].numel()
    (first, head), (last, tail) = divmod(start, row), divmod(stop, row)
    if first == last:
        return _between(tensor[first], head, tail)
    ending = _between(tensor[last], 0, tail) if tail else []
    return [*_between(tensor[first], head, row), tensor[first + 1 : last], *ending]


def _viewed(flat: Tensor, dtype: torch.dtype) -> Tensor:
    """Tensor.view, which refuses a row of one element or none if its stride is not 1."""
    return flat.as_strided(flat.shape, (1,)).view(dtype)


def broadcast(inputs: Sequence[Tensor], like: Tensor, size: int, root_site: int, root_rank: int) -> Collective:
    """Yields the ``size`` elements of the inputs of rank ``root_rank`` at site number ``root_site``."""

    def prepare(site: Channel) -> list[Transfer | None]:
        source = flatten(inputs) if inputs else like.new_empty(0)
        return [Transfer("broadcast", source, size, {"root": root_site}) if i == root_rank else None for i in site.mine]

    def finish(site: Channel, arrived: Sequence[Tensor]) -> list[Tensor]:
        return [site.broadcast(arrived[0] if arrived else like.new_empty(size), root_rank % site.size)]

    return Collective(f"broadcast {root_site} {root_rank} {size} {_describe(like)}", inputs, [like], prepare, finish)


def all_gather(inputs: Sequence[Tensor], sites: int, row: Callable[[], Tensor] | None = None) -> Collective:
    """Yields a row from every rank, indexed by rank in the site and then by site.

    The row is the inputs laid end to end, unless ``row`` makes it from them.
    """

    def prepare(site: Channel) -> list[Transfer]:
        own = row() if row else flatten(inputs)
        # A site with fewer ranks than shards fills the rest with zeros.
        rows = [own if i == site.rank else torch.zeros_like(own) for i in site.mine]
        return [Transfer("all_gather", source, sites * own.numel()) for source in rows]

    def finish(site: Channel, arrived: Sequence[Tensor]) -> list[Tensor]:
        size = arrived[0].numel()
        return [site.all_gather(arrived, [size] * site.shards).view(site.shards, sites, size // sites)]

    size = "any" if row else sum(lengths(inputs))
    return Collective(f"all_gather {size} {_describe(inputs[0])}", inputs, [], prepare, finish)


def barrier(alone: bool) -> Collective:
    """A site's ranks meet before any collective, so only the sites remain to meet. Alone in a step, its commit does that."""
    transfer = None if alone else Transfer("barrier", torch.empty(0, device="cpu"), 0)
    return Collective(f"barrier {alone}", [], [], lambda site: [transfer] * len(site.mine), lambda site, nothing: [])
