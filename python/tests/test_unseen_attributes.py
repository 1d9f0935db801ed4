"""A site that returns without a change to its modules must stop, and one that makes it again goes on. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import numpy as np
import pytest
import torch
from sites import Trainer, ddp, failed, loss_on, network, sites  # noqa: F401
from test_diloco import INTERVAL, Learner

COUNT, KILLED_AT = 15, 6


class Gate(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.scale, self.mask, self.activation, self.table = 1.0, torch.ones(1000), torch.tanh, np.ones(1000)

    def forward(self, x):
        return self.activation(x) * self.scale * self.mask[:4] * self.table[3]


def scaling(by):
    return lambda x: by * x


def set_hook(gate):
    if not gate._forward_hooks:
        gate.register_forward_hook(lambda module, inputs, output: output / 2)


# By what is changed: the name that the error gives, and the change.
CHANGES = {
    "number": ("scale", lambda gate: setattr(gate, "scale", 0.5)),
    "large tensor": ("mask", lambda gate: setattr(gate, "mask", torch.full((1000,), 0.5))),
    "one element through data": ("mask", lambda gate: gate.mask.data[3].fill_(0.5)),
    "large array": ("table", lambda gate: gate.table.put(3, 0.5)),
    "function": ("activation", lambda gate: setattr(gate, "activation", torch.relu)),
    "closure": ("activation", lambda gate: setattr(gate, "activation", scaling(0.5))),
    "hook": ("forward_hooks", set_hook),
}


def changing(rank, whats, diloco=None, until=2, spares=1):
    """Each change is made to a gate of its own. It is made again later, but not as a round begins.

    Other gates, which no pass uses, have a scale that is each site's own.
    """
    module, gates = network(), {what: Gate() for what in whats}
    module.extend(gates.values())
    module[0].spares = torch.nn.ModuleList(Gate() for _ in range(spares))
    if "closure" in gates:
        gates["closure"].activation = scaling(1.0)

    def before(iteration):
        for what, gate in gates.items() if 1 <= iteration < until or (iteration > KILLED_AT and iteration % INTERVAL) else ():
            CHANGES[what][1](gate)
        for spare in module[0].spares:
            spare.scale = rank.site
        if (rank.site, iteration) == ("north", KILLED_AT):
            rank.stop_once("there")

    if diloco is None:
        Trainer(ddp(module)).join(3).train(COUNT, lambda attempt: before(attempt.iteration))
    else:
        Learner(module).join(options={"patience": 5}, delay=diloco).train(COUNT, before)
    return loss_on(module, 0, 0).item()


def relaunching_north(sites, **arguments):
    sites.launch(changing, **arguments)
    sites.wait("there")
    sites.kill("north")
    sites.launch(changing, "north", **arguments)


@pytest.mark.parametrize("what", CHANGES)
def test_a_site_that_lacks_a_change_stops(sites, what):
    relaunching_north(sites, whats=[what])
    assert failed(sites.ends("north"), "BraidError", f"elastic.ignore('{CHANGES[what][0]}')")


def test_hundreds_of_values_that_are_each_sites_own_hide_nothing(sites):
    relaunching_north(sites, whats=["number"], spares=300)
    assert failed(sites.ends("north"), "BraidError", "and 'scale' in its modules is not what the members have")


@pytest.mark.parametrize("what, delay", [("number", 0), ("large array", 2), ("function", 3)])
def test_so_it_does_under_diloco_though_it_makes_the_change_before_its_sync(sites, what, delay):
    relaunching_north(sites, whats=[what], diloco=delay)
    assert failed(sites.ends("north"), "BraidError", f"diloco.ignore('{CHANGES[what][0]}')")


@pytest.mark.parametrize("diloco", [None, 0, 3])
def test_a_site_that_makes_the_changes_in_every_iteration_returns(sites, diloco):
    relaunching_north(sites, whats=list(CHANGES), diloco=diloco, until=COUNT, spares=20 * (diloco is None))
    assert sites.result()
