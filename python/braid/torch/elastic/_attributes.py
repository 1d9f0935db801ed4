"""What modules hold outside their state_dict(). A site that jumps to the members' iteration is not given their changes to that.

It may make them itself, as a script does that works a value out from the iteration. So they are compared in its first iteration.
A value in which members have differed from each other is each site's own.

Each value is hashed into a few slots, by its module and its name. The slots in which members have differed are a Bloom
filter of the values that are each site's own, and it grows with their number.
"""

from __future__ import annotations

import functools
import hashlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from .._models._guard import digest
from ._unsaved import Unsaved
from ._values import Reader, matters

Numbers = NDArray[np.int64]

# While no more of the slots than this share are each site's own, they hide one value in 400,000.
_HASHES, _FULLEST = 8, 1 / 5
_LEAST_SLOTS, _GROWTH = 256, 4
_NONE = -(1 << 62)  # in a claim, for what is left to other sites


class Attributes:
    """A part of Elastic's state: the attributes of these names, such as "scale" or "config.dropout", in all a model's modules."""

    def __init__(self, model: torch.nn.Module, *names: str) -> None:
        self._model, self._names = model, names

    def _places(self) -> Iterator[tuple[str, Any, str]]:
        for prefix, module in self._model.named_modules():
            for name in self._names:
                *path, last = name.split(".")
                owner = functools.reduce(lambda owner, key: getattr(owner, "__dict__", {}).get(key), path, module)
                if hasattr(owner, "__dict__"):
                    yield f"{prefix}:{name}", owner, last

    def state_dict(self) -> dict[str, Any]:
        return {key: vars(owner)[name] for key, owner, name in self._places() if name in vars(owner)}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        for key, owner, name in self._places():
            if key in state:
                setattr(owner, name, state[key])


def _of_buffer(name: str) -> str:
    path, _, last = name.rpartition(".")
    return f"{path.replace('.', ' ')}.{last}"


@functools.cache
def _hashes_of(name: str) -> Numbers:
    return np.frombuffer(hashlib.blake2b(name.encode(), digest_size=4 * _HASHES).digest(), "<u4").astype(np.int64)


def _differing(bounds: Numbers) -> NDArray[np.bool_]:
    return bounds[0] > -bounds[1]


class Undeclared:
    """The attributes and the unsaved buffers of some models. Call begin() as training does, and look() for each sum.

    One more slot is for the buffers that DDP would keep equal, which are never each site's own.

    Attributes:
        is_on_trial: The site has jumped, and has yet to be compared.
        abstains: It has not run the iteration that this sum compares.
    """

    def __init__(self, models: list[torch.nn.Module], unsaved: Unsaved) -> None:
        self._models, self._unsaved, self._reader = models, unsaved, Reader()
        self._values: dict[str, object] = {}
        self._spelt: dict[str, str] = {}  # as the slots hold them
        self._names: set[str] = set()  # that the members have had, for an error's sake
        self._kept_equal = 0
        self.is_on_trial = self.abstains = self._has_shared = False
        self._reset(np.zeros(_LEAST_SLOTS, bool))

    def _reset(self, own: NDArray[np.bool_]) -> None:
        """``own`` marks the slots in which members have differed. Their values are not read again."""
        self._own, self._slots, self._spelt = own, np.zeros(len(own), np.int64), {}
        ignores = self._unsaved.ignores
        self._wants = functools.cache(lambda name: matters(name) and not (ignores(name) or self._are_all(own, name)))

    def _are_all(self, marked: NDArray[np.bool_], name: str) -> bool:
        return bool(marked[_hashes_of(name) % len(self._own)].all())

    def begin(self) -> None:
        self._unsaved.begin({name: digest(value) for name, value in self._reader.read(self._models, self._wants).items()})

    def save(self) -> tuple[bytes, list[str]]:
        return self._own.tobytes(), sorted(self._names)

    def load(self, own: bytes, names: list[str]) -> None:
        self._reset(np.frombuffer(own, bool))
        self._names = set(names)

    def look(self, afresh: bool, expects_a_site: bool) -> None:
        """``afresh`` reads large buffers even if PyTorch has counted no write to them. A site's trial reads all large values."""
        is_compared, self._has_shared = self.is_on_trial or self._has_shared or expects_a_site, False
        buffers = self._unsaved.digests(afresh=afresh or is_compared)
        self._values = self._reader.read(self._models, self._wants) | {_of_buffer(name): number for name, number in buffers}
        self._kept_equal = digest(self._unsaved.to_compare())
        if is_compared:
            self._reader.read_large_again()

    def note_sharing(self, is_amid_sum: bool) -> None:
        """The site that gets the state will be compared in the sum that is under way, or else in the next."""
        self._has_shared = True
        if is_amid_sum:
            self._reader.read_large_again()

    @property
    def claim_length(self) -> int:
        return 1 + 4 * (len(self._slots) + 1)

    def claim(self) -> list[int]:
        """Whether a member abstains. Then numbers whose maxima bound the members' slots, and those of the sites on trial."""
        return [int(self.abstains and not self.is_on_trial), *self._bounds().flatten().tolist()]

    def _bounds(self) -> Numbers:
        now = dict(zip(self._values, map(repr, self._values.values()), strict=True))
        for name, value in now.items() ^ self._spelt.items() if now != self._spelt else ():
            self._slots[_hashes_of(name) % len(self._slots)] ^= digest((name, value))
            self._names.add(name.partition(".")[2])
        self._spelt, bounds = now, np.full((2, 2, len(self._slots) + 1), _NONE)
        if not self.abstains:
            slots = np.append(self._slots, self._kept_equal)
            bounds[int(self.is_on_trial)] = slots, -slots
        return bounds

    def _unsure(self, members: Numbers) -> NDArray[np.bool_]:
        """The slots that say nothing of a site on trial."""
        return np.append(self._own, False) | _differing(members) | (members[0] == _NONE)

    def _is_blind(self, members: Numbers) -> bool:
        return bool((self._own | _differing(members)[:-1]).mean() > _FULLEST)

    def counts(self, maxima: Sequence[int]) -> bool:
        members, tried = np.reshape(maxima[1:], (2, 2, -1))
        return tried[0, 0] == _NONE or not (self._is_blind(members) or ((tried > members).any(0) & ~self._unsure(members)).any())

    def accept(self, maxima: Sequence[int]) -> list[str]:
        """The sum counts. Returns the names of the buffers that have drifted apart, though DDP would keep them equal."""
        members = np.reshape(maxima[1:], (2, 2, -1))[0]
        differing = _differing(members)
        self.is_on_trial &= self.abstains or bool(maxima[0] and members[0, 0] == _NONE)
        names = [name for name, _ in self._unsaved.to_compare()] if differing[-1] else []
        names = [name for name in names if self._are_all(differing, _of_buffer(name))] or names
        if self._is_blind(members):
            self._reset(np.zeros(_GROWTH * len(self._own), bool))
        elif (differing[:-1] > self._own).any():
            self._reset(self._own | differing[:-1])
        return names

    def judge(self, maxima: Sequence[int], can_declare: bool) -> str:
        """Why this site, which is on trial, must stop, if so. Only Elastic ``can_declare`` attributes."""
        members = np.reshape(maxima[1:], (2, 2, -1))[0]
        if self._is_blind(members) and not self.abstains:
            return "it has jumped while the members are still finding out which attributes are each site's own: launch it again"
        unsure = self._unsure(members)
        lacking = (self._bounds()[1] > members).any(0) & ~unsure
        if not lacking.any():
            return ""
        # It may lack an attribute altogether.
        known = {f"{module}.{name}" for module in {name.partition(".")[0] for name in self._values} for name in self._names}
        suspect, sound = lacking | unsure, ~lacking
        suspects = (name for name in known | set(self._values) if self._are_all(suspect, name) and not self._are_all(sound, name))
        names = sorted({name.partition(".")[2] for name in suspects}) or ["an attribute that it lacks"]
        listed, buffers = ", ".join(map(repr, names)), {name.rpartition(".")[2] for name, _ in self._unsaved.digests()}
        cure = "set it in every iteration, from the iteration's number"
        if buffers.issuperset(names):
            cure = "register that buffer with persistent=True"
        elif can_declare and not {"requires_grad", "forward_hooks"} & set(names):
            cure += f", or unless it is a function give Elastic attributes=braid.torch.Attributes(model, {listed})"
        return (
            f"it has jumped to another iteration, and {listed} in its modules is not what the members have there, since it is in "
            f"no state_dict(): {cure}, or call {'elastic' if can_declare else 'diloco'}.ignore({listed}) "
            "if each site may have its own"
        )
