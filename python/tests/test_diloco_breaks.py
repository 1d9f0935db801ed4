"""However DiLoCo's loop is left, the model is not touched: finish() gives the sites one, or a save raises. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import contextlib
import copy
import itertools
import os
import warnings

import pytest
import torch
import torch.distributed as dist
from conftest import SITES
from exits import WAYS, for_each
from sites import ddp, failed, fsdp, sites  # noqa: F401
from test_diloco import Learner, alone, network
from test_diloco_schedules import progress_of

from braid import BraidError

COUNT, LAST = 14, 7  # the last iteration before the break is amid a round, while a fragment travels
PLAIN = "break", "exception"


def warned(sites):
    """How many ranks have been told at their exit."""
    sites.ends()
    return len(list(sites.folder.glob("warned *")))


def note_warnings(rank):
    def show(message, *unused):
        if "Call diloco.finish()" in str(message):
            rank.note(f"warned {os.getpid()}")

    warnings.simplefilter("always")
    warnings.showwarning = show


def leaving(rank, wrap, how, last=LAST):
    note_warnings(rank)
    learner = Learner(wrap(network())).join()
    last = last[rank.site] if isinstance(last, dict) else last
    with contextlib.nullcontext() if how in PLAIN else learner.diloco:
        for_each(how, learner.diloco.iterations(COUNT), last, lambda iteration: learner.learn(iteration, [learner.diloco.rank]))
    if how in PLAIN:
        learner.diloco.finish()
    return learner.weights()


@pytest.mark.parametrize("wrap, how", [(ddp, "break"), (fsdp, "kept zip"), (fsdp, "exception")])
def test_finish_ends_a_run_as_if_it_had_been_that_long(sites, wrap, how):
    sites.launch(leaving, hosts=(0, 1), wrap=wrap, how=how, last=6)
    assert sites.result() == alone(7, 2) and not warned(sites)


def test_finish_takes_the_last_round_after_a_loader_that_ends_with_the_iterations(sites):
    sites.launch(leaving, wrap=ddp, how="loader first", last=COUNT - 1)
    assert sites.result() == alone(COUNT) and not warned(sites)


def saving_without_it(rank, how, last, then):
    note_warnings(rank)
    learner = Learner(ddp(network())).join()

    def learn(iteration):
        learner.learn(iteration, [learner.diloco.rank])
        copy.deepcopy(learner.model.module).state_dict()  # which is allowed inside the loop

    with contextlib.suppress(ZeroDivisionError), contextlib.nullcontext() if how in PLAIN else learner.diloco:
        for_each(how, learner.diloco.iterations(COUNT), last, learn)
        raise ZeroDivisionError
    if then:
        getattr(learner.diloco, then)()
    for save in learner.model.state_dict, learner.model.module[2].state_dict, lambda: copy.deepcopy(learner.model.module):
        with pytest.raises(BraidError, match=r"call diloco.finish\(\)"):
            save()
    with learner.diloco.own_model():
        return learner.weights()


@pytest.mark.parametrize(
    "how, last, then",
    [("break", LAST, "close"), *((how, LAST, "") for how in ("exception", "kept zip", "next")), ("loader first", COUNT - 1, "")],
)
def test_without_it_no_site_saves_its_own_model_unawares(sites, how, last, then):
    sites.launch(saving_without_it, how=how, last=last, then=then)
    assert all(isinstance(end, list) for end in sites.ends()) and warned(sites) == 3
    assert {rank.exitcode for site in SITES for rank in sites._launches[site][1]} == {0}, "a launcher would restart it"


class Counting:
    def __init__(self, iterations):
        self._iterations = iterations

    def __iter__(self):
        return self

    def __next__(self):
        return next(self._iterations)


def in_a_generator(rank, in_a_block):
    """A class passes the iterations on, and is kept."""
    learner = Learner(network()).join()

    def fit(iterations):
        for iteration in iterations:
            learner.learn(iteration, [learner.diloco.rank])
            yield learner.weights()
            if iteration == 6:
                break

    with learner.diloco if in_a_block else contextlib.nullcontext():
        for _ in fit(Counting(learner.diloco.iterations(COUNT)) if in_a_block else learner.diloco.iterations(COUNT)):
            learner.weights()
    return learner.weights()


def test_a_loop_may_be_wrapped_and_in_a_generator(sites):
    sites.launch(in_a_generator, in_a_block=True)
    assert sites.result() == alone(7)


def test_but_only_in_a_block(sites):
    sites.launch(in_a_generator, in_a_block=False)
    assert failed(sites.ends(), "BraidError", "put `with diloco:` around the loop")


def in_every_other_way(rank):
    diloco, trained = Learner(network()).join().diloco, []
    iterations = diloco.iterations(COUNT)
    for how in set(WAYS) - set(PLAIN):
        with pytest.raises(BraidError, match="put `with diloco:` around the loop"):
            for_each(how, iterations, LAST, trained.append)
    return trained


def test_a_loop_whose_end_cannot_be_seen_is_refused_before_it_begins(sites):
    sites.launch(in_every_other_way)
    assert sites.result() == []


def using_it(rank, how):
    learner = Learner(network()).join()
    with contextlib.suppress(ZeroDivisionError), contextlib.nullcontext() if how in PLAIN else learner.diloco:
        for_each(how, learner.diloco.iterations(COUNT), LAST, lambda iteration: learner.learn(iteration, [learner.diloco.rank]))
        raise ZeroDivisionError
    with learner.diloco.own_model():
        copied = copy.deepcopy(learner.model)
    assert not {*copied.parameters()} & {*learner.optimizer.param_groups[0]["params"]} and learner.diloco.state_dict()
    refused = []
    for use in lambda: learner.model(torch.ones(8)), lambda: list(learner.model.parameters()):
        try:
            use()
        except BraidError as error:
            refused.append("call diloco.finish()" in str(error))
    learner.diloco.finish()
    return refused, learner.model(torch.ones(8)).tolist(), len(list(learner.model.parameters()))


@pytest.mark.parametrize("how", ["break", "kept zip", "next"])
def test_nor_does_one_run_it_or_read_its_parameters(sites, how):
    sites.launch(using_it, how=how)
    assert sites.result()[0] == [True, True]


def adding(rank, ends, delay):
    """Each iteration adds 1 to every weight."""
    model = torch.nn.ParameterList(torch.zeros(1) for _ in range(2))
    diloco = Learner(model).join(delay=delay, keep=0.5 * bool(delay), outer=lambda weights: torch.optim.SGD(weights, 1)).diloco
    with diloco:
        for _ in itertools.islice(diloco.iterations(COUNT), ends[SITES.index(rank.site)]):
            for parameter in model:
                parameter.data += 1
    return [parameter.item() for parameter in model], diloco.state_dict()["iteration"]


@pytest.mark.parametrize("ends", [(2, 7, 11), (6, 6, 6), (0, 4, COUNT + 1), (13, 13, 13)])
def test_sites_may_finish_at_different_iterations(sites, ends):
    sites.launch(adding, ends=ends, delay=0)
    end = min(max(ends), COUNT)
    assert sites.result() == (pytest.approx([end, end]), end)


def late(rank, finishes):
    patience = {} if finishes else {"patience": 20}  # a loss is said only after that, so it must be well short of a hang
    learner = Learner(network()).join(min_sites=2, options={"grace": 0.5, **patience})
    with learner.diloco:
        for iteration in itertools.islice(learner.diloco.iterations(COUNT), 10):
            learner.learn(iteration, [learner.diloco.rank])
            rank.wait("east 9") if rank.site == "north" and iteration == 1 else rank.note(f"{rank.site} {iteration}")
            if rank.site == "north" and not finishes:
                rank.wait("gone")
        if not finishes:
            learner.diloco.close(keep_own=True)
    return learner.weights()


def test_finish_waits_for_a_site_that_is_rounds_behind(sites):
    sites.launch(late, finishes=True)
    assert sites.result()


def test_without_it_that_site_is_told_that_the_members_may_have_left_their_loops(sites):
    sites.launch(late, finishes=False)
    sites.ends("east", "west")
    sites.note("gone")
    assert failed(sites.ends("north"), "JobLostError", "left their loops without diloco.finish()")


def stopping(rank, takes_it_early):
    note_warnings(rank)
    learner, path = Learner(fsdp(network())).join(delay=1), rank.folder / f"{rank.site}-{dist.get_rank()}.pt"
    parts = learner.diloco, learner.optimizer, learner.schedule
    if path.exists():
        for part, state in zip(parts, torch.load(path)):
            part.load_state_dict(state)
        return learner.train(COUNT)
    for iteration in learner.diloco.iterations(COUNT):
        learner.learn(iteration, [learner.diloco.rank])
        early = [part.state_dict() for part in parts]
        if iteration == LAST:
            break
    learner.diloco.close(keep_own=True)
    return torch.save(early if takes_it_early else [part.state_dict() for part in parts], path)


@pytest.mark.parametrize("takes_it_early", [False, True])
def test_a_checkpoint_that_is_saved_after_a_break_has_all_the_training(sites, takes_it_early):
    for end in None, alone(COUNT, 2, delay=1):
        sites.job += "-next"
        sites.launch(stopping, hosts=(0, 1), takes_it_early=takes_it_early)
        assert sites.result() == end and not warned(sites)


def in_several_loops(rank):
    note_warnings(rank)
    learner = Learner(network()).join()
    iterations = learner.diloco.iterations(COUNT)
    with learner.diloco:
        for _ in range(0, COUNT + 1, 4):
            for iteration in itertools.islice(iterations, 4):
                learner.learn(iteration, [learner.diloco.rank])
    return learner.weights()


def test_a_loop_that_is_taken_up_again_goes_on_with_the_sites_own_model(sites):
    sites.launch(in_several_loops)
    assert sites.result() == alone(COUNT) and not warned(sites)


def in_several_blocks(rank):
    learner = Learner(network()).join()
    iterations = learner.diloco.iterations(COUNT)
    for _ in range(0, COUNT + 1, 4):
        with learner.diloco:
            for iteration in itertools.islice(iterations, 4):
                learner.learn(iteration, [learner.diloco.rank])
    return learner.weights()


def test_a_block_for_each_epoch_does_not_train_only_the_first(sites):
    sites.launch(in_several_blocks)
    assert failed(sites.ends(), "BraidError", "one block around all")


def with_the_block_in_a_generator(rank, passes_them_on):
    learner = Learner(network()).join()

    def numbers():
        with learner.diloco:
            yield from learner.diloco.iterations(COUNT)

    @contextlib.contextmanager
    def block():
        with learner.diloco:
            yield learner.diloco.iterations(COUNT)

    with contextlib.nullcontext(numbers()) if passes_them_on else block() as iterations:
        for _, iteration in zip(range(7), iterations, strict=False):
            learner.learn(iteration, [learner.diloco.rank])
    return learner.weights()


def test_a_generator_that_passes_the_iterations_on_cannot_hold_the_block(sites):
    sites.launch(with_the_block_in_a_generator, passes_them_on=True)
    assert failed(sites.ends(), "BraidError", "outside any generator")


def test_but_a_context_manager_can(sites):
    sites.launch(with_the_block_in_a_generator, passes_them_on=False)
    assert sites.result() == alone(7)


def with_temperatures(rank, length, temperatures):
    learner, used = Learner(network()), []
    learner.model.register_buffer("temperature", torch.tensor(1.0))
    iterations = learner.join().diloco.iterations(length * len(temperatures) - 1)
    with learner.diloco:
        for temperature in temperatures:
            learner.model.temperature.fill_(temperature)
            used += {learner.model.temperature.item() for _ in itertools.islice(iterations, length)}
    return used


@pytest.mark.parametrize("length, temperatures", [(6, [1, 0.5, 0.25]), (2, [0.5, 0.25]), (2, [0.5, 1])])
def test_a_buffer_that_is_set_between_loops_stays(sites, length, temperatures):
    sites.launch(with_temperatures, length=length, temperatures=temperatures)
    assert sites.result() == temperatures


def under_a_kept_zip(rank, wrap, then, raises=True):
    learner = Learner(wrap(network())).join()
    best, iterations = copy.deepcopy(learner.model.state_dict()), learner.diloco.iterations(COUNT)
    kept = [zip(iterations, itertools.count())]
    with contextlib.suppress(ZeroDivisionError), learner.diloco:
        for iteration, _ in kept[0]:
            learner.learn(iteration, [learner.diloco.rank])
            if iteration == LAST:
                break
        if then == "loads":
            learner.model.load_state_dict(best)
            kept.clear()
        if then == "writes data":
            for name, weight in learner.model.named_parameters():
                weight.data.copy_(best[name])
            kept.clear()
        if then == "goes on":
            for iteration in iterations:
                kept.clear()
                learner.learn(iteration, [learner.diloco.rank])
        if not raises:
            learner.diloco.close(keep_own=True)
            return learner.weights()
        raise ZeroDivisionError
    with contextlib.nullcontext() if then == "goes on" else pytest.raises(BraidError, match="own_model"):
        learner.weights()
    with learner.diloco.own_model():
        return learner.weights()


@pytest.mark.parametrize("wrap, raises", [(ddp, True), (fsdp, True), (fsdp, False)])
def test_a_loop_that_is_closed_late_keeps_the_weights_that_were_loaded(sites, wrap, raises):
    sites.launch(under_a_kept_zip, hosts=(0, 1), wrap=wrap, then="loads", raises=raises)
    assert sites.result() == Learner(network()).weights()


def test_a_loop_that_is_closed_late_leaves_the_next_alone(sites):
    sites.launch(under_a_kept_zip, wrap=torch.nn.Module.cpu, then="goes on")
    assert sites.result() == alone(COUNT)


def test_a_loop_that_is_closed_late_keeps_writes_that_pytorch_does_not_count(sites):
    sites.launch(under_a_kept_zip, wrap=torch.nn.Module.cpu, then="writes data")
    assert sites.result() == Learner(network()).weights()


def clamping(rank):
    learner = Learner(network()).join()
    for iteration in learner.diloco.iterations(COUNT):
        learner.learn(iteration, [learner.diloco.rank])
        own = learner.model[0].weight.detach().clamp_(-0.3, 0.3).clone()
        checkpoints = [learner.diloco.state_dict() for _ in range(2)]
        if iteration == LAST:
            break
    return [torch.equal(checkpoint["model"]["0.weight"], own) for checkpoint in checkpoints]


def test_every_checkpoint_before_a_break_keeps_the_sites_own_model(sites):
    sites.launch(clamping)
    assert sites.result() == [True, True]


def failing_in_forward(rank):
    learner = Learner(fsdp(network())).join()
    with contextlib.suppress(ZeroDivisionError):
        learner.train(COUNT, lambda done: done == LAST and learner.model[1].register_forward_hook(lambda *unused: 1 / 0))
    names = sorted(learner.diloco.state_dict()["model"])
    learner.diloco.finish()
    return names, learner.weights()


def test_an_exception_in_a_sharded_forward_pass_leaves_one_model_and_a_checkpoint(sites):
    sites.launch(failing_in_forward, hosts=(0, 1))
    assert sites.result()[0] == sorted(network().state_dict())


def finishing_in_vain(rank):
    learner = Learner(network()).join()
    with contextlib.suppress(BraidError):
        learner.train(COUNT, lambda done: learner.model.register_buffer("new", torch.zeros(1)))
    learner.diloco.finish()


def test_finish_raises_after_a_loop_that_has_failed(sites):
    sites.launch(finishing_in_vain)
    assert failed(sites.ends(), "BraidError", "finish() cannot")


def counting(rank, ends):
    learner = Learner(network())
    learner.model.register_buffer("seen", torch.tensor(0))
    with learner.join().diloco:
        for _ in itertools.islice(learner.diloco.iterations(COUNT), ends[SITES.index(rank.site)]):
            learner.model.seen += 1
    return int(learner.model.seen), learner.diloco.state_dict()["iteration"]


@pytest.mark.parametrize("ends", [(2, 7, 8), (1, COUNT, 4)])
def test_the_buffers_are_those_of_a_site_that_went_furthest(sites, ends):
    sites.launch(counting, ends=ends)
    assert sites.result() == (max(ends), max(ends))


def with_momentum(rank):
    model = torch.nn.ParameterList([torch.zeros(1)])
    diloco = Learner(model).join(fragments=1, outer=lambda weights: torch.optim.SGD(weights, 1, momentum=0.9)).diloco
    with diloco:
        for _ in itertools.islice(diloco.iterations(COUNT), 6):
            model[0].data += 1
    return model[0].item()


def test_finish_beside_a_sync_takes_no_second_step_of_momentum(sites):
    sites.launch(with_momentum)
    assert sites.result() == pytest.approx(4 + 2 * 0.5)  # those that were sent, and the share that is kept of the rest


def through_yield_from(rank):
    def wrapped():
        yield from iterations

    with Learner(network()).join().diloco as diloco:
        iterations = diloco.iterations(COUNT)
        return [iteration for _ in range(3) for iteration in itertools.islice(wrapped(), 5)]


def test_a_wrapper_that_is_closed_does_not_end_the_iterations(sites):
    sites.launch(through_yield_from)
    assert sites.result() == list(range(COUNT))


def test_an_iteration_that_was_left_sets_no_pace():
    progress = progress_of(network())
    for _ in progress.train_to(4):
        progress.has_stopped = True
    assert progress.pace is None


def returning(rank):
    learner = Learner(network()).join(min_sites=2, delay=0)
    with learner.diloco:
        for iteration in itertools.islice(learner.diloco.iterations(COUNT), 5):
            learner.learn(iteration, [learner.diloco.rank])
            if iteration == 4:
                learner.diloco._outer.register_step_post_hook(lambda *unused: rank.note("synced"))
            if (rank.site, iteration) == ("north", 4):
                rank.stop_once("stopped")
    return learner.weights()


def test_a_site_that_returns_as_the_others_finish_ends_with_their_model(sites):
    sites.launch(returning)
    sites.wait("stopped")
    sites.kill("north")
    sites.wait("synced")
    sites.launch(returning, "north")
    assert sites.result()


def saving_amid_a_pass(rank):
    def as_a_signal_handler(*unused):
        with contextlib.suppress(BraidError):
            learner.diloco.state_dict()

    learner = Learner(fsdp(network())).join()
    learner.model[1].register_forward_hook(as_a_signal_handler)
    return learner.train(6)


def test_asking_for_a_checkpoint_amid_a_sharded_pass_does_not_spoil_that(sites):
    sites.launch(saving_amid_a_pass, hosts=(0, 1))
    assert sites.result() == alone(6, 2)
