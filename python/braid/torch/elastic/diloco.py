"""DiLoCo: each site trains a model of its own, and an outer optimizer moves a common one by how far they went.

A *round* is one of Elastic's iterations. It syncs one fragment of the weights, and the fragments take turns:

    train    all but the round's last ``delay`` iterations
    send     the fragment, in a step that needs no more attention
    train    the rest
    apply    the outer step, once that has committed

The last round sends every fragment, after all its iterations. A site that catches up passes over the rounds that have
committed, and trains the whole of the next. So no site enters a step early, and starts the others' grace or timeout.

The model is written only while the script asks for an iteration, or calls finish(). See journal/diloco.md.
"""

from __future__ import annotations

import functools
import inspect
import multiprocessing.util
import operator
import warnings
from collections.abc import Generator, Iterator, Mapping
from contextlib import AbstractContextManager
from typing import Any

import torch

from ...errors import BraidError, JobEndedError
from .._layout import log
from ._common import Common, Exchange, Outer, copy_all
from ._left import Iterations, OwnModel
from ._progress import Progress
from ._rates import OuterRates, Used
from ._rounds import Rounds

_NESTEROV: Outer = functools.partial(torch.optim.SGD, lr=0.7, momentum=0.9, nesterov=True)
_DELAY = 5  # iterations
# A checkpoint's "unstepped" may end with these and their numbers. With keys for them, dcp.load() would refuse older checkpoints.
_COUNTS = "\n\nschedulers' steps: "  # which are no longer written, or read
_USED = "\n\nused: "
_SINCE = "\n\ntrained since: "
_JUMPED = "\n\njumped"
_FROZEN = "\n\nfrozen weights: "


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
        outer: Makes the outer optimizer of a list of tensors. Default: SGD, with rate 0.7 and Nesterov's momentum 0.9.
        schedule: The script's scheduler, if it steps one in each iteration. It is also stepped for those that this site misses.
        options: For braid.join(), such as a ``codec``.

    Attributes:
        site: This site's name.
        rank: A number that no other rank of any site has, to draw data by.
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
        self._inner_steps, self._keep = operator.index(inner_steps), keep
        self._common = common = Common(model, self._inner_steps, operator.index(fragments))
        interval = inner_steps // fragments
        self._delay = min(_DELAY, interval) if delay is None else operator.index(delay)
        if interval < 1:
            raise ValueError(f"inner_steps must be at least the number of fragments, {fragments}, and is {inner_steps}")
        if not 0 <= self._delay <= interval:
            raise ValueError(f"delay must be from 0 to the {interval} iterations between two fragments, not {delay}")
        if not 0 <= keep < 1:
            raise ValueError(f"keep must be at least 0 and less than 1, not {keep}")
        if keep == 0 and self._delay == inner_steps:
            raise ValueError(f"with keep=0, a delay of all {inner_steps} inner_steps would discard every iteration: shorten it")
        if (options or {}).get("error_feedback"):
            raise ValueError("error_feedback would add one fragment's rounding to the next one's weights: leave it out")
        self._outer = common.make_outer(outer)
        self._rates, self._own_model = OuterRates(self._outer), OwnModel(model, self._warn)
        self._used = Used(model, schedule, self._rates, self._delay + interval + 1)
        self._progress = Progress(self._used, schedule, interval)
        common.take_model()
        options = {**(options or {}), "error_feedback": False}
        self._rounds = Rounds(min_sites, options, self._used, self._delay == interval, common=common, outer=self._rates)
        self.site, self.rank = self._rounds.site, self._rounds.rank
        self._is_resumed = self._has_ended = self._is_closed = self._block_ended_it = False
        self._run: Iterator[int] | None = None  # it outlives the script's loops, for finish()
        self._count, self._cancel_exit = 0, lambda: None

    @property
    def members(self) -> list[str]:
        """The sites that were in the last sync."""
        return self._rounds.members

    def __enter__(self) -> DiLoCo:
        """Inside the block the model is this site's own, and the iterations may be taken in any way. Its end calls finish()."""
        if self._block_ended_it:
            raise BraidError(
                f"an earlier `with diloco:` has ended the run, after {self._progress.next} of {self._count} iterations: "
                "put one block around all the loops"
            )
        frame = inspect.currentframe()
        self._own_model.block = frame and frame.f_back
        return self

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        self._own_model.block = None
        if error is None and self._run and not self._is_closed:
            self._block_ended_it = not self._has_ended and self._progress.next < self._count
            self.finish()
        self._own_model.refuse()

    def ignore(self, *names: str) -> None:
        """Let each site have its own attributes and unsaved buffers of these names, and with "lr" its own inner rates."""
        self._used.is_ignored |= "lr" in names
        self._rounds.ignore(*names)

    def own_model(self) -> AbstractContextManager[None]:
        """In this block the model may be used, though the loop has been left and it is this site's own."""
        return self._own_model.allowed()

    def iterations(self, count: int) -> Iterator[int]:
        """Yield the numbers of the iterations that this site is to train, from 0 or its checkpoint's, and up to ``count``.

        They jump when it has caught up. Once they end, the model has the same bits at every site.
        If the loop is left early, the model stays this site's own until finish(), and to use it raises.
        Any loop but a plain `for` over them must be inside `with diloco:`.
        Raises as Elastic.attempts() does.
        """
        if self._run:
            raise BraidError("call iterations() once, and work out the epoch from the iteration, which may jump")
        if not self._is_resumed:
            self._common.take_model()  # the script may have loaded weights meanwhile
        self._common.fixed.take()
        self._progress.save_schedule()
        self._count = operator.index(count)
        self._run = self._iterations()
        return Iterations(self._take, self._own_model)

    def finish(self) -> None:
        """After a loop that may have been left early, at every rank: take the last sync, of all that the sites have trained.

        It waits until every site has called it or come to the end of its iterations. The model then has the same bits at all.
        After a loop that ran to its end it does nothing.
        """
        self._progress.has_stopped = True
        self._rounds.stopped_at = self._progress.next if self._progress.next < self._count else None
        self._take()
        if not self._has_ended:
            raise BraidError("finish() cannot give the sites one model: iterations() has raised, or was never called")

    def state_dict(self) -> dict[str, Any]:
        """The common model, the outer optimizer and this site's own model. The iteration that was last yielded counts as done."""
        shared = self._common.checkpoint()
        common = {"common": shared, "outer": self._outer.state_dict(), "round": self._rounds.number}
        shared["unstepped"] += _USED + self._used.save()
        if self._progress.since:
            shared["unstepped"] += f"{_SINCE}{self._progress.since}"
        if self._used.needs_proof():
            shared["unstepped"] += _JUMPED
        if letters := self._common.freezes.save():
            shared["unstepped"] += _FROZEN + letters
        with self.own_model():
            return {**common, "model": self._common.own(), "iteration": self._progress.next}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Before iterations(), at every rank of the site. The sites start from the newest checkpoint that any has loaded."""
        if self._run:
            raise BraidError("load DiLoCo's state before iterations(): to go back to a checkpoint, launch every site again")
        unstepped, _, letters = state["common"]["unstepped"].partition(_FROZEN)
        unstepped, jumped, _ = unstepped.partition(_JUMPED)
        unstepped, _, since = unstepped.partition(_SINCE)
        unstepped, _, used = unstepped.partition(_COUNTS)[0].partition(_USED)
        self._common.load_state_dict({**state["common"], "unstepped": unstepped})
        self._outer.load_state_dict(state["outer"])
        self._rates.synced = self._rates.own()
        copy_all(self._common.own(), state["model"])
        self._common.freezes.load(letters)
        self._rounds.iteration, self._progress.next = state["round"], state["iteration"]
        self._progress.has_trained, self._progress.since = self._progress.next > self._common.iteration, int(since or 0)
        self._used.load(used, needs_proof=bool(jumped))
        self._is_resumed, self._common.was_replaced = True, False

    def close(self, *, keep_own: bool = False) -> None:
        """Leave the job. The process's end does so too.

        A process that has left its loop and not called finish() warns at its exit that its model is not the other sites'.
        ``keep_own`` says that this is meant, as when the run is to resume from a checkpoint.
        """
        if keep_own:
            self._disown()
        self._is_closed = True
        self._rounds.close()

    def _take(self) -> int | None:
        self._own_model.lift()
        iteration = next(self._run or iter(()), None)
        if iteration is not None:
            self._common.freezes.loaded = None
        return iteration

    def _disown(self) -> None:
        """The script no longer needs telling that the model is this site's own."""
        self._cancel_exit()
        self._own_model.is_own = False
        self._own_model.lift()

    def _exit_amid_the_run(self) -> None:
        news = (
            f"{self.site} left DiLoCo's loop after {self._progress.next} of {self._count} iterations, before the last sync, "
            "so its model is not the other sites'. Call diloco.finish() after the loop, "
            "or diloco.close(keep_own=True) if that is meant"
        )
        log.error("%s", news)
        warnings.warn(news, RuntimeWarning, stacklevel=1)

    def _iterations(self) -> Generator[int, None, None]:
        common, rounds, progress, count = self._common, self._rounds, self._progress, self._count
        if not rounds.ranks_agree_on(progress.next):  # their checkpoints make no one model
            common.was_replaced = True
            self._used.load("", needs_proof=False)
        rounds.disown_torn_checkpoint()
        rounds.take_from_first_rank(common.buffers.values())  # a forward pass leaves each rank with its own
        # Unlike atexit's, this call is made in multiprocessing's forked processes too.
        self._cancel_exit = multiprocessing.util.Finalize(None, self._exit_amid_the_run, exitpriority=0).cancel
        self._own_model.is_own = True
        try:
            yield from self._take_rounds(count)
        finally:
            self._disown()
        common.reset_model()
        progress.jump_to(max(progress.next, common.iteration))
        if rounds.passed_over and common.iteration != count and not common.early_end:
            raise BraidError(f"the run has synced at iteration {common.iteration}, and cannot end at {count}: ask for more")
        self._has_ended = True
        if common.early_end and not progress.has_stopped:
            news = f"the others called finish() after {common.iteration} of {count} iterations, and {self.site} has their model"
            if progress.has_trained:  # and was late for a grace
                raise JobEndedError(f"{news}, though it was still training")
            self._warn(news)

    def _take_rounds(self, count: int) -> Generator[int, None, None]:
        common, rounds, progress, fragments = self._common, self._rounds, self._progress, len(self._common.fragments)
        planned = ending = -(-count * fragments // self._inner_steps) - 1, count  # the last round, and its end
        exchange = None  # kept for the round's next attempt
        for attempt in rounds.attempts(planned[0] + 1):
            if ending != (ending := common.early_end or planned):
                exchange = None
            last, count = ending[0], max(ending[1], common.iteration - self._delay)  # a site that has gone may have synced more
            number = attempt.iteration
            end = min(count, self._end_of(number))
            send_at = end if number == last else end - self._delay
            if rounds.at_any_rank(common.was_replaced):
                self._take_common_model()
            common.freezes.compare_ranks(rounds.at_any_rank, rounds.from_each_rank)
            trains = rounds.take_seat() or progress.has_trained
            if not progress.has_trained:
                exchange = None
                if rounds.at_any_rank(trains and progress.next != min(common.iteration, end)):
                    rounds.note_jump()
                if trains and progress.next != min(common.iteration, end):
                    progress.jump_to(min(common.iteration, end))
                    self._rates.take_synced()
            if trains:
                yield from self._train_to(send_at)
            if exchange is None:
                is_unproven = self._used.needs_proof() or rounds.is_on_trial
                if progress.has_stopped and progress.next == progress.since + 1 and is_unproven:
                    self._take_common_model()  # it has left its first iteration, perhaps before it had made itself level
                sent = range(fragments) if number == last else [number % fragments]
                work = {fragment: self._work_on(fragment, number, send_at) for fragment in sent}
                exchange = Exchange(common, work, self._rates)
                self._used.note_send(common.iteration - self._delay)
            reached = progress.next if rounds.stopped_at is None else rounds.stopped_at
            rounds.send(exchange, 2 * max(0, send_at - reached) + (not progress.has_trained), self._round_time())
            if trains:
                yield from self._train_to(end)
            rounds.await_commit(attempt)
            if attempt.committed:
                just_synced = common.fragments[(number - 1) % fragments] if end <= common.iteration else []
                exchange.apply(self._outer, self._keep, progress.has_trained, just_synced)
                common.iteration, exchange = end, None
                if progress.has_stopped and progress.next < send_at and number != last:
                    self._warn(f"finish() waits for other sites, which have trained on to iteration {send_at}")

    def _train_to(self, end: int) -> Iterator[int]:
        """A site jumps only to a round's first iteration, so the modules are compared after that."""
        for iteration in self._progress.train_to(end):
            yield iteration
            if iteration == self._common.iteration and not self._progress.has_stopped:
                self._rounds.look_at_modules()

    def _end_of(self, number: int) -> int:
        return (number + 1) * self._inner_steps // len(self._common.fragments)

    def _work_on(self, fragment: int, number: int, send_at: int) -> float:
        """The iterations in this site's move of a fragment. Of those beside its last sync, only the share to ``keep`` is left."""
        last_round = number - 1 - (number - 1 - fragment) % len(self._common.fragments)
        synced, count = min(self._end_of(last_round), self._common.iteration), self._progress.count_between
        return count(synced, send_at) + self._keep * count(synced - self._delay, synced)

    def _take_common_model(self) -> None:
        if self._progress.has_trained:
            self._warn(f"it gives up its own model for the common one, which is of iteration {self._common.iteration}")
        self._common.reset_model()
        self._common.was_replaced = self._progress.has_trained = False

    def _round_time(self) -> float:
        """A site that has returned, resumed or stopped may have timed no iteration yet, and then allows each the timeout."""
        may_be_early = self._is_resumed or self._progress.has_stopped or self._rounds.number > 0
        pace = self._progress.pace or self._rounds.timeout * may_be_early
        return pace * self._inner_steps / len(self._common.fragments)

    def _warn(self, what: str) -> None:
        self._rounds.warn(self._progress.next, what)
