"""DiLoCo's optimizers step at the rates that the script means: the inner one just after a jump, and the outer one."""

# ruff: noqa: F811 (the fixture is imported)

import gc
import itertools

import pytest
import torch
from conftest import PATIENT, SITES
from sites import failed, sites  # noqa: F401
from test_diloco_schedules import progress_of
from torch.optim.lr_scheduler import CosineAnnealingWarmRestarts, ExponentialLR, LinearLR, MultiStepLR

import braid.torch

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of `lr_scheduler.step")

ROUND, OPTIONS = 4, {"timeout": PATIENT, "patience": PATIENT}
SCHEDULERS = {
    "decay": lambda optimizer: ExponentialLR(optimizer, 0.5),
    "far milestone": lambda optimizer: MultiStepLR(optimizer, [100]),
    "restarts": lambda optimizer: CosineAnnealingWarmRestarts(optimizer, 3),
}
ORDERS = {"before": (0, None), "after": (None, 1), "after, late": (None, 0), "both": (0, 1)}  # the iteration it is levelled with


@pytest.fixture(autouse=True)
def short_searches():
    """Each search for schedulers would go through all of pytest's objects."""
    gc.freeze()
    yield
    gc.unfreeze()


class Site:
    given = None

    def __init__(self, kind, order, epoch):
        self.model, self._order, self._epoch, self.rates = torch.nn.Linear(1, 1), ORDERS[order], epoch, {}
        self.optimizer = torch.optim.SGD(self.model.parameters(), 1.0)
        self.optimizer.step()
        self.scheduler = SCHEDULERS[kind](self.optimizer)

    def iterate(self, iteration, skips=False):
        self._level(iteration, self._order[0])
        if not skips:
            self.optimizer.step()
            self.rates[iteration] = self.optimizer.param_groups[0]["lr"]
        self._level(iteration, self._order[1])

    def _level(self, iteration, ahead):
        while ahead is not None and self.scheduler.last_epoch < (iteration + ahead) // self._epoch:
            self.scheduler.step()


class WarmingUp(Site):
    """It gives DiLoCo a schedule, which it steps before or after it levels the other."""

    def __init__(self, kind, is_first):
        super().__init__(kind, "after", 3)
        self.given, self._is_first = LinearLR(self.optimizer, 0.5, total_iters=100), is_first

    def _level(self, iteration, ahead):
        if ahead and self._is_first:
            self.given.step()
        super()._level(iteration, ahead)
        if ahead and not self._is_first:
            self.given.step()


def after_a_jump(to, *script, skips=False, new=Site):
    """Whether the sync counts, and whether the site that jumped had the member's rates."""
    both = new(*script), new(*script)
    progresses = member, returning = [progress_of(site.model, site.given) for site in both]
    for iteration in member.train_to(to):
        both[0].iterate(iteration)
    returning.jump_to(to)
    for site, progress in zip(both, progresses):
        for iteration in progress.train_to(to + ROUND):
            site.iterate(iteration, skips and progress is returning and iteration == to)
        progress.used.note_send(to)
    maxima = list(map(max, member.used.claim(), returning.used.claim()))
    counts, reason = returning.used.judge(maxima)
    assert member.used.judge(maxima) == (counts, "") and counts != bool(reason)
    return counts, both[1].rates.items() <= both[0].rates.items()


@pytest.mark.parametrize("order", ORDERS)
def test_a_sync_counts_only_if_the_first_iteration_after_a_jump_had_the_members_rate(order):
    for case in itertools.product([4, 8], ["decay", "far milestone"], [order], [1, 3, 5]):
        counts, is_right = after_a_jump(*case)
        assert counts == is_right, case


def test_a_rate_that_comes_round_to_the_first_hides_nothing():
    assert after_a_jump(8, "restarts", "after", 3) == (False, False)


def test_a_site_may_skip_its_first_step_as_after_an_overflow():
    assert after_a_jump(8, "decay", "both", 3, skips=True) == (True, True)


@pytest.mark.parametrize("is_first", [True, False])
def test_what_the_given_schedule_changes_is_not_laid_to_another(is_first):
    assert after_a_jump(8, "far milestone", is_first, new=WarmingUp) == (True, True)
    assert after_a_jump(4, "decay", is_first, new=WarmingUp) == (False, False)


class Two(Site):
    def __init__(self):
        super().__init__("decay", "after", 3)
        self.warm_up = LinearLR(self.optimizer, 0.5, total_iters=100)

    def _level(self, iteration, ahead):
        while self.warm_up.last_epoch < iteration + (ahead or 0):
            self.warm_up.step()
        super()._level(iteration, ahead)


class Fraction(Site):
    def __init__(self):
        super().__init__("restarts", "after", 10)

    def _level(self, iteration, ahead):
        if ahead:
            self.scheduler.step((iteration + 1) / self._epoch)


class ByHand(Site):
    """Its scheduler is level, and it decays the rate itself."""

    def __init__(self):
        super().__init__("far milestone", "before", 1)

    def _level(self, iteration, ahead):
        self.optimizer.param_groups[0]["lr"] *= 0.9
        super()._level(iteration, ahead)


@pytest.mark.parametrize("new", [Two, Fraction, ByHand])
def test_no_late_scheduler_passes_for_a_level_one(new):
    counts, is_right = after_a_jump(4, new=new)
    assert not counts and not is_right


def resuming(rank, order):
    """North has no checkpoint, so it jumps to iteration 8. The others resume amid that round, in which schedulers step."""
    site, path = Site("decay", order, 3), rank.folder / f"{rank.site}.pt"
    diloco = braid.torch.DiLoCo(site.model, min_sites=2, inner_steps=ROUND, delay=0, options=OPTIONS)
    parts = diloco, site.optimizer, site.scheduler
    for part, state in zip(parts, torch.load(path) if path.exists() else []):
        part.load_state_dict(state)
    with diloco:
        for iteration in itertools.takewhile(lambda iteration: iteration < 16, diloco.iterations(20)):
            site.iterate(iteration)
            if iteration == 9 and rank.site != "north":
                torch.save([part.state_dict() for part in parts], path)
        diloco.close(keep_own=True)  # since the run's end would wait for north to return
    return site.rates[15]


@pytest.mark.parametrize("order", ["after", "both"])
def test_a_site_that_levels_its_scheduler_too_late_stops(sites, order):
    sites.launch(resuming, order=order)
    rate = sites.result()
    sites.job += "-next"
    sites.launch(resuming, order=order)
    assert sites.result("east", "west") == rate
    if order == "both":
        assert sites.result("north") == rate
    else:
        assert failed(sites.ends("north"), "BraidError", "trained at other rates than the members")


class Lookahead(torch.optim.SGD):
    """It is made with a copy of its weights."""

    def __init__(self, weights):
        super().__init__(weights, 1)
        for weight in weights:
            self.state[weight]["slow"] = weight.clone()

    def step(self):
        super().step()
        for weight in self.param_groups[0]["params"]:
            weight.copy_(self.state[weight]["slow"].lerp_(weight, 0.5))


OUTERS = {
    "Lookahead": Lookahead,
    "SGD": lambda weights: torch.optim.SGD(weights, 1, momentum=0.5),
    "Adam": lambda weights: torch.optim.Adam(weights, 1),
    "Adagrad": lambda weights: torch.optim.Adagrad(weights, 1, lr_decay=0.5, initial_accumulator_value=3),  # made with a state
}


def scheduling_the_outer_rate(rank, kind):
    model, made = torch.nn.ParameterList([torch.zeros(1, dtype=torch.float64)]), []

    def make(weights):
        made.append(OUTERS[kind](weights))
        return made[-1]

    diloco = braid.torch.DiLoCo(model, min_sites=3, inner_steps=ROUND, delay=0, keep=0, outer=make, options=OPTIONS)
    model[0].data += 5  # as if loaded
    for iteration in diloco.iterations(3 * ROUND):
        made[-1].param_groups[0]["lr"] = 0.5 ** (iteration // ROUND)
        model[0].data += 1
    return model[0].item()


@pytest.mark.parametrize("kind", OUTERS)
def test_a_script_may_keep_the_outer_optimizer_and_set_its_rate(sites, kind):
    sites.launch(scheduling_the_outer_rate, kind=kind)
    outer = OUTERS[kind]([weight := torch.tensor([5], dtype=torch.float64)])
    for number in range(3):
        outer.param_groups[0]["lr"], weight.grad = 0.5**number, torch.full_like(weight, -ROUND)
        outer.step()
    assert sites.result() == pytest.approx(weight.item())


def resuming_amid_a_round(rank, period):
    """North's checkpoint is of the round's last iteration, and the others' are of its first."""
    model, made, path = torch.nn.ParameterList([torch.zeros(1)]), [], rank.folder / f"{rank.site}.pt"

    def make(weights):
        made.append(OUTERS["SGD"](weights))
        return made[-1]

    diloco = braid.torch.DiLoCo(model, min_sites=3, inner_steps=ROUND, delay=0, outer=make, options=OPTIONS)
    if path.exists():
        diloco.load_state_dict(torch.load(path))
    for iteration in diloco.iterations(3 * ROUND):
        made[-1].param_groups[0]["lr"] = 0.9 ** (iteration // period)
        model[0].data += 1
        if iteration == (2 * ROUND - 1 if rank.site == "north" else ROUND):
            torch.save(diloco.state_dict(), path)
    return model[0].item()


@pytest.mark.parametrize("period", [ROUND, 1])
def test_a_run_that_schedules_the_outer_rate_resumes(sites, period):
    sites.launch(resuming_amid_a_round, period=period)
    weight = sites.result()
    sites.job += "-next"
    sites.launch(resuming_amid_a_round, period=period)
    assert sites.ends() == [weight] * 3


def with_an_outer_schedule(rank, ends=(12, 12, 12), stray=1):
    model, made = torch.nn.ParameterList([torch.zeros(1, dtype=torch.float64)]), []

    def make(weights):
        made.append(torch.optim.SGD(weights, 1))
        return made[-1]

    diloco = braid.torch.DiLoCo(model, min_sites=3, inner_steps=ROUND, delay=0, keep=0, outer=make, options=OPTIONS)
    with diloco:
        for iteration in itertools.islice(diloco.iterations(3 * ROUND), ends[SITES.index(rank.site)]):
            made[-1].param_groups[0]["lr"] = 0.9**iteration * (stray if rank.site == "north" else 1)
            model[0].data += 1
    return model[0].item()


def test_a_site_that_waits_in_finish_steps_at_the_others_outer_rate(sites):
    sites.launch(with_an_outer_schedule, ends=(2, 12, 12))
    assert sites.result() == pytest.approx(sum(ROUND * 0.9**iteration for iteration in (3, 7, 11)))


def test_sites_that_set_different_outer_rates_all_stop(sites):
    sites.launch(with_an_outer_schedule, stray=2)
    assert failed(sites.ends(), "BraidError", "different outer rates")
