"""Where a process group's ranks are, and how the sites' launches become one world.

Each site's torchrun gives its ranks a store that only they can reach. They swap cards there, and
one of them, on the site's first host, swaps the site's cards with the other sites, over Braid. Every rank then
knows the whole world, so a subgroup needs no store that spans sites.
"""

from __future__ import annotations

import bisect
import functools
import itertools
import json
import logging
import os
import threading
import time
import zlib
from collections import Counter
from concurrent.futures import Future, wait
from contextlib import ExitStack, contextmanager, suppress
from datetime import timedelta
from typing import Any, Callable, Iterable, Iterator, NamedTuple, Sequence

import numpy as np

from .._connection import Connection, once_started
from .._mail import Delivery, Mailbox
from .._settings import switch
from .._threads import in_background
from ..errors import AbortedError, AgentError, BraidError, JobLostError
from ..job import Job, join

log = logging.getLogger("braid")

_QUIET_WAIT = 15.0  # seconds: sites' launches are seldom closer, and after longer a user wonders what hangs
_POLL = 0.02  # seconds between looks at a store, which cannot say when a key has changed
_ROUND = 0.5  # seconds between looks at whether every launch still lives, while a job is being joined
_LAST_JOIN = 2.0  # seconds for a join to end here, if a rank has gone straight after its own
_GREETINGS = -2  # in place of a group's number. Nothing receives them
_DIED = "a launch has ended since the sites met, and before all had joined: launch every site again"
_names: Counter[str] = Counter()


def _unused(name: str) -> str:
    """A name that no earlier job of this process had. Ranks that make the same groups get the same."""
    _names[name] += 1
    return f"{name}/{_names[name]}"


@contextmanager
def _reminder(hint: str) -> Iterator[None]:
    timer = threading.Timer(_QUIET_WAIT, log.warning, ["%s", hint])
    timer.daemon = True
    timer.start()
    try:
        yield
    finally:
        timer.cancel()


def _pack(cards: Iterable[Card]) -> bytes:
    """Every rank reads the world's from its store, which takes no value above 8 MiB."""
    return zlib.compress(json.dumps(list(cards)).encode())


def _unpack(data: bytes) -> list[Card]:
    return [Card(*card) for card in json.loads(zlib.decompress(data))]


def _unpack_from(site: str, data: bytes) -> list[Card]:
    try:
        return _unpack(data)
    except (zlib.error, ValueError, TypeError) as error:
        raise BraidError(f"{site} has another release of the braid package: install the same one at every site") from error


def _stay_until_all_have_joined(meeting: Job, joining: Future[Job], greet: Callable[[], list[Delivery]]) -> None:
    """A join waits for a rank that has never come, whatever has become of it. The meeting's job knows of a first rank's death."""
    with meeting:
        while True:
            if wait([joining], _ROUND).done:
                joining.result()
            try:
                if meeting.all_reduce(np.array([joining.done()], np.uint8), "min")[0]:
                    return
            except BraidError as error:
                if joining.done():  # the world's job will tell
                    return
                if not (isinstance(error, AgentError) or (isinstance(error, AbortedError) and error.cause == "restarted")):
                    raise JobLostError(f"{_DIED} ({error})") from error
                break
    # To that job, an agent's restart looks like a new launch. Only the launches that met can take a message.
    greetings = greet()
    while not wait([joining], _ROUND).done:
        if errors := [greeting.error for greeting in greetings if greeting.error]:
            raise JobLostError(f"{_DIED} ({errors[0]})") from errors[0]


class Run:
    """What the environment says of the run that this site's launch is a part of.

    Attributes:
        first_hosts: By site, in the cluster's order, the one on which it meets the others. Unless BRAID_SITES says
            otherwise, it has the lowest of this launch's numbers: which host has rank 0 may be torchrun's choice.
    """

    def __init__(self, own_hosts: Sequence[int], elastic: bool = False) -> None:
        connection = Connection(None)
        connection.close()
        self.name = os.environ.get("BRAID_JOB") or "torch"
        listed = os.environ.get("BRAID_SITES") or ",".join(connection.sites)
        hosts = dict(entry.strip().partition("/")[::2] for entry in listed.split(",") if entry.strip())
        if not all(host.isdecimal() for host in hosts.values() if host):
            raise BraidError(f"BRAID_SITES is {listed}: write a host's number after a slash, as in paris/4")
        unknown = sorted(hosts.keys() - connection.sites)  # the agent knows whether an elastic job can do without them
        if connection.site not in hosts or (unknown and not elastic):
            raise BraidError(f"BRAID_SITES is {listed}: list {connection.site}, and only sites of {connection.sites}")
        self.first_hosts = {site: int(hosts[site] or min(own_hosts)) for site in connection.sites + unknown if site in hosts}
        self.first_host = self.first_hosts[connection.site]

    def join(self, name: str, remark: str = "", **options: Any) -> Job:
        """Join a job of the run's sites, and say what for if that takes long."""
        hosts = ", ".join(f"{site}/{host}" for site, host in self.first_hosts.items())
        hint = (f"waiting for {', '.join(self.first_hosts)} to launch {self.name!r}, with ranks on {hosts}; "
                "if the run has other sites or hosts, list its own in BRAID_SITES")
        with _reminder(hint + remark):
            try:
                return join(name, **options)
            except TimeoutError as error:
                raise TimeoutError(f"{hint} ({error})") from None

    def meet(self, cards: Iterable[Card], timeout: float) -> tuple[list[Card], Job]:
        """Swap this launch's cards for every site's. The job in which they met is the caller's to close."""
        deadline, own = time.monotonic() + timeout, np.frombuffer(_pack(cards), np.uint8)
        hosts = {site: [host] for site, host in self.first_hosts.items()}
        with ExitStack() as stack:
            job = stack.enter_context(self.join(f"{self.name}/meeting", hosts=hosts, timeout=timeout))
            while True:
                try:
                    with job.step() as step:
                        # Only bytes, which every release of the package sends alike.
                        sizes = step.all_gather(np.array([own.size], np.int64).view(np.uint8)).wait().view(np.int64)[:, 0]
                        rows = step.all_gather(np.resize(own, sizes.max())).wait()
                    by_site = [_unpack_from(site, row[:size].tobytes()) for site, row, size in zip(job.sites, rows, sizes)]
                    stack.pop_all()
                    return [card for its_cards in by_site for card in its_cards], job
                except AbortedError:  # a site was launched again meanwhile
                    if time.monotonic() > deadline:
                        raise


class Card(NamedTuple):
    site: str
    host: int
    address: str  # of its mailbox

    @property
    def token(self) -> str:
        """No other card has it. The first rank's names the job."""
        return self.address.partition("@")[0]


def _swap_cards(store: Any, own: Card, rank: int, size: int, timeout: float) -> list[Card]:
    """A store outlives a group, and a launch that torchrun has restarted, so it may hold the cards of ranks that have gone.

    So the first rank writes to the token on each card that it finds, and takes the card only once that has been answered.
    """
    if rank != 0:
        store.set(f"braid/card/{rank}", own.token)
        store.wait([f"braid/{own.token}/first"], timedelta(seconds=timeout))
        first = store.get(f"braid/{own.token}/first").decode()
        store.set(f"braid/{first}/{rank}", json.dumps(own))
        store.wait([f"braid/{first}/cards"], timedelta(seconds=timeout))
        return _unpack(store.get(f"braid/{first}/cards"))
    deadline, asked, missing = time.monotonic() + timeout, set(), list(range(1, size))
    while missing := [r for r in missing if not store.check([f"braid/{own.token}/{r}"])]:
        for token in {store.get(f"braid/card/{r}").decode() for r in missing if store.check([f"braid/card/{r}"])} - asked:
            store.set(f"braid/{token}/first", own.token)
            asked.add(token)
        if time.monotonic() > deadline:
            raise TimeoutError(f"ranks {missing} of this launch did not call init_process_group within {timeout:g} s")
        time.sleep(_POLL)
    cards = [own, *(Card(*json.loads(store.get(f"braid/{own.token}/{r}"))) for r in range(1, size))]
    store.set(f"braid/{own.token}/cards", _pack(cards))
    return cards


class Layout:
    """A rank's view of its group. A site's ranks are numbered there in the order of their ranks in the group."""

    def __init__(self, name: str, cards: Sequence[Card], rank: int, mailbox: Mailbox, launched_apart: bool = False) -> None:
        self.name, self.cards, self.rank, self.mailbox, self.launched_apart = name, cards, rank, mailbox, launched_apart
        self._watch: Callable[[Future[Job]], None] | None = None  # returns when the next join has ended, or raises if it never will
        self.by_site: dict[str, list[int]] = {}
        self._by_host: dict[tuple[str, int], list[int]] = {}
        for r, card in enumerate(cards):
            self._by_host.setdefault(card[:2], []).append(r)
            self.by_site.setdefault(card.site, []).append(r)
        self.neighbours = self.by_site[cards[rank].site]

    @classmethod
    def of_store(cls, store: Any, rank: int, size: int, timeout: float, limit: float | None = None) -> Layout:
        """The ranks that share a store. Its mailbox is new, and the caller's to close. A ``limit`` shortens the wait for the others."""
        mailbox = once_started(lambda: Mailbox(timeout), timeout)
        own = Card(mailbox.site, mailbox.host, mailbox.address)
        try:
            cards = _swap_cards(store, own, rank, size, limit or timeout)
        except BaseException:
            mailbox.close(0)
            raise
        return cls(f"torch-{cards[0].token}", cards, rank, mailbox)

    def with_other_sites(self, store: Any, timeout: float) -> Layout:
        """The world that this launch is a part of, numbered site by site. A launch that spans sites is the whole."""
        if len(self.by_site) > 1:
            return self
        key = f"braid/{self.name}/world"
        hosts = [card.host for card in self.cards]
        run = self.mailbox.across_restarts(lambda: Run(hosts))
        if run.first_host not in hosts:
            raise BraidError(f"BRAID_SITES has {self.mailbox.site}/{run.first_host}: name one of this launch's hosts, such as {min(hosts)}")
        if meets := self.rank == hosts.index(run.first_host):
            cards, meeting = self.mailbox.across_restarts(lambda: run.meet(self.cards, timeout))
            store.set(f"{key}/name", run.name[:40])  # for those who read of its jobs
            store.set(key, _pack(cards))

        def watch(joining: Future[Job]) -> None:
            while not meets and not wait([joining], _ROUND).done:
                if store.check([f"{key}/lost"]):
                    raise JobLostError(store.get(f"{key}/lost").decode())
            try:
                if meets:
                    _stay_until_all_have_joined(meeting, joining, world._greet_other_sites)
            except JobLostError as lost:
                store.set(f"{key}/lost", str(lost))
                raise

        store.wait([key], timedelta(seconds=2 * timeout))  # the error of the rank that meets is the one that says why
        cards = _unpack(store.get(key))
        name = f"{store.get(f'{key}/name').decode()}-{cards[0].token}"
        world = Layout(name, cards, cards.index(self.cards[self.rank]), self.mailbox, len(cards) > len(self.cards))
        world._watch = watch
        return world

    def _greet_other_sites(self) -> list[Delivery]:
        peers = [ranks[0] for ranks in self.by_site.values() if ranks is not self.neighbours]
        return [self.mailbox.send(_GREETINGS, self.rank, peer, self.cards[peer].address, 0, np.empty(0, np.uint8)) for peer in peers]

    def part(self, ranks: Sequence[int], job: Job) -> Layout:
        """A new group of some of these ranks, this one among them. It borrows the mailbox, and hears of a death from this group's job."""
        name = _unused(f"{self.name}/{zlib.crc32(repr(list(ranks)).encode())}")
        part = Layout(name, [self.cards[r] for r in ranks], list(ranks).index(self.rank), self.mailbox, self.launched_apart)
        part._watch = functools.partial(self._watch_for_departures, ranks, job)
        return part

    def follow(self, job: Job) -> None:
        """Have the next join hear of a death from a job that these ranks are in already."""
        self._watch = functools.partial(self._watch_for_departures, range(len(self.cards)), job)

    def _watch_for_departures(self, ranks: Sequence[int], job: Job, joining: Future[Job]) -> None:
        """A rank that is not among these may leave. One that is may have joined first, and the news of that be on its way."""
        gone: list[str] = []
        for site, members in self.by_site.items():
            if site != self.cards[self.rank].site and (there := sorted(set(members) & set(ranks))):
                threading.Thread(target=self._probe, args=[there, joining, gone], name="braid-probe", daemon=True).start()
        while not wait([joining], _ROUND).done:
            who = self.missed(ranks, job) or "".join(gone[:1])
            if who and not wait([joining], _LAST_JOIN).done:
                gone.append(who)
                raise JobLostError(f"{who} before all had made a process group: launch every site again, from a checkpoint")

    def _probe(self, ranks: list[int], joining: Future[Job], gone: list[str]) -> None:
        """Try these ranks' ports in turn. The job tells only of its first departure, and not of a rank that went with its agent."""
        for turn in itertools.count(self.site_rank(self.rank)):
            rank = ranks[turn % len(ranks)]
            if wait([joining], _LAST_JOIN).done or gone:
                return
            if self.mailbox.has_gone(self.cards[rank].address):
                gone.append(f"{self._name_of(rank)} has gone")

    def missed(self, ranks: Sequence[int], job: Job) -> str:
        """What this group's job knows of a rank that has died, or of one of these that has left."""
        with suppress(AgentError):  # the group may have been closed, and otherwise the call that waits will tell
            who = job._who_has_gone(_ROUND)
            if who.endswith(" died") or (who and any(who == f"{self._name_of(rank)} left" for rank in ranks)):
                return who
        return ""

    def _name_of(self, rank: int) -> str:
        return f"local rank {self._local_rank(rank)} of {self.cards[rank].site}/{self.cards[rank].host}"

    def _local_rank(self, rank: int) -> int:
        return self._by_host[self.cards[rank][:2]].index(rank)

    def site_rank(self, rank: int) -> int:
        return bisect.bisect_left(self.by_site[self.cards[rank].site], rank)

    def join(self, purpose: str, timeout: float) -> Job:
        ranks = {site: [self.cards[r].host for r in members] for site, members in self.by_site.items()}
        name, local_rank = self.name + purpose, self._local_rank(self.rank)
        dealt = switch("BRAID_DEALT", True) and len(ranks) > 1 and any(len(set(hosts)) > 1 for hosts in ranks.values())
        once = functools.partial(join, name, local_rank=local_rank, ranks=ranks, dealt=dealt, timeout=timeout, keep_results=False, rejoin=False)
        call = functools.partial(self.mailbox.across_restarts, once)
        watch, self._watch = self._watch, None
        with _reminder(f"waiting for ranks at {', '.join(ranks)} to make the same process group: every rank must make the same groups and meshes"):
            if watch is None:
                return call()
            watch(joining := in_background(call))
            return joining.result()
