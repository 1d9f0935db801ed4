"""What each rank of test_positions.py runs: position_ranks.py CASES STORE RANK WORLD. Each script has a world of its own."""

import contextlib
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
from torch import nn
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


def until_done(work, name=None, in_handler=lambda: None):
    for tries in range(6):
        try:
            if name is not None:
                iteration(name)
            return work(tries)
        except Preempted:
            in_handler()
        except braid.AbortedError:
            continue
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


def an_iteration_is_not_begun_again():
    with lost_world(r"followed settle\(\).*iteration\(n\)", LAST):
        until_done(two_calls, in_handler=settle)
    for in_handler in (settle, lambda: None):
        with lost_world("iteration 0 has been begun already.*set a flag", LAST):
            until_done(two_calls, 0, in_handler)


def a_loop_for_retries_still_runs():
    with world():
        model, first = wrapped("ddp"), settle()
        for number in range(3):
            until_done(lambda tries, number=number: (model.zero_grad(), loss(model, number).backward()), number)
        assert settle() > first


def a_rank_that_goes_on_after_a_signal_is_not_summed():
    with lost_world("out of phase.*iteration 0"):
        iteration(0)
        with contextlib.suppress(Preempted):
            two_calls(0)
        iteration(1)
        count(3)


def a_pass_that_is_cut_short_lets_the_script_save_and_no_more():
    def interrupt(*unused):
        raise Preempted

    for kind, in_backward, settles in [("ddp", True, True), ("hsdp", True, True), ("hsdp", False, True), ("hsdp", True, False)]:
        with lost_world("cut.*short.*set a flag|left its step open|aborted a step", here=False):
            model, site = wrapped(kind), braid.torch.site_group()
            first = getattr(model, "module", model)[0]
            model.register_forward_hook(lambda *a: a[2].register_hook(lambda gradient: count(1)) and None)
            hook = first.register_forward_hook((lambda *a: a[2].register_hook(interrupt) and None) if in_backward else interrupt)
            iteration(0)
            with pytest.raises(Preempted):
                loss(model, 0).backward()
            hook.remove()
            if settles:
                settle()
                dist.barrier(site)
                assert model.state_dict()
            iteration(1)
            loss(model, 1).backward()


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


# Failures.


def nothing_follows_a_failure():
    for call in braid.torch.begin, lambda group: dist.isend(torch.ones(1), (RANK + 1) % WORLD, group), dist.barrier:
        with lost_world("a step has failed"):
            second = dist.new_group()
            with at_vote(1, abort, LAST), pytest.raises(braid.JobLostError, match="all-reduce a flag in place of abort"):
                count(1)
            call(second)


def a_subgroups_failure_reaches_the_ranks_outside():
    with lost_world("aborted a step", RANK in PAIR):
        pair = dist.new_group(PAIR)
        count(0)
        if RANK in PAIR:
            with at_vote(1, abort, LAST):
                count(7, pair)
        count(1)


def a_failure_that_nobody_waited_for_fails_the_next_call():
    with lost_world("aborted a step"):
        with at_vote(1, abort, LAST):
            work = dist.all_reduce(torch.tensor([0]), async_op=True)
            work._sync.has_committed(work.operation.attempt)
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


def an_earlier_name_may_come_again():
    with world():
        for number in (0, 1, 0, 1):
            iteration(number)
            count(number)


def an_exit_in_a_hooks_callback_leaves_backward():
    def hook(state, bucket):
        return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(lambda done: sys.exit(3))

    with world():
        model = wrapped("ddp")
        model.register_comm_hook(None, hook)
        with pytest.raises(SystemExit):
            loss(model, 0).backward()


def an_abort_in_an_optimizers_closure():
    with lost_world("aborted a step"), at_vote(1, abort, LAST):
        torch.optim.LBFGS(network().parameters()).step(lambda: count(1))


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
