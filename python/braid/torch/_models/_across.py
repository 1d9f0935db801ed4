"""FSDP2 sharded across sites, where waiting for each layer's collective would cost a journey between them.

All-gathers set off early, in the order of the last such pass. A reduce-scatter is taken from FSDP2, as in fsdp.py, and
its result reaches ``.grad`` as the pass ends. Each pass is one step. journal/sharding.md has the designs that lost.
"""

from __future__ import annotations

import functools
import itertools
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from contextlib import nullcontext
from dataclasses import replace
from typing import Any, NamedTuple

import torch

from ..._settings import switch
from .._compat.autograd import after_outermost_pass, in_backward, version_of
from .._compat.dynamo import untraced_hook
from .._compat.fsdp import Scatter, Unit, gradient_hooks
from .._data._calls import Calls
from .._data._collectives import Collective
from .._data._options import Options
from .._data._staging import raw
from .._steps._work import Work
from .._steps.sync import Sync
from ._sharded import Sharded
from .fsdp import take_shares

Tensor = torch.Tensor

# Bytes of whole layers that a rank may have under way, of weights and again of gradients, unless one layer has more.
# It fills 10 Gbit/s over a round trip of 200 ms.
_WINDOW = 256 << 20

_HOOK_TOO_SOON = "a gradient's hook would run before its sum has committed: step the optimizer after backward() and commit()"
_HOOK_TWICE = "a layer is reduced twice in this pass, and hooks cannot run between: step the optimizer after backward()"
_STALE = (
    "a layer's sharded weights were changed through .data, or by a fused kernel, after the pass had sent for them: "
    "change them between passes, or set BRAID_PREFETCH=0"
)


class _Gather:
    """Takes the place of one unit's all-gather.

    Attributes:
        plans: By whether the pass is backward, the gathers that followed this one when it last began one.
        model: All its model's on this group, in the order of their modules, which is the first plan.
    """

    def __init__(self, traffic: Traffic, unit: Unit, name: str, model: list[_Gather], default: Any) -> None:
        self.unit, self.name, self.model, self.allocate = unit, name, model, default.allocate
        model.append(self)
        self.plans: dict[bool, list[_Gather]] = {}
        self._traffic, self._default = traffic, default
        self.has_gradients = False  # the pass has. FSDP2 turns them off before it calls this
        unit.before_gather(lambda: setattr(self, "has_gradients", torch.is_grad_enabled()))

    def __call__(self, output_tensor: Tensor, input_tensor: Tensor, group: Any, async_op: bool = False) -> Any:
        if group is self.unit.shards and group._own_sync() is self._traffic.sync and self._traffic.follows_pass(self):
            return self._traffic.gather(self, output_tensor, input_tensor)
        return self._default(output_tensor, input_tensor, group, async_op)

    def versions(self) -> list[int]:
        return [version_of(each) for each in self.unit.parameters if not each.is_inference()]


class _Early(NamedTuple):
    """A gather that FSDP2 has yet to ask for."""

    whole: Tensor
    shard: Tensor
    versions: list[int]
    work: Work


class Traffic:
    """What one group has under way for FSDP2. Its calls follow from FSDP2's alone, so all ranks make the same."""

    def __init__(self, sync: Sync, calls: Calls, size: int, start: Callable[[Collective], Work]) -> None:
        self.sync, self.numbers = sync, itertools.count()
        self._calls, self._size, self._start = calls, size, start
        self._prefetches = switch("BRAID_PREFETCH", True)
        self._kind: object = None  # of the pass under way
        self._seen: list[_Gather] = []  # in it
        self._plan: list[_Gather] = []  # those that are expected next
        self._early: dict[_Gather, _Early] = {}
        self._scatters: deque[tuple[Work, int]] = deque()  # with their bytes

    def follows_pass(self, gather: _Gather) -> bool:
        """False if there is none, as when the script calls unshard()."""
        # A teacher's weights are often updated amid the student's forward pass, just before its own runs without gradients.
        kind = "backward" if in_backward() else gather.has_gradients
        if not (after_outermost_pass(self._forget) if in_backward() else gather.unit.after_forward(self._end_forward)):
            return False
        if kind != self._kind:
            self._forget()
            guess = [each for each in gather.model[:: -1 if in_backward() else 1] if each is not gather]
            # Forward passes share their plans, since only some ranks may run one under no_grad().
            self._kind, self._plan = kind, list(gather.plans.get(in_backward(), guess)) if self._prefetches else []
        return True

    def gather(self, gather: _Gather, whole: Tensor, shard: Tensor) -> Work:
        self._seen.append(gather)
        early = self._early.pop(gather, None)
        if gather in self._plan:  # those before it have been left out
            del self._plan[: self._plan.index(gather) + 1]
            self._early = {each: its for each, its in self._early.items() if each in self._plan}
        if early is None or early.versions != gather.versions():
            work = self._start_gather(gather, raw(whole), raw(shard))
        elif torch.equal(early.shard, raw(shard)):
            work = early.work
            whole.set_(early.whole.view(whole.dtype))  # type: ignore[call-overload]
        else:
            raise self.sync.give_up(_STALE)
        self._prefetch(gather)
        return work

    def _prefetch(self, current: _Gather) -> None:
        ahead = sum(early.whole.nbytes for early in self._early.values())
        for gather in self._plan:
            if gather in self._early or gather is current or not (parts := gather.unit.gather_inputs()):
                continue
            ahead += self._size * sum(part.nbytes for part in parts)
            if self._early and ahead > _WINDOW:
                return
            shard = torch.cat(list(map(raw, parts)))
            whole = shard.new_empty(self._size * len(shard))
            self._early[gather] = _Early(whole, shard, gather.versions(), self._start_gather(gather, whole, shard))

    def _start_gather(self, gather: _Gather, whole: Tensor, shard: Tensor) -> Work:
        with self.sync.in_forward_step():
            return self._start(replace(self._calls.all_gather_single(whole, shard), spoils=True, subject=gather.name))

    def begin_forward(self) -> None:
        """An exception may have cut the last pass short, and the optimizer stepped since."""
        if not in_backward():
            self._forget()

    def _end_forward(self) -> None:
        self._forget()
        self.sync.commit_forward_step()

    def _forget(self, *unused: object) -> None:
        if self._seen:
            self._seen[0].plans[self._kind == "backward"] = self._seen[1:]
        self._kind, self._seen, self._plan, self._early = None, [], [], {}

    def scatter(self, name: str, asked: Scatter, made: dict[Tensor, Any]) -> None:
        """FSDP2 has ``made`` its parameters' gradients of a total that it never got. Have the true ones written there."""
        shares = [made[parameter] for parameter in asked.parameters]
        scatters, outputs = self._scatters, [share.to_local() for share in shares]
        while len(scatters) > 1 and sum(size for _, size in scatters) + asked.packed.nbytes > _WINDOW:
            scatters.popleft()[0].wait()

        def unpack(total: Tensor) -> Sequence[Tensor]:
            parts = (total / asked.divisor if asked.divisor else total).split(asked.lengths)
            return [part[: output.numel()] for part, output in zip(parts, outputs, strict=True)]

        total = self._calls.reduce_scatter_single(asked.total, asked.packed, Options(asked.op).reduction)
        work = self._start(replace(total.then("unpacked", outputs, unpack), spoils=True, subject=f"{name} {asked.numbers}"))
        scatters.append((work, asked.packed.nbytes))
        after_outermost_pass(lambda has_raised: scatters.clear())
        self.sync.add_to_gradients(work, asked.parameters, shares)


class ShardedAcrossSites(Sharded):
    """For a model whose own all-gathers and reduce-scatters are Braid's calls, as on a mesh of one dimension."""

    def __init__(self, root: torch.nn.Module, sync: Sync) -> None:
        super().__init__([unit for unit in Unit.all_of(root) if not unit.is_taken_over], sync)
        self._hooked: set[Tensor] = set()  # parameters whose hooks await the commit
        gathers: dict[Traffic, list[_Gather]] = defaultdict(list)
        for unit in self._units:
            traffic = getattr(unit.shards, "fsdp_traffic", None)
            name = f"unit {next(traffic.numbers)}" if traffic else ""
            if traffic:
                unit.replace_default("all_gather", functools.partial(_Gather, traffic, unit, name, gathers[traffic]))
            unit.take_over(functools.partial(self._post_backward, unit, traffic, name))
        for traffic in gathers:
            root.register_forward_pre_hook(untraced_hook(lambda *unused, own=traffic: own.begin_forward()), prepend=True)

    def _post_backward(self, unit: Unit, traffic: Traffic | None, name: str) -> None:
        self.enter_backward(unit)
        with unit.diverting_hooks(self._put_off_hooks) if in_backward() else nullcontext():
            if traffic and in_backward() and unit.only_scatters:
                with unit.withholding_scatter() as asked:
                    take_shares(unit, None, lambda *made: traffic.scatter(name, asked[0], dict(zip(*made, strict=True))))
            else:
                unit.post_backward(unit.replicas)
        self.leave_backward(unit)
        if not unit.holds_back and self._sync.last_attempt is not None and in_backward():
            self.passes.expect_gradients()

    def _put_off_hooks(self, parameter: Tensor) -> None:
        if parameter in self._hooked:
            raise ValueError(_HOOK_TWICE)
        if not after_outermost_pass(functools.partial(self._run_hooks, parameter)):
            raise ValueError(_HOOK_TOO_SOON)
        self._hooked.add(parameter)

    @torch.no_grad()
    def _run_hooks(self, parameter: Tensor, has_raised: bool) -> None:
        self._hooked.discard(parameter)
        if not has_raised and self._sync.is_open():
            raise ValueError(_HOOK_TOO_SOON)
        for hook in [] if has_raised else list(gradient_hooks(parameter).values()):
            hook(parameter)
