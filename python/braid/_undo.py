"""The one way in which a step writes to its caller's memory, and takes the writing back."""

from __future__ import annotations

from typing import Any, Callable

import numpy as np
from numpy.typing import NDArray

from ._arena import Arena, Span, map_shared

# Gives raw bytes the type and shape of an array or tensor.
Shaper = Callable[[NDArray[np.uint8], Any], Any]
Same = Callable[[Any, Any], bool]


def _unforked(size: int) -> Span:
    """Memory that counts as shared, so that fork() leaves it alone: a data loader forks its workers in every epoch."""
    return Span(0, 0, np.frombuffer(map_shared(-1, size), np.uint8))


class Undo:
    """What a step's outputs held before the step wrote to them.

    It knows nothing of operations or of their inputs. An input can be lost only by being written
    to, so putting back every output, the latest first, is right however they all overlap.
    """

    def __init__(self, shaped_like: Shaper) -> None:
        self._shaped_like = shaped_like
        self._spare = Arena(_unforked)
        self._saved: list[tuple[Any, Any, Same | None]] = []

    def claim(self, output: Any, is_same: Same | None = None) -> Any:
        """Save an array or tensor, and return it as one that the step may write to.

        With ``is_same`` it is put back only if it has changed, and so may be read-only.
        """
        if output.nbytes:
            copy = self._shaped_like(self._spare.take(output.nbytes).bytes, output)
            copy[...] = output
            self._saved.append((output, copy, is_same))
        return output

    def restore(self) -> None:
        """The step has aborted: put back all that was claimed."""
        for output, copy, is_same in reversed(self._saved):
            if not (is_same and is_same(output, copy)):
                output[...] = copy
        self.forget()

    def forget(self) -> None:
        """The step has committed."""
        self._saved.clear()
        self._spare.reset()
