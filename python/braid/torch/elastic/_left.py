"""Until DiLoCo's last sync, the model is the site's own. A script that has left the loop may take it for the common one.

No code of Braid's need run at a ``break``. So the question is asked when the model is saved: is the script still in its loop?
"""

from __future__ import annotations

import contextlib
import dis
import functools
import inspect
import traceback
from collections.abc import Iterator
from types import CodeType, FrameType

import torch

from ...errors import BraidError
from .._compat.stack import current_frames
from ._passed import Embargo

_LEFT = (
    "DiLoCo's loop was left before its last sync, so this model is not the other sites': call diloco.finish() first, "
    "or save it inside `with diloco.own_model():` if that is meant"
)


@functools.lru_cache(maxsize=64)
def _lines_of_loop(code: CodeType, offset: int) -> range:
    """Those of the `for` statement that is asking for an item there, if one is."""
    instructions = list(dis.get_instructions(code))
    asking = [each for each in instructions if each.offset <= offset][-1]
    if asking.opname != "FOR_ITER":
        return range(0)
    inside = (each.positions for each in instructions if asking.offset <= each.offset < asking.argval)
    lines = [place.lineno for place in inside if place and place.lineno]
    return range(min(lines), max(lines) + 1)


class OwnModel:
    """From begin() to lift(), refuses to save or copy the model outside the `for` statement that last took an iteration."""

    def __init__(self, model: torch.nn.Module) -> None:
        self._model, self._embargo, self._allowed = model, Embargo(), 0
        self._loop: tuple[int, CodeType | None, range] = 0, None, range(0)  # its frame is not kept, or its variables would be

    def begin(self) -> None:
        self._embargo = Embargo([self._model], self._check)

    def lift(self) -> None:
        self._embargo.lift()

    def note_asker(self, frame: FrameType | None) -> None:
        """A generator, such as a progress bar, only passes the iterations on."""
        while frame and frame.f_code.co_flags & inspect.CO_GENERATOR:
            frame = frame.f_back
        if frame:
            self._loop = id(frame), frame.f_code, _lines_of_loop(frame.f_code, frame.f_lasti)

    @contextlib.contextmanager
    def allowed(self) -> Iterator[None]:
        self._allowed += 1
        try:
            yield
        finally:
            self._allowed -= 1

    def _check(self) -> None:
        number, code, lines = self._loop
        frames = (each for top in current_frames().values() for each in traceback.walk_stack(top))
        is_inside = any(id(frame) == number and frame.f_code is code and line in lines for frame, line in frames)
        if not (self._allowed or is_inside):
            raise BraidError(_LEFT)
