"""Where a process group's ranks are. They tell each other through PyTorch's store."""

from __future__ import annotations

import json
import uuid
from dataclasses import astuple, dataclass
from typing import Any

from .._mail import Mailbox
from ..job import Job, join


@dataclass(frozen=True)
class Card:
    site: str
    host: int
    address: str  # of its mailbox
    token: str  # the first rank's names the job


class Layout:
    """A rank's view of its group. A site's ranks are numbered there in the order of their ranks in the group."""

    def __init__(self, store: Any, rank: int, size: int, mailbox: Mailbox) -> None:
        own = Card(mailbox.site, mailbox.host, mailbox.address, uuid.uuid4().hex)
        # A store can outlive a group, and a new one of the same name must not read the old cards.
        turn = (store.add("braid/arrivals", 1) - 1) // size
        store.set(f"braid/{turn}/{rank}", json.dumps(astuple(own)))
        self.cards = [Card(*json.loads(card)) for card in store.multi_get([f"braid/{turn}/{r}" for r in range(size)])]
        self.name = f"torch-{self.cards[0].token}"
        self.by_site: dict[str, list[int]] = {}
        for r, card in enumerate(self.cards):
            self.by_site.setdefault(card.site, []).append(r)
        self.neighbours = self.by_site[own.site]
        self._rank = rank

    def site_rank(self, rank: int) -> int:
        return self.by_site[self.cards[rank].site].index(rank)

    def join(self, timeout: float, **options: Any) -> Job:
        on_this_host = [r for r in self.neighbours if self.cards[r].host == self.cards[self._rank].host]
        ranks = {site: [self.cards[r].host for r in members] for site, members in self.by_site.items()}
        return join(self.name, local_rank=on_this_host.index(self._rank), ranks=ranks, timeout=timeout, **options)
