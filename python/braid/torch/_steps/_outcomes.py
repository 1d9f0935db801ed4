"""What a fixed job's script is told of a step.

A doubt is waited out here, and never raised: the other sites may have committed, and gone on.
In a "braid" world an outage only delays a step, and nothing could take back what a script has run. So there an abort
loses the job, for good and at every site. The caller of a Sync or torchft's group gets AbortedError.
"""

from __future__ import annotations

import logging

from ...errors import AbortedError, InDoubtError, JobLostError, MislabelledError
from ...job import Job
from ...step import Step
from .._data._site import reprieve

log = logging.getLogger("braid")

_DIFFERENT_CALLS = "mismatch", "diverged"  # the second, if one site made fewer
_GONE = "left", "restarted"
_TIMED_OUT = "late", "silent"
_MISLABELLED = (
    "the ranks are out of phase, as they are at different points of their script, "
    "or have not wrapped and run the same models and layers in the same order"
)


def lost(why: str, error: Exception | None) -> JobLostError:
    return JobLostError(f"{why}: launch every site again, from a checkpoint" + (f" ({error})" if error else ""))


def _why_lost(abort: AbortedError, discordant: bool) -> str:
    if discordant or abort.cause in _DIFFERENT_CALLS:
        return "the ranks have made different calls"
    if abort.cause in _TIMED_OUT:
        return f"a step has waited for {abort.site} in vain, and is not tried again. To outlast that, give a longer timeout"
    advice = ". To skip an update, all-reduce a flag in place of abort()" * (abort.cause == "requested")
    return f"a rank at {abort.site} has aborted a step, which is not tried again{advice}"


class Outcomes:
    """Learns the outcome of each of a job's steps. An elastic job's pass through: see Elastic.

    Attributes:
        are_final: An abort loses the job.
    """

    def __init__(self, job: Job) -> None:
        self._job, self.are_final = job, False

    def commit(self, step: Step, discordant: bool) -> None:
        """``discordant`` says that this site's own ranks made different calls."""
        if self._job.elastic:
            return step.commit()
        try:
            self._wait_out_doubt(step)
        except InDoubtError as doubt:
            raise self.give_up("this site has been cut off for too long, and cannot know if its last step committed", doubt) from doubt
        except MislabelledError as abort:
            raise self.give_up(_MISLABELLED, abort) from abort
        except AbortedError as abort:
            if not self._job.rejoin and abort.cause in _GONE:
                raise self.give_up(f"a rank at {abort.site} has died or left, and no other can take its place", abort) from abort
            if self.are_final:
                raise self.give_up(_why_lost(abort, discordant), abort) from abort
            raise

    def _wait_out_doubt(self, step: Step) -> None:
        try:
            return step.commit()
        except InDoubtError as doubt:
            seconds = reprieve(self._job.timeout)
            log.warning("%s; waiting up to %g s more for its outcome", doubt, seconds)
        self._job.resolve(seconds)
        step.commit()

    def give_up(self, why: str, error: Exception | None) -> JobLostError:
        self._job.close()  # which tells any site that has not come to the same end
        return lost(why, error)
