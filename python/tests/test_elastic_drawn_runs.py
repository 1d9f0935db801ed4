"""Drawn runs of Elastic and DiLoCo match one process that is given the iterations which each site really trained. See sites.py.

A run is stopped, and resumes from whole, old, torn or missing checkpoints. Then one or two sites are killed, and return together.
Under DiLoCo most runs then go on, until each site leaves its loop in a way and at an iteration of its own, and calls finish().
It draws a tenth as many runs as --loops says.
"""

# ruff: noqa: F811 (the fixture is imported)

import contextlib
import json
import random
import time
from dataclasses import dataclass

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENT, SITES
from exits import WAYS, for_each
from sites import ddp, loss_on, sites  # noqa: F401
from test_diloco import FRAGMENTS, network
from test_diloco_breaks import PLAIN

import braid.torch

ROUND, ROUNDS = 3, 24  # under Elastic each iteration is a step
COUNT = ROUND * ROUNDS
LONGER = COUNT + 3 * ROUND  # the iterations of a run whose sites leave their loops
SLACK = 8  # seconds: a short timeout or grace, which no healthy site may miss
AHEAD_BY_THE_DELAY = 156, 159  # seeds in which two sites replay a round that the third is still training in
BASE_RATE, DECAY = 0.02, 0.98


def pytest_generate_tests(metafunc):
    first, count = metafunc.config.getoption("first"), metafunc.config.getoption("loops") // 10
    metafunc.parametrize("seed", sorted({*range(first, first + count), *AHEAD_BY_THE_DELAY}))


@dataclass
class Plan:
    is_diloco: bool
    hosts: tuple
    fragments: int
    delay: int
    keep: float
    options: dict
    saved: dict  # by site, how many iterations each rank's checkpoint has had
    leavers: list
    leave_at: int
    min_sites: int
    pause: float  # seconds that a round takes while a site is away
    exits: dict  # by site, how it leaves DiLoCo's loop, and after how many iterations


def draw(seed):
    rng = random.Random(seed)
    is_diloco, hosts = rng.random() < 0.7, rng.choice([(0,), (0, 1), (0, 0)])
    newest = rng.randint(2, 3 * ROUND)
    kinds = [
        [newest] * 2,
        [0, 0],
        [rng.randrange(1, newest)] * 2,
        [newest, rng.randrange(newest)],
        [rng.randrange(newest), newest],
    ]
    saved = {site: rng.choice(kinds)[: len(hosts)] for site in SITES} | {rng.choice(SITES): [newest] * len(hosts)}
    leavers, is_long = rng.sample(SITES, rng.randint(1, 2)), is_diloco and rng.random() < 0.3
    options = {"timeout": SLACK if is_long else PATIENT, "patience": 5} | rng.choice([{}, {"grace": SLACK}])
    min_sites = len(SITES) - len(leavers) + (not is_long and rng.random() < 0.3)
    fragments, delay = rng.randint(1, 2), rng.randint(0, ROUND)
    keep = 0.5 if delay == ROUND * fragments else rng.choice([0, 0.5])
    leave_at = rng.randrange(4 * ROUND, 6 * ROUND)
    ends = rng.choice([[], [LONGER], [rng.randint(COUNT, LONGER)], range(COUNT, LONGER + 2), range(COUNT, LONGER + 2)])
    exits = {site: (rng.choice(WAYS), rng.choice(ends)) for site in SITES if ends and is_diloco}
    pause = 1.25 * SLACK if is_long else 1.5
    return Plan(is_diloco, hosts, fragments, delay, keep, options, saved, leavers, leave_at, min_sites, pause, exits)


class Life:
    """A rank's, from its launch. It notes what it trains, and whom it sees in each sync."""

    def __init__(self, rank, plan, number):
        self.rank, self.plan, self.number = rank, plan, number
        self.name = f"{rank.site}-{dist.get_rank()}"
        self.model = ddp(network(seed=number).double())
        self.optimizer = torch.optim.SGD(self.model.parameters(), BASE_RATE)
        self.schedule = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, DECAY)
        self.path = rank.folder / f"{self.name}.pt"

    def load(self, part):
        for each, state in zip((part, self.optimizer, self.schedule), torch.load(self.path) if self.path.exists() else []):
            each.load_state_dict(state)

    def begin(self, iteration):
        plan, rank = self.plan, self.rank
        if self.number == 1 and rank.site in plan.leavers and iteration == plan.leave_at:
            rank.stop_once(f"stopped {self.name}")
        if self.number == 2 and not rank.has(f"back {rank.site}"):
            rank.note(f"back {rank.site}", iteration // ROUND)
        back = max(rank.wait(f"back {site}") if rank.has(f"back {site}") else ROUNDS for site in plan.leavers)
        if self.number and plan.leave_at <= iteration < (back + 1) * ROUND:
            time.sleep(plan.pause / ROUND)
        self.optimizer.zero_grad()

    def end(self, iteration, members, part):
        self.optimizer.step()
        self.schedule.step()
        with open(self.rank.folder / f"{self.name}-{self.number}.log", "a") as log:
            print(json.dumps([iteration, members]), file=log)
        if self.number == 0 and iteration + 1 == self.plan.saved[self.rank.site][dist.get_rank()]:
            torch.save([each.state_dict() for each in (part, self.optimizer, self.schedule)], self.path)


def flat(model):
    return torch.cat([parameter.detach().flatten() for parameter in model.parameters()]).tolist()


def under_diloco(rank, plan, number):
    life = Life(rank, plan, number)
    settings = {"inner_steps": ROUND * plan.fragments, "fragments": plan.fragments, "delay": plan.delay, "keep": plan.keep}
    diloco = braid.torch.DiLoCo(life.model, min_sites=plan.min_sites, schedule=life.schedule, options=plan.options, **settings)
    life.load(diloco)

    def train(iteration):
        life.begin(iteration)
        loss_on(life.model, iteration, diloco.rank).backward()
        life.end(iteration, diloco.members, diloco)

    how, end = plan.exits.get(rank.site, ("break", LONGER))
    with contextlib.nullcontext() if how in PLAIN else diloco:
        for_each(how, diloco.iterations((LONGER if plan.exits else COUNT) if number else 4 * ROUND), end - 1, train)
    if how in PLAIN and plan.exits:
        diloco.finish()
    return flat(life.model), diloco.members


def under_elastic(rank, plan, number):
    life = Life(rank, plan, number)
    elastic = braid.torch.Elastic(
        plan.min_sites, plan.options, model=life.model, optimizer=life.optimizer, schedule=life.schedule
    )
    life.load(life.model)
    elastic.iteration = life.schedule.last_epoch
    for attempt in elastic.attempts(COUNT if number else 4 * ROUND, epoch=0):
        life.begin(attempt.iteration)
        with attempt:
            loss_on(life.model, attempt.iteration, elastic.rank).backward()
        if attempt.committed:
            life.end(attempt.iteration, attempt.members, life.model)
    return flat(life.model), None


def learn(model, iteration, names, plan):
    ranks = [SITES.index(site) * len(plan.hosts) + rank for site in names for rank in range(len(plan.hosts))]
    model.zero_grad()
    (sum(loss_on(model, iteration, rank) for rank in ranks) / len(ranks)).backward()
    torch.optim.SGD(model.parameters(), BASE_RATE * DECAY**iteration).step()


def elastic_alone(plan, members):
    model = network().double()
    for iteration in range(COUNT):
        learn(model, iteration, members.get(iteration, SITES), plan)
    return flat(model)


def end_of(plan, site):
    return min(plan.exits[site][1], LONGER) if plan.exits else COUNT


def diloco_alone(plan, members, logs):
    """``members`` are by round. A site begins a life with the common model, unless its checkpoint is of the newest round."""
    common, own = network().double(), {site: network().double() for site in SITES}
    weights = dict(common.named_parameters())
    outer = torch.optim.SGD(weights.values(), 0.7, momentum=0.9, nesterov=True)
    resumed = (max(map(max, plan.saved.values())) - 1) // ROUND * ROUND
    goes_on = {site: saved[0] for site, saved in plan.saved.items() if min(saved) == max(saved) > resumed}
    assert {site: min(logs[site, 1]) for site in SITES} == dict.fromkeys(SITES, resumed) | goes_on
    count, stop = LONGER if plan.exits else COUNT, max(end_of(plan, site) for site in SITES)
    work = {site: dict.fromkeys(weights, 0) for site in SITES}  # the iterations in each move
    for number, start in enumerate(range(0, count, ROUND)):
        is_last = start + ROUND == count or stop <= start + ROUND - plan.delay
        end, sent = max(start, stop) if is_last else start + ROUND, {}
        due = end if is_last else end - plan.delay
        names = list(weights) if is_last or plan.fragments == 1 else FRAGMENTS[number % 2]
        for site, model in own.items():
            trained = {*range(goes_on.get(site, resumed)), *logs[site, 1], *logs[site, 2]}
            is_new = (start == resumed and site not in goes_on) or start == min(logs[site, 2], default=None)
            if is_new:
                model.load_state_dict(common.state_dict())
                work[site] = dict.fromkeys(weights, 0)
            send = max(due, goes_on.get(site, 0) * (start == resumed))
            before, beside = len(trained & {*range(start, due)}), len(trained & {*range(due, end)})
            for iteration in range(start, end + 1):
                if iteration == send and site in members.get(number, SITES):
                    owed = set(range(start, min(send, end_of(plan, site))))
                    assert trained >= owed, f"{site} was in round {number}, and had not trained it"
                    sent[site] = {name: (model.get_parameter(name).detach().clone(), work[site][name] + before) for name in names}
                if iteration < end and iteration in trained:
                    learn(model, iteration, [site], plan)
            work[site] = {name: plan.keep * beside if name in names else n + before + beside for name, n in work[site].items()}
        outer.zero_grad()
        for name in names:
            moves = [(weights[name].detach() - weight, done) for weight, done in (each[name] for each in sent.values()) if done]
            if moves:
                lengths, counts = zip(*moves)
                weights[name].grad = sum(lengths) / sum(counts) * max(counts)
            elif number == 0:
                weights[name].grad = torch.zeros_like(weights[name])
            if moves and end == start and (plan.fragments == 1 or name in FRAGMENTS[(number - 1) % 2]):  # it has just had a step
                weights[name].data, weights[name].grad = weights[name].data - weights[name].grad, None
        outer.step()
        for model in own.values():
            for name in names:
                model.get_parameter(name).data.lerp_(weights[name].detach(), 1 - plan.keep)
        if is_last:
            break
    return flat(common)


def read(path):
    return dict(map(json.loads, path.read_text().splitlines())) if path.exists() else {}


def test_a_drawn_run_matches_one_process(sites, seed):
    plan = draw(seed)
    print(plan)
    script = under_diloco if plan.is_diloco else under_elastic
    sites.launch(script, hosts=plan.hosts, plan=plan, number=0)
    sites.result()
    sites.job += "-resumed"
    sites.launch(script, hosts=plan.hosts, plan=plan, number=1)
    for site in plan.leavers:
        for rank in range(len(plan.hosts)):
            sites.wait(f"stopped {site}-{rank}")
    for site in plan.leavers:
        sites.kill(site)
    sites.launch(script, *plan.leavers, hosts=plan.hosts, plan=plan, number=2)
    weights, last_members = sites.result()

    logs = {(site, number): read(sites.folder / f"{site}-0-{number}.log") for site in SITES for number in (1, 2)}
    healthy = set(SITES) - set(plan.leavers)
    members = logs[min(healthy), 1]
    if plan.is_diloco:
        members = {iteration // ROUND - 1: seen for iteration, seen in members.items() if seen}
        members |= dict.fromkeys(range(max(members) + 1, LONGER // ROUND), last_members)
    assert all(healthy <= set(seen) for seen in members.values()), "a healthy site was left out"
    assert all(list(logs[site, 1]) == list(range(min(logs[site, 1]), end_of(plan, site))) for site in healthy)
    assert weights == pytest.approx(
        diloco_alone(plan, members, logs) if plan.is_diloco else elastic_alone(plan, members), abs=1e-6
    )
