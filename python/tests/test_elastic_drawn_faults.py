"""Drawn runs of scripts with side effects match one process that is told the members of each sum. See sites.py.

Sites are killed, cut off, or abort a step though they are healthy. It draws a fifteenth as many runs as --loops says.
campaign_of_faults.py runs many more.
"""

# ruff: noqa: F811 (the fixture is imported)

import contextlib
import itertools
import random
import time
from dataclasses import dataclass, replace

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENT, SITES
from faults import abort_at_call
from sites import ddp, fsdp, sites  # noqa: F401
from test_elastic_unequal import FEWER_HOSTS, FEWER_REPLICAS, in_pairs

import braid.torch

STAGE = 2  # iterations
PATIENCE = 1  # seconds


def pytest_generate_tests(metafunc):
    first, count = metafunc.config.getoption("first"), metafunc.config.getoption("loops") // 15
    metafunc.parametrize("seed", range(first, first + count))


@dataclass
class Plan:
    wrap: object
    hosts: tuple
    min_sites: int
    has_blocks: bool
    effects: list
    faults: list  # each a kind and a site
    layout: dict | None = None  # in place of hosts, for unequal sites

    def hosts_of(self, site):
        return self.layout[site] if self.layout else self.hosts


def draw(seed):
    rng = random.Random(seed)
    wrap, hosts = rng.choice([ddp, fsdp]), rng.choice([(0,), (0, 1), (0, 0)])
    faults = [(kind, rng.choice(SITES)) for kind in rng.sample(["kill", "cut", "abort", rng.choice(["kill", "abort"])], 4)]
    effects = [effect for effect in ("decay", "reset", "remembered", "draw", "attribute") if rng.random() < 0.6]
    return Plan(wrap, hosts, 2 + seed % 2, rng.random() < 0.5, effects, faults)


def draw_unequal(seed):
    plan = draw(seed)
    layout, wrap = (FEWER_HOSTS, ddp) if plan.wrap is ddp else (FEWER_REPLICAS, in_pairs)
    return replace(plan, wrap=wrap, layout=dict(zip(random.Random(seed).sample(SITES, len(SITES)), layout.values())))


class Net(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.norm, self.last = torch.nn.Linear(8, 16), torch.nn.BatchNorm1d(16), torch.nn.Linear(16, 4)
        self.register_buffer("mask", torch.ones(16))
        self.scale = self.bias = self.gain = 1.0

    def forward(self, x):
        return self.last(torch.tanh(self.norm(self.first(x))) * self.mask) * self.scale * self.gain + self.bias


class Notes:
    def __init__(self):
        self.load_state_dict({"stage": -1, "members": [], "faults": [], "batch": 0})

    def state_dict(self):
        return {"stage": self.stage, "members": self.members, "faults": self.faults, "batch": self.batch}

    def load_state_dict(self, state):
        vars(self).update(state, loader=itertools.count(state["batch"]))


class Script:
    """BatchNorm, two accumulated passes, clipping, a scheduler, and a GradScaler that sees one rank overflow."""

    def __init__(self, effects, seed=0, wrap=lambda module: module):
        torch.manual_seed(seed)
        self.effects, self.net, self.notes, self.own_stage = effects, Net().double(), Notes(), None
        self.model = wrap(self.net)
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=0.02, momentum=0.9)
        self.schedule = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.99)
        self.scaler = torch.amp.GradScaler("cpu", growth_interval=3)
        self.state = {name: getattr(self, name) for name in ("model", "optimizer", "schedule", "scaler", "notes")}

    def before(self, iteration):
        net, notes, stage = self.net, self.notes, iteration // STAGE
        self.optimizer.zero_grad()
        if "reset" in self.effects:
            net.mask.fill_(1) if notes.stage != stage else net.mask.mul_(0.9)
            notes.stage = stage
        if "remembered" in self.effects and self.own_stage != stage:
            self.own_stage, net.scale = stage, 1 + stage % 2
        if "draw" in self.effects:
            notes.batch = next(notes.loader) + 1
            net.bias = notes.batch % 7 / 7
            net.first.weight.data.mul_(0.99)
        if "attribute" in self.effects:
            net.gain *= 0.99

    def backward(self, iteration, rank):
        for holds in (True, False):
            inputs = torch.randn(16, 8, generator=torch.Generator().manual_seed(1000 * iteration + 2 * rank + holds)).double()
            if hasattr(self.model, "set_requires_gradient_sync"):
                self.model.set_requires_gradient_sync(not holds)
            with self.model.no_sync() if holds and hasattr(self.model, "no_sync") else contextlib.nullcontext():
                loss = (self.model(inputs) - inputs[:, :4].sin()).square().mean()
                self.scaler.scale(loss * (torch.inf if (iteration % 7, rank) == (3, 0) else 1)).backward()

    def update(self):
        self.scaler.unscale_(self.optimizer)
        torch.nn.utils.clip_grad_norm_(self.model.parameters(), 0.3)
        self.scaler.step(self.optimizer)
        self.scaler.update()
        self.schedule.step()

    def after(self):
        if "decay" in self.effects:
            self.net.last.weight.data.mul_(0.98)

    def values(self):
        whole = (each.full_tensor() if hasattr(each, "full_tensor") else each for each in self.net.state_dict().values())
        return torch.cat([each.flatten().double() for each in whole]).tolist()


def train(rank, plan):
    """The next fault comes once every site has been in the last three sums, and the run ends in place of one more."""
    script, last = Script(plan.effects, SITES.index(rank.site), plan.wrap), -1
    options, notes = {"timeout": PATIENT, "patience": PATIENCE}, script.notes
    elastic = braid.torch.Elastic(plan.min_sites, options, gain=braid.torch.Attributes(script.net, "gain"), **script.state)
    for each in (elastic.attempts if plan.has_blocks else elastic.iterations)():
        iteration, aborts = getattr(each, "iteration", each), False
        assert iteration > last
        last = iteration
        if notes.members[max(notes.faults, default=0) :][-3:] == [SITES] * 3:
            if (number := len(notes.faults)) == len(plan.faults):
                break
            notes.faults.append(iteration)
            rank.note(f"due {number}")
            if plan.faults[number][1] == rank.site:
                aborts = rank.wait(f"made {number}") == "abort" and dist.get_rank() == 0
        script.before(iteration)
        with abort_at_call(2, aborts), contextlib.suppress(braid.ExcludedError):
            with each if plan.has_blocks else contextlib.nullcontext():
                script.backward(iteration, elastic.rank)
            if not plan.has_blocks or each.committed:
                script.update()
                notes.members.append(elastic.members)
        script.after()
        time.sleep(0.05 * (elastic.members != SITES))
    for _ in elastic.iterations(elastic.iteration):
        pass
    return notes.members, script.values()


def one_process(plan, members):
    size = 4 if plan.layout else len(plan.hosts)  # the largest site's shards
    ranks = [size * number + rank for number, site in enumerate(SITES) for rank in range(len(plan.hosts_of(site)))]
    scripts = [Script(plan.effects) for _ in ranks]
    for iteration, names in enumerate(members):
        for rank, script in zip(ranks, scripts):
            script.before(iteration)
            script.backward(iteration, rank)
        counted = [script.net for rank, script in zip(ranks, scripts) if SITES[rank // size] in names]
        means = [sum(each.grad for each in peers) / len(peers) for peers in zip(*(net.parameters() for net in counted))]
        for script in scripts:
            for parameter, mean in zip(script.net.parameters(), means):
                parameter.grad = mean.clone()
            for buffer, first in zip(script.net.buffers(), counted[0].buffers()):
                buffer.copy_(first)
        for script in scripts:
            script.update()
            script.after()
    return scripts[0].values()


def test_a_run_with_drawn_faults_matches_one_process(sites, seed):
    check(sites, draw(seed))


def test_so_does_one_on_unequal_sites(sites, seed):
    check(sites, draw_unequal(seed))


def check(sites, plan):
    print(plan)
    members, values = run(sites, plan)
    assert values == pytest.approx(one_process(plan, members), abs=1e-7)


def run(sites, plan):
    for site in SITES:
        sites.launch(train, site, hosts=plan.hosts_of(site), plan=plan)
    for number, (kind, site) in enumerate(plan.faults):
        sites.wait(f"due {number}")
        if kind == "kill":
            sites.kill(site)
            sites.launch(train, site, hosts=plan.hosts_of(site), plan=plan)
        elif kind == "cut":
            cut = sites.lab.fault("isolate", f"site/{site}")
        sites.note(f"made {number}", kind)
        if kind == "cut":
            time.sleep(2 * PATIENCE)
            sites.lab.undo(cut)
    return sites.result()
