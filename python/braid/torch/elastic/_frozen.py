"""The weights that a script freezes amid a run of DiLoCo. The outer optimizer would go on moving them."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from typing import Any

import torch

from .._data._staging import local
from .._models._guard import digest

Tensor = torch.Tensor

# What a sync does with a weight: the most that it needs at any rank of any member.
LEAVE, AVERAGE, STEP = range(3)


class Freezes:
    """A script may freeze a weight only between its steps. So one rests only if it has not changed since it was last sent.

    A checkpoint holds all that this knows, since a resumed run may sync before the script can freeze anything.

    Attributes:
        sent: The site's own weights that are travelling, as they were sent.
        loaded: The names of those that the checkpoint calls still, until the script has had an iteration.
    """

    def __init__(self, own: Mapping[str, Tensor], common: Mapping[str, Tensor]) -> None:
        self._own, self._common = own, common
        self.sent: Mapping[str, Tensor] = {}
        self.loaded: set[str] | None = None
        self._as_synced: dict[str, int] = {}  # the digests of those that were still at their last sync
        # For a checkpoint: a digest of the ranks' layouts, and then for each weight one of all their digests above, or 0.
        self._of_site: list[int] = []
        self._is_unchecked = False  # those are a checkpoint's

    def is_still(self, name: str) -> bool:
        """Whether it is frozen, and has not been trained while it travels."""
        is_frozen = not self._own[name].requires_grad if self.loaded is None else name in self.loaded
        return is_frozen and (name not in self.sent or torch.equal(local(self._own[name]), self.sent[name]))

    def need_of(self, name: str) -> int:
        if not self.is_still(name):
            return STEP
        own = self._own[name]
        if torch.equal(local(own), local(self._common[name]).to(own.dtype)):
            return LEAVE
        return AVERAGE if self._as_synced.get(name) == digest(own) else STEP

    def note_sync(self, name: str, was_still: bool) -> None:
        self._as_synced.pop(name, None)
        if was_still:
            self._as_synced[name] = digest(self._own[name])

    @torch.no_grad()
    def compare_ranks(self, at_any_rank: Callable[[bool], bool], from_each_rank: Callable[[list[int]], list[list[int]]]) -> None:
        """Before each round, at every rank of the site. One shard, which may be empty, cannot show if a weight has changed."""
        loaded, self._of_site = self._of_site if self._is_unchecked else [], []
        names, self._is_unchecked = sorted(self._own), False
        if not at_any_rank(bool(loaded or self._as_synced)):
            return
        now = {name: digest(self._own[name]) for name, number in zip(names, loaded[1:]) if number}
        layout = digest([_layout(self._own[name]) for name in names]) or 1
        rows = from_each_rank([layout, *((now if loaded else self._as_synced).get(name, 0) for name in names)])
        found = [digest(column) if all(column) else 0 for column in zip(*rows)]
        if not loaded:
            self._of_site = found if len(rows) > 1 else []
        elif loaded[0] == found[0]:  # or else the shards are other ones, and the letters must do
            unchanged = [name for name, was, number in zip(names, loaded[1:], found[1:]) if was and was == number]
            self._as_synced, self._of_site = {name: now[name] for name in unchanged}, loaded

    @torch.no_grad()
    def save(self) -> str:
        """A letter for each weight, if any is frozen, and the site's numbers. A distributed checkpoint keeps one rank's."""
        if self.loaded is None and all(weight.requires_grad for weight in self._own.values()):
            return ""
        names = sorted(self._own)
        letters = "".join("a" if self.need_of(name) == AVERAGE else "s" if self.is_still(name) else "-" for name in names)
        return " ".join([letters, *map(str, self._of_site)])

    @torch.no_grad()
    def load(self, text: str) -> None:
        """After the site's own weights."""
        letters, *numbers = text.split(" ")
        self._of_site, self._is_unchecked = list(map(int, numbers)), True
        saved = dict(zip(sorted(self._own), letters))
        self.loaded = {name for name, letter in saved.items() if letter != "-"} if saved else None
        self._as_synced = {name: digest(self._own[name]) for name, letter in saved.items() if letter == "a"}


def _layout(weight: Any) -> object:
    """Which part of the weight this rank holds, and in what type. Only the dimensions of a mesh that cut it count."""
    if not hasattr(weight, "device_mesh"):
        return weight.dtype, tuple(weight.shape)
    mesh = weight.device_mesh
    dimensions = zip(weight.placements, mesh.shape, mesh.get_coordinate() or ())
    cuts = [(placement, size, index) for placement, size, index in dimensions if size > 1 and not placement.is_replicate()]
    return weight.dtype, tuple(local(weight).shape), *cuts
