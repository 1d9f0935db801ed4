"""Drawn scripts, with no network: a site with any checkpoint and any state enters the members' loop or stops."""

import copy
import itertools
import math
import random
from collections import Counter
from typing import NamedTuple

from braid.torch.elastic._epochs import Epochs


class Loop(NamedTuple):
    number: int | None
    begins: int
    length: int
    spare: float  # how long before its end it is left
    is_relative: bool  # its end is worked out from elastic.iteration

    def call(self, iteration):
        return self.number, float((iteration if self.is_relative else self.begins) + self.length + self.spare)


def draw(rng):
    script, begins, number, numbered = [], 0, 0, rng.choice([0, 0.5, 1])
    for _ in range(rng.randint(1, 5)):
        number += rng.random() < 0.8
        spare = rng.choice([0, 0, 1, 2, math.inf])
        script.append(Loop(number if rng.random() < numbered else None, begins, rng.randint(1, 2), spare, rng.random() < 0.3))
        begins += script[-1].length
    return script


def states_of_a_run(script, first):
    """Each iteration, with its loop and the history that a site would be given there. None if the script is refused."""
    epochs, states = Epochs(), []
    for place, loop in enumerate(script[first:], first):
        if epochs.begin(loop.call(loop.begins), loop.begins):
            return None
        if place == first:
            epochs.start(loop.begins)
        epochs.has_tried = True
        states += [(loop.begins + step, place, copy.deepcopy(epochs.history)) for step in range(loop.length)]
    return states


def loop_entered(script, first, iteration, history):
    """As Elastic takes a site back. None if it stops."""
    epochs, shown = Epochs(), script[first].begins
    epochs.begin(script[first].call(shown), shown)
    epochs.history = copy.deepcopy(history)
    for place, loop in enumerate(script[first:], first):
        if place > first:
            epochs.follow(loop.call(shown), loop.is_relative, loaded=True)
        if not epochs.is_over() and (iteration < epochs.call[1] or history.started != iteration == epochs.call[1]):
            return None if epochs.enter(iteration) or epochs.history.present != history.present else place
        shown = min(epochs.passed_end(), iteration)
    return "past the last"


def test_a_site_enters_the_members_loop_or_stops():
    seen = Counter()
    for seed in range(3000):
        script = draw(random.Random(seed))
        numbers = [loop.number for loop in script]
        is_as_advised = None not in numbers and len(set(numbers)) == len(script) and not any(loop.is_relative for loop in script)
        if states_of_a_run(script, 0) is None:
            assert not is_as_advised, script
            continue
        for theirs, own in itertools.product(range(len(script)), repeat=2):
            for iteration, place, history in states_of_a_run(script, theirs):
                if own <= place:
                    entered = loop_entered(script, own, iteration, history)
                    assert entered == place or (entered is None and not is_as_advised), (script, theirs, own, iteration)
                    seen[entered is None] += 1
    assert seen[False] > seen[True] > 0
