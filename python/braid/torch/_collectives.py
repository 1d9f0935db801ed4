"""What each collective computes, in two levels: inside the site, and between sites.

A collective is a pure function of its input. It has no way to write to the caller's tensors, so it
has nothing to undo, and it cannot matter how they overlap. _pipeline.py does all the writing.
"""

from __future__ import annotations

from dataclasses import dataclass, replace
from typing import Callable, Sequence

import torch

from ..step import Array, Handle, Reduction, Step
from ._site import Channel, raw

Tensor = torch.Tensor

REDUCIBLE = (torch.float32, torch.float16, torch.bfloat16)


@dataclass(frozen=True)
class Collective:
    """One call, as the caller's tensors and the three stages that compute its outputs.

    Attributes:
        signature: What the ranks of a site must agree on.
        prepare: Makes this rank's part of the site's contribution, from the inputs.
        launch: Hands that to Braid, or returns None if a neighbour does so for the site.
        finish: Makes one value for each output, from what Braid returned.
    """

    signature: str
    inputs: Sequence[Tensor]
    outputs: Sequence[Tensor]
    prepare: Callable[[Channel], Tensor]
    launch: Callable[[Step, Channel, Tensor], Handle | None]
    finish: Callable[[Channel, Tensor], Sequence[Tensor]]

    def __post_init__(self) -> None:
        for tensor in (*self.inputs, *self.outputs):
            if tensor.layout != torch.strided:
                raise TypeError(f"Braid needs a dense tensor, not {tensor.layout}: call to_dense()")
        for tensor in self.outputs:
            if any(stride == 0 and size > 1 for stride, size in zip(tensor.stride(), tensor.shape)) and tensor.numel():
                raise ValueError("an output's elements share memory, as after expand(): call contiguous()")

    def then(self, name: str, outputs: Sequence[Tensor], compute: Callable[..., Sequence[Tensor]]) -> Collective:
        """The collective that passes this one's values through ``compute``, into other outputs."""
        return replace(
            self,
            signature=f"{self.signature} {name}",
            outputs=outputs,
            finish=lambda site, arrived: compute(*self.finish(site, arrived)),
        )


def _flat(tensors: Sequence[Tensor]) -> Tensor:
    """The tensors' elements in one row, which is not a copy unless it must be."""
    rows = [tensor.detach().resolve_conj().resolve_neg().contiguous().view(-1) for tensor in tensors]
    return rows[0] if len(rows) == 1 else torch.cat(rows)


def _size(tensors: Sequence[Tensor]) -> int:
    return sum(tensor.numel() for tensor in tensors)


def _floats(tensor: Tensor) -> Array:
    return (tensor.view(torch.int16) if tensor.dtype == torch.bfloat16 else tensor).numpy()


def all_reduce(inputs: Sequence[Tensor], op: Reduction) -> Collective:
    """Yields the sum or average of the ranks' inputs, laid end to end."""
    dtype, size = inputs[0].dtype, _size(inputs)
    if dtype not in REDUCIBLE:
        raise TypeError(f"Braid reduces float32, float16 and bfloat16, not {dtype}")
    if op not in ("sum", "avg"):
        raise ValueError(f'op must be "sum" or "avg", not {op!r}')
    return Collective(
        f"all_reduce {op} {size} {dtype}",
        inputs,
        inputs,
        prepare=lambda site: site.reduce_scatter(_flat(inputs), op == "avg"),
        launch=lambda step, site, shard: step.all_reduce(_floats(shard), op, bf16=dtype == torch.bfloat16),
        finish=lambda site, shard: [site.all_gather(shard).reshape(-1)[:size]],
    )


def broadcast(tensor: Tensor, root_site: int, root_rank: int) -> Collective:
    """Yields the tensor of rank ``root_rank`` at site number ``root_site``."""

    def launch(step: Step, site: Channel, flat: Tensor) -> Handle | None:
        return step.broadcast(raw(flat).numpy(), root_site) if site.rank == root_rank else None

    def finish(site: Channel, arrived: Tensor) -> list[Tensor]:
        buffer = arrived if site.rank == root_rank else arrived.new_empty(tensor.numel())
        return [site.broadcast(buffer, root_rank)]

    signature = f"broadcast {root_site} {root_rank} {tensor.numel()} {tensor.dtype}"
    return Collective(signature, [tensor], [tensor], lambda site: _flat([tensor]), launch, finish)


def all_gather(inputs: Sequence[Tensor], sites: int) -> Collective:
    """Yields every rank's inputs, laid end to end, and indexed by rank in the site and then by site."""
    size = _size(inputs)
    return Collective(
        f"all_gather {size} {inputs[0].dtype}",
        inputs,
        [],
        prepare=lambda site: _flat(inputs),
        launch=lambda step, site, flat: step.all_gather(raw(flat).numpy()),
        finish=lambda site, peers: [site.all_gather(peers.view(sites, size))],
    )


def barrier() -> Collective:
    """A site's ranks meet before any collective, so only the sites remain to meet."""
    return Collective(
        "barrier",
        [],
        [],
        prepare=lambda site: torch.empty(0),
        launch=lambda step, site, nothing: step.barrier(),
        finish=lambda site, nothing: [],
    )
