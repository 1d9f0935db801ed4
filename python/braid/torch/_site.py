"""Collectives among the ranks of one site, on the site's own backend."""

from __future__ import annotations

from datetime import timedelta
from typing import Any, Callable

import torch
import torch.distributed as dist

from ._mean import mean, total


def raw(tensor: torch.Tensor) -> torch.Tensor:
    """A contiguous tensor's bytes, which every backend can move whatever its dtype."""
    return tensor.as_strided((tensor.numel(),), (1,)).view(torch.uint8)


class Channel:
    """A process group of a site's ranks, for one thread. All must make the same calls in the same order.

    Without a group, the rank is alone at its site, and each call returns its argument uncopied.
    """

    def __init__(self, group: Any) -> None:
        self._group = group
        self.rank: int = group.rank() if group else 0
        self.size: int = group.size() if group else 1

    def reduce_scatter(self, flat: torch.Tensor, average: bool) -> torch.Tensor:
        """Reduce a flat tensor, padded to divide evenly, and return this rank's shard."""
        if self._stays(flat):
            return flat
        flat = self._placed(flat)
        padding = -flat.numel() % self.size
        if padding:
            flat = torch.cat([flat, flat.new_zeros(padding)])
        # The backend's own reduce-scatter would add in 16 bits, and overflow where an average does not.
        shards = torch.empty_like(flat)
        self._group.alltoall_base(raw(shards), raw(flat), [], []).wait()
        return (mean if average else total)(shards.view(self.size, -1))

    def all_gather(self, tensor: torch.Tensor) -> torch.Tensor:
        """Stack the ranks' contiguous tensors."""
        if self._stays(tensor):
            return tensor.expand(self.size, *tensor.shape)
        tensor = self._placed(tensor)
        stacked = tensor.new_empty((self.size, *tensor.shape))
        self._group.allgather([[raw(row) for row in stacked]], [raw(tensor)]).wait()
        return stacked

    def broadcast(self, tensor: torch.Tensor, root: int) -> torch.Tensor:
        if self._stays(tensor):
            return tensor
        tensor = self._placed(tensor)
        options = dist.BroadcastOptions()
        options.rootRank = root
        self._group.broadcast([raw(tensor)], options).wait()
        return tensor

    def exchange(self, number: int) -> set[int]:
        """The numbers that the site's ranks passed."""
        if self.size == 1:
            return {number}
        return set(self.all_gather(torch.tensor(number)).tolist())

    def _stays(self, tensor: torch.Tensor) -> bool:
        return self.size == 1 or tensor.numel() == 0  # Gloo divides by the number of elements

    def _placed(self, tensor: torch.Tensor) -> torch.Tensor:
        if "gloo" in str(self._group.name()).lower():
            return tensor.cpu()
        return tensor.cuda() if tensor.device.type == "cpu" else tensor


class Site:
    """A site's two channels: one for what is on its way to Braid, and one for what has come back.

    One would not do. Whether a result arrives before the next input is ready differs from rank
    to rank, and they would use the channel in different orders.
    """

    def __init__(self, new_group: Callable[[str, timedelta], Any], timeout: float) -> None:
        # A rank waits here while its neighbour waits on Braid: for an operation, then for the outcome,
        # then a short grace. If the group gave up first, it would break a healthy site and hide the outcome.
        outlasting = timedelta(seconds=2 * timeout + 10)
        self.sending = Channel(new_group("sending", outlasting))
        self.receiving = Channel(new_group("receiving", outlasting))

    @classmethod
    def like(cls, group: Any, timeout: float) -> Site:
        """The site of a group's ranks. The group itself is left to its owner, whose thread may be using it."""

        def new_group(name: str, outlasting: timedelta) -> Any:
            if group is None or group.size() == 1:
                return None
            ranks, backend = dist.get_process_group_ranks(group), dist.get_backend(group)
            return dist.new_group(ranks, outlasting, backend, use_local_synchronization=True)

        return cls(new_group, timeout)
