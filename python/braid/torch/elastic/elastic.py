"""A training loop that goes on when sites are lost, and takes them back.

A process runs each iteration at most once, and nothing is undone. Only the sum is repeated:

    as an iteration begins    the declared state is copied. That snapshot is all that a site hands over until the sum has counted
    during backward()         the gradients set off, and stay as they are
    as backward() returns     the sum commits, or is sent again, or the site has been left out and fetches the members' state

If the members are still in its iteration, a site that was left out goes on with the sum. Otherwise backward() raises
ExcludedError, and the site loads their state as the loop asks for the next iteration. See journal/run-once.md.
"""

from __future__ import annotations

import inspect
import math
from collections.abc import Iterator, Mapping
from typing import Any

import torch

from ..._arrays import Bytes
from ...errors import BraidError, ExcludedError
from .. import _compat
from .._data._collectives import Collective, all_reduce
from ._batches import GlobalBatches
from ._epochs import Epochs, Verdict
from ._member import MOST_REFUSALS, ONCE, Attempt, Member, OneLoop
from ._packed import Packed, joined
from ._passed import Embargo
from ._replica import MOST_SITES, Replica, count_teams
from ._state import Snapshot, Stateful

_COMPILED_AUTOGRAD = "compiled autograd does not tell when a backward pass ends: turn that off, and compile only the model"


class Elastic(Member):
    """Trains with the other sites while at least ``min_sites`` remain, and keeps the given state the same at all.

        dist.init_process_group("nccl")
        elastic = braid.torch.Elastic(min_sites=4, model=model, optimizer=optimizer)
        for iteration in elastic.iterations(10_000):
            optimizer.zero_grad()
            loss_on(batch(iteration, elastic.rank)).backward()
            optimizer.step()

    Each site is a PyTorch world of its own, so that it can be restarted by itself. The model is DDP's or FSDP2's over that
    world. The sites that found the job start from the first one's state, unless another's ``iteration`` is greater, and any
    other from the members'. ``options`` go to braid.join(), as for spares, weights or a timeout.

    Attributes:
        site: This site's name.
        rank: A number that no other rank of any site has, to draw data by. dist.get_rank() repeats at every site.
        members: The sites whose gradients were in the last sum. It lacks this one while it replays what it missed.
    """

    _takes_attributes = True

    def __init__(self, min_sites: int, options: Mapping[str, Any] | None = None, **state: Stateful) -> None:
        self._snapshot: Snapshot | None = None  # while the iteration's sum has yet to count
        self._void = Embargo()
        self._batches: GlobalBatches | None = None
        self._batch_count, self._has_weights = 0, "weights" in (options or {})
        super().__init__(min_sites, {"keep_place": True, **(options or {})}, state, count_teams(state))

    def attempts(self, iterations: float = math.inf, *, epoch: int | None = None) -> Iterator[Attempt]:
        """As iterations(), but each comes as an Attempt, whose `with` block catches ExcludedError."""
        return OneLoop(self._loop(inspect.currentframe(), iterations, epoch), lambda attempt: attempt)

    def iterations(self, end: float = math.inf, *, epoch: int | None = None) -> Iterator[int]:
        """Yield the numbers of the iterations up to ``end``. Each must run one backward pass that reduces gradients.

        That raises ExcludedError if the others have gone on without this site. The next number is then theirs, and comes
        with their state. A site that returns knows each loop by its ``epoch``, or else by its end. So after a loop that was
        left early, as with ``break``, the next needs a greater number, or else another end.

        Before it ends the sites compare their states, and wait for any that is catching up or has only just been lost.
        Raises DivergedError if the states differ, JobEndedError if the others have finished without this site,
        and another BraidError if nothing commits within the timeout.
        """
        return OneLoop(self._loop(inspect.currentframe(), end, epoch), lambda attempt: attempt.iteration)

    def batches(self, batches: GlobalBatches, count: int) -> Iterator[Attempt]:
        """In place of attempts(), once: yield attempts until ``count`` batches have counted.

        In each, ``batches`` has this rank's share. If the sum lacks a share, the attempt has not ``committed``, it leaves
        no gradients, and the batch is dealt again.
        """
        if not self._unused or not any(part is batches for part in self._parts):
            raise ValueError("give Elastic the GlobalBatches as a part of the state, and make batches() its only loop")
        if self._has_weights or not self._replica.only_shards:
            raise ValueError("batches() gives all ranks like shares of their own: it takes no weights or tensor parallelism")
        self._batches, self._batch_count = batches, count
        return OneLoop(self._loop(inspect.currentframe(), math.inf, 0), lambda attempt: attempt)

    def _end_now(self, iterations: float) -> float:
        return self._iteration + self._batch_count - self._batches.number if self._batches else iterations

    def _new_replica(self, state: Mapping[str, Stateful]) -> Replica:
        return Replica(state, self._sync, self.rank, self._add)

    def _begin_iteration(self) -> None:
        self._least_commits = self._job.commits
        self._snapshot = self._state.snapshot(self._progress())
        self._replica.begin()
        if self._batches:
            site = self._site
            self._batches.deal(self._job.site_ids[self.site], site.rank, site.size, site.shards * len(self._job.sites))

    # The sum.

    def _add(self, *collectives: Collective) -> None:
        """A backward pass has these gradients ready."""
        if self._sum is None:
            if self._attempt is None or self._attempt.has_summed:
                raise BraidError(ONCE)
            if _compat.autograd.in_compiled_backward():
                raise BraidError(_COMPILED_AUTOGRAD)
            if not _compat.autograd.after_outermost_pass(self._end_pass):
                raise BraidError("gradients must be reduced inside backward(), and not as a pipeline's schedule does")
            self._undeclared.look(afresh=self._guard.wait <= 0, expects_a_site=self._job.returning)
        self._send(*collectives)

    def _counts(self, maxima: list[int]) -> bool:
        length = self._undeclared.claim_length
        return self._undeclared.counts(maxima[:length]) and Epochs.counts(maxima[length:])

    def _judge(self, maxima: list[int]) -> Verdict:
        self._least_commits = self._job.commits
        return super()._judge(maxima)

    @_compat.dynamo.untraced_hook
    @torch.no_grad()
    def _end_pass(self, has_raised: bool) -> None:
        """DDP and FSDP2 have ended the pass too, so an exception leaves neither half done."""
        try:
            if not has_raised:
                self._replica.end_pass()
                self._send(*self._replica.collectives(), *self._guard.collectives())
                self._sum_batch(self._batches) if self._batches else self._sum_until_it_counts()
        except BraidError as error:
            self._explain(error)
            raise
        finally:
            self._snapshot = None
            self._end_sum()
            if has_raised:  # or the others would wait for the rest of its gradients
                self._job.close()

    def _sum_batch(self, batches: GlobalBatches) -> None:
        ranks = torch.zeros(MOST_SITES, dtype=torch.int64, device="cpu")
        ranks[self._job.site_ids[self.site]] = self._site.size
        self._send(all_reduce([ranks], "max"))
        self._sum_until_it_counts()
        factor = batches.count(ranks.tolist())
        self._replica.scale_gradients(factor)
        assert self._attempt
        self._attempt.committed = bool(factor)

    def _sum_until_it_counts(self) -> None:
        while (verdict := self._commit()) not in (Verdict.AGREED, Verdict.UNEVEN):
            if verdict is Verdict.FOLLOW:
                self._load(joined(self._pack()), [self.site], first=False)
                self._after_epoch = None
                raise self._drop("the members have left this loop", ends_the_epoch=True)
            if verdict is Verdict.MISSED or (self._behind and not self._rejoins_its_iteration()):
                self._void = Embargo(self._parts, self._refuse_to_save)
                raise self._drop("it was left out, and the members have gone on")
            if self._job.state_wanted:
                self._share()
            assert self._sum
            self._sum.send(self._claims())

    def _rejoins_its_iteration(self) -> bool:
        """Fetch the members' state, and keep it for the next iteration unless they are still in this one."""
        for _ in range(MOST_REFUSALS):
            part = None
            while part is None:
                part = self._fetch()
            if not any(self._site.exchange(self._job.commits < self._least_commits)):  # as one that was kept for another site is
                iteration, history = self._place_of(part)
                if any(self._site.exchange(iteration != self._iteration or history.has_left(self._epochs.call))):
                    self._fetched = part
                return self._fetched is None
        self.close()
        raise BraidError(f"{self.site} has left the job: the members give it only states that are older than its own")

    def _drop(self, why: str, ends_the_epoch: bool = False) -> ExcludedError:
        assert self._attempt
        self._attempt.is_decided, self._attempt.ends_the_epoch = True, ends_the_epoch
        return ExcludedError(
            f"iteration {self._attempt.iteration} does not count at {self.site}, since {why}. "
            "Go on with the loop, which then has their state, or launch this site again"
        )

    def _refuse_to_save(self) -> None:
        raise BraidError(
            f"{self.site} was left out amid iteration {self._iteration}, and has no whole state until its next: "
            "save a checkpoint only `if attempt.committed`"
        )

    # The state.

    def _pack(self) -> list[Packed]:
        return self._snapshot.pack() if self._snapshot else super()._pack()

    def _load(self, part: Bytes, source: list[str], first: bool) -> None:
        self._void.lift()
        super()._load(part, source, first)
        self._undeclared.is_on_trial = self._epochs.since != 0

    def _begin_epoch(self, call: Any) -> None:
        self._snapshot = None  # of an iteration that the last loop was left in
        super()._begin_epoch(call)
