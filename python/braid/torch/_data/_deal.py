"""Which ranks carry a large sum between the sites, once a slow host has been dealt less. See docs/dealt.md."""

from __future__ import annotations

import heapq
from collections import Counter
from collections.abc import Sequence


def carriers_of(shard_hosts: Sequence[int], rank_hosts: Sequence[int]) -> tuple[int, ...]:
    """The rank that carries each shard, given each one's host and each rank's.

    A shard that is at its listed host stays with its own rank. Any other goes to the rank there that has the fewest.
    """
    listed = [shard % len(rank_hosts) for shard in range(len(shard_hosts))]
    moved = [shard for shard, host in enumerate(shard_hosts) if host != rank_hosts[listed[shard]]]
    counts = Counter(listed) - Counter(listed[shard] for shard in moved)
    ranks_at: dict[int, list[tuple[int, int]]] = {}
    for rank, host in enumerate(rank_hosts):
        heapq.heappush(ranks_at.setdefault(host, []), (counts[rank], rank))
    for shard in moved:
        ranks = ranks_at[shard_hosts[shard]]
        count, listed[shard] = ranks[0]
        heapq.heapreplace(ranks, (count + 1, listed[shard]))
    return tuple(listed)
