"""With GlobalBatches, every update is one process's, whichever sites take part. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import random
import time

import pytest
import torch
import torch.distributed as dist
from sites import Trainer, ddp, failed, network, sites  # noqa: F401
from test_elastic_unequal import FEWER_HOSTS, FEWER_REPLICAS, in_pairs, launch

from braid.torch import GlobalBatches

SAMPLES, SIZE = 50, 11
DATA = torch.randn(SAMPLES, 8, generator=torch.Generator().manual_seed(0))


def loss_of(model, indices):
    return (model(DATA[indices]) - DATA[indices].sum(1, keepdim=True)).square().mean()


def alone(count):
    trainer, batches = Trainer(network(), torch.optim.SGD), GlobalBatches(SAMPLES, SIZE)
    for number in range(count):
        trainer.optimizer.zero_grad()
        loss_of(trainer.model, batches.whole(number)).backward()
        trainer.optimizer.step()
    return pytest.approx(trainer.weights(), abs=1e-5)


def training(rank, wrap, count, leaver=None):
    """The others train slowly while the leaver is away. It is back once it has a share."""
    trainer, batches = Trainer(wrap(network()), torch.optim.SGD), GlobalBatches(SAMPLES, SIZE)
    elastic, path = trainer.join(2, {"patience": 2}, batches=batches).elastic, rank.folder / f"{rank.site}-{dist.get_rank()}.pt"
    if path.exists():
        elastic.iteration, *states = torch.load(path)
        for part, state in zip((trainer.model, batches), states, strict=True):
            part.load_state_dict(state)
    for attempt in elastic.batches(batches, count):
        if rank.site == leaver and batches.number == 3:
            rank.stop_once(f"there {dist.get_rank()}")
        if rank.site == leaver and batches.number > 3 and batches.weight:
            rank.note("back")
        time.sleep(1 if leaver and batches.number > 3 and not rank.has("back") else 0)
        trainer.optimizer.zero_grad()
        with attempt:
            (batches.weight * loss_of(trainer.model, batches.indices)).backward()
        if attempt.committed:
            trainer.optimizer.step()
            rank.note(f"among {len(attempt.members)}")
    if not leaver:
        torch.save([elastic.iteration, trainer.model.state_dict(), batches.state_dict()], path)
    return trainer.weights(), batches.number


@pytest.mark.parametrize("layout, wrap", [(FEWER_HOSTS, ddp), (FEWER_REPLICAS, in_pairs)])
def test_a_site_is_lost_and_returns(sites, layout, wrap):
    launch(sites, training, layout, wrap=wrap, count=60, leaver="west")
    for number in range(len(layout["west"])):
        sites.wait(f"there {number}")
    sites.kill("west")
    sites.wait("among 2")
    launch(sites, training, layout, "west", wrap=wrap, count=60, leaver="west")
    assert sites.result() == (alone(60), 60) and sites.has("back")


def test_a_run_resumes_on_other_sites(sites):
    for count, layout in (4, FEWER_REPLICAS), (9, FEWER_HOSTS | {"north": (0,)}), (9, FEWER_HOSTS | {"north": (0,)}):
        sites.job += "-next"
        launch(sites, training, layout, wrap=ddp, count=count)
        assert sites.result() == (alone(count), count)


def undeclared(rank):
    next(Trainer().join().elastic.batches(GlobalBatches(SAMPLES, SIZE), 1))


def test_it_must_be_in_the_state(sites):
    sites.launch(undeclared)
    assert failed(sites.ends(), "ValueError", "part of the state")


@pytest.mark.parametrize("seed", range(20))
def test_each_pass_has_every_sample_once_however_the_members_change(seed):
    draw = random.Random(seed)
    batches, ranks, used = GlobalBatches(SAMPLES, SIZE, seed or None), [2, 0, 3, 9], []
    while batches.number < 2 * SAMPLES:
        if draw.random() < 0.3:
            ranks = [*ranks[:1], *(draw.choice([0, each, 1, 9]) for each in ranks[1:])]
        shares = []
        for site, rank in [(site, rank) for site, count in enumerate(ranks) for rank in range(count)]:
            batches.deal(site, rank, ranks[site], 9)
            shares += [(index, batches.weight / len(batches.indices) / sum(ranks)) for index in batches.indices if batches.weight]
        if factor := batches.count(ranks):
            assert [factor * weight for _, weight in shares] == pytest.approx([1 / SIZE] * SIZE)
            assert sorted(index for index, _ in shares) == sorted(batch := batches.whole(batches.number - 1))
            used += batch
    assert all(sorted(used[start : start + SAMPLES]) == list(range(SAMPLES)) for start in range(0, len(used), SAMPLES))


def test_other_settings_are_refused():
    with pytest.raises(ValueError, match="size=11"):
        GlobalBatches(SAMPLES, 12).load_state_dict(GlobalBatches(SAMPLES, SIZE).state_dict())
    with pytest.raises(ValueError, match="at least 1"):
        GlobalBatches(SAMPLES, 0)
