"""The weights that a script freezes amid a run of DiLoCo. The outer optimizer would go on moving them."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from typing import Any

import torch

from ...errors import BraidError
from .._data._staging import local
from .._models._guard import digest

Tensor = torch.Tensor
Ask = Callable[[bool], bool]  # whether it holds at any rank of the site
Gather = Callable[[list[int]], list[list[int]]]  # gives the numbers of each rank of the site

# What a sync does with a weight: the most that it needs at any rank of any member.
LEAVE, AVERAGE, STEP = range(3)
_MODULUS, _ODD, _CHUNK = 1 << 56, 0x2545F4914F6CDD1D, 1 << 20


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
        self._as_synced: dict[str, int] = {}  # the checksums of those that were still at their last sync
        # For a checkpoint: 0, and then for each weight the whole one's checksum, or 0 unless all ranks have one above.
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
        return AVERAGE if self._as_synced.get(name) == _checksum(own) else STEP

    def note_sync(self, name: str, was_still: bool) -> None:
        self._as_synced.pop(name, None)
        if was_still:
            self._as_synced[name] = _checksum(self._own[name])

    @torch.no_grad()
    def compare_ranks(self, at_any_rank: Ask, from_each_rank: Gather) -> None:
        """Before each round, at every rank of the site. One shard, which may be empty, cannot show if a weight has changed."""
        loaded, self._of_site = self._of_site if self._is_unchecked else [], []
        names, self._is_unchecked = sorted(self._own), False
        if not at_any_rank(bool(loaded or self._as_synced)):
            return
        now = {name: _checksum(self._own[name]) for name, number in zip(names, loaded[1:]) if number}
        if loaded and loaded[0]:
            self._compare_as_before(loaded, now, at_any_rank, from_each_rank)
            return
        sums = now if loaded else self._as_synced
        rows = from_each_rank([-1 if name not in sums else sums[name] * _is_first_copy(self._own[name]) for name in names])
        self._of_site = loaded or [0, *(0 if -1 in column else 1 + sum(column) % _MODULUS for column in zip(*rows))]
        if loaded:
            unchanged = [name for name, was, column in zip(names, loaded[1:], zip(*rows)) if was == 1 + sum(column) % _MODULUS]
            self._as_synced = {name: now[name] for name in unchanged}

    def _compare_as_before(self, loaded: list[int], now: dict[str, int], at_any_rank: Ask, from_each_rank: Gather) -> None:
        """Older checkpoints have digests of the shards, after one of their layout. With others, one rank's letters must do."""
        names, own = sorted(self._own), self._own
        own_layout = digest([_layout(own[name]) for name in names]) or 1
        rows = from_each_rank([own_layout, *(digest(own[name]) if name in now else 0 for name in names)])
        layout, *found = map(digest, zip(*rows))
        if layout == loaded[0]:
            self._as_synced = {name: now[name] for name, was, number in zip(names, loaded[1:], found) if was == number}
        elif unsure := [name for name in now if at_any_rank(name in (self.loaded or ()) and self.need_of(name) == STEP)]:
            raise BraidError(
                f"this checkpoint is of an older release and other shards, and does not say whether the frozen {unsure[0]} "
                "is due another outer step: resume with the mesh that saved it, and change that at a later checkpoint"
            )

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
        self._as_synced = {name: _checksum(self._own[name]) for name, letter in saved.items() if letter == "a"}


def _checksum(weight: Tensor) -> int:
    """Of this rank's shard. Each element counts by itself, so the shards' add up to the same however a weight is cut."""
    total = 0
    for chunk in local(weight).detach().flatten().split(_CHUNK):
        words = chunk.double().view(torch.int64) if len(chunk) else torch.zeros(0, dtype=torch.int64)
        for _ in range(2):
            words = (words ^ words >> 32) * _ODD
        total += int((words >> 8).sum())
    return total % _MODULUS


def _is_first_copy(weight: Any) -> bool:
    """Whether no earlier rank of the site holds the same shard."""
    if not hasattr(weight, "device_mesh"):
        return torch.distributed.get_rank() == 0
    mesh = weight.device_mesh
    places = zip(weight.placements, mesh.get_coordinate() or (), strict=False)
    return bool((mesh.mesh == 0).any()) and not any(index and placement.is_replicate() for placement, index in places)


def _layout(weight: Any) -> object:
    """Which part of the weight this rank holds, and in what type. Only the dimensions of a mesh that cut it count."""
    if not hasattr(weight, "device_mesh"):
        return weight.dtype, tuple(weight.shape)
    mesh = weight.device_mesh
    dimensions = zip(weight.placements, mesh.shape, mesh.get_coordinate() or ())
    cuts = [(placement, size, index) for placement, size, index in dimensions if size > 1 and not placement.is_replicate()]
    return weight.dtype, tuple(local(weight).shape), *cuts
