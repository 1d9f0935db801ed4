"""What makes the sites of an elastic job one model, though each runs DDP or FSDP2 as a world of its own."""

from __future__ import annotations

import math
from dataclasses import replace
from typing import Any, Callable, Iterator, Mapping, Sequence

import torch
from torch.nn.parallel import DistributedDataParallel

from ...errors import BraidError
from .. import _compat
from .._compat.buffers import slots
from .._compat.fsdp import Unit
from .._data import _collectives
from .._data._collectives import Collective
from .._data._staging import raw
from .._models import fsdp
from .._models._forecast import Forecast
from .._models._guard import digest
from .._steps._sums import Sums
from .._steps.sync import Sync

Tensor = torch.Tensor
Add = Callable[..., None]  # adds collectives to the iteration's sum

MOST_SITES = 32


def _parts_of(bucket: Any) -> Iterator[tuple[Tensor, Tensor]]:
    """Each parameter, and its part of the bucket. That has its strides, as with channels_last, unless it has gaps.

    The bucket's own gradients() knows neither strides nor complex numbers.
    """
    parameters = bucket.parameters()
    flat = bucket.buffer().view(parameters[0].dtype)
    for parameter, part in zip(parameters, flat.split(_collectives.lengths(parameters))):
        dense = torch.empty_like(parameter, device="meta").stride() == parameter.stride()
        yield parameter, part.as_strided(parameter.shape, parameter.stride()) if dense else part.view(parameter.shape)


class Gradients:
    """Averages a DDP model's buckets across the sites.

    DDP leaves a gradient alone if no rank of its own world used the parameter, though another site may have.
    So the sites also agree on which parameters have gradients, and each is given its average here.

    ``name`` is the same at every site, and no other model's.
    """

    def __init__(self, ddp: DistributedDataParallel, sync: Sync, name: str, add: Add) -> None:
        if ddp.static_graph or not ddp.find_unused_parameters or ddp.process_group.size() != sync.site.sending.size:
            raise ValueError(
                "give DDP the whole site, find_unused_parameters=True and no static_graph: otherwise it reorders "
                "its buckets after one pass, and a site that restarts would add other gradients together"
            )
        self._name, self._add = name, add
        self._averages: dict[Tensor, Tensor] = {}  # by parameter, its part of a bucket
        self._checked: dict[Tensor, tuple[int, ...]] = {}  # the strides that such a part has been seen to have
        self._used = torch.empty(0)
        self._forecast = Forecast(sync.job, ddp.parameters())
        ddp.register_forward_pre_hook(_compat.dynamo.untraced_hook(lambda *unused: self._forecast.before_forward()))
        ddp.register_comm_hook(None, lambda state, bucket: self._reduce(bucket))

    def _reduce(self, bucket: Any) -> torch.futures.Future[Tensor]:
        self._forecast.before_reducing()
        subject = f"{self._name} bucket {bucket.index()}"
        for parameter, part in _parts_of(bucket):
            self._averages[parameter] = part
            self._check_layout(parameter, part)
        self._add(*(replace(part, subject=subject) for part in _collectives.all_reduce_in_parts(bucket.buffer(), "avg")))
        unreduced: torch.futures.Future[Tensor] = torch.futures.Future()
        unreduced.set_result(bucket.buffer())  # apply() replaces what DDP makes of it
        return unreduced

    def _check_layout(self, parameter: Tensor, part: Tensor) -> None:
        """DDP has just copied the gradient there, by the strides that the parameter had when it was wrapped."""
        gradient = parameter.grad
        if gradient is None or parameter.dim() < 2 or not parameter.numel() or self._checked.get(parameter) == part.stride():
            return
        if not torch.allclose(part, gradient, rtol=0, atol=0, equal_nan=True):
            raise BraidError(f"a parameter of shape {list(parameter.shape)} is not laid out as DDP knows it: change the model's memory format before wrapping it")
        if (gradient != gradient.flatten()[:1]).any():  # equal values would match in any order
            self._checked[parameter] = part.stride()

    def begin(self) -> None:
        self._averages.clear()

    def collectives(self) -> list[Collective]:
        self._used = torch.tensor([parameter.grad is not None for parameter in self._averages], dtype=torch.bool, device="cpu")
        return [_collectives.all_reduce([self._used], "max")]

    @torch.no_grad()
    def apply(self) -> None:
        for (parameter, average), used in zip(self._averages.items(), self._used.tolist()):
            if used:
                parameter.grad = torch.empty_like(average) if parameter.grad is None else parameter.grad
                parameter.grad.copy_(average)
            else:
                parameter.grad = None  # a site that replays a step may have used what no member did


class Shards:
    """Averages FSDP2's units across the sites, once it has made the site's gradients. ``before`` is called as each unit's pass ends."""

    def __init__(self, units: Sequence[Unit], sync: Sync, add: Add, before: Callable[[], None]) -> None:
        self._add, self._before, self.sums = add, before, Sums()
        self._forecast = Forecast(sync.job, (parameter for unit in units for parameter in unit.parameters))
        for number, unit in enumerate(units):
            self._take_over(unit, f"unit {number}")

    def _take_over(self, unit: Unit, name: str) -> None:
        if unit.is_taken_over:
            raise ValueError("Elastic takes the place of hsdp(), and a model can be given to it only once")
        teams = fsdp.teams_of(unit)

        def reduce(parameters: Sequence[Tensor], shares: Sequence[Tensor]) -> None:
            self._add(fsdp.sum_of(unit, name, teams, parameters, shares, "avg", unit.reduce_dtype))
            self.sums.expect(parameters, shares)

        def post_backward() -> None:
            self._before()
            fsdp.take_shares(unit, unit.replicas, reduce)

        def before_forward(*unused: object) -> None:
            if not unit.is_in_forward:
                self._forecast.before_forward()

        fsdp.take_over(unit, post_backward)
        unit.before_backward(lambda: unit.holds_back or self._forecast.before_reducing())
        for module in unit.entries:
            module.register_forward_pre_hook(_compat.dynamo.untraced_hook(before_forward), prepend=True)


class Buffers:
    """Gives every rank the buffers of the first member's first rank, as DDP does within one world.

    A broadcast would need its root, which may be lost in the same step. So each 32 bits travel
    below their rank's number, and the least of all is the first rank's, whoever takes part.
    Where a site's ranks have different buffers, each team does so by itself.
    """

    def __init__(self, module: torch.nn.Module, rank: int, shards: int) -> None:
        self._module, self._rank, self._ranks = module, rank, MOST_SITES * shards
        saved = module.state_dict(keep_vars=True).values()
        kept = {id(tensor) for tensor in saved if not hasattr(tensor, "to_local")}
        self._kept = {name for name, buffer in module.named_buffers() if id(buffer) in kept}
        self._left_out = {name for name, _ in module.named_buffers(remove_duplicate=False)} - self._kept
        self._agreed: Tensor | None = None
        if any(tensor.is_quantized for tensor in self._filled()):
            raise TypeError("Braid cannot share a quantized buffer between sites: register it with persistent=False")

    def digests(self) -> list[int]:
        return [digest(tensor) for tensor in self._tensors()]

    def collectives(self, teams: int, lag: int = 0) -> list[Collective]:
        """Sites with a greater ``lag`` come after all the others."""
        self._agreed, ranks = None, self._ranks
        place = min(lag, (1 << 31) // ranks - 1) * ranks + self._rank
        if self._filled() or teams > 1:  # another team may have some
            self._agreed = (self._packed() if self._filled() else torch.zeros(1, dtype=torch.int64, device="cpu")) | place << 32
            least = _collectives.all_reduce([self._agreed], "min")
            return [least if teams == 1 else least.in_teams(teams, "buffers")]
        return []

    def apply(self) -> None:
        if self._agreed is not None:
            self._unpack(self._agreed)

    def _tensors(self) -> list[Tensor]:
        """A forward pass may have replaced them, or set one that was None."""
        named = {name: buffer for name, buffer in self._module.named_buffers(remove_duplicate=False) if name not in self._left_out}
        saved = self._kept if named.keys() <= self._kept else self._kept.union(slots(self._module, persistent=True))
        return [buffer for name, buffer in sorted(named.items()) if name in saved and not hasattr(buffer, "to_local")]

    def _filled(self) -> list[Tensor]:
        return [tensor for tensor in self._tensors() if tensor.numel()]  # some get their size only in the first pass

    def _packed(self) -> Tensor:
        data = [raw(_collectives.flatten([tensor])) for tensor in self._filled()]
        padding = data[0].new_zeros(-sum(map(len, data)) % 4)
        return torch.cat([part.to(padding.device) for part in (*data, padding)]).view(torch.int32).long() & 0xFFFFFFFF

    @torch.no_grad()
    def _unpack(self, words: Tensor) -> None:
        data, start = raw(words.int()), 0
        for tensor in self._filled():
            tensor.data.copy_(data[start : start + tensor.nbytes].clone().view(tensor.dtype).view(tensor.shape))
            start += tensor.nbytes


def count_teams(state: Mapping[str, object]) -> int:
    """How many different parts of its modules a site's ranks hold: see Channel."""
    return math.lcm(*(fsdp.teams_of(unit) for part in state.values() if isinstance(part, torch.nn.Module) for unit in Unit.all_of(part)))


class Replica:
    """A site's copy of the modules in an elastic job's state.

    Attributes:
        teams: How many different parts of them the site's ranks hold: see Channel.
        buffer_teams: The same for their buffers. It is part of the job's state.
    """

    def __init__(self, state: Mapping[str, object], sync: Sync, rank: int, add: Add) -> None:
        self.models = [part for _, part in sorted(state.items()) if isinstance(part, torch.nn.Module)]
        wrappers = [m for module in self.models for m in module.modules() if isinstance(m, DistributedDataParallel)]
        units = [unit for module in self.models for unit in Unit.all_of(module)]
        if not wrappers and not units:
            raise ValueError("give Elastic the model as DistributedDataParallel or fully_shard() returned it")
        self._shards = Shards(units, sync, add, self._refuse_old_gradients)
        self.teams = count_teams(state)
        in_ddp = [parameter for ddp in wrappers for parameter in ddp.parameters() if parameter.requires_grad]
        for parameter in in_ddp:
            parameter.register_hook(lambda gradient: self._refuse_old_gradients())
        self._trained = [*in_ddp, *(parameter for unit in units for parameter in unit.parameters)]
        self._buffers = [Buffers(module, rank, sync.site.sending.shards) for module in self.models]
        self._gradients = [Gradients(ddp, sync, f"model {number}", add) for number, ddp in enumerate(wrappers)]
        self._site, self.buffer_teams = sync.site.sending, 1
        sizes = ([group.size() for group in (unit.shards, unit.replicas) if group is not None] for unit in units)
        self.only_shards = all(math.prod(each) == self._site.size for each in sizes)  # and so every rank computes the whole model
        self._before_gradients = False

    def count_buffer_teams(self) -> int:
        """All ranks share theirs only if they compute the same, unlike those of tensor parallelism, and start with the same. Every rank must call it."""
        alike = len(self._site.exchange(digest([buffers.digests() for buffers in self._buffers]))) == 1
        return 1 if alike and self.only_shards else self.teams

    def begin(self) -> None:
        self._before_gradients, self._shards.sums = True, Sums()
        for gradients in self._gradients:
            gradients.begin()

    def _refuse_old_gradients(self) -> None:
        """Look just before an iteration's first gradient is added, since many loops call zero_grad() after the forward pass."""
        if not self._before_gradients:
            return
        gradients = (parameter.grad for parameter in self._trained if parameter.grad is not None)
        if any((grad.to_local() if hasattr(grad, "to_local") else grad).any() for grad in gradients):
            raise BraidError(
                "an iteration must not add to the gradients of earlier ones, which a site's return would lose: call "
                "model.zero_grad() in every iteration, and accumulate within one, under no_sync() or set_requires_gradient_sync(False)"
            )
        self._before_gradients = False

    def with_gradients(self) -> list[int]:
        """Which parameters have one. After zero_grad(set_to_none=False) an optimizer moves those, even if no pass has used them."""
        return [i for i, parameter in enumerate(self._trained) if parameter.grad is not None]

    def reset_gradients(self, kept: list[int]) -> None:
        """Leave these parameters a gradient of zero, and all others none."""
        gradients = [self._trained[i].grad for i in kept]
        for module in self.models:
            module.zero_grad()
        for i, gradient in zip(kept, gradients):
            self._trained[i].grad = torch.zeros_like(self._trained[i]) if gradient is None else gradient.detach().zero_()

    def scale_gradients(self, factor: float) -> None:
        """With 0 none are left."""
        for parameter in self._trained if factor != 1 else ():
            parameter.grad = parameter.grad.mul_(factor) if factor and parameter.grad is not None else None

    def end_pass(self) -> None:
        self._shards.sums.place()

    def collectives(self) -> list[Collective]:
        """What the sites must agree on besides the gradients."""
        used = [each for gradients in self._gradients for each in gradients.collectives()]
        return used + [each for buffers in self._buffers for each in buffers.collectives(self.buffer_teams)]

    def apply(self) -> None:
        """The sum counts."""
        self._shards.sums.add()
        for part in (*self._gradients, *self._buffers):
            part.apply()
