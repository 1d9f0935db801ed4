"""A script that leaves DiLoCo's loop early has a model of its own, and must not take that for the run's.

A loop cannot raise at a ``break``, and an error while the model is being saved could lose it. So the process fails as it ends.
"""

from __future__ import annotations

import atexit
import ctypes
import sys
from types import FrameType

import torch

from .._layout import log
from ._passed import Embargo
from .elastic import _ran_to_its_end, _script

LEFT_EARLY = (
    "the loop was left before its end, so this site's model is its own, and differs from the other sites'. "
    "For one model, save diloco.state_dict() after the loop, resume every site from that, and let iterations() run to its end"
)


class Unfinished:
    """Watches a loop until it has ended. Only a script that takes a checkpoint to resume from may leave it and succeed."""

    def __init__(self, site: str) -> None:
        self._site = site
        self._has_left = self._has_checkpoint = self._has_saved_model = self._means_to_resume = False

    def note_iteration(self) -> None:
        self._has_checkpoint = False

    def note_checkpoint(self) -> None:
        self._has_checkpoint, self._means_to_resume = True, self._has_left

    def begin(self) -> None:
        self.end()  # only the script's last loop counts
        atexit.register(Unfinished._exit, self, _script())

    def leave(self, model: torch.nn.Module) -> None:
        self._has_left = True
        Embargo([model], self._note_saved_model)

    def end(self) -> None:
        """The sites have one model, or the script has had an error."""
        atexit.unregister(Unfinished._exit)

    def _note_saved_model(self) -> None:
        self._has_saved_model = True

    def _exit(self, script: FrameType) -> None:
        if hasattr(sys, "last_value") or self._means_to_resume:
            return
        if self._has_saved_model or (not self._has_checkpoint and _ran_to_its_end(script)):
            log.error("%s fails: %s", self._site, LEFT_EARLY)
            # Python ignores what an exit handler raises. C's handlers run once it has flushed and closed every file.
            libc = ctypes.CDLL(None)
            libc["__cxa_atexit"](libc["_exit"], ctypes.c_void_p(1), None)
