"""Elastic with several models in one backward pass. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import pytest
import torch
from faults import abort_at_call
from sites import Failure, Trainer, alone, ddp, fsdp, network, sites  # noqa: F401

import braid.torch


def with_towers(rank, swaps):
    """East names them in the other order, and may run them so too."""
    names = "ba" if rank.site == "east" else "ab"
    towers = {name: ddp(torch.nn.Linear(1, 1)) for name in names}
    for attempt in braid.torch.Elastic(3, **towers).attempts(2):
        for tower in towers.values():
            tower.zero_grad()
        with attempt:
            sum(towers[name](torch.ones(1)) * ord(name) for name in (names if swaps else "ab")).backward()
        if attempt.committed and any(abs(tower.module.bias.grad - ord(name)) > 0.01 for name, tower in towers.items()):
            rank.note("wrong")
    return True


def test_models_that_a_site_runs_in_another_order_are_not_summed(sites):
    sites.launch(with_towers, swaps=True)
    assert all(isinstance(end, Failure) and "layers" in end.message for end in sites.ends()), sites.ends()
    assert not sites.has("wrong")


def test_the_order_in_which_they_are_named_does_not_matter(sites):
    sites.launch(with_towers, swaps=False)
    assert sites.result() and not sites.has("wrong")


def mixed(rank, trunk, head):
    model = network()
    model[0], model[2] = trunk(model[0]), head(model[2])
    trainer = Trainer(model).join(3)
    for number, attempt in enumerate(trainer.elastic.attempts(4)):
        with abort_at_call(1, rank.site == "north" and number == 1):
            trainer.take(attempt)
    return trainer.weights(), number, trainer.elastic._sync.failures


@pytest.mark.parametrize("trunk, head", [(fsdp, ddp), (ddp, fsdp)])
def test_ddp_trains_beside_fsdp(sites, trunk, head):
    sites.launch(mixed, hosts=(0, 1), trunk=trunk, head=head)
    assert sites.result() == (alone(4, ranks=6), 3, 1)


def test_a_fraction_is_refused_as_a_sites_weight(tmp_path):
    with pytest.raises(ValueError, match="whole numbers"):
        braid.join("weighed", weights={"east": 0.1}, agent=str(tmp_path / "none"), timeout=1)
