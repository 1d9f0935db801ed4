"""Collectives between distant sites, through this host's ``braid agent``.

    with braid.join("demo") as job:
        total = job.all_reduce(gradient)       # a step of one

        with job.step() as step:               # many operations, one outcome
            handles = [step.all_reduce(b) for b in buckets]
        totals = [h.wait() for h in handles]

``braid.torch`` has the PyTorch backend.
"""

from .errors import (
    AbortedError,
    AgentError,
    BraidError,
    DivergedError,
    ExcludedError,
    InDoubtError,
    JobEndedError,
    JobLostError,
    MislabelledError,
    NoResultError,
    SettingsError,
    StepError,
)
from .job import Job, join, locate
from .step import Handle, Step
from .versions import Subscription, Version, publish, subscribe, withdraw

__all__ = [
    "AbortedError",
    "AgentError",
    "BraidError",
    "DivergedError",
    "ExcludedError",
    "Handle",
    "InDoubtError",
    "Job",
    "JobEndedError",
    "JobLostError",
    "MislabelledError",
    "NoResultError",
    "SettingsError",
    "Step",
    "StepError",
    "Subscription",
    "Version",
    "join",
    "locate",
    "publish",
    "subscribe",
    "withdraw",
]
