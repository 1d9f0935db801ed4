"""Ordinary variations of the elastic loop train the right model, or say why they cannot. See sites.py."""

import contextlib
import time
import warnings

import pytest
import torch
import torch.distributed as dist
from conftest import SITES
from sites import Trainer, alone, ddp, failed, fsdp, loss_on, network, sites  # noqa: F401
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

import braid.torch
from braid._connection import Connection


class Held:
    """A part of the state that is just what it is given."""

    def __init__(self, value):
        self.value = value

    def state_dict(self):
        return self.value

    def load_state_dict(self, value):
        self.value = value


def in_epochs(rank):
    trainer, taken = Trainer().join(3), []
    for _, attempt in zip(range(3), trainer.elastic.attempts(epoch=0)):
        taken += [attempt.iteration] * trainer.take(attempt)
    for attempt in trainer.elastic.attempts(epoch=1):
        taken += [attempt.iteration] * trainer.take(attempt)
        if len(taken) == 6:
            break
    assert taken == list(range(6)) and trainer.elastic.iteration == 6
    trainer.train(8)
    return trainer.train(10)


def test_epochs_take_each_iteration_once(sites):
    sites.launch(in_epochs)
    assert sites.result() == alone(10)


def accumulating(rank, wrap):
    trainer = Trainer(wrap(network())).join(3)
    for attempt in trainer.elastic.attempts(2):
        with attempt:
            loss_on(trainer.model, attempt.iteration, trainer.elastic.rank).backward()


@pytest.mark.parametrize("wrap", [ddp, fsdp])
def test_gradients_cannot_be_accumulated_over_attempts(sites, wrap):
    sites.launch(accumulating, wrap=wrap)
    assert failed(sites.ends(), "BraidError", "zero_grad")


def in_two_copies(rank, seeded):
    return Trainer(fsdp(network(0 if seeded else dist.get_rank()), copies=2)).join(3).train(2)


def test_a_sites_copies_must_be_the_same(sites):
    sites.launch(in_two_copies, hosts=(0, 1), seeded=False)
    assert failed(sites.ends(), "DivergedError", "between their own ranks")


def test_a_sites_copies_share_the_work_of_saving(sites):
    sites.launch(in_two_copies, hosts=(0, 0, 1, 1), seeded=True)
    assert sites.result() == alone(2, ranks=12)


def with_own_shards(rank):
    own = Held([torch.full((3,), dist.get_rank()) for _ in range(2)])
    Trainer(fsdp(network())).join(3, own=own).train(1)
    return all((tensor == dist.get_rank()).all() for tensor in own.value)


def test_a_rank_keeps_its_own_plain_tensors(sites):
    sites.launch(with_own_shards, hosts=(0, 0))
    assert sites.result()


def with_observer(rank):
    warnings.simplefilter("ignore")
    observer = torch.ao.quantization.MinMaxObserver(eps=2**-12)
    Trainer(ddp(network().append(observer))).join(3).train(1)
    return observer.eps.item()


def test_a_module_is_loaded_with_its_version(sites):
    sites.launch(with_observer)
    assert sites.result() == 2**-12


class Peaks(torch.nn.Module):
    """Like an observer of channels, it has an empty buffer until its first pass."""

    def __init__(self):
        super().__init__()
        self.register_buffer("peaks", torch.empty(0))

    def forward(self, x):
        peaks = x.detach().amax(0)
        self.peaks = torch.maximum(self.peaks, peaks) if self.peaks.numel() else peaks
        return x


def with_empty_buffer(rank):
    peaks = Peaks()
    trainer = Trainer(ddp(network().append(peaks))).join(3)
    for attempt in trainer.elastic.attempts():
        if not trainer.take(attempt):
            assert not peaks.peaks.numel()
            continue
        return peaks.peaks.tolist()


def test_a_buffer_that_begins_empty_is_agreed_on(sites):
    sites.launch(with_empty_buffer)
    assert len(sites.result()) == 4


def leaving_once(rank, trainer, iterations=4):
    return trainer.train(iterations, lambda attempt: rank.site == "north" and attempt.iteration == 2 and rank.stop_once("there"))


def relaunch_north(sites, script, **arguments):
    sites.launch(script, **arguments)
    sites.wait("there")
    sites.kill("north")
    sites.launch(script, "north", **arguments)


def with_a_schedule_by_epochs(rank, leaves_at):
    returned, trainer = rank.has("there"), Trainer()
    schedule = torch.optim.lr_scheduler.ExponentialLR(trainer.optimizer, 0.5)
    trainer.join(3, schedule=schedule)
    for epoch in range(4):
        trainer.train(2 * epoch + 2, lambda attempt: rank.site == "north" and attempt.iteration == leaves_at and rank.stop_once("there"))
        schedule.step()
        assert trainer.elastic.passed_over == (returned and epoch < 2)
    return schedule.last_epoch, trainer.weights()


@pytest.mark.parametrize("leaves_at", [4, 5])
def test_a_site_that_passes_over_epochs_undoes_their_ends(sites, leaves_at):
    relaunch_north(sites, with_a_schedule_by_epochs, leaves_at=leaves_at)
    assert sites.result()[0] == 4


def counting_its_own_epochs(rank):
    trainer = Trainer()
    schedule = torch.optim.lr_scheduler.ExponentialLR(trainer.optimizer, 0.5)
    trainer.join(3, schedule=schedule)
    for epoch in range(3):
        for attempt in trainer.elastic.attempts(epoch=epoch):
            if rank.site == "north" and attempt.iteration == 5:
                rank.stop_once("there")
            if trainer.take(attempt) and trainer.elastic.iteration >= 4 * epoch + 4:
                break
        schedule.step()
    return schedule.last_epoch


def test_a_site_returns_to_epochs_that_are_left_with_break(sites):
    relaunch_north(sites, counting_its_own_epochs)
    assert sites.result() == 3


def resuming_after_two_epochs(rank, skips, at="east"):
    trainer = Trainer()
    schedule = torch.optim.lr_scheduler.ExponentialLR(trainer.optimizer, 0.5)
    trainer.join(3, schedule=schedule)
    if rank.site in (at, "east"):
        schedule.last_epoch, trainer.elastic.iteration = (2, 4) if rank.site == at else (1, 2)
    for epoch in range(trainer.elastic.iteration // 2 if skips else 0, 4):
        for attempt in trainer.elastic.attempts(2 * epoch + 2, epoch=epoch):
            trainer.take(attempt)
        schedule.step()
    return schedule.last_epoch


def test_sites_without_the_checkpoint_pass_over_its_epochs(sites):
    sites.launch(resuming_after_two_epochs, skips=True)
    assert sites.result() == 4


def test_a_run_resumes_from_the_newest_checkpoint(sites):
    sites.launch(resuming_after_two_epochs, skips=True, at="north")
    assert sites.result() == 4


def ahead(rank):
    trainer = Trainer().join(3)
    trainer.elastic.iteration = 7 if rank.has("there") and rank.site == "north" else 0
    return leaving_once(rank, trainer, 8)


def test_a_site_that_is_ahead_of_the_job_stops_alone(sites):
    relaunch_north(sites, ahead)
    assert failed(sites.ends("north"), "BraidError", "checkpoint of north is of iteration 7")
    sites.launch(without_a_checkpoint, "north")
    assert sites.result() == alone(8)


def without_a_checkpoint(rank):
    return Trainer().join(3).train(8)


def test_a_run_that_resumes_cannot_end_an_epoch_again(sites):
    sites.launch(resuming_after_two_epochs, skips=False)
    assert failed(sites.ends(), "BraidError", "begin the loop at")


def raising_after_the_commit(rank):
    trainer = Trainer().join(3)
    with contextlib.suppress(ZeroDivisionError):
        for attempt in trainer.elastic.attempts():
            with attempt:
                loss_on(trainer.model, attempt.iteration, trainer.elastic.rank).backward()
                raise ZeroDivisionError
    trainer.train(2)


def test_a_commit_that_was_not_counted_ends_the_run(sites):
    sites.launch(raising_after_the_commit)
    assert failed(sites.ends(), "BraidError", "its `with` block short")


def with_a_layer_used_once(rank, wrap):
    """Its gradient is zero from then on, and not None, so that the optimizer still moves it."""
    layers = torch.nn.ModuleList([wrap(network(0)), wrap(network(1))])
    trainer = Trainer(layers).join(3)
    for attempt in trainer.elastic.attempts(4):
        if rank.site == "north" and attempt.iteration == 2:
            rank.stop_once("there")
        layers.zero_grad(set_to_none=False)
        with attempt:
            loss_on(layers[attempt.iteration > 0], attempt.iteration, trainer.elastic.rank).backward()
        if attempt.committed:
            trainer.optimizer.step()
    return [int(trainer.optimizer.state[next(layer.parameters())]["step"]) for layer in layers]


@pytest.mark.parametrize("wrap", [ddp, fsdp])
def test_a_gradient_of_zero_outlasts_a_failure_and_a_return(sites, wrap):
    relaunch_north(sites, with_a_layer_used_once, wrap=wrap)
    assert sites.result() == [4, 3]


def in_bfloat16(rank):
    return leaving_once(rank, Trainer(ddp(network().bfloat16()), torch.optim.NAdam).join(3))


def test_an_optimizers_state_is_not_rounded_when_a_site_returns(sites):
    relaunch_north(sites, in_bfloat16)
    assert sites.result()


class Forgetful(Held):
    def load_state_dict(self, value):
        pass


def loading_badly(rank):
    trainer, count = Trainer(), Forgetful(0)
    trainer.join(2, count=count)
    for attempt in trainer.elastic.attempts():
        if rank.site == "north" and attempt.iteration == 2:
            rank.stop_once("there")
        count.value += trainer.take(attempt)
        if rank.site == "east" and rank.has("enough") and not rank.has("last"):
            rank.note("last", count.value + 3)  # West cannot get there without East
        if rank.has("last") and count.value == rank.wait("last"):
            return count.value
        time.sleep(0.02)


def test_a_site_that_loads_something_else_stops_alone(sites):
    relaunch_north(sites, loading_badly)
    assert failed(sites.ends("north"), "BraidError", "count is not what east, west saved")
    sites.note("enough")
    assert sites.result("east", "west")


def drifting(rank, returns):
    """No routine comparison is due. North's learning rate is wrong after its return, or else in the last iteration."""
    returned, trainer = rank.has("there"), Trainer().join(3)
    for attempt in trainer.elastic.attempts(6):
        if returns and rank.site == "north" and attempt.iteration == 2:
            rank.stop_once("there")
        trainer.take(attempt)
        if attempt.iteration < 2:
            trainer.elastic._guard.wait = 10**9
        if rank.site == "north" and (returned or attempt.iteration == 5):
            trainer.optimizer.param_groups[0]["lr"] = 1.0
        if returns and attempt.iteration == 5:
            break


def test_states_are_compared_after_a_return_that_all_waited_for(sites):
    relaunch_north(sites, drifting, returns=True)
    assert failed(sites.ends(), "DivergedError", "north")


def test_states_are_compared_after_the_last_iteration(sites):
    sites.launch(drifting, returns=False)
    assert failed(sites.ends(), "DivergedError", "north")


def lost_as_the_difference_is_named(rank):
    trainer = Trainer().join(3, {"patience": 0.5})
    if rank.site == "north":
        trainer.elastic._guard._find_difference = lambda team: rank.stop_once("there")
        trainer.optimizer.register_step_post_hook(lambda optimizer, *_: optimizer.param_groups[0].update(lr=1.0))
    trainer.train(1)


def test_a_difference_is_raised_though_the_step_that_names_it_fails(sites):
    sites.launch(lost_as_the_difference_is_named)
    sites.wait("there")
    sites.kill("north")
    assert failed(sites.ends("east", "west"), "DivergedError", "some tensor")


def plainly(rank):
    return leaving_once(rank, Trainer(fsdp(network())).join(3))


def test_a_site_whose_shards_lie_otherwise_on_its_hosts_cannot_join(sites):
    sites.launch(plainly, hosts=(0, 1))
    sites.wait("there")
    sites.kill("north")
    sites.launch(plainly, "north", hosts=(1, 0))
    assert failed(sites.ends("north"), "BraidError", "--node-rank")
    sites.launch(plainly, "north", hosts=(0, 0))
    assert sites.result() == alone(4, ranks=6)


def joining_one_by_one(rank, options):
    join = braid.torch._layout.Run.join

    def once_the_first_host_is_refused(run, *words, **options):
        if braid.locate()[1] == 1:
            rank.wait("refused")
        try:
            return join(run, *words, **options)
        finally:
            rank.note("refused")

    braid.torch._layout.Run.join = once_the_first_host_is_refused
    Trainer(fsdp(network())).join(3, options)


@pytest.mark.parametrize("hosts, options, words", [((0, 1), {"codec": "raw"}, "different settings"), ((1, 0), {}, "--node-rank")])
def test_a_host_that_joins_after_its_site_was_refused_is_refused_too(sites, hosts, options, words):
    sites.launch(plainly, hosts=(0, 1))
    sites.wait("there")
    sites.kill("north")
    sites.launch(joining_one_by_one, "north", hosts=hosts, options=options)
    assert failed(sites.ends("north"), "BraidError", words)


def numbered(rank):
    """Every site of a lab has hosts. So West is taken from the agent's list of those that do, as if it only relayed."""
    greet = Connection.__init__

    def without_west(connection, *arguments):
        greet(connection, *arguments)
        connection.sites.remove("west")

    Connection.__init__ = without_west
    trainer = Trainer().join(2)
    trainer.train(1)
    return trainer.elastic.rank


def test_ranks_leave_room_for_a_site_that_has_no_hosts_yet(sites):
    sites.launch(numbered, "east", "north", hosts=(0, 1))
    assert sites.ends("east", "north") == [0, 1, 4, 5]


def resuming(rank):
    """Only the first site keeps checkpoints. All are killed after the first."""
    trainer = Trainer(ddp(network(SITES.index(rank.site)))).join(3)
    if rank.site == "east" and rank.has("checkpoint"):
        model, optimizer, trainer.elastic.iteration = rank.wait("checkpoint")
        trainer.model.load_state_dict(model)
        trainer.optimizer.load_state_dict(optimizer)
    for attempt in trainer.elastic.attempts(8, epoch=0):
        if trainer.take(attempt) and trainer.elastic.iteration == 3 and rank.site == "east":
            rank.note("checkpoint", (trainer.model.state_dict(), trainer.optimizer.state_dict(), trainer.elastic.iteration))
        if attempt.iteration == 5:
            rank.stop_once(f"there-{rank.site}")
    return trainer.weights()


def test_a_lost_job_resumes_from_a_checkpoint(sites):
    sites.launch(resuming)
    for site in SITES:
        sites.wait(f"there-{site}")
    for site in SITES:
        sites.kill(site)
    sites.launch(resuming)
    assert sites.result() == alone(8)


class Odd(torch.nn.Module):
    """Parameters that lie in DDP's buckets otherwise than in their own memory. Only North uses the last."""

    def __init__(self):
        super().__init__()
        complex_ones = torch.ones(2, 3, dtype=torch.cfloat)
        self.weights = torch.nn.ParameterList([complex_ones, complex_ones.clone().t(), torch.ones(4, 3).t()[:, ::2], complex_ones[0].clone()])

    def forward(self, site):
        used = list(self.weights)[: 3 + (site == 2)]
        return sum((w * (torch.arange(w.numel()).view(w.shape) + site) * (1 + 10j if w.is_complex() else 1)).real.sum() for w in used)


def with_odd_parameters(rank, as_views):
    model, plain = torch.nn.parallel.DistributedDataParallel(Odd(), find_unused_parameters=True, gradient_as_bucket_view=as_views), Odd()
    (sum(map(plain, range(3))) / 3).backward()
    trainer = Trainer(model).join(3)
    for attempt in trainer.elastic.attempts(2):
        model.zero_grad()
        with attempt:
            model(SITES.index(rank.site)).backward()
    return [torch.allclose(got.grad, right.grad) for got, right in zip(model.parameters(), plain.parameters())]


@pytest.mark.parametrize("as_views", [False, True])
def test_complex_parameters_and_those_with_gaps_get_their_own_gradients(sites, as_views):
    sites.launch(with_odd_parameters, as_views=as_views)
    assert sites.result() == [True] * 4


def with_an_empty_parameter(rank):
    module = network()
    module.tokens = torch.nn.Parameter(torch.empty(1, 0, 4))
    module.register_forward_hook(lambda module, inputs, output: output + module.tokens.sum())
    return Trainer(ddp(module)).join(3).train(2)


def test_a_parameter_may_be_empty(sites):
    sites.launch(with_an_empty_parameter)
    assert sites.result() == alone(2)


def laid_out_anew(rank):
    trainer = Trainer()
    weight = trainer.model.module[0].weight
    weight.data = weight.data.t().contiguous().t()
    return trainer.join(3).train(2)


def test_a_parameter_that_was_laid_out_anew_after_ddp_is_refused(sites):
    sites.launch(laid_out_anew)
    assert failed(sites.ends(), "BraidError", "before wrapping")


def with_buffers_of_its_own(rank, parallel):
    """A rank's buffer is its own from the start, or else its part of a layer fills it."""
    module, number = network().insert(1, Peaks()), dist.get_rank()
    mesh = init_device_mesh("cpu", (1, 2) if parallel else (2, 1), mesh_dim_names=("shards", "tensor"))
    module[1].peaks = torch.full((8 if parallel else 16,), 0.0 if parallel else 100.0 + number)
    if parallel:
        parallelize_module(module, mesh["tensor"], {"0": ColwiseParallel(), "3": RowwiseParallel()})
    trainer = Trainer(fully_shard(module, mesh=mesh["shards"])).join(3)
    trainer.train(4, lambda attempt: rank.site == "north" and attempt.iteration == 2 and rank.stop_once("there"))
    return module[1].peaks.tolist()


@pytest.mark.parametrize("parallel", [True, False])
def test_ranks_with_different_parts_of_the_model_keep_their_own_buffers(sites, parallel):
    relaunch_north(sites, with_buffers_of_its_own, hosts=(0, 0), parallel=parallel)
    ends = sites.ends()
    assert ends == ends[:2] * 3 and isinstance(ends[0], list) and ends[0] != ends[1]


def with_an_empty_buffer_at_one_rank(rank):
    module = network()
    module.register_buffer("heads", torch.ones(dist.get_rank()))
    return Trainer(fsdp(module)).join(3).train(2)


def test_one_ranks_buffers_may_all_be_empty(sites):
    sites.launch(with_an_empty_buffer_at_one_rank, hosts=(0, 0))
    assert sites.result() == alone(2, ranks=6)


def holding_the_optimizers_groups(rank):
    trainer = Trainer()
    groups, (group,) = trainer.optimizer.param_groups, trainer.optimizer.param_groups
    trainer.join(3)
    weights = trainer.train(4, lambda attempt: group.update(lr=0.01 * (attempt.iteration < 2)))
    return weights, groups is trainer.optimizer.param_groups


def test_a_group_of_the_optimizer_that_the_script_holds_still_sets_the_rate(sites):
    sites.launch(holding_the_optimizers_groups)
    assert sites.result() == (alone(2), True)


def test_a_load_leaves_alone_what_the_script_gave_as_a_setting():
    base = torch.tensor(0.5)
    optimizer = torch.optim.SGD([torch.nn.Parameter(torch.ones(1))], lr=base)
    saved = optimizer.state_dict()
    saved["param_groups"][0]["lr"] = base / 2
    braid.torch.elastic._state.load_in_place(optimizer, saved)
    assert (base, optimizer.param_groups[0]["lr"]) == (0.5, 0.25)


def forget_sums(held, optimizer):
    """What makes Adagrad begin afresh, by a reference that is taken now. It has its state from the start."""
    state = optimizer.state
    entries, sums = list(state.values()), [entry["sum"] for entry in state.values()]
    found = {"state": lambda: [e["sum"] for e in state.values()], "entries": lambda: [e["sum"] for e in entries], "tensors": lambda: sums}
    return lambda *unused: [total.zero_() for total in found[held]()]


def holding_the_optimizers_state(rank, held):
    trainer = Trainer(optimizer=torch.optim.Adagrad)
    forget = forget_sums(held, trainer.optimizer)
    trainer.join(3).train(3, forget)
    return all(torch.equal(entry["sum"], parameter.grad.square()) for parameter, entry in trainer.optimizer.state.items())


@pytest.mark.parametrize("held", ["state", "entries", "tensors"])
def test_the_state_of_the_optimizer_that_the_script_holds_is_still_its_state(sites, held):
    sites.launch(holding_the_optimizers_state, held=held)
    assert sites.result()


class Wrapper(torch.optim.Optimizer):
    """Shares its groups with the optimizer inside, as SAM and Lookahead do."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})
        self.base = torch.optim.SGD(self.param_groups, lr=lr)
        self.link()

    def link(self):
        self.base.param_groups = self.param_groups

    def step(self):
        self.base.step()


class LinksInAHook(Wrapper):
    def __init__(self, parameters, lr):
        super().__init__(parameters, lr)
        self.register_load_state_dict_post_hook(Wrapper.link)


class LinksInSetstate(Wrapper):
    def __setstate__(self, state):
        super().__setstate__(state)
        self.link()


def wrapping_an_optimizer(rank, optimizer):
    trainer = Trainer(optimizer=optimizer)
    (group,) = trainer.optimizer.param_groups
    before = trainer.join(3).train(2)
    trainer.optimizer.param_groups[0]["lr"] = 0.0
    return trainer.train(4) == before, group is trainer.optimizer.base.param_groups[0]


@pytest.mark.parametrize("optimizer", [LinksInAHook, LinksInSetstate])
def test_a_wrapper_still_sets_the_rate_of_the_optimizer_inside(sites, optimizer):
    sites.launch(wrapping_an_optimizer, optimizer=optimizer)
    assert sites.result() == (True, True)
