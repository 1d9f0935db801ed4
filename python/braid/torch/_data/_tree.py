"""Small exchanges in a large site, in which no rank talks to more than five others.

What the ranks have goes up to the first, which sends one answer down. A subtree's ranks are consecutive, so all comes in order.
"""

from __future__ import annotations

import itertools
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import Any

import torch

Tensor = torch.Tensor

LARGEST_MESH = 8  # ranks. So many, as one host has, are quicker to tell each other at once
SMALL = 32 << 10  # bytes of a tensor. The first rank may hold one from every rank

_CHILDREN = 4  # with more, a parent's turns take longer than the levels that they save
_TAG = 1
_BROKEN = "a rank of this site has died, or has not come in time"


def _branches(subtree: range) -> list[range]:
    rest = subtree[1:]
    cuts = [len(rest) * i // _CHILDREN for i in range(_CHILDREN + 1)]
    return [rest[start:stop] for start, stop in itertools.pairwise(cuts) if start < stop]


class Messages:
    """Those of one exchange. An error with one rank is only noted, or the others would never hear of it."""

    def __init__(self, group: Any, timeout: timedelta) -> None:
        self._group, self._timeout = group, timeout
        self.errors: list[RuntimeError] = []

    def swap(self, sent: Sequence[tuple[int, Tensor]] = (), received: Sequence[tuple[int, Tensor]] = ()) -> None:
        """Each is a rank and some bytes. A first message waits for its rank to connect, so all take the ranks in one order."""
        works, messages = [], [*(("recv", *each) for each in received), *(("send", *each) for each in sent)]
        for verb, peer, message in sorted(messages, key=lambda each: each[1]):
            try:
                works.append(getattr(self._group, verb)([message], peer, _TAG))
            except RuntimeError as error:
                self.errors.append(error)
        for work in works:
            try:
                work.wait(self._timeout)
            except RuntimeError as error:
                self.errors.append(error)


class Tree:
    """On a Gloo group, for one thread. Each message ends with a byte that is 1 if some rank could not be heard."""

    def __init__(self, group: Any) -> None:
        self._group, self._parents = group, []
        subtree = range(group.size())
        while subtree[0] != group.rank():
            self._parents = [subtree[0]]
            (subtree,) = [branch for branch in _branches(subtree) if group.rank() in branch]
        self._branches = _branches(subtree)

    def combine(
        self, part: Tensor, sizes: Sequence[int], answer: Callable[[Tensor], Tensor], size: int, messages: Messages
    ) -> Tensor:
        """The ``size`` bytes that ``answer`` makes of all the ranks' bytes, which have these ``sizes``."""
        errors = messages.errors
        below = [(branch[0], _message(sum(sizes[branch.start : branch.stop]))) for branch in self._branches]
        messages.swap(received=below)
        has_failed = bool(errors) or any(message.numpy()[-1] for _, message in below)
        upward = torch.cat([part, *(message[:-1] for _, message in below), _message(0, has_failed)])
        downward = _message(size, has_failed)
        if not self._parents and not has_failed:
            downward[:-1] = answer(upward[:-1])
        messages.swap(sent=[(parent, upward) for parent in self._parents])
        messages.swap(received=[(parent, downward) for parent in self._parents])
        downward.numpy()[-1] |= bool(errors)
        messages.swap(sent=[(child, downward) for child, _ in below])
        if errors or downward.numpy()[-1]:
            raise errors[0] if errors else RuntimeError(_BROKEN)
        return downward[:-1]

    def confirm(self, messages: Messages) -> None:
        """Raise at every rank, if any rank's messages have failed."""
        self.combine(_message(0)[:0], [], lambda nothing: nothing, 0, messages)


def _message(size: int, has_failed: bool = False) -> Tensor:
    return torch.full((size + 1,), has_failed, dtype=torch.uint8, device="cpu")
