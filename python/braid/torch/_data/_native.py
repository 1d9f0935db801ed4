"""The site's own backend, on which a GPU's gradient is reduced and gathered without leaving the GPUs.

Only the caller may launch on it: see _steps/_launches.py.
"""

from __future__ import annotations

from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist

from ..._settings import choice
from .. import _compat

Tensor = torch.Tensor


class Team:
    """The ranks of a site that hold the same gradient: see Channel. Its methods only launch, and return PyTorch's Work."""

    def __init__(self, group: Any) -> None:
        self.group, self.size = group, group.size()

    def reduce_scatter(self, share: Tensor, rows: Tensor) -> Any:
        return _compat.groups.reduce_scatter(self.group, share, rows)

    def all_gather(self, rows: Tensor, share: Tensor) -> Any:
        return _compat.groups.all_gather(self.group, rows, share)


class Teams:
    """One rank's, in one job. Each is made for its first launch, to which all its ranks have agreed.

    Attributes:
        gathers: How many all-gathers have been launched on them.
    """

    def __init__(self, store: Any, rank: int, size: int, timeout: timedelta, has_nccl: bool) -> None:
        self.gathers = 0
        self._store, self._rank, self._size, self._timeout = store, rank, size, timeout
        self._made: dict[tuple[int, str], Team] = {}
        # With "native", a rank copies twice its shard to and from its GPU, in place of twice its whole gradient.
        # It is off on CPUs, where Gloo's own collectives take twice as long as Braid's threads.
        # Turn it on there only to test it (journal/inside-a-site.md).
        setting = choice("BRAID_SITE_REDUCE", "native", "threads")
        self._devices = {"cpu": setting == "native", "cuda": setting != "threads" and has_nccl}

    def take(self, teams: int, device: torch.device) -> bool:
        """Whether they are to add the tensors there, if the site has so many teams."""
        return self._devices[device.type] and self._size > teams

    def of(self, teams: int, device: torch.device) -> Team:
        key = teams, device.type
        if key not in self._made:
            store = dist.PrefixStore(f"{device.type}/{self._rank % teams} of {teams}", self._store)
            group = _compat.groups.one_backend(store, self._rank // teams, self._size // teams, self._timeout, device)
            self._made[key] = Team(group)
        return self._made[key]

    def set_timeout(self, timeout: timedelta) -> None:
        self._timeout = timeout
        for team in list(self._made.values()):
            team.group.set_timeout(timeout)

    def abort(self) -> None:
        """End NCCL's kernels, which may be waiting for a rank that will never launch its own."""
        for key in [key for key in list(self._made) if key[1] == "cuda"]:
            if team := self._made.pop(key, None):
                team.group.abort()

    def close(self) -> None:
        """Gloo's groups end with their last reference."""
        made, self._made = self._made, {}
        for (_, kind), team in made.items():
            if kind == "cuda":
                team.group.shutdown()
