"""DiLoCo's elastic job, in which an iteration is a whole round of training."""

from __future__ import annotations

import inspect
import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import torch
from torch import Tensor

from ..._arrays import Bytes
from ...errors import BraidError, DivergedError, JobLostError
from ...job import Job
from .._layout import log
from ._attributes import Undeclared
from ._common import Common, Exchange
from ._epochs import Verdict
from ._member import Attempt, Member
from ._rates import Used
from ._replica import Buffers

_GOES_ON = 1 << 62  # in a claim, in place of the iteration at which the script has stopped
_UNSYNCED = (
    "That parameter was frozen when DiLoCo was made, so no round syncs it: freeze a layer that is to be trained later "
    "only after that, and keep an average of weights in buffers or outside the model"
)


class _Replica:
    """In place of Elastic's: no gradient leaves the site, and the buffers that travel are copies."""

    def __init__(self, common: Common, rank: int, shards: int) -> None:
        self.teams = self.buffer_teams = common.teams
        self.models, self.buffers = [common.model], Buffers(common.outgoing, rank, shards)
        self.apply = self.buffers.apply
        self.with_gradients = self.reset_gradients = lambda *unused: None
        self.count_buffer_teams = lambda: common.teams


class Rounds(Member):
    """A round may outlast the timeout, and the members admit a site and share their state only between two.

    A site that returns cannot know how long that will be. So it waits for both until the job ends.

    Each step says where the scripts have stopped. Once all have, it counts nowhere, and its round is taken again as the last.
    """

    def __init__(self, min_sites: int, options: Mapping[str, Any], used: Used, sends_first: bool, **state: Any) -> None:
        super().__init__(min_sites, options, {"used": used, **state}, state["common"].teams)
        self._used, self._common = used, state["common"]
        self.stopped_at: int | None = None  # the iteration at which the script has asked to end early
        self.timeout = self._job.timeout  # as it was given
        self._is_first_rank = self._site.rank == 0  # which a closed job cannot say
        self._lacks_seat = self._all_have_stopped = False
        # If a round's fragment is sent before it trains, a sync may be the first to hold two rounds' first iterations.
        self._looks += [Undeclared(self._replica.models, self._unsaved)] * sends_first
        self._looked_in: dict[int, int] = {}  # by place in those, the round

    def attempts(self, rounds: int) -> Iterator[Attempt]:
        """A round comes again if its sync has not counted."""
        return self._loop(inspect.currentframe(), rounds, 0)

    def _new_job(self, join: Callable[[], Job]) -> Job:
        """Each rank tries again by itself, since another may have got in just before its own deadline."""
        while True:
            try:
                return join()
            except TimeoutError as error:
                log.warning("%s. It goes on waiting, since the others may be amid a round", error)

    def _new_replica(self, state: Mapping[str, Any]) -> Any:
        return _Replica(state["common"], self.rank, self._site.shards)

    def _fetch_state(self) -> Bytes:
        part = self._job._catch_up(math.inf)
        self.members = self._job.members if self._job.commits > 1 else []  # the first is the start
        self._lacks_seat = True
        return part

    def _share(self) -> None:
        self._used.look_again()  # since a site is about to be compared with this one
        super()._share()

    def _end_now(self, iterations: float) -> float:
        return self._common.early_end[0] + 1 if self._common.early_end else iterations

    def _explain(self, error: BaseException) -> None:
        if type(error) is JobLostError and not error.replaced:
            raise JobLostError(
                f"the job is over, and {self.site} has synced {self._common.iteration} iterations. The members have ended "
                "without it, left their loops without diloco.finish(), or failed: their logs say which. "
                f"Take the model from them, or resume from a checkpoint ({error})"
            ) from error

    def _compare(self) -> None:
        try:
            super()._compare()
        except DivergedError as error:
            if self._common.is_unsynced(error.tensor):
                error.args = (f"{error}. {_UNSYNCED}",)
            raise

    def _claim(self) -> list[int]:
        return [_GOES_ON if self.stopped_at is None else self.stopped_at, *self._used.claim(), *super()._claim()]

    def _judge(self, maxima: list[int]) -> Verdict:
        (end, *maxima), length = maxima, len(self._used.claim())
        counts, reason = self._used.judge(maxima[:length])
        self._leave_if(reason)
        verdict = super()._judge(maxima[length:]) if counts else Verdict.VOID
        self._all_have_stopped = verdict in (Verdict.AGREED, Verdict.UNEVEN) and end != _GOES_ON and not self._common.early_end
        if not self._all_have_stopped:
            return verdict
        self._common.early_end = self.number, end
        return Verdict.VOID

    def _discard(self, verdict: Verdict) -> None:
        if not self._all_have_stopped:  # which is no failure
            super()._discard(verdict)

    @property
    def number(self) -> int:
        """Of the state's next round."""
        return self._iteration

    def warn(self, iteration: int, what: str) -> None:
        if self._is_first_rank:
            log.warning("%s, iteration %d: %s", self.site, iteration, what)

    def at_any_rank(self, holds: bool) -> bool:
        return any(self._site.exchange(holds))

    def from_each_rank(self, numbers: list[int]) -> list[list[int]]:
        site, own = self._site.by_ranks(), torch.tensor(numbers, dtype=torch.int64, device="cpu")
        return site.all_gather([own], [len(own)] * site.size).view(site.size, -1).tolist()

    def ranks_agree_on(self, number: int) -> bool:
        return len(self._site.exchange(number)) == 1

    def disown_torn_checkpoint(self) -> None:
        """If the ranks have loaded different rounds, any whole checkpoint is preferred to theirs. To have none is not."""
        loaded = self._site.exchange(self._iteration)
        if len(loaded) > 1:
            self._iteration, self._has_checkpoint = 0, self._is_first_rank
            self._warn(f"its ranks have checkpoints of the rounds {sorted(loaded)}, so the run cannot resume from them")

    def take_from_first_rank(self, tensors: Iterable[Tensor]) -> None:
        """Of those at this site that hold the same part of the model."""
        team = self._site.in_teams(self._replica.teams)
        for tensor in tensors:
            tensor.copy_(team.broadcast(tensor.flatten().clone(), 0).view(tensor.shape))

    @property
    def is_on_trial(self) -> bool:
        """Whether its modules have yet to be compared with the members' since it jumped."""
        return any(look.is_on_trial for look in self._looks)

    def note_jump(self) -> None:
        self._looked_in = {}
        for look in self._looks:
            look.is_on_trial = True

    def look_at_modules(self) -> None:
        """After a round's first iteration."""
        self._looked_in[place := self.number % len(self._looks)] = self.number
        self._looks[place].look(afresh=True, expects_a_site=True)  # its sync may be sent again for one

    def take_seat(self) -> bool:
        """Become a member before training, or return False if the next round cannot have this site's input."""
        self._lacks_seat = self._lacks_seat and self.at_any_rank(not self._job._take_seat())
        return not self._lacks_seat

    def send(self, exchange: Exchange, lag: int, round_time: float) -> None:
        """A site that has returned or resumed may have begun its round just now, so it gets ``round_time`` more."""
        for number in range(self.number, self.number - len(self._looks), -1):
            place = number % len(self._looks)
            self._looks[place].abstains = self._looked_in.get(place) != number
        self._job.timeout, self._returning_since = self.timeout + round_time, None
        buffers = self._replica.buffers
        self._send(*exchange.collectives())  # which writes the buffers' copies
        self._send(*buffers.collectives(self._replica.teams, lag), *self._guard.collectives())
        # A sealed step starts the grace. A site may be the whole delay ahead of others, so with a grace it seals only to wait.
        if not self._job._spec["grace_ms"]:
            self._sync.commit(async_op=True)

    def await_commit(self, attempt: Attempt) -> None:
        try:
            self._commit()
        except BraidError as error:
            self._explain(error)
            raise
        finally:
            self._end_sum()
        attempt.is_decided = True
