"""What can go wrong."""

from __future__ import annotations

from typing import Any, Mapping, Sequence


class BraidError(RuntimeError):
    """The base of Braid's exceptions."""


class AgentError(BraidError):
    """The agent is missing or has died. An open step's outcome is unknown until you rejoin."""


class JobLostError(BraidError):
    """The job has failed for good. Start again from a checkpoint.

    If ``replaced`` is true it has failed only for this rank, whose place another host has taken.
    """

    replaced = False


class JobEndedError(JobLostError):
    """Nothing has failed: the other sites finished the elastic job while this one was left out. They have its last state."""


class SettingsError(BraidError):
    """The job's hosts did not all join with the same settings."""


class NoResultError(BraidError):
    """No peer holds the result that was asked for."""


class StepError(BraidError):
    """A step did not end as committed. ``step`` counts attempts; ``site`` is the one to blame.

    ``cause`` is the kind of reason for an abort, as docs/agent-protocol.md lists them.
    """

    def __init__(self, message: str, step: int = 0, site: str = "", cause: str = "") -> None:
        super().__init__(message)
        self.step = step
        self.site = site
        self.cause = cause


class AbortedError(StepError):
    """The step committed nowhere. Inputs are intact, so it can be tried again.

    If the cause is "announced", ``announcement`` is what a rank of ``site`` gave Step.announce().
    """

    announcement = ""


class MislabelledError(AbortedError):
    """Two ranks gave Step.label() different texts. The message shows both."""


class InDoubtError(StepError):
    """The outcome is not known here, as ``site`` cannot be heard. Apply nothing; call resolve().

    If one of Job's own collectives raised it, ``result`` is what it would have returned, once resolve() is True.
    """

    def _value(self) -> Any:
        return None

    @property
    def result(self) -> Any:
        return self._value()


class ExcludedError(BraidError):
    """This site is not a member of the elastic job. Nothing of the step is applied; call catch_up(), or go on with Elastic's loop."""


class DivergedError(BraidError):
    """The sites' training states differ, and every rank stops. ``tensor`` is the first that does, at ``site``."""

    def __init__(self, tensor: str, sites: Sequence[str], others: Sequence[str], advice: str = "") -> None:
        against = f"from that at {', '.join(others)}" if others else "between their own ranks"
        advice = advice or "Give every site the same start, settings and code, and begin again from a checkpoint"
        super().__init__(f"the sites are training different models: {tensor} at {', '.join(sites)} differs {against}. {advice}")
        self.tensor = tensor
        self.site = sites[0]


def from_reply(failure: Mapping[str, Any]) -> BraidError:
    """Turn the ``error`` of an agent's reply into an exception."""
    kind, message = failure["kind"], failure["message"]
    site, cause = failure.get("site", ""), failure.get("cause", "")
    if kind == "in_doubt":
        return InDoubtError(message, failure["step"], site)
    if kind == "aborted":
        aborted = (MislabelledError if cause == "mislabelled" else AbortedError)(message, failure["step"], site, cause)
        aborted.announcement = failure.get("announcement", "")
        return aborted
    if cause == "settings":
        return SettingsError(message)
    if kind == "job_lost":
        lost = (JobEndedError if cause == "finished" else JobLostError)(message)
        lost.replaced = cause == "replaced"
        return lost
    others = {"no_result": NoResultError, "excluded": ExcludedError}
    return others.get(kind, BraidError)(message)
