"""Elastic and DiLoCo on sites with unequal numbers of hosts and ranks, against one process. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import time

import pytest
import torch
import torch.distributed as dist
from conftest import SITES
from sites import Trainer, ddp, failed, fsdp, loss_on, network, sites  # noqa: F401
from test_diloco import Learner

COUNT = 6
# By site, the host of each rank.
FEWER_RANKS = {"east": (0, 0), "west": (0, 0), "north": (0,)}
FEWER_HOSTS = {"east": (0,), "west": (1, 0), "north": (0, 1, 0)}
FEWER_REPLICAS = {"east": (0, 0), "west": (0, 0, 1, 1), "north": (0, 0)}


def in_pairs(module):
    return fsdp(module, copies=dist.get_world_size() // 2)


def launch(sites, script, layout, *names, pause=0, **arguments):
    for site in names or SITES:
        sites.launch(script, site, hosts=layout[site], **arguments)
        time.sleep(pause)


def training(rank, wrap, leaver=None):
    trainer = Trainer(wrap(network(SITES.index(rank.site)))).join(3)
    rank.note(f"{rank.site} {dist.get_rank()}", trainer.elastic.rank)
    there = f"there {dist.get_rank()}"
    return trainer.train(COUNT, lambda attempt: (rank.site, attempt.iteration) == (leaver, 3) and rank.stop_once(there))


def alone(sites, *layouts):
    """The first layout is of the first three iterations, and the last of the rest."""
    trainer = Trainer(network())
    for iteration in range(COUNT):
        layout = layouts[0] if iteration < 3 else layouts[-1]
        ranks = {sites.wait(f"{site} {number}") for site, hosts in layout.items() for number in range(len(hosts))}
        assert len(ranks) == sum(map(len, layout.values())), "two ranks draw the same data"
        trainer.optimizer.zero_grad()
        (sum(loss_on(trainer.model, iteration, rank) for rank in ranks) / len(ranks)).backward()
        trainer.optimizer.step()
    return pytest.approx(trainer.weights(), abs=1e-4)


def kill(sites, layout, site):
    for number in range(len(layout[site])):
        sites.wait(f"there {number}")
    sites.kill(site)


@pytest.mark.parametrize(
    "layout, wrap, leaver, pause",
    [
        (FEWER_RANKS, ddp, "north", 0),
        (FEWER_HOSTS, ddp, "north", 2),
        (FEWER_HOSTS, ddp, "west", 0),
        (FEWER_REPLICAS, in_pairs, "west", 0),
        (FEWER_REPLICAS, in_pairs, "east", 2),
    ],
)
def test_every_rank_counts_once_and_any_site_may_return(sites, layout, wrap, leaver, pause):
    launch(sites, training, layout, pause=pause, wrap=wrap, leaver=leaver)
    kill(sites, layout, leaver)
    launch(sites, training, layout, leaver, wrap=wrap, leaver=leaver)
    assert sites.result() == alone(sites, layout)


def test_a_site_may_return_smaller_but_not_larger_than_the_largest(sites):
    before = dict.fromkeys(SITES, (0, 1))
    launch(sites, training, before, wrap=ddp, leaver="north")
    kill(sites, before, "north")
    sites.launch(training, "north", hosts=(0, 0, 1, 1), wrap=ddp)
    assert failed(sites.ends("north"), "BraidError", "none may have more than the 2")
    sites.launch(training, "north", hosts=(0,), wrap=ddp)
    assert sites.result() == alone(sites, before, before | {"north": (0,)})


def test_sites_that_shard_the_model_otherwise_are_told_so(sites):
    launch(sites, training, FEWER_RANKS, wrap=fsdp)
    assert failed(sites.ends(), "BraidError", "shard the model over equally many ranks")


def adding(rank, wrap):
    """Each iteration adds its site's number to every weight."""
    model = wrap(network())
    learner = Learner(model).join(delay=0, keep=0, outer=lambda weights: torch.optim.SGD(weights, 1), options={"patience": 5})
    for iteration in learner.diloco.iterations(12):
        if (rank.site, iteration) == ("north", 6):
            rank.stop_once(f"there {dist.get_rank()}")
        for weight in model.parameters():
            weight.data += SITES.index(rank.site) if iteration < 3 else 0
    return learner.weights()


@pytest.mark.parametrize("layout, wrap", [(FEWER_HOSTS, ddp), (FEWER_REPLICAS, in_pairs)])
def test_diloco_weighs_a_site_by_its_ranks(sites, layout, wrap):
    launch(sites, adding, layout, wrap=wrap)
    kill(sites, layout, "north")
    launch(sites, adding, layout, "north", wrap=wrap)
    move = 3 * sum(SITES.index(site) * len(hosts) for site, hosts in layout.items()) / sum(map(len, layout.values()))
    assert sites.result() == pytest.approx([weight + move for weight in Learner(network()).weights()], abs=1e-4)
