"""GlobalBatches on unequal sites, with clipping, a scheduler and drawn faults, against one process. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import random
import time

import pytest
import torch
import torch.distributed as dist
from conftest import SITES
from sites import Trainer, ddp, network, sites  # noqa: F401
from test_elastic_batches import SAMPLES, loss_of
from test_elastic_unequal import FEWER_HOSTS, FEWER_RANKS, FEWER_REPLICAS, in_pairs, launch

from braid.torch import GlobalBatches

COUNT = 24


class Script(Trainer):
    def __init__(self, model, size):
        super().__init__(model, lambda parameters, lr: torch.optim.SGD(parameters, 5 * lr, momentum=0.9))
        self.batches, self.schedule = GlobalBatches(SAMPLES, size), torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.95)

    def update(self):
        torch.nn.utils.clip_grad_norm_(self.model.parameters(), 4)
        self.optimizer.step()
        self.schedule.step()


def training(rank, wrap, size, victim, fault, at, grace):
    script = Script(wrap(network(SITES.index(rank.site))), size)
    batches, options = script.batches, {"patience": 2, **({"grace": grace} if grace else {})}
    elastic = script.join(2, options, batches=batches, schedule=script.schedule).elastic

    def meet(*unused):
        if rank.site == victim and batches.number >= at and not rank.has(name := f"there {dist.get_rank()}"):
            rank.stop_once(name) if fault.startswith("kill") else (rank.note(name), rank.wait("made"))

    for attempt in elastic.batches(batches, COUNT):
        time.sleep(0.3 * rank.has("made"))
        script.optimizer.zero_grad()
        with attempt:
            loss = batches.weight * loss_of(script.model, batches.indices)
            loss.register_hook(meet) if fault != "kill after the commit" else None
            loss.backward()
        if attempt.committed:
            meet() if fault == "kill after the commit" else None
            script.update()
    return script.weights(), batches.number


def alone(size):
    script = Script(network(), size)
    for number in range(COUNT):
        script.optimizer.zero_grad()
        loss_of(script.model, script.batches.whole(number)).backward()
        script.update()
    return pytest.approx(script.weights(), abs=1e-4)


@pytest.mark.parametrize("at", [0, 5, COUNT - 1])
@pytest.mark.parametrize("fault", ["kill", "kill after the commit", "kill and shrink", "cut", "late"])
def test_every_update_is_that_of_one_process(sites, fault, at):
    draw = random.Random(f"{fault} {at}")
    hosts, wrap = draw.choice([(FEWER_HOSTS, ddp), (FEWER_RANKS, ddp), (FEWER_REPLICAS, in_pairs)])
    layout = dict(zip(draw.sample(SITES, 3), hosts.values(), strict=True))
    victim, size = draw.choice(SITES), draw.choice([3, 11, 64])
    plan = {"wrap": wrap, "size": size, "victim": victim, "fault": fault, "at": at, "grace": 0.5 * (fault == "late")}
    print(layout, plan)
    launch(sites, training, layout, **plan)
    for number in range(len(layout[victim])):
        sites.wait(f"there {number}")
    if fault.startswith("kill"):
        sites.kill(victim)
        smallest = (0,) if wrap is ddp else (0, 0)
        launch(sites, training, layout | ({victim: smallest} if "shrink" in fault else {}), victim, **plan)
    elif fault == "cut":
        sites.lab.fault("isolate", f"site/{victim}")
    time.sleep(3 * (fault == "late"))
    sites.note("made")
    time.sleep(5 * (fault == "cut"))
    sites.lab.undo()
    assert sites.result() == (alone(size), COUNT)
