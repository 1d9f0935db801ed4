"""A site's membership of an elastic job, which Elastic and DiLoCo share.

The job has three kinds of step. Which comes next follows from the state alone, so a site that replays them takes the same.

    the start      gives every site the state of the first, or of the newest checkpoint
    a sum          is of one iteration, and is taken again until it counts
    closing steps  follow the last iteration: they compare the states, and go on while a site may yet fetch one
"""

from __future__ import annotations

import atexit
import dis
import functools
import inspect
import itertools
import os
import secrets
import sys
import threading
import time
from contextlib import suppress
from datetime import timedelta
from types import FrameType
from typing import Any, Callable, Generator, Mapping

import numpy as np
import torch
import torch.distributed as dist

from ..._arrays import Bytes, reduction
from ...errors import AbortedError, BraidError, DivergedError, ExcludedError, InDoubtError, JobLostError, SettingsError
from ...job import _FINISH_TIMEOUT, Job, locate
from ...step import Handle, Step
from .. import _compat, _ray
from .._data._collectives import Collective
from .._layout import Run, in_background, log
from .._models._guard import Guard, digest
from ..backend import BraidProcessGroup
from ._attributes import Undeclared
from ._epochs import NUMBER, Call, Epochs, History, Verdict, spelt, statement_of
from ._packed import Packed, joined
from ._passed import Embargo, PassedEpoch
from ._replica import MOST_SITES
from ._state import Digests, State, Stateful, progress_of
from ._sum import Sum, Unwatched
from ._unsaved import Unsaved, advice_on

_BEHIND = -1  # what a rank tells its neighbours in place of its count of commits
_FAILURES = AbortedError, ExcludedError, InDoubtError  # of a step, after which the job goes on
# The causes of aborts that waiting does not remove, as when sites make different calls, and how many in a row show that no retry does.
_LASTING, _MOST_ABORTS = ("mismatch", "requested", "diverged", "mislabelled", "announced", "finished"), 10
_LINGER = 30.0  # seconds after a site is lost for which closing steps wait for it: enough for a route to mend or a relay to restart
_PAUSE = 0.25  # seconds between steps that only wait for a site
_PASSING_TIME = 30.0  # seconds in which a rank must pass over an epoch that its neighbours have never been in
_NO_CHECKPOINT = -1  # in place of its iteration, so that one of iteration 0 is preferred to none
_NO_OFFER = 2 * _NO_CHECKPOINT - 1  # see Member._offers
_OVER = ". If the others have finished that run without this site, they have its model, and this launch waits in vain"
_UNSHARED = "has a checkpoint of iteration {}, and has ended without calling attempts()"
_ONE_CHECKPOINT = "launch it with one script, and with one checkpoint at all its hosts or at none"
_MOST_STRAGGLES = 3  # mismatches for which closing steps go on after a break: each sends the sites that are still in their loops for the state
MOST_REFUSALS = 4  # of states that are behind the script. The second is new, unless the site has fallen behind again meanwhile
ONCE = "each iteration must run one backward pass that reduces gradients, and none may be run outside the loop"


def _join(min_sites: int, teams: int, options: Mapping[str, Any], call: Callable[[Callable[[], Job]], Job]) -> Job:
    """Of the other sites only the first hosts need be as listed. ``call`` is given what joins this rank alone."""

    def listed(site: str, host: int) -> int:
        """A spare goes by the number of the host that it stands in for."""
        return next((dead for dead, spare in (options.get("spares") or {}).get(site, {}).items() if spare == host), host)

    hosts = [0] * dist.get_world_size()
    dist.all_gather_object(hosts, listed(*locate()))
    _ray.check_launch(hosts, is_wrapped=True)
    run, rank, own_site = Run(hosts, elastic=True), dist.get_rank(), locate()[0]
    own_first, spares = listed(own_site, run.first_host), options.get("spares") or {}
    guessed = {site: {listed(site, first) + host - own_first for host in hosts} for site, first in run.first_hosts.items()}
    settings = {
        "hosts": {site: guess | set(spares.get(site, ())) for site, guess in guessed.items()} | {own_site: set(hosts)},
        "local_rank": hosts[:rank].count(hosts[rank]),
        "local_size": hosts.count(hosts[rank]),
        "own_ranks": hosts,
        "teams": teams,
        "weights": {own_site: len(hosts)},  # so that every rank counts once
        "exclude_late": True,
        "check_founders": False,  # the start gives them one state
        "timeout": dist.default_pg_timeout.total_seconds(),
    }
    join = functools.partial(run.join, run.name, _OVER, min_sites=min_sites, keep_results=False, **{**settings, **options})
    try:
        return call(join)
    except SettingsError as error:
        # Only the first host is refused by the other sites. It must be there to tell a host of its own that joins later.
        all_refused, deadline = dist.barrier(async_op=True), time.monotonic() + _PASSING_TIME
        while not all_refused.is_completed() and time.monotonic() < deadline:
            time.sleep(_PAUSE)
            with suppress(BraidError, TimeoutError):
                join(timeout=_FINISH_TIMEOUT).close()
        raise BraidError(
            f"{str(error).partition(', and their ranks')[0]}. Every site must shard the model over equally many ranks. "
            f"This one does over {teams}, and its ranks are on hosts {hosts}; torchrun's --node-rank sets the order"
        ) from None


def _await_neighbours(job: Job) -> None:
    """Wait for the site's other ranks to join. If the job ends first they can only join the next, which needs this rank too.

    The barrier may end just as a rank turns to the next job. So that rank joins in the background, and none goes on while any does.
    """
    joining = None

    def follow() -> None:
        nonlocal joining
        if joining is not None and joining.done():
            joining = joining.result()
        if joining is None and job._is_over(job.timeout):
            joining = in_background(job._join_anew)

    all_joined, pause = dist.barrier(async_op=True), 0.001
    while not all_joined.is_completed():
        follow()
        time.sleep(pause)
        pause = min(2 * pause, _PAUSE)
    all_joined.wait()
    are_joining = [False] * dist.get_world_size()
    dist.all_gather_object(are_joining, joining is not None)
    while any(are_joining):
        time.sleep(_PAUSE)
        follow()
        dist.all_gather_object(are_joining, joining is not None)


def _script() -> FrameType:
    """The outermost frame of the main thread."""
    frame = _compat.stack.current_frames()[threading.main_thread().ident or 0]
    while frame.f_back:
        frame = frame.f_back
    return frame


def _ran_to_its_end(script: FrameType) -> bool:
    """An exit handler is told neither the status nor of sys.exit(), but the script's frame still shows whether it returned."""
    return script is _script() or dis.opname[script.f_code.co_code[script.f_lasti]].startswith("RETURN")


class Member:
    """Joins the job, keeps the given state level with the other sites', and hands out iterations."""

    _takes_attributes = False  # as a part of its state

    def __init__(self, min_sites: int, options: Mapping[str, Any] | None, state: Mapping[str, Stateful], teams: int) -> None:
        _compat.version.check_version()
        if isinstance(dist.group.WORLD, BraidProcessGroup):
            raise ValueError('a "braid" world needs all its sites: init_process_group("nccl"), or "gloo", makes one of this site')
        if min_sites < 1:
            raise ValueError(f"min_sites must be at least 1, not {min_sites}")
        if not os.environ.get("BRAID_JOB"):
            raise BraidError("an elastic run needs a name, or it could join another: set BRAID_JOB, to the same at all its sites and to a new one for each run")
        job = self._job = _join(min_sites, teams, options or {}, self._new_job)
        if not job._carriers:
            job.close()
            raise BraidError("the Braid agent is of an older release than this package: upgrade it")
        _await_neighbours(job)
        self.site, self._iteration, self._deal = job.site, 0, (job._carriers, job._groups)
        self.rank = job.site_ids[job.site] * len(job._carriers) + dist.get_rank()
        self._sync = Unwatched(job, dist.group.WORLD)
        self._site = self._sync.site.sending
        self._replica = self._new_replica(state)
        self._unsaved = Unsaved(self._replica.models)
        self._undeclared = Undeclared(self._replica.models, self._unsaved)
        self._looks = [self._undeclared]  # one for each iteration whose modules a sum compares
        self._state = State(state, self._site, self._replica.teams, self._unsaved)
        self._guard = Guard(self._sync, self._replica.teams)
        self._first = job.sites[0]  # whose state the job starts from
        self._has_checkpoint = False
        # By site's id, what it last offered to start from: twice its checkpoint's iteration, and 1 more if all its ranks have that.
        self._offers = np.full(MOST_SITES, _NO_OFFER)
        self._called_at = 0  # the iteration with which the script called attempts()
        self._least_commits = 0  # that a state must have had, or the script would run an iteration again
        self._is_stale = False  # the state is from before either, at some rank
        self._fetched: Bytes | None = None  # a state that is still to be loaded
        self._helped_close_at = -1  # see _is_past_closing_steps()
        self._loaded = False  # this site has had a state of the job's
        # Until it takes a step with that state, a site may pass over epochs. This deals with what the script does between them.
        self._after_epoch: Callable[[], None] | None = None
        self._passed: PassedEpoch | None = None  # if the last attempts() was passed over
        self._sites_checkpoint = 0  # the greatest iteration that the site's ranks began with
        self._unchanged: Digests | None = None  # the checkpoint's, if the first site passes over epochs too
        self._epochs, self._parts, self._embargo = Epochs(), list(state.values()), Embargo()
        self._attempt: Attempt | None = None
        self._sum: Sum | None = None  # that attempt's, while it is under way
        self._behind = job.behind
        self._is_intact = False  # this rank was excluded from its last step, and still has the state after job.commits
        self._closed_at = -1  # the last iteration whose closing steps are over
        self._cut_short_at = -1  # the last at which another site went on instead
        # A site that has returned sends a token until a step yields it. Those of its steps that it only replays do not.
        self._token = 0
        self._failing_since: float | None = None
        self._late: set[str] = set()  # the sites that have been waited for in vain since then
        self._aborts = 0  # in a row, of a lasting cause
        self._members = job.members  # as of the last step
        self.members: list[str] = []
        self._missing_since: dict[str, float] = {}
        self._returning_since: float | None = None
        self._unused = True  # the script has yet to call attempts()
        self._finished = False  # the last attempts() has ended, with its closing steps
        atexit.register(self._exit, _script())

    def _new_job(self, join: Callable[[], Job]) -> Job:
        return join()

    def _new_replica(self, state: Mapping[str, Stateful]) -> Any:
        raise NotImplementedError

    def _begin_iteration(self) -> None:
        pass

    def ignore(self, *names: str) -> None:
        """Compare no attribute, unsaved buffer or bytes of these names, and hand no such buffer over. Call it at every rank, before the loop."""
        if not self._unused:
            raise BraidError("call ignore() before the loop")
        self._unsaved.ignored.update(names)

    @property
    def iteration(self) -> int:
        """How many iterations have committed. To resume from a checkpoint, set it before the first loop.

        After an epoch that is passed over it is that epoch's end, as it was for the members, so the next end may be worked out from it.
        """
        return self._passed.read_end() if self._passed else self._iteration

    @iteration.setter
    def iteration(self, iteration: int) -> None:
        self._iteration, self._has_checkpoint = iteration, True

    def _loop(self, frame: Any, iterations: float, epoch: int | None) -> Generator[Attempt, None, None]:
        """``frame`` is that of the method which the script has called."""
        self._epochs.statement = statement_of(frame.f_back)
        return self._attempts(self._epochs.new_call(iterations, epoch))

    def _attempts(self, call: Call) -> Generator[Attempt, None, None]:
        epochs, iterations = self._epochs, call[1]
        if self._unused:
            self._undeclared.begin()
        self._unused = self._finished = False
        self._check_last_attempt()  # which the loop may have been left amid
        self._called_at, self._attempt = self._iteration, None
        self._begin_epoch(call)
        while self._get_ready(iterations):
            self._guard.measure(self._state.digests)
            epochs.stamp(self._iteration, lambda: digest(sorted(self._site.exchange(digest(self._state.digests())))))
            attempt = self._attempt = Attempt(self._iteration)
            self._begin_iteration()
            yield attempt
            if epochs.call is not call:
                raise BraidError(f"the loop over {spelt(call)} goes on after a later call. {NUMBER}")
            self._check_last_attempt()
            if not attempt.is_decided:
                raise BraidError(ONCE)
            if attempt.ends_the_epoch:
                return
        if self._after_epoch:
            end = int(min(epochs.passed_end(), self._iteration if self._loaded else self._sites_checkpoint))
            is_at_its_end = self._iteration == self._end_now(iterations)
            self._passed = PassedEpoch(self.site, end, self._iteration, lambda: is_at_its_end and self._is_unchanged())
            self._embargo = Embargo(self._parts, self._passed.save)
        self._finished = self._closed_at == self._iteration != self._cut_short_at and not self._after_epoch

    @property
    def passed_over(self) -> bool:
        """Whether the last attempts() returned only because the job was further on. The others have ended that epoch: do not end it again.

        Until a script has looked at this, saving the model or the optimizer in such an epoch raises.
        """
        if self._passed:
            self._passed.is_known = True
        return self._passed is not None

    def finish(self) -> None:
        """Say that the run is finished, and close. A script that runs to its end just after closing steps does so too."""
        if self._loaded:
            self._job.finish()
        self.close()

    def close(self) -> None:
        """Leave the job. The process's end does so too."""
        atexit.unregister(self._exit)
        if self._unused and self._iteration and not self._job.commits and not isinstance(sys.exc_info()[1], Exception):
            self._tell_of_checkpoint()
        self._unused = False
        self._sync.close()

    def _exit(self, script: FrameType) -> None:
        if hasattr(sys, "last_value"):
            return
        if self._finished and _ran_to_its_end(script):
            self.finish()
        elif self._unused:
            self.close()

    def _tell_of_checkpoint(self) -> None:
        """A script that resumes after its last epoch has nothing to do, but the others must not start from an older state."""
        iteration, deadline = str(self._iteration), time.monotonic() + _FINISH_TIMEOUT
        with suppress(BraidError):
            while time.monotonic() < deadline:
                step = self._job.step()
                step.announce(iteration, _FINISH_TIMEOUT)
                try:
                    step.commit()
                except AbortedError as error:
                    if error.announcement == iteration:  # and not a step that had aborted already
                        return

    def _begin_epoch(self, call: Call) -> None:
        passed, self._passed = self._passed, None
        self._embargo.lift()
        if self._after_epoch:
            self._after_epoch()
            self._epochs.follow(call, bool(passed and passed.is_read), self._loaded)
            return
        self._leave_if(self._epochs.begin(call, self._iteration))
        if self._loaded and self._iteration > call[1]:
            self._leave_if(f"{spelt(call)} comes after {self._iteration} iterations, so it has trained for longer than it was meant to")

    def _enter_epoch(self) -> None:
        """The site has loaded a state, and does not pass over its script's epoch."""
        reason, self._after_epoch = self._epochs.enter(self._iteration), None
        self._leave_if_any(reason, f"another of its ranks cannot tell the members' epoch: {_ONE_CHECKPOINT}")

    def _leave_if_any(self, reason: str, neighbours: str) -> None:
        if any(self._site.exchange(bool(reason))):
            self._leave_if(reason or neighbours)

    def _leave_if(self, reason: str) -> None:
        if reason:
            self.close()
            raise BraidError(f"{self.site} has left the job: {reason}")

    def _check_last_attempt(self) -> None:
        attempt = self._attempt
        if attempt and attempt.has_summed and not attempt.is_decided:
            self._leave_if("an exception has cut a backward pass, its sum or its `with` block short: launch this site again")

    def _get_ready(self, iterations: float) -> bool:
        """Take the steps that come before the next attempt, and return whether there is one."""
        if not self._loaded and self._lags_its_site():
            return False
        while True:
            try:
                self._get_level(iterations)
                iterations = self._end_now(iterations)
                if self._epochs.is_over() or self._iteration > iterations or self._iteration == iterations == self._closed_at:
                    return False
                if self._is_past_closing_steps():
                    self._take_closing_steps()
                    self._behind, self._helped_close_at = True, max(self._site.exchange(self._job.commits))
                    continue
                if self._after_epoch:
                    self._enter_epoch()
                if self._iteration < iterations or self._take_closing_steps():
                    return self._iteration < iterations
            except (JobLostError, InDoubtError, TimeoutError) as error:
                if self._loaded and self._iteration == iterations:
                    self._warn(f"it has the last iteration, but could not end with the others: {error}")
                    return False
                if self._loaded or not isinstance(error, JobLostError) or error.replaced:
                    self._explain(error)
                    raise
                self._join_anew()

    def _end_now(self, iterations: float) -> float:
        """The iteration at which the loop ends, as the state has it."""
        return iterations

    def _is_past_closing_steps(self) -> bool:
        """The state is from those of an epoch that the script is past, and lacks what the members will do after them."""
        present = self._epochs.history.present
        is_new = self._after_epoch is not None and self._job.commits > self._helped_close_at
        return is_new and present != self._epochs.call and self._closed_at != self._iteration == present[1]

    def _explain(self, error: BaseException) -> None:
        if type(error) is JobLostError and not error.replaced:
            raise JobLostError(
                f"the job is over, and nobody has called it finished. {self.site} is at iteration {self._iteration}: if other sites got "
                f"to the end without it, take the model from them, and otherwise resume from a checkpoint ({error})"
            ) from error

    def _lags_its_site(self) -> bool:
        """A rank with an older checkpoint than its neighbours', or none, passes over epochs until its script is in theirs."""
        lags, any_lags = self._compare_calls()
        while any_lags and not lags:
            self._site.group.set_timeout(timedelta(seconds=_PASSING_TIME))
            try:
                lags, any_lags = self._compare_calls()
            except RuntimeError as error:
                raise BraidError(
                    f"the ranks of {self.site} begin at different epochs, and those that are behind have not come back to attempts(), "
                    f"perhaps for a collective between epochs: {_ONE_CHECKPOINT}"
                ) from error
            self._sync.site.set_timeout(self._job.timeout)
        if lags and not self._after_epoch:
            log.warning("%s, rank %d: it passes over epochs, since another rank of the site begins at a later one", self.site, self._site.rank)
        self._after_epoch = (lambda: None) if lags else None
        return lags

    def _compare_calls(self) -> tuple[bool, bool]:
        """Whether this rank's call, and whether any rank's, is not that of the ranks with the site's newest checkpoint."""
        began, call = self._epochs.began, digest(self._epochs.call)
        self._sites_checkpoint = max(self._site.exchange(began))
        lags = call != self._one_call(call * (began == self._sites_checkpoint))
        return lags, any(self._site.exchange(lags))

    def _one_call(self, call: int) -> int:
        """The digest that all the site's ranks give, but for those that give zero."""
        calls = self._site.exchange(call) - {0}
        if len(calls) > 1:
            raise BraidError(f"the ranks of {self.site} begin at different epochs: {_ONE_CHECKPOINT}")
        return calls.pop()

    def _join_anew(self) -> None:
        """A site that has nothing of a job that is over, which may have been the last run's, does as if it had come a moment later."""
        self._warn("the job that it had joined is over, so it waits for every site to begin another")
        time.sleep(_PAUSE)
        job = self._job
        job._join_anew()
        _await_neighbours(job)
        self._check_shards()
        self._first, self._behind, self._members, self._failing_since = job.sites[0], job.behind, job.members, None
        self._offers[:] = _NO_OFFER

    def _check_shards(self) -> None:
        if (self._job._carriers, self._job._groups) != self._deal:
            self._leave_if("the job that it had joined is over, and the next has sites of other sizes: launch this site again")

    # Sums.

    def _send(self, *collectives: Collective) -> None:
        """Add to the iteration's sum."""
        if self._sum is None:
            assert self._attempt
            self._attempt.has_summed = self._epochs.has_tried = True
            self._sum = Sum(self._sync, self._claims(), lambda maxima: self._counts(maxima[1:]))
        self._sum.add(*collectives)

    def _end_sum(self) -> None:
        if self._sum:
            self._sum.end()
        self._sum = None

    def _claims(self) -> list[int]:
        return [self._token, *(number for look in self._looks for number in look.claim()), *self._claim()]

    def _claim(self) -> list[int]:
        return self._epochs.claim(self._iteration)

    def _counts(self, maxima: list[int]) -> bool:
        """Whether the results may replace the inputs. Every rank must find the same."""
        return True

    def _judge(self, maxima: list[int]) -> Verdict:
        return self._epochs.judge(self._iteration, maxima)

    def _commit(self) -> Verdict | None:
        """End the sum's step, with one outcome at all the site's ranks, and apply it if it counts. None means that it has not committed here."""
        job, attempt, commits, error = self._job, self._attempt, self._sum.commits, None
        try:
            self._sync.commit()
        except _FAILURES as failure:
            error = failure
        error = self._settle(error)
        self._is_intact = job.behind and job.commits == commits
        # The others may be in the closing steps of an epoch that its script has not left.
        self._behind |= _cause_of(error) == "mismatch" and (self._token != 0 or self._epochs.may_straggle())
        self._behind = self._site.exchange(_BEHIND if self._behind else job.commits) != {job.commits}
        if self._behind or job.commits == commits:
            self._note_failure(error or BraidError("another rank of the site has been left out"))
            return None
        token, *claims = self._sum.maxima()
        length = sum(look.claim_length for look in self._looks)
        verdict = self._judge(claims[length:])
        if verdict in (Verdict.AGREED, Verdict.UNEVEN) and not self._modules_agree(claims[:length]):
            verdict = Verdict.VOID
        if verdict not in (Verdict.AGREED, Verdict.UNEVEN):
            self._discard(verdict)
            return verdict
        attempt.members = self.members = job.members
        self._failing_since, self._aborts = None, 0
        self._replica.apply()
        self._compare()
        self._guard.count()
        self._iteration += 1
        attempt.committed = attempt.is_decided = True
        if token or verdict is Verdict.UNEVEN:  # a token shows that a site has returned
            self._guard.wait = 0
        if token == self._token:
            self._token = 0
        return verdict

    def _modules_agree(self, maxima: list[int]) -> bool:
        numbers = iter(maxima)
        claims = [(look, list(itertools.islice(numbers, look.claim_length))) for look in self._looks]
        for look, claim in claims:
            if look.is_on_trial:
                self._leave_if_any(look.judge(claim, self._takes_attributes), "another of its ranks lacks a change to its modules")
        if not all(look.counts(claim) for look, claim in claims):
            return False
        if drifted := [name for look, claim in claims for name in look.accept(claim)]:
            raise DivergedError(drifted[0], self._job.members, [], advice_on(drifted[0]))
        return True

    def _discard(self, verdict: Verdict) -> None:
        """The step has committed while some site's script was in another epoch, or lacked something."""
        self._behind = verdict is Verdict.MISSED
        if verdict is Verdict.ASTRAY:
            self._leave_if(
                f"it is in {spelt(self._epochs.call)} at iteration {self._iteration}, and that epoch or its state is not the members'. "
                "Remove any checkpoint that it has just written. Every rank must make the same calls, and leave each loop at the same iteration"
            )
        self._note_failure(BraidError("the sum does not count: a site that has fetched the state was not level with the members"))

    def _compare(self) -> None:
        """Naming a difference takes another step. If that fails, the states differ all the same."""
        try:
            self._guard.check_results()
        except (*_FAILURES, JobLostError) as error:
            raise DivergedError("some tensor", self._members, []) from error
        except DivergedError as error:
            error.args = (f"{error}{self._state.advice_on(error.tensor)}",)
            raise

    def _settle(self, error: BaseException | None) -> BaseException | None:
        """Wait for the end of a step that raised the given error, if any, and return its last."""
        job = self._job
        try:
            self._sync.settle()  # a site that is cut off waits here for the timeout, and then raises
        except ExcludedError as late:
            error = late
        self._behind = job.behind or isinstance(error, ExcludedError)
        silent = [error.site] if _cause_of(error) == "too few sites" else []  # it is still a member
        for site in (*silent, *(set(self._members) - set(job.members))):
            self._missing_since.setdefault(site, time.monotonic())
        for site in job.members if error is None else []:
            self._missing_since.pop(site, None)
        self._members = job.members
        self._returning_since = (self._returning_since or time.monotonic()) if job.returning else None
        return error

    def _note_failure(self, error: BaseException | None) -> None:
        """Say why a step failed, and raise once there is no sense in another."""
        self._warn(error)
        if self._failing_since is None:
            self._failing_since, self._late = time.monotonic(), set()
        if _cause_of(error) == "late" and error.site not in self._late:  # that took the whole timeout, and the site may now be left out
            self._failing_since, self._late = time.monotonic(), self._late | {error.site}
        self._aborts = self._aborts + 1 if _cause_of(error) in _LASTING else 0
        if time.monotonic() - self._failing_since > self._job.timeout:
            raise BraidError(f"iteration {self._iteration} has not committed in {self._job.timeout:g} s: {error}") from error
        if self._aborts >= _MOST_ABORTS:
            raise BraidError(f"iteration {self._iteration} has aborted {self._aborts} times: {error}") from error

    def _warn(self, what: object) -> None:
        if self._site.rank == 0:
            log.warning("%s, iteration %d: %s", self.site, self._iteration, what)

    # The state.

    def _get_level(self, iterations: float) -> None:
        """Return once the site's ranks all hold the job's state after the same commit.

        One that was kept for another site may be from an epoch that the script has ended, and must not end again. To give it back gets a newer one.
        """
        job, refusals = self._job, 0
        if self._fetched is not None:
            part, self._fetched = self._fetched, None
            self._load(part, self._members, first=False)
        while True:
            if self._is_stale:
                refusals, self._is_stale, self._behind = refusals + 1, False, True
            if refusals == MOST_REFUSALS:
                self.close()
                raise BraidError(
                    f"the checkpoint of {self.site} is of iteration {self._called_at}, but the job began without it and is at "
                    f"{self._iteration}: launch this site without the checkpoint, or all sites again"
                )
            # Hosts hear of an exclusion at different times, and a site's ranks must load the same state.
            told = self._site.exchange(2 * (_BEHIND if self._behind else job.commits) + (self._epochs.history.broke_at == self._iteration))
            standings = {number // 2 for number in told}
            if len(standings) > 1 or _BEHIND in standings:
                self._catch_up()
                continue
            if len(told) > 1:
                self._leave_if(f"only some of its ranks have left their loop at iteration {self._iteration}: all must leave it together")
            if job.state_wanted and job.commits:
                self._share()
            elif job.state_wanted:
                # Before the start nobody's state is the job's, and a site that loaded one might overwrite the first.
                name = np.frombuffer(f"{self._first}\n".encode(), np.uint8)
                job._share_pieces([name.size] * len(job._groups), [name] * len(job._groups))
            if job.commits > 0:
                return
            self._start(iterations)

    def _fetch_state(self) -> Bytes:
        return self._job.catch_up()

    def _fetch(self) -> Bytes | None:
        """This rank's part of the members' state, or None if the site's ranks have been given different ones."""
        job = self._job
        if self._is_intact and job.state_wanted:  # as a reserve, in case the members lose theirs
            self._share()
        self._is_intact = False
        part = self._fetch_state()
        self._behind = len(self._site.exchange(job.commits)) > 1
        if self._behind:
            return None
        self._members = job.members
        self._token = max(self._site.exchange(1 + secrets.randbits(62)))
        return part

    def _catch_up(self) -> None:
        part = self._fetch()
        if part is not None and self._job.commits:
            self._load(part, self._members, first=False)
        elif part is not None:
            self._first = part.tobytes().decode().partition("\n")[0]

    def _start(self, iterations: float) -> None:
        """Try to give every site the state of the one that is furthest on, which is the first unless they resume from checkpoints.

        If it has been left out, the others wait for the first site, and for any that is or may be further on.
        """
        job, source, parts = self._job, self._first, []
        if not self._loaded:
            checkpoints = self._site.exchange(self._epochs.began if self._has_checkpoint else _NO_CHECKPOINT)
            self._iteration = max(0, *checkpoints)
            self._epochs.start(self._iteration)
            self._closed_at = self._iteration or -1  # the run that wrote a checkpoint has ended its epochs
            self._offers[job.site_ids[self.site]] = 2 * max(checkpoints) + (len(checkpoints) == 1)
        try:
            with job.step() as step:
                self._broadcast(step, [np.zeros(1)] * len(job._groups), source)
                source = self._choose_source(step)
                if source == self.site:
                    progress = self._progress(passes_over=self._end_now(iterations) <= self._closed_at)
                    parts = [joined([each]) for each in self._state.pack(progress, with_digests=True)]
                sizes = self._broadcast(step, [np.array([part.size]) for part in parts] or [np.array([0])] * len(job._groups), source)
                handles = self._broadcast(step, parts or [np.empty(size.wait()[0], np.uint8) for size in sizes], source)
                parts = [handle.wait() for handle in handles]
        except _FAILURES as error:
            job.settle()
            self._behind = job.behind
            if isinstance(error, AbortedError) and int(error.announcement or 0) > self._iteration:
                raise BraidError(
                    f"{error.site} {_UNSHARED.format(error.announcement)}, so this site cannot get that state: copy the checkpoint "
                    "here, or have the script go through its last epoch even if that is done"
                ) from None
            awaited = source not in (self.site, *job.members)
            self._note_failure(BraidError(f"waiting for the state of {source}, which has been left out") if awaited else error)
            time.sleep(_PAUSE)
        if self._site.exchange(job.commits) == {1}:
            if self._offers[job.site_ids[source]] % 2 == 0:
                raise BraidError(f"only some ranks of {source} have the newest checkpoint: remove it, or give it to them all")
            self._load(parts.pop() if len(parts) == 1 else np.concatenate(parts), [source], first=True)
            self._failing_since = None

    def _choose_source(self, step: Step) -> str:
        """The member with the best offer, or else a site to wait for. A member's offer replaces any that it made before a restart."""
        job, ids = self._job, np.arange(MOST_SITES)
        own = np.where(ids == job.site_ids[self.site], self._offers, _NO_OFFER)
        listed = np.isin(ids, [job.site_ids[site] for site in job.sites])
        table = np.stack([own, self._offers, listed])
        maxima = [step._operate("all_reduce", table, table.shape, None, group=group, **reduction("int64", "max")) for group in job._groups]
        present, earlier, listed = maxima[0].wait()
        offers = np.where(present == _NO_OFFER, earlier, present)
        self._offers = np.maximum(offers, own)  # a site that replays the step has had no part in it
        awaited = (offers > present.max()) | ((listed == 1) & (offers == _NO_OFFER))
        chosen = (awaited if awaited.any() else present).argmax()
        return next((site for site in job.sites if job.site_ids[site] == chosen), "a site that joined later")

    def _broadcast(self, step: Step, arrays: list[Any], site: str) -> list[Handle]:
        """One in each of the rank's groups."""
        job = self._job
        if site not in job.sites:
            raise BraidError(f"the job is still to start, and needs the state of {site}: list that site in BRAID_SITES")
        pairs = zip(job._groups, arrays, strict=True)
        return [step._operate("broadcast", array, array.shape, None, group=group, root=job.sites.index(site)) for group, array in pairs]

    def _share(self) -> None:
        self._undeclared.note_sharing(is_amid_sum=self._sum is not None)
        parts = self._pack()
        self._job._share_pieces([part.size for part in parts], (piece for part in parts for piece in part.pieces()))

    def _pack(self) -> list[Packed]:
        return self._state.pack(self._progress())

    def _progress(self, passes_over: bool = False) -> tuple[Any, ...]:
        """What travels with the state."""
        of_replica = self._replica.with_gradients(), self._replica.buffer_teams, [look.save() for look in self._looks]
        return self._iteration, vars(self._epochs.history), self._closed_at, self._guard.wait, passes_over, of_replica

    def _place_of(self, part: Bytes) -> tuple[int, History]:
        iteration, history, *_ = progress_of(part)
        return iteration, History(**history)

    def _load(self, part: Bytes, source: list[str], first: bool) -> None:
        """A site asks for its seat only with its next step, so one that fails here has had no part in any."""
        epochs = self._epochs
        self._loaded = False
        try:
            self._iteration, history, self._closed_at, self._guard.wait, passes_over, of_replica = self._state.load(part, source, first)
            with_gradients, buffer_teams, undeclared = of_replica
            for look, saved in zip(self._looks, undeclared, strict=True):
                look.load(*saved)
            epochs.history = History(**history)
            self._replica.reset_gradients(with_gradients)
            self._replica.buffer_teams = self._replica.count_buffer_teams() if first else buffer_teams
            self._one_call(digest(epochs.call))
        except BaseException:
            self.close()
            raise
        self._loaded = True
        self._is_stale = any(self._site.exchange(self._iteration < self._called_at or self._job.commits < self._least_commits))
        epochs.since = 0 if self._site.exchange(epochs.began) == {self._iteration} and first else self._job.commits
        self._unchanged = self._state.digests() if passes_over else None
        if passes_over:
            self._after_epoch = self._refuse_changes
        else:  # the state was packed as its epoch began or later, so it holds all that the script does until then
            self._after_epoch = functools.partial(self._load, part, source, first)

    def _is_unchanged(self) -> bool:
        return self._unchanged is not None and self._state.digests() == self._unchanged

    def _refuse_changes(self) -> None:
        """Nothing tells whether a checkpoint was written before or after what the script does between two epochs."""
        if any(self._site.exchange(not self._is_unchanged())):
            self.close()
            raise BraidError(
                f"the run resumes at iteration {self._iteration}, but the script has changed the state after an epoch that "
                "was done already: begin the loop at the epoch that elastic.iteration is in"
            )

    # The end.

    def _take_closing_steps(self) -> bool:
        """Return True once they are over, or False if the site has fallen behind."""
        job, digests, began = self._job, self._state.digests(), time.monotonic()
        straggles, error = _MOST_STRAGGLES * (self._epochs.history.broke_at == self._iteration), None
        has_grace = bool(job._spec["grace_ms"])
        if has_grace and self._returning_since is not None:  # sites may have been late in turn for longer than the timeout
            self._returning_since = began
        while True:
            # After a mismatch, the next step is the first to show that a site has gone for the state.
            expects = self._expects_a_site(began) or _cause_of(error) == "mismatch"
            # A site that misses the grace has not been compared, so the step must lack none that was in the last.
            more = torch.tensor([int(expects), len(self._members) * has_grace], device="cpu")
            commits, error, wait = job.commits, None, self._guard.wait
            self._guard.wait = 0
            self._guard.measure(lambda: digests)
            self._guard.wait = wait
            try:
                self._sync.begin()
                self._sync.all_reduce(more, "max")
                self._guard.send()
                self._sync.commit()
            except _FAILURES as failure:
                error = failure
            error = self._settle(error)
            self._is_intact = job.behind and job.commits == commits
            if self._site.exchange(_BEHIND if self._behind else job.commits) not in ({commits}, {commits + 1}):
                return False
            if job.commits > commits:
                self._failing_since, self._aborts = None, 0
                self._compare()
                if not more[0] and more[1] <= len(job.members):
                    self._closed_at = self._iteration
                    return True
            elif any(self._site.exchange(int(_cause_of(error) == "mismatch"))):  # the others were asked for more iterations
                straggles -= 1
                if straggles < 0:
                    self._closed_at = self._cut_short_at = self._iteration
                    return True
            elif any(self._site.exchange(int(self._waits_in_vain(error, began)))):
                self._warn(f"it ends with no last comparison: {error}")
                self._closed_at, self._failing_since = self._iteration, None
                return True
            else:
                self._note_failure(error)
            if job.state_wanted:
                self._share()
            if self.site in job.members:  # and not while it replays
                time.sleep(_PAUSE)

    def _expects_a_site(self, began: float) -> bool:
        """Whether closing steps that began then should go on. A site that is lost during them has the model, and does not prolong them."""
        now, timeout = time.monotonic(), self._job.timeout
        returning = self._returning_since is not None and now - self._returning_since < timeout
        return returning or any(now - min(since, began) < min(_LINGER, timeout / 2) for since in self._missing_since.values())

    def _waits_in_vain(self, error: BaseException | None, began: float) -> bool:
        """Training that is over needs no number of sites, and must not end in an error for want of one."""
        if self._failing_since is not None and time.monotonic() - self._failing_since > self._job.timeout / 2:
            return True
        return _cause_of(error) == "too few sites" and not self._expects_a_site(began)


def _cause_of(error: BaseException | None) -> str:
    return error.cause if isinstance(error, AbortedError) else ""


class OneLoop:
    """Iterations that refuse a second loop. It may be another epoch, of which a site that returns would know nothing."""

    def __init__(self, attempts: Generator[Attempt, None, None], shown: Callable[[Attempt], Any]) -> None:
        self._attempts, self._shown, self.close = attempts, shown, attempts.close

    def __iter__(self) -> OneLoop:
        if inspect.getgeneratorstate(self._attempts) == inspect.GEN_SUSPENDED:
            raise BraidError(f"a second loop has begun over one attempts(): call it anew for each epoch. {NUMBER}")
        return self

    def __next__(self) -> Any:
        return self._shown(next(self._attempts))


class Attempt:
    """One iteration. As a context manager it catches the ExcludedError of the backward pass inside it.

    Attributes:
        iteration: Its number, from 0. It jumps ahead when the site has fetched the state.
        committed: Whether the gradients are the job's, and must be applied.
        members: The sites whose gradients they are. It lacks this one while it replays what it missed.
    """

    def __init__(self, iteration: int) -> None:
        self.iteration = iteration
        self.members: list[str] = []
        self.committed = self.has_summed = self.is_decided = self.ends_the_epoch = False

    def __enter__(self) -> Attempt:
        return self

    def __exit__(self, kind: object, error: BaseException | None, trace: object) -> bool:
        if error is None and not self.is_decided:
            raise BraidError(ONCE)
        if error is not None and self.committed:  # the update may never be made
            self.is_decided = False
        return isinstance(error, ExcludedError) and self.is_decided
