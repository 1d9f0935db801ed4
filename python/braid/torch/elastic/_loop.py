"""An iterator that knows when a loop over it is left early."""

from __future__ import annotations

from collections.abc import Callable, Generator, Iterator


class Loop:
    """Calls ``leave`` when a loop over the iterations is left before their end, and ``go_on`` before each is asked for.

    Each loop gets a generator of its own, which Python closes as the loop is left, even if a progress bar still refers to this.
    A zip() that outlives the loop puts that off, perhaps until another loop has taken over.
    """

    def __init__(self, iterations: Generator[int, None, None], leave: Callable[[], None], go_on: Callable[[], None]) -> None:
        self._iterations, self._leave, self._go_on, self.close = iterations, leave, go_on, iterations.close
        self._latest: object = None  # the loop that last asked for an iteration

    def __iter__(self) -> Iterator[int]:
        self._latest = this = object()
        try:
            for iteration in iter(self.__next__, None):
                yield iteration
                self._latest = this
        except GeneratorExit:
            if self._latest is this:
                self._leave()
            raise

    def __next__(self) -> int:
        self._go_on()
        return next(self._iterations)
