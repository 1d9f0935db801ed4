"""What a fixed job's script is told of a step: that it committed, to try again, or that the job is over.

An exception unwinds code that cannot be resumed, and steps are matched by their order alone. So a script that
alone went back to repeat a step would add up unrelated tensors, or abort for ever. Hence two rules:

    A doubt is waited out here, and never raised. The other sites may have committed, and gone on.
    AbortedError is raised only where a retry can work. Otherwise the job is lost, for good and at every site.
"""

from __future__ import annotations

import logging
import time

from ...errors import AbortedError, InDoubtError, JobLostError, MislabelledError
from ...job import Job
from ...step import Step
from .._data._site import reprieve

log = logging.getLogger("braid")

MOST_FRUITLESS = 100  # tries that fail, with no sign of progress between them
_CALM = 1000  # commits in a row, after which earlier differences no longer count

_DIFFERENT_CALLS = "mismatch", "diverged"  # the second, if one site made fewer
_GONE = "left", "restarted"
_TIMED_OUT = "late", "silent", "forgotten"
_MISLABELLED = (
    "the ranks are out of phase, as they are at different points of their script, "
    "or have not wrapped and run the same models and layers in the same order"
)


def lost(why: str, error: Exception | None) -> JobLostError:
    return JobLostError(f"{why}: launch every site again, from a checkpoint" + (f" ({error})" if error else ""))


class Outcomes:
    """Learns the outcome of each of a job's steps, in their order. An elastic job's pass through: see Elastic."""

    def __init__(self, job: Job) -> None:
        self._job = job
        self._commits = 0  # since the last abort
        self._stride: int | None = None  # how many came between that one and the one before, if there has been one
        self._progress = ""  # the iteration, as of then
        self._fruitless = self._differences = 0
        self._differed = False  # it was for different calls
        self._wasted = 0.0  # seconds in steps that timed out, at one place in the script

    def commit(self, step: Step, began: float, discordant: bool, iteration: str = "") -> None:
        """Step.commit(), under the two rules. ``discordant`` says that this site's own ranks made different calls."""
        if self._job.elastic:
            return step.commit()
        try:
            self._wait_out_doubt(step)
        except InDoubtError as doubt:
            raise self.give_up("this site has been cut off for too long, and cannot know if its last step committed", doubt) from doubt
        except MislabelledError as abort:
            raise self.give_up(_MISLABELLED, abort) from abort
        except AbortedError as abort:
            if why := self._why_hopeless(abort, time.monotonic() - began, discordant or abort.cause in _DIFFERENT_CALLS, iteration):
                raise self.give_up(why, abort) from abort
            raise
        self._commits += 1

    def _wait_out_doubt(self, step: Step) -> None:
        try:
            return step.commit()
        except InDoubtError as doubt:
            seconds = reprieve(self._job.timeout)
            log.warning("%s; waiting up to %g s more for its outcome", doubt, seconds)
        self._job.resolve(seconds)
        step.commit()

    def _why_hopeless(self, abort: AbortedError, seconds: float, differed: bool, progress: str) -> str:
        # A script that does a whole iteration again commits its first steps again, and then fails after as many as before.
        at_once = self._stride is not None and self._commits == 0
        same_place = at_once or self._commits == self._stride
        out_of_phase = differed and (at_once or (same_place and self._differed))
        stuck = at_once or (same_place and progress == self._progress)  # and not just slow at the end of every epoch
        self._wasted = (self._wasted if stuck else 0) + (seconds if abort.cause in _TIMED_OUT else 0)
        self._fruitless = (self._fruitless if progress == self._progress else 0) + (differed or abort.cause in _TIMED_OUT)
        self._differences = self._differences + 1 if differed and self._commits < _CALM else 0
        self._commits, self._stride, self._progress, self._differed = 0, self._commits, progress, differed
        job = self._job
        if not job.rejoin and abort.cause in _GONE:
            return f"a rank at {abort.site} has died or left, and no other can take its place"
        if out_of_phase:
            return "the ranks are out of phase, as after a failure they made different calls"
        if not job.rejoin and self._wasted >= job.timeout + reprieve(job.timeout):
            return f"steps have waited {self._wasted:.0f} s for {abort.site} in vain"
        if not job.rejoin and self._fruitless >= MOST_FRUITLESS:
            return f"{self._fruitless} steps have timed out or differed in one iteration"
        if not job.rejoin and self._differences >= MOST_FRUITLESS:
            return f"the ranks have made different calls in each of the last {self._differences} tries"
        return ""

    def give_up(self, why: str, error: Exception | None) -> JobLostError:
        self._job.close()  # which tells any site that has not come to the same end
        return lost(why, error)
