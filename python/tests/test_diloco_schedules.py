"""A DiLoCo site that jumps has the others' rate, or stops."""

# ruff: noqa: F811 (the fixture is imported)

import itertools
import time

import pytest
import torch
from conftest import PATIENT
from sites import ddp, failed, sites  # noqa: F401

import braid.torch
from braid.torch.elastic._progress import Progress
from braid.torch.elastic._rates import OuterRates, Used

ROUND, EPOCH, COUNT = 4, 10, 80
STEPS = {  # how many a script gives its scheduler in an iteration, when that has taken so many
    "once an epoch": lambda iteration, taken: iteration % EPOCH == 1,
    "to warm up": lambda iteration, taken: iteration < 3,
    "until it is level": lambda iteration, taken: iteration // EPOCH - taken,
    "never": lambda iteration, taken: 0,
}


def scheduled():
    model = torch.nn.Linear(1, 1)
    (optimizer := torch.optim.SGD(model.parameters(), 1.0)).step()
    return model, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)


def progress_of(model, schedule=None):
    return Progress(Used(model, schedule, OuterRates(torch.optim.SGD([torch.zeros(1)], 1)), ROUND + 1), schedule, ROUND)


def test_a_schedule_goes_back_though_its_optimizer_was_loaded_first():
    model, schedule = scheduled()
    schedule.optimizer.param_groups[0]["lr"] = 0.5**5
    progress = progress_of(model, schedule)
    progress.next = 5
    progress.jump_to(2)
    assert schedule.optimizer.param_groups[0]["lr"] == 0.25


def with_its_own_scheduler(rank, steps_it, gives_another):
    """Each iteration adds the rate to the weight. The members dawdle until north is back."""
    model = torch.nn.ParameterList([torch.zeros(1, dtype=torch.float64)])
    (inner := torch.optim.SGD(model.parameters(), 1)).step()
    given = torch.optim.lr_scheduler.ExponentialLR(inner, 1) if gives_another else None
    own = torch.optim.lr_scheduler.ExponentialLR(inner, 0.9)
    settings = {"inner_steps": ROUND, "delay": 0, "keep": 0, "outer": lambda weights: torch.optim.SGD(weights, 1)}
    diloco = braid.torch.DiLoCo(model, min_sites=2, schedule=given, options={"timeout": PATIENT, "patience": PATIENT}, **settings)
    has_returned = rank.site == "north" and rank.has("stopped")
    for iteration in diloco.iterations(COUNT):
        if has_returned:
            rank.note("back")
        elif rank.site == "north" and iteration == 2 * ROUND:
            rank.stop_once("stopped")
        time.sleep(0.5 * (iteration >= 2 * ROUND and not rank.has("back")))
        for _ in range(STEPS[steps_it](iteration, own.last_epoch)):
            own.step()
        model[0].data += inner.param_groups[0]["lr"]
        if given:
            given.step()
    return model[0].item()


@pytest.mark.parametrize(
    "steps_it, gives_another, is_right",
    [("once an epoch", False, False), ("to warm up", True, False), ("until it is level", False, True), ("never", False, True)],
)
def test_no_training_at_a_wrong_rate_counts(sites, steps_it, gives_another, is_right):
    sites.launch(with_its_own_scheduler, steps_it=steps_it, gives_another=gives_another)
    sites.wait("stopped")
    sites.kill("north")
    sites.launch(with_its_own_scheduler, "north", steps_it=steps_it, gives_another=gives_another)
    steps = itertools.accumulate(range(COUNT), lambda taken, iteration: taken + STEPS[steps_it](iteration, taken), initial=0)
    right = pytest.approx(sum(0.9**taken for taken in list(steps)[1:]))
    assert sites.result("east", "west") == right
    assert sites.result("north") == right if is_right else failed(sites.ends("north"), "BraidError", "schedule=")


def test_a_site_that_has_jumped_stops_if_no_other_can_confirm_its_rate():
    model, schedule = scheduled()
    progress = progress_of(model)
    progress.jump_to(24)
    list(progress.train_to(28))
    progress.used.note_send(24)
    counts, reason = progress.used.judge(progress.used.claim())
    assert not counts and type(schedule).__name__ in reason


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: returning-sites-have-no-count")
def test_a_level_scheduler_is_not_refused_for_the_loss_of_the_members():
    """A member hands over its state after iteration 23, and the site that has it is alone in the next sync."""
    (model, decay), (new_model, new_decay) = scheduled(), scheduled()
    member, returning = progress_of(model), progress_of(new_model)

    def train(progress, decay, start):
        for iteration in progress.train_to(start + ROUND):
            while decay.last_epoch < iteration // EPOCH:
                decay.step()
        progress.used.note_send(start)
        return progress.used.judge(progress.used.claim())

    for start in range(0, 24, ROUND):
        train(member, decay, start)
    returning.used.load_state_dict(member.used.state_dict())
    returning.jump_to(24)
    assert train(returning, new_decay, 24) == (True, "")


def resuming_amid_a_round(rank, saves_at, min_sites=3):
    """Only east saves, in a round in which the scheduler steps."""
    (model, decay), path = scheduled(), rank.folder / f"{rank.site}.pt"
    options = {"timeout": PATIENT, "patience": PATIENT}
    diloco = braid.torch.DiLoCo(model, min_sites=min_sites, inner_steps=8, delay=2, options=options)
    parts = diloco, decay.optimizer, decay
    for part, state in zip(parts, torch.load(path) if path.exists() else []):
        part.load_state_dict(state)
    for iteration in diloco.iterations(24):
        if rank.site == "east" and rank.has("again"):
            rank.stop_once("stopped")
        while decay.last_epoch < iteration // 9:
            decay.step()
        if (rank.site, iteration) == ("east", saves_at):
            torch.save([part.state_dict() for part in parts], path)
    return decay.last_epoch


@pytest.mark.parametrize("saves_at", [8, 11, 15])
def test_a_level_scheduler_is_confirmed_by_a_site_that_resumes_amid_the_round(sites, saves_at):
    for _ in range(2):
        sites.job += "-next"
        sites.launch(resuming_amid_a_round, saves_at=saves_at)
        assert sites.result() == 2


def test_its_checkpoint_does_so_if_that_site_is_lost(sites):
    sites.launch(resuming_amid_a_round, saves_at=17)
    sites.result()
    sites.note("again")
    sites.job += "-next"
    sites.launch(resuming_amid_a_round, saves_at=None, min_sites=2)
    sites.wait("stopped")
    sites.kill("east")
    assert sites.result("west", "north") == 2


def finishing(rank, end):
    (model, decay), path = scheduled(), rank.folder / f"{rank.site}.pt"
    diloco = braid.torch.DiLoCo(model, min_sites=2, inner_steps=4, delay=2, options={"timeout": PATIENT, "patience": PATIENT})
    parts = diloco, decay.optimizer, decay
    for part, state in zip(parts, torch.load(path) if path.exists() else []):
        part.load_state_dict(state)
    with diloco:
        for _ in itertools.islice(diloco.iterations(COUNT), end if rank.site == "north" else 11):
            decay.step()
        if path.exists():
            diloco.close(keep_own=True)  # and not finish(), which would wait for north to return
    if not path.exists():
        torch.save([part.state_dict() for part in parts], path)
    return diloco.members


def test_a_checkpoint_after_finish_remembers_a_jump(sites):
    sites.launch(finishing, end=2)
    sites.result()
    sites.job += "-next"
    sites.launch(finishing, end=11)
    assert failed(sites.ends("north"), "BraidError", "schedule=")
    assert sites.result("east", "west") == ["east", "west"]


def with_odd_checkpoints(rank, kind):
    """North has none, unless it is torn."""
    (model, decay), path = scheduled(), rank.folder / f"{rank.site}-{torch.distributed.get_rank()}.pt"
    options = {"timeout": PATIENT, "patience": PATIENT}
    diloco = braid.torch.DiLoCo(ddp(model), min_sites=2, inner_steps=8, delay=0, options=options)
    parts = diloco, decay.optimizer, decay
    for part, state in zip(parts, torch.load(path) if path.exists() else []):
        part.load_state_dict(state)
    if kind == "torn":
        torch.save([part.state_dict() for part in parts], path)
    for iteration in diloco.iterations(24):
        if kind == "none, and no data" and rank.site == "north" and rank.has("again"):
            break
        while decay.last_epoch < iteration // 3:
            decay.step()
        if (iteration, torch.distributed.get_rank()) == (2, 0) if kind == "torn" else iteration == 12 and rank.site != "north":
            states = [part.state_dict() for part in parts]
            if kind in ("of 0.2.0", "with counts"):
                states[0]["common"]["unstepped"] = "\n\nschedulers' steps: 2\n\ntheir lag: 0" * (kind == "with counts")
            torch.save(states, path)
    diloco.finish()
    return True


@pytest.mark.parametrize("kind", ["torn", "none, and no data", "of 0.2.0", "with counts"])
def test_a_level_scheduler_is_not_refused_for_its_checkpoint(sites, kind):
    for run in "first", "again":
        sites.note(run)
        sites.job += run
        sites.launch(with_odd_checkpoints, hosts=(0, 1) if kind == "torn" else (0,), kind=kind)
        assert sites.result("north") and sites.result()
