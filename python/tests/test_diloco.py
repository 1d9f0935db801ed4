"""DiLoCo trains what one process makes of the same batches. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import contextlib
import copy
import functools
import time

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from conftest import PATIENT, SITES
from faults import abort_at_call
from sites import failed, fsdp, loss_on, sites  # noqa: F401
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import braid.torch

INNER_STEPS, FRAGMENTS = 6, [["0.weight"], ["2.weight", "0.bias", "2.bias"]]
INTERVAL = INNER_STEPS // len(FRAGMENTS)


def network(seed=0, width=15):
    """Two ranks have unequal shards of it, and one has none of the last layer."""
    torch.manual_seed(seed)
    return nn.Sequential(nn.Linear(8, width), nn.Tanh(), nn.Linear(width, 1))


class Learner:
    def __init__(self, model):
        self.model, self.optimizer = model, torch.optim.SGD(model.parameters(), 0.01, momentum=0.5)
        self.schedule = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.99)

    def learn(self, iteration, ranks):
        self.optimizer.zero_grad()
        for rank in ranks:
            (loss_on(self.model, iteration, rank) / len(ranks)).backward()
        self.optimizer.step()
        self.schedule.step()

    def join(self, min_sites=3, options=None, **more):
        settings = {"inner_steps": INNER_STEPS, "fragments": len(FRAGMENTS), "delay": 2} | more
        options = {"timeout": PATIENT, "patience": PATIENT} | (options or {})
        self.diloco = braid.torch.DiLoCo(self.model, min_sites=min_sites, schedule=self.schedule, options=options, **settings)
        return self

    def train(self, count, after=lambda iteration: None):
        for iteration in self.diloco.iterations(count):
            self.learn(iteration, [self.diloco.rank])
            after(iteration)
        return self.weights()

    def weights(self):
        whole = (t.full_tensor() if hasattr(t, "full_tensor") else t for t in self.model.state_dict().values())
        return torch.cat([tensor.flatten() for tensor in whole]).tolist()


def alone(count, ranks=1, delay=2, gap=range(0), width=15, tolerance=1e-4, outer=None):
    """East misses the iterations of the gap, and comes back as a new process."""
    common = Learner(network(width=width))
    weights = dict(common.model.named_parameters())
    outer = outer(weights.values()) if outer else torch.optim.SGD(weights.values(), 0.7, momentum=0.9, nesterov=True)
    learners = [Learner(network(width=width)) for _ in SITES]
    work = torch.zeros(len(SITES), len(weights))  # the iterations in each move
    for number, start in enumerate(range(0, count, INTERVAL)):
        end = min(start + INTERVAL, count)
        names, send = (list(weights), end) if end == count else (FRAGMENTS[number % len(FRAGMENTS)], end - delay)
        if gap and start == gap.stop:
            learners[0] = Learner(copy.deepcopy(common.model))
            learners[0].optimizer.param_groups[0]["lr"] *= 0.99**start
            work[0] = 0
        sent = {}
        for site, learner in enumerate(learners):
            if site or start not in gap:
                for iteration in range(start, end + 1):
                    if iteration == send:
                        sent[learner] = copy.deepcopy(learner.model.state_dict())
                    if iteration < end:
                        learner.learn(iteration, range(site * ranks, (site + 1) * ranks))
        outer.zero_grad()
        work += send - start
        for column, name in zip(work.T, weights):
            if name in names:
                counts = column[-len(sent) :]
                moves = sum(weights[name].detach() - own[name] for own in sent.values())
                weights[name].grad = moves * (counts.max() / counts.sum()).nan_to_num()
            column[:] = 0.5 * (end - send) if name in names else column + end - send
        outer.step()
        for learner in sent:
            for name in names:
                learner.model.state_dict()[name].lerp_(weights[name].detach(), 0.5)
    return pytest.approx(common.weights(), abs=tolerance)


def validating(rank, wrap, delay):
    """Each site has its own seed, and FSDP2 is left with whole parameters after every iteration."""
    learner = Learner(wrap(network(SITES.index(rank.site)))).join(delay=delay)
    return learner.train(14, torch.no_grad()(lambda iteration: loss_on(learner.model, 0, 0)))


@pytest.mark.parametrize(
    "wrap, hosts, delay", [(nn.Module.cpu, [0], 0), (DistributedDataParallel, [0, 1], INTERVAL), (fsdp, [0, 1], 2)]
)
def test_it_trains_like_one_process(sites, wrap, hosts, delay):
    sites.launch(validating, hosts=hosts, wrap=wrap, delay=delay)
    assert sites.result() == alone(14, len(hosts), delay)


def with_outer(rank, outer):
    return Learner(network()).join(outer=outer).train(14)


@pytest.mark.parametrize("kind", [torch.optim.Adam, torch.optim.Adagrad])
def test_the_outer_optimizer_takes_no_step_of_its_own(sites, kind):
    outer = functools.partial(kind, lr=0.05, weight_decay=0.1, eps=1e-3)
    sites.launch(with_outer, outer=outer)
    assert sites.result() == alone(14, outer=outer)


def assigning(rank):
    learner = Learner(network()).join()
    learner.model.load_state_dict(network(1).state_dict(), assign=True)
    return learner.train(6)


def test_parameters_that_were_replaced_are_refused(sites):
    sites.launch(assigning)
    assert failed(sites.ends(), "BraidError", "other parameters")


def aborting(rank):
    learner, here = Learner(fsdp(network())).join(), rank.site == "west" and dist.get_rank() == 1
    with contextlib.ExitStack() as faults:

        def place(iteration):
            if iteration == 0:
                for fault in (abort_at_call(nth, here) for nth in (1, 8, 19)):
                    faults.enter_context(fault)

        weights = learner.train(14, place)
    return weights, learner.diloco._rounds._sync.failures


def test_an_abort_changes_nothing(sites):
    sites.launch(aborting, hosts=(0, 1))
    assert sites.result() == (alone(14, 2), 3)


def leaving(rank):
    learner, trained = Learner(fsdp(network())).join(min_sites=2), []

    def after(iteration):
        trained.append(iteration)
        if rank.site == "east" and iteration == 2 * INTERVAL:
            rank.stop_once(f"stopped {dist.get_rank()}")
        if rank.site == "east" and trained[0] > 0:
            rank.note("back", trained[0])
        until = time.monotonic() + 2 * (iteration > 2 * INTERVAL)  # the others train slowly until it is back
        while not rank.has("back") and time.monotonic() < until:
            time.sleep(0.01)

    return learner.train(90, after), learner.schedule.last_epoch, learner.diloco.members


def test_a_site_is_lost_and_returns(sites):
    sites.launch(leaving, hosts=(0, 1))
    sites.wait("stopped 0")
    sites.wait("stopped 1")
    sites.kill("east")
    sites.launch(leaving, "east", hosts=(0, 1))
    assert sites.result() == (alone(90, 2, gap=range(2 * INTERVAL, sites.wait("back"))), 90, SITES)


def logging(rank):
    """North does not send its first fragment until the others have trained on beside theirs."""
    learner = Learner(DistributedDataParallel(network())).join()

    def after(iteration):
        dist.all_reduce(torch.ones(1))
        rank.note(f"{rank.site} {iteration}")
        if rank.site == "north":
            rank.wait("east 2")

    return learner.train(6, after)


def test_a_logged_loss_does_not_wait_for_a_fragment(sites):
    sites.launch(logging, hosts=(0, 1))
    assert sites.result() == alone(6, 2)


def resuming(rank, count, save_at):
    learner = Learner(fsdp(network(seed=7 * rank.has("saved")))).join()
    folder, local = rank.folder / rank.site, rank.folder / f"{rank.site}-{dist.get_rank()}.pt"
    if rank.has("saved") and folder.exists():
        dcp.load(state := learner.diloco.state_dict(), checkpoint_id=folder)
        learner.diloco.load_state_dict(state)
        for part, saved in zip((learner.optimizer, learner.schedule), torch.load(local)):
            part.load_state_dict(saved)

    def after(iteration):
        if iteration == save_at:
            dcp.save(learner.diloco.state_dict(), checkpoint_id=folder)
            torch.save([learner.optimizer.state_dict(), learner.schedule.state_dict()], local)

    return learner.train(count, after)


def test_a_run_resumes_from_the_middle_of_a_round(sites):
    sites.launch(resuming, hosts=(0, 1), count=14, save_at=6)
    assert sites.result() == alone(14, 2)
    sites.note("saved")
    sites.job += "-again"
    sites.launch(resuming, hosts=(0, 1), count=17, save_at=None)
    assert sites.result() == alone(17, 2)


def extending(rank, count):
    learner, path = Learner(network(SITES.index(rank.site))).join(), rank.folder / "north.pt"
    parts = learner.diloco, learner.optimizer, learner.schedule
    for part, state in zip(parts, torch.load(path) if rank.site == "north" and path.exists() else []):
        part.load_state_dict(state)
    trained = []
    weights = learner.train(count, trained.append)
    if rank.site == "north":
        torch.save([part.state_dict() for part in parts], path)
    return weights, trained


def test_one_sites_checkpoint_of_a_finished_run_is_enough(sites):
    def run(count):
        sites.job += "-again"
        sites.launch(extending, count=count)

    run(7)
    weights, _ = sites.result()
    run(7)
    assert sites.result() == (weights, [])
    run(8)
    assert failed(sites.ends(), "BraidError", "cannot end at 8")
    run(12)
    assert sites.result()[1] == list(range(7, 12))


def rounding(rank):
    return Learner(network(width=300)).join(options={"codec": "int8"}).train(14)


def test_fragments_may_be_rounded(sites):
    sites.launch(rounding)
    assert alone(14, width=300, tolerance=1e-6) != sites.result() == alone(14, width=300, tolerance=2e-3)


def with_more_state(rank):
    model = network(SITES.index(rank.site)).insert(1, nn.BatchNorm1d(15)).bfloat16()
    model[0].bias.requires_grad_(False)
    return Learner(DistributedDataParallel(model)).join().train(8), int(model[1].num_batches_tracked)


def test_buffers_and_frozen_weights_end_the_same(sites):
    sites.launch(with_more_state, hosts=(0, 1))
    assert sites.result()[1] == 8


def unlike(rank):
    return Learner(network()).join(inner_steps=8 if rank.site == "west" else 6, min_sites=2).train(6)


def test_a_site_with_other_settings_stops(sites):
    sites.launch(unlike)
    assert failed(sites.ends("west"), "BraidError", "inner_steps")


def misconfigured(rank):
    for settings in {"fragments": 5}, {"inner_steps": 0}, {"delay": 7}, {"keep": 1}, {"options": {"error_feedback": True}}:
        with pytest.raises(ValueError, match=min(settings.get("options", settings))):
            braid.torch.DiLoCo(DistributedDataParallel(network()), **{"min_sites": 1, "inner_steps": 6} | settings)
    with pytest.raises(ValueError, match="several ranks"):
        braid.torch.DiLoCo(network(), min_sites=1, inner_steps=6)
    return True


def test_bad_settings_are_refused_before_joining(sites):
    sites.launch(misconfigured, "east", hosts=(0, 1))
    assert sites.result("east")


def dawdling(rank):
    """East does not send its second fragment until the others have synced without it."""
    learner = Learner(network()).join(min_sites=2, options={"grace": 0.5})

    def after(iteration):
        if "east" not in learner.diloco.members and iteration >= 2 * INTERVAL:
            rank.note("left out")
        if rank.site == "east" and iteration == INTERVAL:
            rank.wait("left out")

    return learner.train(18, after)


def test_a_late_site_is_left_out_and_ends_with_the_same_model(sites):
    sites.launch(dawdling)
    assert sites.result() != alone(18, tolerance=1e-6)
