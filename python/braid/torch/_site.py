"""Collectives among the ranks of one site, on the site's own backend."""

from __future__ import annotations

from typing import Any

import torch
import torch.distributed as dist


def raw(tensor: torch.Tensor) -> torch.Tensor:
    """A contiguous tensor's bytes, which every backend can move whatever its dtype."""
    return tensor.as_strided((tensor.numel(),), (1,)).view(torch.uint8)


class Site:
    """A site's process group. All its ranks must make the same calls in the same order."""

    def __init__(self, group: Any) -> None:
        self._group = group
        self.rank: int = group.rank()
        self.size: int = group.size()
        self._gloo = "gloo" in str(group.name()).lower()

    def _placed(self, tensor: torch.Tensor) -> torch.Tensor:
        if self._gloo:
            return tensor.cpu()
        return tensor.cuda() if tensor.device.type == "cpu" else tensor

    def reduce_scatter(self, flat: torch.Tensor, average: bool) -> torch.Tensor:
        """Reduce a flat tensor, padded to divide evenly, and return this rank's shard."""
        flat = self._placed(flat)
        if padding := -flat.numel() % self.size:
            flat = torch.cat([flat, flat.new_zeros(padding)])
        if self._gloo:  # which has no reduce-scatter
            shards = torch.empty_like(flat)
            self._group.alltoall_base(raw(shards), raw(flat), [], []).wait()
            total = shards.view(self.size, -1).sum(0, dtype=torch.float32)
        else:
            # Dividing first keeps a 16-bit sum in range.
            flat, average = (flat / self.size if average else flat), False
            total = flat.new_empty(flat.numel() // self.size)
            self._group.reduce_scatter([total], [list(flat.chunk(self.size))]).wait()
        return (total.div_(self.size) if average else total).to(flat.dtype)

    def all_gather(self, tensor: torch.Tensor) -> torch.Tensor:
        """Stack the ranks' contiguous tensors."""
        tensor = self._placed(tensor)
        stacked = tensor.new_empty((self.size, *tensor.shape))
        if tensor.numel():  # Gloo divides by the size
            self._group.allgather([[raw(row) for row in stacked]], [raw(tensor)]).wait()
        return stacked

    def broadcast(self, tensor: torch.Tensor, root: int) -> torch.Tensor:
        tensor = self._placed(tensor)
        options = dist.BroadcastOptions()
        options.rootRank = root
        if tensor.numel():
            self._group.broadcast([raw(tensor)], options).wait()
        return tensor

    def anyone(self, flag: bool) -> bool:
        """Whether any rank passed True."""
        return bool(self.all_gather(torch.tensor([flag], dtype=torch.uint8)).any())
