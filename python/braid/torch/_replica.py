"""What makes the sites of an elastic job one model, though each runs DDP or FSDP2 as a world of its own."""

from __future__ import annotations

from dataclasses import replace
from typing import Any, Iterable

import torch
from torch.nn.parallel import DistributedDataParallel

from . import _collectives, fsdp
from ._compat import Unit
from ._staging import raw
from .sync import Sync

Tensor = torch.Tensor


class Gradients:
    """Averages a DDP model's buckets across the sites.

    DDP leaves a gradient alone if no rank of its own world used the parameter, though another site may have.
    So the sites also agree on which parameters have gradients, and each is given its average here.
    """

    def __init__(self, ddp: DistributedDataParallel, sync: Sync) -> None:
        if ddp.static_graph or not ddp.find_unused_parameters or ddp.process_group.size() != sync.site.sending.size:
            raise ValueError(
                "give DDP the whole site, find_unused_parameters=True and no static_graph: otherwise it reorders "
                "its buckets after one pass, and a site that restarts would add other gradients together"
            )
        self._sync = sync
        self._averages: dict[Tensor, Tensor] = {}  # by parameter, its part of a bucket
        self._used = torch.empty(0)
        ddp.register_comm_hook(None, lambda state, bucket: self._reduce(bucket))

    def _reduce(self, bucket: Any) -> torch.futures.Future[Tensor]:
        self._averages.update(zip(bucket.parameters(), bucket.gradients()))
        parts = [replace(part, blank=0.0) for part in _collectives.all_reduce_in_parts(bucket.buffer(), "avg")]
        return self._sync.start(*parts, outputs=[bucket.buffer()]).get_future().then(lambda future: future.value()[0])

    def begin(self) -> None:
        self._averages.clear()

    def send(self) -> None:
        self._used = torch.tensor([parameter.grad is not None for parameter in self._averages], dtype=torch.bool, device="cpu")
        self._sync.finish_with_backward(self._sync.all_reduce(self._used, "max"))

    @torch.no_grad()
    def apply(self) -> None:
        for (parameter, average), used in zip(self._averages.items(), self._used.tolist()):
            if used:
                like = torch.empty_like(parameter)  # a bucket has its strides, as with channels_last
                parameter.grad = like if parameter.grad is None else parameter.grad
                parameter.grad.copy_(average.as_strided(like.shape, like.stride()))
            else:
                parameter.grad = None  # a site that replays a step may have used what no member did


class Buffers:
    """Gives every rank the buffers of the first member's first rank, as DDP does within one world.

    A broadcast would need its root, which may be lost in the same step. So each 32 bits travel
    below their rank's number, and the least of all is the first rank's, whoever takes part.
    """

    def __init__(self, module: torch.nn.Module, sync: Sync, rank: int) -> None:
        self._module, self._sync, self._rank = module, sync, rank
        saved = module.state_dict(keep_vars=True).values()
        kept = {id(tensor) for tensor in saved if not hasattr(tensor, "to_local")}
        self._names = [name for name, buffer in module.named_buffers() if id(buffer) in kept and buffer.numel()]
        self._before = self._agreed = torch.empty(0)

    def begin(self) -> None:
        if self._names:
            self._before = self._packed()

    def send(self) -> None:
        if self._names:
            self._agreed = self._packed() | self._rank << 32
            self._sync.finish_with_backward(self._sync.all_reduce(self._agreed, "min"))

    def apply(self) -> None:
        self._unpack(self._agreed)

    def put_back(self) -> None:
        self._unpack(self._before)

    def _tensors(self) -> list[Tensor]:
        return [self._module.get_buffer(name) for name in self._names]  # a forward pass may have replaced them

    def _packed(self) -> Tensor:
        data = [raw(_collectives.flatten([tensor])) for tensor in self._tensors()]
        padding = data[0].new_zeros(-sum(map(len, data)) % 4)
        return torch.cat([part.to(padding.device) for part in (*data, padding)]).view(torch.int32).long() & 0xFFFFFFFF

    @torch.no_grad()
    def _unpack(self, words: Tensor) -> None:
        data, start = raw(words.int()), 0
        for tensor in self._tensors():
            tensor.data.copy_(data[start : start + tensor.nbytes].clone().view(tensor.dtype).view(tensor.shape))
            start += tensor.nbytes


class Replica:
    """A site's copy of the modules in an elastic job's state.

    Attributes:
        teams: How many different parts of them the site's ranks hold: see Channel.
    """

    def __init__(self, modules: Iterable[torch.nn.Module], sync: Sync, rank: int) -> None:
        self._modules = list(modules)
        wrappers = [m for module in self._modules for m in module.modules() if isinstance(m, DistributedDataParallel)]
        units = [unit for module in self._modules for unit in Unit.all_of(module)]
        if not wrappers and not units:
            raise ValueError("give Elastic the model as DistributedDataParallel or fully_shard() returned it")
        fsdp.average_across_sites(units, sync)
        self.teams = sync.site.sending.size if units else 1
        self._buffers = [Buffers(module, sync, rank) for module in self._modules]
        self._parts = [*(Gradients(ddp, sync) for ddp in wrappers), *self._buffers]
        self._sent = False

    def begin(self) -> None:
        for part in self._parts:
            part.begin()

    def send(self) -> None:
        """Add to the backward pass's step what the sites must agree on besides the gradients."""
        for part in self._parts:
            part.send()
        self._sent = True

    def apply(self) -> None:
        """The step has committed. A second call does nothing, and so keeps the caller's changes, such as clipping."""
        for part in self._parts if self._sent else []:
            part.apply()
        self._sent = False

    def put_back(self) -> None:
        """The step has failed: leave no trace of the iteration."""
        self._sent = False
        for buffers in self._buffers:
            buffers.put_back()
        for module in self._modules:
            module.zero_grad()
