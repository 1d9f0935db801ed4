"""The objects that a module holds are put back whole, or not at all. See journal/bugs/objects-that-a-module-holds.md."""

import copy
import dataclasses
import enum
import itertools
import pathlib
import random
import threading
import types
import weakref
from typing import Any

import numpy as np
import pytest
import torch

from braid.torch._models._contents import Contents


@dataclasses.dataclass
class Ordinary:
    count: int
    held: Any


@dataclasses.dataclass(slots=True)
class Slotted:
    count: int
    held: Any


@dataclasses.dataclass(slots=True, frozen=True)
class Frozen:
    count: int
    held: Any


class Both(Slotted):
    """It has a __dict__ too."""


class Kind(enum.Enum):
    ONE = 1


KINDS = Ordinary, Slotted, Frozen, Both, types.SimpleNamespace
CONSTANTS = None, 1.5, "text", Kind.ONE, torch.float32, pathlib.Path("a"), int, np.float32(2), (1, 2), frozenset([1])


def holding(value):
    module = torch.nn.Module()
    module.value = value
    return module


def draw_data(draw, depth, changes):
    """Adds to ``changes`` a way to change each of its parts."""
    if not depth:
        return draw.choice(CONSTANTS)
    held = draw_data(draw, depth - 1, changes)
    if draw.random() < 0.5:
        held = draw.choice([[held], {"key": held}, (held,)])
        if not isinstance(held, tuple):
            changes.append(held.clear)
    part = draw.choice(KINDS)(count=0, held=held)
    changes += [lambda: object.__setattr__(part, "count", 1), lambda: object.__delattr__(part, "held")]
    if hasattr(part, "__dict__"):
        changes.append(lambda: setattr(part, "new", torch.ones(1)))
    return part


def described(value):
    if isinstance(value, KINDS):
        return [type(value), *(described(getattr(value, name, "unset")) for name in ("count", "held", "new"))]
    if isinstance(value, (list, tuple, dict)):
        return [type(value), *map(described, value.items() if isinstance(value, dict) else value)]
    return value


def test_plain_data_is_put_back_however_deep():
    for seed in range(500):
        draw, changes = random.Random(seed), []
        module = holding(draw_data(draw, draw.randint(1, 4), changes))
        wanted, contents = described(module.value), Contents([module])
        for _ in range(2):
            for change in draw.sample(changes, draw.randint(1, len(changes))):
                change()
            assert not contents.lasting_change()
            contents.put_back()
            assert described(module.value) == wanted, seed


class Stream(random.Random):
    """Its state is in C, beside its attributes."""


OTHERS = {
    "iterator": itertools.count,
    "generator": lambda: (each for each in range(3)),
    "random": Stream,
    "lock": threading.Lock,
    "closure": lambda: lambda: None,
    "dead proxy": lambda: [weakref.proxy(Ordinary(0, None))],
    "tensor": lambda: torch.ones(1),
    "array": lambda: np.ones(1),
    "bytes": bytearray,
    "module": torch.nn.Identity,
    "many numbers": lambda: [0] * 10**6,
    "many objects": lambda: [Slotted(0, None) for _ in range(10**4)],
}


@pytest.mark.parametrize("kind", [Ordinary, Slotted])
@pytest.mark.parametrize("other", OTHERS)
def test_an_object_that_holds_anything_else_is_only_compared(kind, other):
    for held in OTHERS[other](), {"deep": [Ordinary(0, OTHERS[other]())]}, {OTHERS["iterator"](): 0}:
        module = holding(kind(0, held))
        contents = Contents([module])
        assert not contents.lasting_change()
        module.value.count += 1
        assert contents.lasting_change() == f"{kind.__name__}.count"


def test_objects_may_hold_each_other():
    first = Ordinary(0, None)
    first.held = Slotted(0, first)
    contents = Contents([holding(first), holding(first.held)])
    first.count = first.held.count = 1
    contents.put_back()
    assert first.count == first.held.count == 0


def test_the_slots_of_a_module_and_the_attributes_of_a_container_are_put_back():
    class Counting(torch.nn.Module):
        __slots__ = ("calls",)

    class History(list):
        total = 0

    module = Counting()
    module.calls, module.history = [], History()
    contents = Contents([module])
    module.calls.append(1)
    module.calls, module.history.total = None, 1
    contents.put_back()
    assert (module.calls, module.history.total) == ([], 0)


def test_what_a_path_caches_is_no_change():
    module = holding(pathlib.Path("a") / "b")
    contents = Contents([module])
    assert {module.value: str(module.value)}
    assert not contents.lasting_change()


@pytest.mark.parametrize("hold", [lambda teacher: [teacher], lambda teacher: Ordinary(0, teacher.weight)])
def test_a_weight_that_is_no_childs_is_known_by_its_bits(hold):
    teacher = torch.nn.Linear(2, 2)
    contents = Contents([holding(hold(teacher))])
    teacher.load_state_dict(copy.deepcopy(teacher.state_dict()))
    assert not contents.lasting_change()
    contents = Contents([holding(hold(teacher))])
    teacher.weight.data.mul_(0.5)
    assert contents.lasting_change()
