"""Sites compare digests of their training state, since the same sums do not make the same model.

A site may start from other weights, or apply the sums in another way. The comparison is one more small
all-reduce in a step that is taken anyway. Only once it has found a difference is there a second, to name it.
"""

from __future__ import annotations

import functools
import hashlib
import math
import time
from collections import Counter
from contextlib import contextmanager
from dataclasses import dataclass, replace
from typing import Any, Callable, Iterable, Iterator

import torch

from ..._settings import switch
from ...errors import DivergedError
from .. import _compat
from .._data._collectives import Collective, all_reduce, flatten
from .._data._staging import raw
from .._steps._pipeline import Attempt
from .._steps._work import Work
from .._steps.sync import Sync

Tensor = torch.Tensor
Named = Iterable[tuple[str, Any]]  # names may repeat, as when FSDP2 has several roots

_SHARE = 1 / 200  # of the time that comparisons may take: half the promised 1%, as iterations vary
_SENDING_COST = 0.004  # seconds, about what any small call takes of a rank's threads
_CHUNK = 1 << 20  # words at a time, which bounds the memory that a digest takes to 24 MB
_WORDS = {1: torch.uint8, 2: torch.int16}  # by an element's size; larger ones are cut into int32
_NOTHING = torch.iinfo(torch.int64).min  # leaves a maximum as it is
_HEADER = 3  # a summary's first numbers: steps until the next, how many tensors, how many sites
_LOOSE_ADVICE = (
    "No forward pass was seen to change it. If each rank may have its own, make it a buffer, or set BRAID_GUARD=0; "
    "if not, begin again from a checkpoint"
)


@dataclass(frozen=True)
class Loose:
    """Digests of a tensor's parts, of which each rank may leave out any. Only for a guard of one team."""

    LEFT_OUT = -1

    digests: Tensor
    is_trained: bool = False


def is_on() -> bool:
    return switch("BRAID_GUARD", True)


@functools.cache
def _multipliers(device: torch.device) -> Tensor:
    noise = bytearray(hashlib.shake_128(b"braid").digest(8 * _CHUNK))
    return torch.frombuffer(noise, dtype=torch.int64).to(device)


def _number(content: Any) -> int:
    return int.from_bytes(hashlib.blake2b(repr(content).encode(), digest_size=7).digest(), "little")


def word_sums(flat: Tensor) -> Tensor:
    """A number for the bits of each chunk of a row that is not empty, on its device.

    Each word is multiplied by a number of its own, and all are added modulo 2^64, where the order cannot
    matter. A plain sum would miss swapped rows, and last bits that err in opposite directions.
    """
    chunks = raw(flat).view(_WORDS.get(flat.element_size(), torch.int32)).split(_CHUNK)
    return torch.stack([(words * _multipliers(flat.device)[: len(words)]).sum() for words in chunks])


@torch.no_grad()
def digest(value: Any) -> int:
    """A number for a tensor's bits, or this rank's shard of them, the same on every device."""
    if not isinstance(value, Tensor):
        return _number(value)
    if value.is_quantized:  # PyTorch crashes on a view of its memory
        return _number((value.dtype, digest(value.int_repr()), digest(value.dequantize())))
    flat = flatten([value.to_local() if hasattr(value, "to_local") else value.to_dense()])
    return _number(word_sums(flat).tolist() if flat.numel() else [])


@torch.no_grad()
def row_digests(matrix: Tensor) -> Tensor:
    """A number for each row's bits, made in the same way, and never negative."""
    words = matrix.detach().contiguous().view(_WORDS.get(matrix.element_size(), torch.int32))
    multipliers = _multipliers(matrix.device)[torch.arange(words.shape[1], device=matrix.device) % _CHUNK]
    return torch.cat([(rows * multipliers).sum(1) for rows in words.split(_CHUNK // (words.shape[1] + 1) + 1)]) & ~_NOTHING


def _with_negatives(numbers: Iterable[int]) -> Tensor:
    """The maximum of these over the ranks holds both the greatest of each number and the least."""
    return torch.tensor([(n, -n) for n in numbers], dtype=torch.int64, device="cpu").view(-1, 2)


def _loose_bounds(digests: Tensor) -> Tensor:
    return torch.stack([digests, -digests], 1).masked_fill((digests == Loose.LEFT_OUT)[:, None], _NOTHING)


def bounds_by_team(sync: Sync, teams: int, number: int | None) -> Tensor:
    """Two elements for each team. After a maximum over the ranks they add up to zero, unless its ranks gave different numbers."""
    bounds = torch.full((teams, 2), _NOTHING, device="cpu")
    if number is not None:
        bounds[sync.site.sending.rank % teams] = _with_negatives([number])[0]
    return bounds.flatten()


class Guard:
    """Compares the ranks of each team: see Channel. For each step, call measure(), send(), check() and count().

    Attributes:
        wait: How many steps must commit before the next comparison. It must be the same at every rank.
        advice: What a DivergedError tells the user to do, if not the usual.
        peers: How many guards share the time that comparisons may take, this one included.
    """

    def __init__(self, sync: Sync, teams: int) -> None:
        self.wait, self.advice, self.peers = 0, "", 1
        self._sync, self._teams, self._team = sync, teams, sync.site.sending.rank % teams
        self._names: list[str] = []
        self._digests: list[int] = []
        self._loose: list[tuple[str, Loose]] = []
        self._spent = 0.0  # seconds, in getting ready for the next comparison
        self._summary: Tensor | None = None  # if this step compares
        self._work: Work | None = None
        self._steps, self._since = 0, time.monotonic()  # since the last comparison

    def hasten(self) -> None:
        """Compare in the next step, and in the one after, which shows what the sites have made of its sums."""
        self.wait = self._steps = 0

    def is_due_next(self) -> bool:
        """Whether the next step will compare, if the last has committed and has yet to be counted."""
        return (self.wait - 1 if self._summary is None else self._summary[0]) <= 0

    @contextmanager
    def timed(self) -> Iterator[None]:
        """Count the block towards the next comparison's cost."""
        if torch.cuda.is_initialized():
            torch.cuda.current_stream().synchronize()  # or the caller's kernels would count as our cost
        began = time.monotonic()
        yield
        self._spent += time.monotonic() - began

    def measure(self, state: Callable[[], Named]) -> None:
        """Take the state's digests, if a comparison is due."""
        self._summary = self._work = None
        if self.wait > 0:
            return
        with self.timed():
            began, named = time.monotonic(), list(state())
            self._loose = [(name, replace(value, digests=value.digests.cpu())) for name, value in named if isinstance(value, Loose)]
            named = [(name, value) for name, value in named if not isinstance(value, Loose)]
            self._names, self._digests = [name for name, _ in named], [digest(value) for _, value in named]
        wait = math.floor((self._spent + _SENDING_COST) * self.peers / _SHARE * self._steps / (began - self._since))
        self._steps, self._since, self._spent = 0, time.monotonic(), 0.0
        header = torch.tensor([wait, len(self._digests), max(self._sync.job.site_ids.values()) + 1], device="cpu")
        self._summary = torch.cat([header, bounds_by_team(self._sync, self._teams, _number(self._digests)), *(_loose_bounds(part.digests).flatten() for _, part in self._loose)])

    def send(self) -> None:
        """Add the comparison, if one is due, to the backward pass's step. Outside a pass, make it now."""
        if self._summary is not None:
            self._work = self._sync.all_reduce(self._summary, "max")
            self._sync.finish_with_backward(self._work)

    def collectives(self) -> list[Collective]:
        """In place of send(), for a caller that takes the step itself, and then calls check_results()."""
        return [] if self._summary is None else [all_reduce([self._summary], "max")]

    def check(self) -> None:
        """Raise DivergedError, at every rank, if the comparison has come back with a difference."""
        if self._work is not None and self._work.is_success():
            self.check_results()

    def check_results(self) -> None:
        if self._summary is not None and self._differing_teams():
            raise self._find_difference(self._differing_teams()[0])

    def count(self) -> None:
        """The step has committed."""
        self._steps += 1
        if self._summary is None:
            self.wait -= 1
        elif not self._differing_teams():
            self.wait = int(self._summary[0])

    def compare(self, state: Callable[[], Named]) -> None:
        """All four, outside any step."""
        self.measure(state)
        self.send()
        self.check()
        self.count()

    def _differing_teams(self) -> list[int]:
        """Each loose digest counts as one more team."""
        return self._summary[_HEADER:].view(-1, 2).sum(1).nonzero().flatten().tolist()

    def _find_difference(self, team: int) -> DivergedError:
        job, (_, tensors, sites) = self._sync.job, self._summary[:_HEADER].tolist()
        names, own, advice = [*self._names, *["a tensor that this site lacks"] * tensors], None, self.advice
        if team >= self._teams:
            name, part = self._loose_digest(team - self._teams)
            names, tensors, own, advice = [name], 1, _loose_bounds(part.digests), advice if part.is_trained else _LOOSE_ADVICE
        elif team == self._team:
            own = _with_negatives([*self._digests, *[0] * (tensors - len(self._digests))])
        table = torch.full((tensors, sites, 2), _NOTHING, device="cpu")
        if own is not None:
            table[:, job.site_ids[job.site]] = own
        self._sync.begin()
        self._sync.all_reduce(table, "max")
        self._sync.commit_now()
        known = {number: site for site, number in job.site_ids.items()}
        columns = [known.get(number, f"site {number}") for number in range(sites)]
        rows = [{site: (most, -least) for site, (most, least) in zip(columns, row) if most >= 0} for row in table.tolist()]
        for name, by_site in zip(names, rows):
            usual = Counter(most for most, least in by_site.values() if most == least).most_common(1)
            odd = [site for site, bounds in by_site.items() if not usual or bounds != (usual[0][0],) * 2]
            if odd:
                return DivergedError(name, odd, [site for site in by_site if site not in odd], advice)
        return DivergedError("the list of tensors", job.members, [])

    def _loose_digest(self, index: int) -> tuple[str, Loose]:
        for name, loose in self._loose:
            if index < len(loose.digests):
                return name, replace(loose, digests=loose.digests[index : index + 1])
            index -= len(loose.digests)
        raise IndexError(index)


class Watch:
    """Guards a model of a fixed job, whose loop Braid does not see. Its steps are the passes that reduce gradients.

    Attributes:
        attempt: The last such step.
    """

    def __init__(self, sync: Sync, teams: int, parameters: Callable[[], Named]) -> None:
        self.attempt: Attempt | None = None
        self.compares, self.guard = is_on(), Guard(sync, teams)
        self._sync, self._teams, self._parameters = sync, teams, parameters

    def restart(self, advice: str) -> None:
        """Compare as in a new model, as every rank must from the same point."""
        self.attempt, self.guard = None, Guard(self._sync, self._teams)
        self.guard.advice = advice

    def expect_gradients(self) -> None:
        """The backward pass that is under way reduces the model's gradients."""
        self._sync.riders[self] = self._ride

    def compare_after(self, attempt: Attempt) -> None:
        """The model's gradients are being reduced outside any pass, as by a pipeline's schedule, and this step is the first."""
        self._send(attempt)
        self.guard.check()

    def _ride(self, attempt: Attempt) -> None:
        if self._send(attempt):
            _compat.autograd.after_backward(self.guard.check)

    def _send(self, attempt: Attempt) -> bool:
        previous, self.attempt = self.attempt, attempt
        if previous is attempt or not self.compares:
            return False
        if previous is not None and self._sync.has_committed(previous):
            self.guard.count()
        self.guard.measure(self._parameters)
        self.guard.send()
        return True
