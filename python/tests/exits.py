"""The ways in which a script may leave a loop before its iterator has ended."""

import contextlib
import itertools
from collections.abc import Callable, Iterator

WAYS = "break", "exception", "kept zip", "kept enumerate", "loader first", "epochs", "next"
_kept: list[object] = []  # as a script's variables and progress bars keep them, until the process ends


def for_each(how: str, iterations: Iterator[int], last: int, train: Callable[[int], None]) -> None:
    """Train until an iteration is at least ``last``."""
    done = -1

    def is_last(iteration: int) -> bool:
        nonlocal done
        train(done := iteration)
        return done >= last

    if how == "loader first":
        for _, iteration in zip(itertools.takewhile(lambda _: done < last, itertools.count()), iterations):
            is_last(iteration)
    elif how == "epochs":
        while done < last and list(map(is_last, itertools.islice(iterations, min(2, last - done)))):
            pass
    elif how == "next":
        with contextlib.suppress(StopIteration):
            while not is_last(next(iterations)):
                pass
    elif how.startswith("kept"):
        _kept.append(enumerate(iterations) if how == "kept enumerate" else zip(itertools.count(), iterations))
        for _, iteration in _kept[-1]:
            if is_last(iteration):
                return
    else:
        with contextlib.suppress(KeyError):
            for iteration in iterations:
                if is_last(iteration):
                    if how == "exception":
                        raise KeyError
                    break
