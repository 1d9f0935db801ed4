"""DiLoCo: each site trains a model of its own, and an outer optimizer moves a common one by how far they went.

A *round* is one of Elastic's iterations. It syncs one fragment of the weights, and the fragments take turns:

    train    all but the round's last ``delay`` iterations
    send     the fragment, in a step that needs no more attention
    train    the rest
    apply    the outer step, once that has committed

The last round sends every fragment, after all its iterations. A site that catches up trains in no round until it is a member.
See journal/diloco.md.
"""

from __future__ import annotations

import functools
import operator
import warnings
from collections.abc import Iterator, Mapping
from typing import Any, cast

import torch

from ...errors import BraidError
from .._steps._work import Work
from .._steps.sync import Sync
from ._common import Common, Exchange, Outer, copy_all
from ._replica import Buffers
from .elastic import Elastic

_NESTEROV: Outer = functools.partial(torch.optim.SGD, lr=0.7, momentum=0.9, nesterov=True)
_DELAY = 5  # iterations


class _Unwatched(Sync):
    """The model's backward passes are no part of its steps, and nothing waits for a result before the commit."""

    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.follows_backward = False

    def finish_with_backward(self, work: Work) -> None:
        pass


class _Replica:
    """In place of Elastic's: no gradient leaves the site, and the buffers that travel are copies."""

    def __init__(self, common: Common, sync: Sync, rank: int) -> None:
        self.teams = self.buffer_teams = common.teams
        buffers = Buffers(common.outgoing, sync, rank)
        self.send, self.apply = functools.partial(buffers.send, self.teams), buffers.apply
        self.begin = self.put_back = self.with_gradients = self.reset_gradients = lambda *unused: None
        self.count_buffer_teams = lambda: common.teams


class _Rounds(Elastic):
    _new_sync = _Unwatched

    def _new_replica(self, state: Mapping[str, Any]) -> Any:
        return _Replica(state["common"], self._sync, self.rank)

    @property
    def number(self) -> int:
        """Of the state's next round."""
        return self._iteration

    @property
    def is_returning(self) -> bool:
        """It has fetched the state, and no step has had its input since."""
        return self._token != 0

    def at_any_rank(self, holds: bool) -> bool:
        return any(self._site.exchange(holds))

    def send(self, exchange: Exchange) -> Work:
        self._sync.begin()
        self._sync.start(*exchange.collectives())
        self._send_checks()
        return cast(Work, self._sync.commit(async_op=True))


class DiLoCo:
    """Trains a model at each site, and syncs its weights every ``inner_steps`` iterations, while at least ``min_sites`` remain.

        dist.init_process_group("nccl")
        diloco = braid.torch.DiLoCo(model, min_sites=2, inner_steps=100)
        for iteration in diloco.iterations(10_000):
            optimizer.zero_grad()
            loss_on(batch(iteration, diloco.rank)).backward()
            optimizer.step()

    As with Elastic, each site is a PyTorch world of its own.
    The model is DDP's or FSDP2's over that world, or plain at a site of one rank.

    Args:
        inner_steps: Iterations between two syncs of one weight.
        fragments: Into how many parts the weights are dealt. They are synced in turn, at even intervals.
        delay: For how many iterations training goes on while a fragment travels. Default: 5, or the interval if that is less.
        keep: The share of its own weights that a site keeps at a sync. With 0, and no delay, it is the original DiLoCo.
        outer: Makes the outer optimizer of a list of tensors. Default: SGD with a rate of 0.7 and Nesterov's momentum of 0.9.
        schedule: The script's scheduler, if it steps one in each iteration. It is also stepped for those that this site misses.
        options: For braid.join(), such as a ``codec``.

    Attributes:
        site: This site's name.
        rank: A number that no other rank of any site has, to draw data by.
        members: The sites that were in the last sync.
    """

    def __init__(
        self,
        model: torch.nn.Module,
        *,
        min_sites: int,
        inner_steps: int,
        fragments: int = 1,
        delay: int | None = None,
        keep: float = 0.5,
        outer: Outer = _NESTEROV,
        schedule: torch.optim.lr_scheduler.LRScheduler | None = None,
        options: Mapping[str, Any] | None = None,
    ) -> None:
        self._inner_steps, self._keep, self._schedule = operator.index(inner_steps), keep, schedule
        self._common = common = Common(model, self._inner_steps, operator.index(fragments))
        interval = inner_steps // fragments
        self._delay = min(_DELAY, interval) if delay is None else operator.index(delay)
        if interval < 1:
            raise ValueError(f"inner_steps must be at least the number of fragments, {fragments}, and is {inner_steps}")
        if not 0 <= self._delay <= interval:
            raise ValueError(f"delay must be from 0 to the {interval} iterations between two fragments, not {delay}")
        if not 0 <= keep < 1:
            raise ValueError(f"keep must be at least 0 and less than 1, not {keep}")
        if (options or {}).get("error_feedback"):
            raise ValueError("error_feedback would add one fragment's rounding to the next one's weights: leave it out")
        self._outer, self._make_outer = outer(list(common.weights.values())), outer
        for weight in common.weights.values():
            weight.grad = torch.zeros_like(weight)
        self._outer.step()  # which gives it a state: a distributed checkpoint loads only what is there already
        self._outer.zero_grad()
        common.take_model()
        self._rounds = _Rounds(min_sites, {**(options or {}), "error_feedback": False}, common=common, outer=self._outer)
        self.site, self.rank = self._rounds.site, self._rounds.rank
        self.members: list[str] = []
        self._next = 0  # the first iteration that this site has neither begun nor missed
        self._is_resumed = self._has_begun = False

    def iterations(self, count: int) -> Iterator[int]:
        """Yield the numbers of the iterations that this site is to train, from 0 or its checkpoint's, and up to ``count``.

        They jump ahead when it has caught up. Once they end, the model has the same bits at every site.
        Raises as Elastic.attempts() does.
        """
        if self._has_begun:
            raise BraidError("call iterations() once, and work out the epoch from the iteration, which may jump")
        self._has_begun = True
        if not self._is_resumed:
            self._common.take_model()  # the script may have loaded weights meanwhile
        return self._iterations(operator.index(count))

    def state_dict(self) -> dict[str, Any]:
        """The common model, the outer optimizer and this site's own model. The iteration that was last yielded counts as done."""
        common = {"common": self._common.state_dict(), "outer": self._outer.state_dict(), "round": self._rounds.number}
        return {**common, "model": self._common.own(), "iteration": self._next}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Before iterations(), at every rank of the site. The sites start from the newest checkpoint that any has loaded."""
        if self._has_begun:
            raise BraidError("load DiLoCo's state before iterations(): to go back to a checkpoint, launch every site again")
        self._common.load_state_dict(state["common"])
        self._outer.load_state_dict(state["outer"])
        copy_all(self._common.own(), state["model"])
        self._rounds.iteration, self._next = state["round"], state["iteration"]
        self._is_resumed, self._common.was_replaced = True, False

    def close(self) -> None:
        """Leave the job. The process's end does so too."""
        self._rounds.close()

    def _iterations(self, count: int) -> Iterator[int]:
        common, rounds, fragments = self._common, self._rounds, self._common.fragments
        last = -(-count * len(fragments) // self._inner_steps) - 1
        exchange = None  # kept for the round's next attempt
        for attempt in rounds.attempts(last + 1, epoch=0):
            number, trains = attempt.iteration, not rounds.is_returning
            end = min(count, (number + 1) * self._inner_steps // len(fragments))
            if rounds.at_any_rank(common.was_replaced) or not trains:
                common.reset_model()
                common.was_replaced, exchange = False, None
            self._skip_to(common.iteration if trains else end)
            yield from self._train_to(end if number == last else end - self._delay)
            names = list(common.weights) if number == last else fragments[number % len(fragments)]
            exchange = exchange or Exchange(common, names, trains)
            commit = rounds.send(exchange)
            yield from self._train_to(end)
            with attempt:
                commit.wait()
            if attempt.committed:
                exchange.apply(self._outer, self._make_outer, self._keep)
                common.iteration, self.members, exchange = end, attempt.members, None
        common.reset_model()
        self._skip_to(common.iteration)
        if rounds.passed_over and common.iteration != count:
            raise BraidError(f"the run has synced at iteration {common.iteration}, and cannot end at {count}: ask for more")

    def _train_to(self, end: int) -> Iterator[int]:
        while self._next < end:
            self._next += 1
            yield self._next - 1

    def _skip_to(self, iteration: int) -> None:
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", r"Detected call of `lr_scheduler.step\(\)` before")
            for _ in self._train_to(iteration):
                if self._schedule is not None:
                    self._schedule.step()
