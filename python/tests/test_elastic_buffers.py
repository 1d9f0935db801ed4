"""Buffers that change their shapes, and state that is no buffer, under Elastic and DiLoCo. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import pytest
import torch
from faults import abort_at_call
from sites import Trainer, alone, ddp, failed, fsdp, loss_on, network, sites  # noqa: F401
from test_diloco import Learner
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor


class Growing(torch.nn.Module):
    """As the observers of quantization-aware training."""

    def __init__(self):
        super().__init__()
        self.register_buffer("mean", torch.zeros(1))

    def forward(self, x):
        self.mean.resize_(x.shape[1]).copy_(x.detach().mean(0))
        return x


class Lazy(Growing):
    def __init__(self):
        super().__init__()
        self.mean = None

    def forward(self, x):
        self.mean = x.detach().mean(0)
        return x


class Sharded(Growing):
    def __init__(self):
        super().__init__()
        self.mean = DTensor.from_local(self.mean, init_device_mesh("cpu", (1,)))

    def forward(self, x):
        self.mean.to_local().copy_(x.detach().mean())
        return x


class Constant(torch.nn.Identity):
    mean = torch.zeros(1)

    def get_extra_state(self):
        return {"mean": self.mean, "kinds": {"a", "b", "c"}}

    def set_extra_state(self, state):
        self.mean = state["mean"]


class Extra(Constant):
    forward = Lazy.forward


def under_diloco(rank, layer, differs=False):
    model = network().append(layer())
    if differs and rank.site == "north":
        model[-1].mean = torch.ones(1)
    learner = Learner(model).join()
    for iteration in learner.diloco.iterations(6):
        learner.learn(iteration, [learner.diloco.rank])
    return model[0].weight.tolist()


@pytest.mark.parametrize(
    ("layer", "words"),
    [(Growing, "3.mean was"), (Lazy, "3.mean was"), (Sharded, "3.mean has changed"), (Extra, "of 3 has changed")],
)
def test_diloco_refuses_what_would_end_different(sites, layer, words):
    sites.launch(under_diloco, layer=layer)
    assert failed(sites.ends(), "BraidError", words)


def test_diloco_takes_extra_state_that_is_the_same_everywhere(sites):
    sites.launch(under_diloco, layer=Constant)
    assert sites.result()
    sites.job += "-again"
    sites.launch(under_diloco, layer=Constant, differs=True)
    assert failed(sites.ends("north"), "BraidError", "not the same as at the other sites")


def under_elastic(rank):
    return Trainer(ddp(network().append(Growing()))).join(3).train(3)


def test_a_buffer_may_grow_after_the_state_has_been_shared(sites):
    sites.launch(under_elastic)
    assert sites.result() == alone(3)


class Counting(torch.nn.Module):
    def __init__(self, in_a_parameter):
        super().__init__()
        self.passes = torch.nn.Parameter(torch.zeros(1), requires_grad=False) if in_a_parameter else 0
        self.register_buffer("unsaved", torch.zeros(1), persistent=False)

    def forward(self, x):
        self.passes += 1
        self.unsaved += 1
        return x


def failing_once(rank, wrap, in_a_parameter):
    trainer, attempts = Trainer(wrap(network().append(layer := Counting(in_a_parameter)))).join(3), 0
    for attempt in trainer.elastic.attempts(3):
        attempts += 1
        with abort_at_call(1, rank.site == "north" and attempts == 2):
            trainer.take(attempt)
    return trainer.elastic._sync.failures, int(layer.passes), int(layer.unsaved)


@pytest.mark.parametrize(("wrap", "in_a_parameter"), [(ddp, True), (fsdp, False)])
def test_an_abort_leaves_no_trace_in_attributes_frozen_parameters_or_unsaved_buffers(sites, wrap, in_a_parameter):
    sites.launch(failing_once, wrap=wrap, in_a_parameter=in_a_parameter)
    assert sites.result() == (1, 3, 3)


def after_a_forward_pass(rank):
    model = ddp(torch.nn.Sequential(torch.nn.Linear(8, 4), torch.nn.BatchNorm1d(4)))
    with torch.no_grad():
        loss_on(model, 0, torch.distributed.get_rank())
    return Learner(model).join().train(6)


def test_diloco_takes_ranks_whose_buffers_a_forward_pass_has_made_different(sites):
    sites.launch(after_a_forward_pass, hosts=(0, 1))
    assert sites.result()
