"""What each rank of test_positions.py runs: position_ranks.py CASES STORE RANK WORLD. Each script has a world of its own."""

import contextlib
import functools
import itertools
import sys
import warnings
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest
import torch
import torch.distributed as dist
from faults import abort, at_vote
from launch import init_at_site
from signals import Signalled, signal_at_line
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.post_localSGD_hook import PostLocalSGDState, post_localSGD_hook
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch
from braid.torch import iteration, settle

CASES, STORE, RANK, WORLD = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
LAST = RANK == WORLD - 1
PAIR = [0, WORLD - 1]
LEFT = "has died or left"


class Preempted(Exception):
    pass


def signal_if(condition):
    if condition:
        raise Preempted


@contextlib.contextmanager
def world():
    init_at_site(STORE)
    yield
    dist.destroy_process_group()


@contextlib.contextmanager
def lost_world(why, here=True):
    """Every rank must raise, for good. Those that are not ``here`` may only hear that another has left."""
    with world():
        with pytest.raises(braid.JobLostError, match=why if here else f"{why}|{LEFT}"):
            yield
        with pytest.raises(braid.JobLostError):
            iteration("afterwards")
            dist.barrier()


def count(number, group=None):
    dist.all_reduce(total := torch.tensor([number]), group=group)
    assert total == dist.get_world_size(group) * number, "different calls were summed"


def until_done(work, name=None, in_handler=lambda: None, after_handler=lambda: None):
    for tries in range(6):
        try:
            if name is not None:
                iteration(name)
            return work(tries)
        except Preempted:
            in_handler()
        except braid.AbortedError:
            continue
        after_handler()
    pytest.fail("the retries do not end")


def network():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))


def wrapped(kind, network=network):
    if kind == "ddp":
        return DistributedDataParallel(network())
    if kind == "fsdp":
        return fully_shard(network(), mesh=init_device_mesh("cpu", (WORLD,)))
    model = fully_shard(network(), mesh=init_device_mesh("cpu", (WORLD, 1), mesh_dim_names=("copies", "shards")))
    braid.torch.hsdp(model)
    return model


def loss(model, batch, rank=RANK):
    return model(torch.randn(3, 4, generator=torch.Generator().manual_seed(100 * batch + rank))).square().mean()


def two_calls(tries):
    count(1)
    signal_if(LAST and tries == 0)
    count(2)


# Signals.


def a_signal_with_no_optimizer():
    with lost_world(r"followed settle\(\).*braid.torch.iteration", LAST):
        until_done(two_calls, in_handler=settle)
    with world():
        until_done(two_calls, 0, in_handler=settle)
        until_done(two_calls, 1)


def a_late_settle_where_no_model_spans_the_world():
    for name, ending in [(None, lost_world(r"followed settle\(\)", LAST)), (0, world())]:
        with ending:
            torch.optim.SGD(DistributedDataParallel(network(), process_group=braid.torch.site_group()).parameters())
            until_done(two_calls, name, after_handler=settle)


def a_signal_between_two_optimizers():
    """With a call after the first has stepped, the others could go back. They would all step it twice."""

    def iterate(number, calls_again, tries):
        count(number)
        loss(probe, number).backward()
        first.step()
        signal_if(LAST and (number, tries) == (1, 0))
        if calls_again:
            count(-number)

    for named, calls_again in itertools.product((False, True), repeat=2):
        with lost_world("an optimizer has stepped" if named else r"followed settle\(\)", LAST):
            probe = network()
            first, second = (torch.optim.SGD(model.parameters()) for model in (probe, network()))
            for number in range(3):
                until_done(functools.partial(iterate, number, calls_again), number if named else None, settle)
                second.step()


def a_rank_that_goes_back_after_the_last_step():
    with lost_world("out of phase.*iteration 0"):
        for number in range(2):
            until_done(lambda tries, number=number: count(number) or signal_if(LAST and tries == 0), number)


def a_call_that_the_others_leave_out_after_its_abort():
    def iterate(tries):
        loss(model, 0)
        signal_if(LAST and tries == 0)
        with contextlib.suppress(braid.AbortedError):
            count(1)
        count(2)

    with lost_world("followed a failed step", not LAST):
        model = wrapped("hsdp")
        until_done(iterate, 0)


def nothing_follows_settle():
    for call in (braid.torch.begin, lambda group: dist.isend(torch.ones(1), (RANK + 1) % WORLD, group), dist.barrier):
        with lost_world(r"followed settle\(\)"):
            second, site = dist.new_group(), braid.torch.site_group()
            dist.barrier()
            settle()
            dist.barrier(site)
            call(second)
    for kind, joins in [("ddp", False), ("ddp", True), ("hsdp", False)]:
        with lost_world(r"followed settle\(\)", LAST):
            model = wrapped(kind)
            with model.join() if joins else contextlib.nullcontext():
                loss(model, 0).backward()
                if LAST:
                    settle()
                if joins:
                    iteration(1)
                loss(model, 1).backward()


def a_message_is_not_sent_again():
    """Its peer would take the copy for the next iteration's."""

    def iterate(tries):
        if RANK == 0:
            dist.send(torch.ones(1), WORLD - 1)
        two_calls(tries)

    with lost_world("has sent or received", RANK == 0):
        until_done(iterate, 0)


def tries_come_to_an_end():
    with lost_world("tried 4 times", here=False), mock.patch("braid.torch._steps._tries.MOST_FRUITLESS", 3):
        until_done(lambda tries: two_calls(0), 0)


# Failures.


def nothing_follows_a_failure():
    """Ranks might repeat the failed call, leave it out or begin again, and no call shows which."""
    calls = braid.torch.begin, lambda group: dist.isend(torch.ones(1), (RANK + 1) % WORLD, group), dist.barrier
    for is_named, call in itertools.product((False, True), calls):
        with lost_world("followed a failed step.*braid.torch.iteration"):
            second = dist.new_group()
            if is_named:
                iteration(0)
            with at_vote(1, abort, LAST), pytest.raises(braid.AbortedError):
                count(1)
            call(second)


def a_subgroups_retry():
    def iterate(number, repeats, calls_again, tries):
        count(number)
        if RANK in PAIR:
            with at_vote(1, abort, LAST and (number, tries) == (1, 0)):
                until_done(lambda tries: count(7, pair)) if repeats else count(7, pair)
        if calls_again:
            count(-number)

    for named, repeats, calls_again, ending in [
        (False, False, False, lost_world("outside this group have not.*braid.torch.iteration", LAST)),
        (True, False, False, lost_world("out of phase")),
        (True, False, True, world()),
        (True, True, False, lost_world("followed a failed step", RANK in PAIR)),
    ]:
        with ending:
            pair = dist.new_group(PAIR)
            for number in range(3):
                until_done(functools.partial(iterate, number, repeats, calls_again), number if named else None)


def ranks_that_hear_in_different_iterations():
    """The last has begun its next call by then. Each repeats the call of the iteration that it is in."""
    for apart in (False, True):
        with lost_world("followed a failed step", not LAST):
            group = dist.new_group() if apart else None
            with at_vote(1, abort, LAST):
                work = dist.all_reduce(torch.tensor([0]), group=group, async_op=True)
                work._sync.has_committed(work.operation.attempt)
            with contextlib.suppress(braid.AbortedError):
                count(1) if LAST else work.wait()
            count(int(LAST))


def a_forward_pass_whose_calls_are_undone():
    """One rank hears inside it, and the others only in the next call."""

    def inside(module, inputs):
        work = dist.all_reduce(torch.ones(1), async_op=True)
        if LAST and fails:
            sync._pipeline.changes.wait(lambda: work.operation.delivered)
            work.operation.attempt.step.request_abort("placed")
            dist.barrier()

    with world():
        model, sync = DistributedDataParallel(network(), find_unused_parameters=True), dist.group.WORLD.sync
        model.module.register_forward_pre_hook(inside)
        fails = True
        iteration(0)
        with pytest.raises(braid.AbortedError):
            value = loss(model, 0)
            count(1)
        if not LAST:
            with pytest.raises(braid.BraidError, match="forward pass have been undone"):
                value.backward()
        iteration(1)
        count(1)


# Models.


def a_rank_that_begins_again_and_says_nothing():
    for kind, set_to_none in [*itertools.product(("ddp", "hsdp", "held"), (True, False)), ("fsdp", True)]:
        with lost_world("only some ranks have cleared"):
            model = wrapped(kind)
            optimizer = torch.optim.SGD(model.parameters())
            reduces = model.set_requires_gradient_sync if kind == "held" else bool
            reduces(False)
            loss(model, 0).backward()
            if LAST:
                optimizer.zero_grad(set_to_none)
            reduces(True)
            loss(model, 1 - LAST).backward()


def every_rank_begins_again_and_says_nothing():
    """The last has made the held pass once more than the others."""
    holds = [("hsdp", "set_requires_gradient_sync"), ("hsdp", "set_requires_all_reduce"), ("fsdp", "set_requires_gradient_sync")]
    for (kind, switch), (set_to_none, foreach) in itertools.product(holds, [(True, False), (False, False), (False, True)]):
        with lost_world("does not reach the gradients that FSDP2 holds"):
            model = wrapped(kind)
            optimizer = torch.optim.SGD(model.parameters(), foreach=foreach)
            getattr(model, switch)(False)
            for _ in range(3 if LAST and kind == "hsdp" else 2):
                optimizer.zero_grad(set_to_none)
                loss(model, 0).backward()
            getattr(model, switch)(True)
            loss(model, 1).backward()


def a_rank_that_leaves_out_an_update():
    for kind, explicit in [("ddp", False), ("hsdp", False), ("ddp", True), ("fsdp", False)]:
        error = braid.JobLostError if explicit or kind == "fsdp" else braid.DivergedError
        with world(), mock.patch("braid.torch._models._guard._SHARE", 1e-12), pytest.raises(error):
            model = wrapped(kind)
            optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
            for number in range(5):
                iteration(number)
                optimizer.zero_grad()
                value = loss(model, number)
                if explicit:
                    braid.torch.begin()
                value.backward()
                braid.torch.commit()
                if not (LAST and number == 3):
                    optimizer.step()


def passes_are_neither_lost_nor_counted_twice():
    """Scripts that give the same name for each pass, or a name to each pass, and do not clear the gradients for a retry."""
    with world():
        for number, (kind, holds, names) in enumerate(
            [("ddp", False, "aa"), ("hsdp", False, "aa"), ("hsdp", True, "aa"), ("hsdp", True, "abb")]
        ):
            model = wrapped(kind)
            with pytest.raises(braid.BraidError, match="do the whole iteration again"):
                for i, name in enumerate(names, 1):
                    iteration((number, name))
                    if holds:
                        model.set_requires_gradient_sync(i == len(names))
                    loss(model, i).backward()
            settle()
            iteration(number)


def weights_that_a_try_has_changed():
    for kind in ("ddp", "hsdp"):
        with lost_world("weights have changed in it", LAST):
            model = wrapped(kind)
            weight = next(model.parameters())
            iteration(0)
            loss(model, 0).backward()
            weight.data.sub_(weight.grad)
            with contextlib.suppress(Preempted, braid.AbortedError):
                two_calls(0)
            iteration(0)
    with world():
        model = wrapped("ddp")
        model._register_fused_optim(torch.optim.SGD, 0.1)
        with at_vote(1, abort, LAST), pytest.raises(braid.BraidError, match="cannot be tried again"):
            loss(model, 0).backward()


def an_unused_parameter_does_not_pass_for_a_zero_grad():
    with world():
        module = network()
        module.spare = nn.Parameter(torch.ones(1))
        model = DistributedDataParallel(module, find_unused_parameters=True)
        for _ in range(2):
            iteration(0)
            loss(model, 0).backward()
        with pytest.raises(braid.BraidError, match="zero_grad"):
            torch.optim.SGD(model.parameters()).step()


def buffers_and_a_hooks_count_are_put_back():
    with world():
        for kind in ("ddp", "hsdp"):
            model, state = wrapped(kind, lambda: nn.BatchNorm1d(4)), PostLocalSGDState(None, None, 10)
            if kind == "ddp":
                model.register_comm_hook(state, post_localSGD_hook)
            alone = nn.BatchNorm1d(4)
            for number in range(2):
                loss(alone, number, 0)
                for _ in range(2):
                    iteration((kind, number))
                    model.zero_grad()
                    loss(model, number, 0).backward()
                torch.optim.SGD(model.parameters()).step()
            torch.testing.assert_close(list(model.buffers()), list(alone.buffers()))
            assert kind != "ddp" or state.iter == 2


def calls_inside_a_site_are_not_repeated_by_some():
    """With two ranks at each site. The last rank's neighbour has started one, or is waiting in it."""

    def iterate(signal_first, waits, tries):
        count(0)
        signal_if(LAST and tries == 0 and signal_first)
        work = dist.all_reduce(total := torch.tensor([tries]), group=site, async_op=True)
        if waits:
            work.wait()
        signal_if(LAST and tries == 0)
        count(1)
        work.wait()
        assert total == 2 * tries

    for signal_first, waits in itertools.product((False, True), repeat=2):
        ending = lost_world("Gloo or NCCL group have not stopped", LAST) if signal_first else world()
        with mock.patch("braid.torch._steps._tries.NEIGHBOURS_STOP", 1 if signal_first and LAST else 10), ending:
            site = braid.torch.site_group()
            try:
                until_done(functools.partial(iterate, signal_first, waits), 0)
            finally:
                if LAST and signal_first:  # its exit would free the neighbour
                    dist.all_reduce(torch.tensor([0]), group=site)


def a_rank_that_has_made_no_call_is_only_late():
    """Its neighbour is waiting in a call of the site's."""
    with world():
        site = braid.torch.site_group()
        for _ in range(1 + LAST):
            iteration(0)
        count(1, site)
        count(2)


def a_second_signal_inside_iteration():
    """Before each line in turn of the call that begins again, which the last rank's neighbour may have left by then."""

    def begin_again(name, line, settles):
        try:
            with signal_at_line(line, "begin_try"):
                iteration(name)
            return False
        except Signalled:
            if settles:
                settle()
            iteration(name)
            return True

    with world():
        braid.torch.site_group()
        for settles in (False, True):
            for line in itertools.count(1):
                iteration(name := (settles, line))
                was_signalled = torch.tensor([0])
                if LAST:
                    braid.torch.begin()
                    was_signalled += begin_again(name, line, settles)
                else:
                    with pytest.raises(braid.AbortedError):
                        count(1)
                    iteration(name)
                dist.all_reduce(was_signalled)
                if not was_signalled:
                    break
            assert line > 10, "the signals have missed it"


def going_back_to_an_earlier_name():
    with world():
        model, second = wrapped("hsdp"), dist.new_group()
        for number in (0, 1, 0, 1, 2):
            iteration(number)
            if number == 0:
                model.zero_grad()
            model.set_requires_gradient_sync(number == 2)
            loss(model, number, 0).backward()
        alone = network()
        sum(loss(alone, number, 0) for number in range(3)).backward()
        torch.testing.assert_close(model[0].weight.grad.to_local(), alone[0].weight.grad)

        for number in range(3, 4 if LAST else 6):  # the others run ahead
            iteration(number)
            braid.torch.begin() if LAST else dist.all_reduce(torch.ones(1), async_op=True)
        settle()
        iteration(3)
        count(3)
        count(4, second)


def an_abort_in_an_optimizers_closure():
    with lost_world("inside LBFGS.step", here=False), at_vote(1, abort, LAST):
        torch.optim.LBFGS(network().parameters()).step(lambda: count(1))


def another_thread_repeats_no_call():
    def iterate(tries):
        count(0)
        signal_if(LAST and tries == 0)
        work = pool.submit(dist.all_reduce, torch.ones(1), group=group, async_op=True).result()
        count(1)
        work.wait()

    with world(), ThreadPoolExecutor(1) as pool, pytest.raises(braid.JobLostError, match=f"on this one too|{LEFT}"):
        group = dist.new_group()
        until_done(iterate, 0)


# Names.


def names_are_the_same_whatever_their_type():
    with world():
        iteration(("epoch", [3, np.int64(3), torch.tensor(3)][RANK % 3]))
        for name, error in [(None, TypeError), (0.5, TypeError), ([1], TypeError), ("x" * 200, ValueError)]:
            with pytest.raises(error, match="iteration"):
                iteration(name)
        count(1)


def a_step_that_is_left_open_has_each_calls_name():
    with lost_world("out of phase"):
        iteration(0)
        braid.torch.begin()
        iteration(1 + LAST)
        dist.all_reduce(torch.ones(1))
        braid.torch.commit()


def calls_that_share_a_step_keep_their_names():
    with lost_world("out of phase"), mock.patch("braid.torch._steps._pipeline._LINGER", 60):
        for name in (0, 1, 2 + LAST):
            iteration(name)
            work = dist.all_reduce(torch.ones(1), async_op=True)
        work.wait()


def ranks_may_differ_where_ddp_lets_them():
    """One validates alone, and one has more inputs."""
    with world():
        module = network()
        module.register_buffer("count", torch.zeros(1))
        model = DistributedDataParallel(module)
        for number in range(4):
            iteration(number)
            loss(model, number).backward()
            if RANK == 0 and number == 2:
                with torch.no_grad():
                    loss(model, 0)
        with model.join():
            for number in range(2 + LAST):
                iteration(number)
                loss(model, number).backward()
        count(1)


def a_thread_that_did_not_make_the_world_may_train():
    def train():
        model = wrapped("ddp")
        iteration(int(LAST))
        loss(model, 0).backward()

    with world(), ThreadPoolExecutor() as pool, pytest.raises(braid.JobLostError, match="out of phase"):
        pool.submit(train).result()


warnings.simplefilter("ignore")
for case in CASES.split(","):
    globals()[case]()
