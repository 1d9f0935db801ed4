"""The model that DiLoCo's sites have in common, and how each site's own is brought back to it."""

from __future__ import annotations

import copy
import math
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from ...errors import BraidError
from .._compat.fsdp import Unit
from .._data import _collectives
from .._data._collectives import Collective
from .._data._staging import local
from .._models._guard import digest
from .._models.fsdp import teams_of
from ._fixed import Fixed
from ._frozen import LEAVE, STEP, Freezes
from ._rates import OuterRates

Tensor = torch.Tensor
Outer = Callable[[list[Tensor]], torch.optim.Optimizer]

_PART = 8 << 20  # elements in one collective, which bounds what its work inside a site takes of the GPU


def _reshard(model: torch.nn.Module) -> None:
    """After a forward pass with no backward pass, FSDP2 may hold whole parameters, and would use them again."""
    for module in [module for unit in Unit.all_of(model) for module in unit.modules]:
        module.reshard()


def _count_teams(model: torch.nn.Module) -> int:
    """How many different parts of the model the site's ranks may hold: see Channel."""
    size, units = dist.get_world_size(), Unit.all_of(model)
    wrappers = [module for module in model.modules() if isinstance(module, DistributedDataParallel)]
    if size > 1 and not units and not wrappers:
        raise ValueError("at a site of several ranks, give DiLoCo the model as DDP or fully_shard() returned it")
    whole = [ddp for ddp in wrappers if ddp.process_group.size() == size and not ddp.parameters_to_ignore]
    teams = {id(p): 1 for ddp in whole for p in ddp.parameters() if local(p) is p}
    teams |= {id(p): teams_of(unit) for unit in units for p in unit.parameters}
    return math.lcm(*(teams.get(id(parameter), size) for parameter in model.parameters()))


def _deal(weights: Mapping[str, Tensor], count: int) -> list[list[str]]:
    """So many fragments of about equal size."""
    if not 1 <= count <= len(weights):
        raise ValueError(f"fragments must be from 1 to the model's {len(weights)} trained parameters, not {count}")
    fragments: list[list[str]] = [[] for _ in range(count)]
    sizes = [0] * count
    for name in sorted(weights, key=lambda name: -weights[name].numel()):
        smallest = sizes.index(min(sizes))
        fragments[smallest].append(name)
        sizes[smallest] += weights[name].numel() + 1
    return fragments


@torch.no_grad()
def copy_all(targets: Mapping[str, Tensor], sources: Mapping[str, Tensor]) -> None:
    for name, target in targets.items():
        if name not in sources or target.shape != sources[name].shape or local(target).shape != local(sources[name]).shape:
            raise BraidError(f"the state is of another model, or has other shards: it lacks {name} of shape {list(target.shape)}")
        local(target).copy_(local(sources[name]))


class Common:
    """The sites' common copy of a model, in float32 or better, and sharded as the model is. It is an elastic job's state.

    Attributes:
        weights: By name, the copies of the trained parameters.
        buffers: The copies of the buffers.
        outgoing: It has more such copies, and then the outer rates, for a step to write to.
        fragments: The names of the weights in each.
        iteration: The first that no round has covered.
        early_end: The last round's number and the furthest member's iteration, once all have left their loops and asked for it.
        unstepped: The names of the weights that have had no outer step.
        fixed: What the model has besides, which no round syncs.
        freezes: Which of the weights the script has frozen since.
        was_replaced: A state that differs from it has been loaded.
    """

    def __init__(self, model: torch.nn.Module, inner_steps: int, fragments: int) -> None:
        _reshard(model)
        self.model, self._settings = model, {"inner_steps": inner_steps, "fragments": fragments}
        self._trained = {name: parameter for name, parameter in model.named_parameters() if parameter.requires_grad}
        self._frozen = {name: parameter for name, parameter in model.named_parameters() if not parameter.requires_grad}
        if any(parameter.is_meta or not parameter.is_floating_point() for parameter in self._trained.values()):
            raise ValueError("DiLoCo needs real weights that have their memory: make it after to_empty()")
        self.teams, self.fragments = _count_teams(model), _deal(self._trained, fragments)
        self.weights = {
            name: p.detach().to(torch.promote_types(p.dtype, torch.float32), copy=True) for name, p in self._trained.items()
        }
        saved = set(map(id, model.state_dict(keep_vars=True).values()))
        self.buffers = {name: b.detach().clone() for name, b in model.named_buffers() if id(b) in saved and local(b) is b}
        self.outgoing = torch.nn.Module()
        for number, buffer in enumerate(self.buffers.values()):
            self.outgoing.register_buffer(str(number), buffer.clone())
        self.iteration, self.unstepped, self.was_replaced = 0, set(self.weights), False
        self.fixed = Fixed(model)
        self.early_end: tuple[int, int] | None = None
        self.freezes = Freezes(self._trained, self.weights)
        self._first_states: dict[str, Any] = {}  # what the outer optimizer was made with, by weight. Most begin with nothing
        self._make_again: Outer | None = None  # if that may be of the weights, which are yet to be replaced

    def own(self) -> dict[str, Tensor]:
        """The model's tensors of which there are copies."""
        self._forget_forward()
        _reshard(self.model)
        if set(map(id, self.model.parameters())) != set(map(id, (self._trained | self._frozen).values())):
            raise BraidError("the model has other parameters now, as after load_state_dict(assign=True): make DiLoCo after that")
        weights = {name: parameter.detach() for name, parameter in self._trained.items()}
        return weights | self._own_buffers()

    def _own_buffers(self) -> dict[str, Tensor]:
        return {name: self.model.get_buffer(name) for name in self.buffers}

    def take_model(self) -> None:
        self.fixed.check_layout()
        copy_all(self.weights | self.buffers, self.own())

    def reset_model(self) -> None:
        self.freezes.sent = {}
        copy_all(self.own(), self.weights | self.buffers)

    def _forget_forward(self) -> None:
        """FSDP2 keeps the whole parameters of a pass that an exception cut short. A signal's handler may be in a live one."""
        for unit in [unit for unit in Unit.all_of(self.model) if unit.is_in_forward]:
            if not any(frame.f_globals is vars(torch.nn.modules.module) for frame, _ in traceback.walk_stack(None)):
                unit.rewind()

    def state_dict(self) -> dict[str, Any]:
        return {**self.checkpoint(), "fixed": dict(self.fixed.digests), "early_end": self.early_end}

    def checkpoint(self) -> dict[str, Any]:
        frozen = {name: parameter.detach() for name, parameter in self._frozen.items()}
        progress = {"iteration": self.iteration, "unstepped": "\n".join(sorted(self.unstepped))}
        return {"settings": dict(self._settings), **progress, "tensors": self.weights | self.buffers | frozen}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        if state["settings"] != self._settings:
            raise BraidError(f"the run began with {state['settings']}, and this DiLoCo was given {self._settings}")
        self.fixed.compare(state.get("fixed", {}))
        _reshard(self.model)
        tensors = self.state_dict()["tensors"]
        before = list(map(digest, tensors.values()))
        copy_all(tensors, state["tensors"])
        self.was_replaced |= state["iteration"] != self.iteration or before != list(map(digest, tensors.values()))
        self.iteration, self.unstepped = state["iteration"], set(state["unstepped"].splitlines())
        self.early_end = state.get("early_end")

    def is_unsynced(self, leaf: str) -> bool:
        """Whether that part of the job's state is a parameter of which there is no copy."""
        return leaf.removeprefix("common.tensors.") in self._frozen

    def make_outer(self, make: Outer) -> torch.optim.Optimizer:
        """The script may keep it."""
        outer = make(list(self.weights.values()))
        for name, weight in self.weights.items():
            self._first_states[name] = copy.deepcopy(outer.state.get(weight, {}))
            weight.grad = torch.zeros_like(weight)
        if any(self._first_states.values()) and not type(outer).__module__.startswith("torch.optim."):
            self._make_again, self._first_states = make, {}
        outer.step()  # which gives it a state: a distributed checkpoint loads only what is there already
        outer.zero_grad()
        self.outgoing.register_buffer("rates", torch.tensor(OuterRates(outer).own(), dtype=torch.float64, device="cpu"))
        return outer

    def before_step(self, outer: torch.optim.Optimizer, names: Iterable[str]) -> None:
        """Until a weight's first step, its state only holds a place. Adam would count the step that made that."""
        first, states = self.unstepped.intersection(names), self._first_states
        if first and self._make_again:
            new = self._make_again(list(self.weights.values()))
            states = {name: new.state[self.weights[name]] for name in first}
            new.__dict__ = outer.__dict__  # so the script sets the same rates, whichever it keeps
        for name in first:
            outer.state[self.weights[name]] = copy.deepcopy(states[name])
        self.unstepped -= first


class Exchange:
    """One round's: how far this site has moved some weights from the common copy, and then how far the sites have on average.

    ``work`` says, by the number of each fragment that is sent, how many iterations this site's move holds. A site counts
    by its share of the most that any has done, so a move that is short for want of iterations does not shorten the average.
    """

    @torch.no_grad()
    def __init__(self, common: Common, work: Mapping[int, float], rates: OuterRates) -> None:
        common.fixed.check()
        own, common.freezes.sent = common.own(), {}
        self._common, self._work = common, list(work.values())
        self._fragments = [common.fragments[number] for number in work]
        self._sent = {name: local(own[name]).clone() for names in self._fragments for name in names}
        self._lengths = [sum(self._sent[name].numel() for name in names) for names in self._fragments]
        self._rates, self._buffers = rates, [own[name].clone() for name in common.buffers]
        self._buffers.append(torch.tensor(rates.own(), dtype=torch.float64, device="cpu"))
        self._needs = [
            common.freezes.need_of(name) if done or common.iteration == 0 else LEAVE
            for names, done in zip(self._fragments, self._work)
            for name in names
        ]
        common.freezes.sent = self._sent

    @torch.no_grad()
    def collectives(self) -> Iterator[Collective]:
        """They are made anew for each attempt, from the same weights. So an abort changes no bit of the run."""
        common = self._common
        for outgoing, buffer in zip(common.outgoing.buffers(), self._buffers):
            outgoing.copy_(buffer)
        self._moves = torch.cat([(local(common.weights[name]) - sent).flatten() for name, sent in self._sent.items()])
        for moves, work in zip(self._moves.split(self._lengths), self._work):
            if not work:
                moves.zero_()
        self._mean_work = torch.tensor(self._work, dtype=torch.float64, device="cpu")
        self._maxima = torch.tensor([*self._work, *self._needs], dtype=torch.float64, device="cpu")
        size = sum(common.weights[name].numel() for name in self._sent)  # which all ranks know, though their shards differ
        for part in self._moves.tensor_split(1 + size // common.teams // _PART):
            yield _collectives.all_reduce([part], "avg").in_teams(common.teams, f"a fragment of {size}")
        yield _collectives.all_reduce([self._mean_work], "avg")
        yield _collectives.all_reduce([self._maxima], "max")

    @torch.no_grad()
    def apply(self, outer: torch.optim.Optimizer, keep: float, has_trained: bool, just_synced: list[str]) -> None:
        """After the commit the model goes to the new common weights, but for a share of its own to ``keep``.

        Weights that were ``just_synced`` are only averaged: a second outer step would be all momentum.
        So are those that every member has frozen and left alone since their last sync. The sites then keep no share of those.
        """
        common, own = self._common, self._common.own()
        moves: dict[str, Tensor] = {}
        most_work, most_needs = self._maxima.tensor_split([len(self._work)])
        needs = dict(zip(self._sent, most_needs.tolist()))
        shares = (self._mean_work / most_work).nan_to_num().round(decimals=12).tolist()  # equal work gives exactly 1
        for names, part, share in zip(self._fragments, self._moves.split(self._lengths), shares):
            if share or common.iteration == 0:  # with a delay of a whole round, the first outer step is always of no move
                moves.update(zip(names, part.div_(share or 1).split([self._sent[name].numel() for name in names])))
        frozen = {name for name in moves if needs[name] != STEP}
        for name in moves.keys() & {*just_synced, *frozen}:
            move = moves.pop(name).view(self._sent[name].shape)
            if needs[name] != LEAVE:
                local(common.weights[name]).sub_(move)
        self._rates.synced = common.outgoing.get_buffer("rates").tolist()
        if moves:
            common.before_step(outer, moves)
            for name, move in moves.items():
                common.weights[name].grad = gradient = torch.empty_like(common.weights[name])
                local(gradient).copy_(move.view(local(gradient).shape))
            with self._rates.as_synced():
                outer.step()
            outer.zero_grad()
        copy_all(common.buffers, dict(zip(common.buffers, common.outgoing.buffers())))
        for name, sent in self._sent.items():
            weight, mine, is_still = local(common.weights[name]), local(own[name]), common.freezes.is_still(name)
            if name in frozen:  # but perhaps trained again while it travelled
                mine.copy_(weight.add(mine.to(weight.dtype) - sent, alpha=keep * has_trained))
            else:
                mine.copy_(weight.lerp(mine.to(weight.dtype), keep * has_trained))
            common.freezes.note_sync(name, is_still)
        common.freezes.sent = {}
