"""A DiLoCo site that returns or resumes costs the others no training. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import logging.handlers
import time

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENT, SITES
from sites import failed, sites  # noqa: F401
from test_diloco import Learner, alone, network
from torch.nn.parallel import DistributedDataParallel

import braid.torch
from braid.torch._layout import Run

ROUND, COUNT = 4, 80


def adding(
    rank, leavers, min_sites, pause=0.0, options=None, delay=0, fragments=1, timeout_after_return=PATIENT, hides_schedule=False
):
    """Each iteration adds 1 to every weight. Each round takes ``pause`` more until the leavers are back."""
    model = torch.nn.ParameterList(torch.zeros(2) for _ in range(fragments))
    inner = torch.optim.SGD(model.parameters(), 1)
    hidden = hides_schedule and torch.optim.lr_scheduler.ExponentialLR(inner, 0.9)
    has_returned, moves = rank.has(f"stopped {rank.site}"), []

    def outer(weights):
        optimizer = torch.optim.SGD(weights, 1)
        optimizer.register_step_pre_hook(lambda *unused: moves.extend(-w.grad[0].item() for w in weights if w.grad is not None))
        return optimizer

    options = {"timeout": timeout_after_return if has_returned else PATIENT, "patience": PATIENT} | (options or {})
    settings = {"inner_steps": ROUND * fragments, "fragments": fragments, "delay": delay, "keep": 0}
    diloco = braid.torch.DiLoCo(model, min_sites=min_sites, outer=outer, options=options, **settings)
    for iteration in diloco.iterations(COUNT):
        if rank.site in leavers and iteration == 2 * ROUND:
            rank.stop_once(f"stopped {rank.site}")
        if has_returned and not rank.has(f"back {rank.site}"):
            rank.note(f"back {rank.site}", iteration)
        if iteration >= 2 * ROUND and not all(rank.has(f"back {site}") for site in leavers):
            time.sleep(pause / ROUND)
        for parameter in model:
            parameter.data += 1
        if hidden:
            inner.step(), hidden.step()
    return model[0][0].item(), moves


def relaunch(sites, *leavers, **arguments):
    sites.launch(adding, leavers=leavers, **arguments)
    for site in leavers:
        sites.wait(f"stopped {site}")
    for site in leavers:
        sites.kill(site)
    sites.launch(adding, *leavers, leavers=leavers, **arguments)


def test_sites_that_return_together_do_not_start_the_grace(sites):
    relaunch(sites, "west", "north", min_sites=1, pause=2, options={"grace": 0.5})
    assert [weight for weight, _ in sites.ends()] == pytest.approx([COUNT] * 3)


def test_a_site_returns_though_a_round_outlasts_its_timeout(sites):
    relaunch(sites, "north", min_sites=2, pause=10, timeout_after_return=8)
    (weight, moves), _, (returned, _) = sites.ends()
    assert weight == returned == pytest.approx(COUNT)
    assert moves[1:] == pytest.approx([ROUND] * (COUNT // ROUND)), "east has missed a round"


def test_a_site_that_sends_before_it_has_trained_does_not_count(sites):
    relaunch(sites, "north", min_sites=2, pause=2, delay=ROUND, fragments=2)
    moves = sites.result("east", "west")[1][2:]  # the first two only give the optimizer a state
    assert moves[sites.wait("back north") // ROUND] == pytest.approx(ROUND)


@pytest.mark.parametrize("fragments", [2, 4])
def test_a_returning_sites_shorter_moves_do_not_shorten_the_average(sites, fragments):
    relaunch(sites, "north", min_sites=2, pause=2, fragments=fragments)
    moves = sites.result("east", "west")[1][fragments:]  # the first only give the optimizer a state
    assert sites.has("back north") and sum(moves) == pytest.approx(COUNT * fragments)


def test_a_site_whose_schedule_begins_again_stops_before_it_counts(sites):
    relaunch(sites, "north", min_sites=2, pause=2, hides_schedule=True)
    assert failed(sites.ends("north"), "BraidError", "schedule=")


def resuming(rank, saved_at, delay=2):
    """``saved_at`` gives the iterations after which each rank of a site saves. Only the first run has the reference's seed."""
    learner = Learner(DistributedDataParallel(network(7 * rank.has("again")))).join(delay=delay)
    path, parts = rank.folder / f"{rank.site}-{dist.get_rank()}.pt", (learner.diloco, learner.optimizer, learner.schedule)
    for part, state in zip(parts, torch.load(path) if path.exists() else []):
        part.load_state_dict(state)
    trained = []

    def after(iteration):
        trained.append((iteration, learner.schedule.get_last_lr()[0]))
        if iteration == saved_at.get(rank.site, [-1, -1])[dist.get_rank()]:
            torch.save([part.state_dict() for part in parts], path)

    return learner.train(14, after), trained


def run_twice(sites, **arguments):
    for run in "first", "again":
        sites.note(run)
        sites.job += run
        sites.launch(resuming, **arguments)
        ends = sites.ends()
    return ends


def test_a_checkpoint_of_the_first_round_is_preferred_to_none(sites):
    ends = run_twice(sites, saved_at={"west": [1], "north": [1]}, delay=0)
    assert [weights for weights, _ in ends] == [alone(14, delay=0)] * 3


@pytest.mark.parametrize("torn", [(4, 3), (4, 1), (7, 4)], ids=["one round", "two rounds", "a later round"])
def test_ranks_with_checkpoints_of_different_iterations_begin_the_round_again(sites, torn):
    ends = run_twice(sites, hosts=(0, 1), saved_at=dict.fromkeys(SITES, (4, 4)) | {"north": torn})
    assert all(weights == ends[0][0] for weights, _ in ends)
    assert ends[-1][1] == ends[-2][1] == [(i, pytest.approx(0.01 * 0.99 ** (i + 1))) for i in range(3, 14)]


def with_keys_of_a_checkpoint(rank):
    state = Learner(network()).join().diloco.state_dict()
    return sorted(state), sorted(state["common"])


def test_a_checkpoint_has_no_key_that_earlier_ones_lack(sites):
    """torch.distributed.checkpoint would refuse to load those."""
    sites.launch(with_keys_of_a_checkpoint)
    assert sites.result() == (
        ["common", "iteration", "model", "outer", "round"],
        ["iteration", "settings", "tensors", "unstepped"],
    )


def breaking(rank):
    logging.getLogger("braid").addHandler(said := logging.handlers.BufferingHandler(100))
    for _ in Learner(network()).join().diloco.iterations(14):
        break
    return any("until diloco.finish()" in record.getMessage() for record in said.buffer)


def test_a_site_that_leaves_its_loop_is_told_at_once_that_its_model_is_its_own(sites):
    sites.launch(breaking)
    assert sites.result()


def discarding(rank):
    Learner(network()).join(inner_steps=4, fragments=1, delay=None, keep=0)


def test_settings_that_would_discard_every_iteration_are_refused(sites):
    sites.launch(discarding)
    assert failed(sites.ends(), "ValueError", "discard every iteration")


def timing_out(rank):
    """As when the members admit a site between its ranks' deadlines."""
    join = Run.join

    def once(*arguments, **options):
        if rank.has("timed out"):
            return join(*arguments, **options)
        rank.note("timed out")
        raise TimeoutError

    if (rank.site, dist.get_rank()) == ("east", 1):
        Run.join = once
    return Learner(DistributedDataParallel(network())).join().train(6)


def test_one_rank_may_time_out_alone_as_its_site_joins(sites):
    sites.launch(timing_out, hosts=(0, 0))
    assert sites.result() == alone(6, 2)
