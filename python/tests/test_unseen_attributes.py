"""A site that returns without a change to its modules must stop, or train as the members do. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import pytest
import torch
from sites import Failure, Trainer, ddp, loss_on, network, sites  # noqa: F401
from test_diloco import Learner

COUNT, KILLED_AT = 12, 7


class Gate(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.scale, self.mask, self.activation = 1.0, torch.ones(1000), torch.tanh

    def forward(self, x):
        return self.activation(x) * self.scale * self.mask[:4]


def change(gate, what):
    if what == "large tensor":
        gate.mask = gate.mask / 2
    elif what == "function":
        gate.activation = torch.relu
    else:
        gate.scale = 0.5


def changing_once(rank, what):
    """Returns the loss of one batch, which shows the weights and the change."""
    module = network().append(gate := Gate())
    module[0].spare = spare = Gate()  # which no pass uses

    def before(iteration):
        if iteration == 1:
            change(gate, what)
        if what == "same class":
            spare.scale = rank.site
        if (rank.site, iteration) == ("north", KILLED_AT):
            rank.stop_once("there")

    if what == "diloco":
        Learner(module).join(options={"patience": 5}).train(COUNT, before)
    else:
        Trainer(ddp(module)).join(3).train(COUNT, lambda attempt: before(attempt.iteration))
    return loss_on(module, 0, 0).item()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: attributes-that-go-unseen")
@pytest.mark.parametrize("what", ["same class", "large tensor", "function", "diloco"])
def test_a_site_that_lacks_a_change_stops(sites, what):
    sites.launch(changing_once, what=what)
    sites.wait("there")
    sites.kill("north")
    sites.launch(changing_once, "north", what=what)
    (end,) = sites.ends("north")
    if isinstance(end, Failure):
        assert end.kind == "BraidError" and "jumped" in end.message
    elif end != (theirs := sites.result("east", "west")):
        pytest.fail(f"north's model gives a loss of {end}, and the others' {theirs}")
