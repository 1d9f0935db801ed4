"""Until DiLoCo's last sync, the model is the site's own. A script that has left the loop may take it for the common one.

No code of Braid's need run at a ``break``. So the question is asked when the model is saved, which raises only if the
loop is known to have been left: its iterator has been freed, or its `for` statement is no longer running.
Once it has been freed no loop can go on, so to run the model or to list its parameters raises too.
"""

from __future__ import annotations

import contextlib
import dis
import functools
import inspect
import traceback
from collections.abc import Callable, Iterator
from types import CodeType, FrameType
from typing import Any

import torch

from ...errors import BraidError
from .._compat.stack import current_frames
from ._passed import Embargo

_LEFT = (
    "DiLoCo's loop was left before its last sync, so this model is not the other sites': call diloco.finish() first, "
    "or use it inside `with diloco.own_model():` if that is meant"
)


@functools.lru_cache(maxsize=64)
def _lines_of_loop(code: CodeType, offset: int) -> range:
    """Those of the `for` statement that is asking for an item there, if one is."""
    asking = [each for each in dis.get_instructions(code) if each.offset <= offset][-1]
    if asking.opname != "FOR_ITER":
        return range(0)
    lines = [line for start, end, line in code.co_lines() if line and asking.offset < end and start < asking.argval]
    return range(min(lines), max(lines) + 1)


class _Parameters:
    """Stands in for one module's named_parameters(). A copy of the module has a plain one."""

    def __init__(self, module: torch.nn.Module, check: Callable[[], None]) -> None:
        self._module, self._check = module, check

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        self._check()
        return type(self._module).named_parameters(self._module, *args, **kwargs)

    def __reduce__(self) -> tuple[Any, ...]:
        return functools.partial, (type(self._module).named_parameters, self._module)


class OwnModel:
    """From begin() to lift(), refuses to save or copy the model once its loop has been left."""

    def __init__(self, model: torch.nn.Module) -> None:
        self._model, self._embargo, self._allowed = model, Embargo(), 0
        self._loops: list[tuple[int, CodeType, range]] = []  # their frames are not kept, or their variables would be
        self._is_watching = self._is_left = False
        self._guards = contextlib.ExitStack()

    def begin(self) -> None:
        self._embargo, self._is_watching = Embargo([self._model], self._check), True

    def lift(self) -> None:
        self._is_watching = False
        self._embargo.lift()
        self._guards.close()

    def note_freed(self) -> None:
        self._is_left = True
        for module in self._model.modules() if self._is_watching else ():
            if not isinstance(module, torch.jit.ScriptModule) and "named_parameters" not in vars(module):
                self._guards.callback(module.register_forward_pre_hook(self._embargo, prepend=True).remove)
                vars(module)["named_parameters"] = _Parameters(module, self._check)
                self._guards.callback(vars(module).pop, "named_parameters", None)

    def note_askers(self, frame: FrameType | None) -> None:
        """An iterator only passes the iterations on. A generator may do so, as a progress bar does, or be the loop itself."""
        self._loops = []
        while frame := frame and frame.f_back:
            code = frame.f_code
            if code.co_name != "__next__":
                lines = _lines_of_loop(code, frame.f_lasti)
                self._loops += [(id(frame), code, lines)] if lines else []
                if not code.co_flags & inspect.CO_GENERATOR:
                    return

    @contextlib.contextmanager
    def allowed(self) -> Iterator[None]:
        self._allowed += 1
        try:
            yield
        finally:
            self._allowed -= 1

    def _check(self) -> None:
        if self._allowed:
            return
        frames = (each for top in current_frames().values() for each in traceback.walk_stack(top))
        running = {(id(frame), frame.f_code): line for frame, line in frames}
        for number, code, lines in self._loops:
            suspended_at = lines[0] if code.co_flags & inspect.CO_GENERATOR else 0
            if running.get((number, code), suspended_at) not in lines:
                raise BraidError(_LEFT)
        if self._is_left:
            raise BraidError(_LEFT)
