"""What a fixed job's script is told of a step: that it committed, to try again, or that the job is over.

An exception unwinds code that cannot be resumed, and steps are matched by their order alone. So a script that
alone went back to repeat a step would add up unrelated tensors, or abort for ever. Hence two rules:

    A doubt is waited out here, and never raised. The other sites may have committed, and gone on.
    AbortedError is raised only where a retry can work. Otherwise the job is lost, for good and at every site.
"""

from __future__ import annotations

import logging
import time

from ..errors import AbortedError, InDoubtError, JobLostError
from ..job import Job
from ..step import Step

log = logging.getLogger("braid")

_LEAST_REPRIEVE = 60.0  # seconds: a short timeout is meant to end a step, and not the job

_DIFFERENT_CALLS = "mismatch", "diverged"  # the second, if one site made fewer
_GONE = "left", "restarted"
_TIMED_OUT = "late", "silent"


def reprieve(timeout: float) -> float:
    """For how long after the timeout a site that cannot be heard may still come back."""
    return max(timeout, _LEAST_REPRIEVE)


class Outcomes:
    """Learns the outcome of each of a job's steps, in their order. An elastic job's pass through: see Elastic."""

    def __init__(self, job: Job) -> None:
        self._job = job
        self._retrying = False  # the last step aborted
        self._wasted = 0.0  # seconds in steps that timed out, since the last commit

    def commit(self, step: Step, began: float, discordant: bool) -> None:
        """Step.commit(), under the two rules. ``discordant`` says that this site's own ranks made different calls."""
        if self._job.elastic:
            return step.commit()
        try:
            self._wait_out_doubt(step)
        except InDoubtError as doubt:
            raise self._give_up("this site has been cut off for too long, and cannot know if its last step committed", doubt) from doubt
        except AbortedError as abort:
            self._wasted += time.monotonic() - began if abort.cause in _TIMED_OUT else 0
            if why := self._why_hopeless(abort, discordant):
                raise self._give_up(why, abort) from abort
            self._retrying = True
            raise
        self._retrying, self._wasted = False, 0.0

    def _wait_out_doubt(self, step: Step) -> None:
        try:
            return step.commit()
        except InDoubtError as doubt:
            seconds = reprieve(self._job.timeout)
            log.warning("%s; waiting up to %g s more for its outcome", doubt, seconds)
        self._job.resolve(seconds)
        step.commit()

    def _why_hopeless(self, abort: AbortedError, discordant: bool) -> str:
        job = self._job
        if not job.rejoin and abort.cause in _GONE:
            return f"a rank at {abort.site} has died or left, and no other can take its place"
        if self._retrying and (discordant or abort.cause in _DIFFERENT_CALLS):
            return "the ranks are out of phase, as after a failure they made different calls"
        if not job.rejoin and self._wasted >= job.timeout + reprieve(job.timeout):
            return f"steps have waited {self._wasted:.0f} s for {abort.site} in vain"
        return ""

    def _give_up(self, why: str, error: Exception) -> JobLostError:
        self._job.close()  # which tells any site that has not come to the same end
        return JobLostError(f"{why}: launch every site again, from a checkpoint ({error})")
