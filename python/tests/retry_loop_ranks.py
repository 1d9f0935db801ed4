"""What each rank of test_retry_loops.py runs: retry_loop_ranks.py CASES STORE RANK WORLD."""

import contextlib
import itertools
import sys

import pytest
import torch
import torch.distributed as dist
from faults import abort_at_call, new_iteration
from launch import init_at_site
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch

CASES, STORE, RANK = sys.argv[1], sys.argv[2], int(sys.argv[3])


def network():
    torch.manual_seed(0)
    return DistributedDataParallel(nn.Sequential(nn.utils.spectral_norm(nn.Linear(4, 4)), nn.BatchNorm1d(4), nn.Linear(4, 1)))


def loss(model, i):
    return model(torch.randn(6, 4, generator=torch.Generator().manual_seed(10 * i + RANK))).square().mean()


def failing(fails):
    return abort_at_call(1, RANK == 0) if fails else contextlib.nullcontext()


def train(body, fails_in=(), update="optimizer"):
    model, failures = network(), []
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for i in range(4):
        again = new_iteration()
        while True:
            try:
                again()
                optimizer.zero_grad(set_to_none=i != 3)
                body(model, i, i in fails_in and failures.count(i) < 2)
                break
            except braid.AbortedError:
                failures.append(i)
        if update in ("hand", "data"):
            for parameter in model.parameters():
                (parameter.data if update == "data" else parameter.detach()).sub_(0.1 * parameter.grad)
        elif update == "optimizer" or i != 1:  # as a GradScaler skips one
            optimizer.step()
    assert len(failures) == 2 * len(fails_in)
    return model.state_dict()


def plain(model, i, fails):
    value = loss(model, i)
    with failing(fails):
        value.backward()


def accumulated(model, i, fails):
    with model.no_sync():
        loss(model, i + 10).backward()
    plain(model, i, fails)


def closing_call(model, i, fails):
    plain(model, i, False)
    with failing(fails):
        dist.all_reduce(torch.ones(1))


def buffers_are_put_back():
    bodies = plain, accumulated, closing_call
    for body, update in itertools.product(bodies, ("optimizer", "skips", "hand", "data")):
        torch.testing.assert_close(train(body, (0, 2, 3), update), train(body, (), update), msg=f"{body.__name__}, {update}")


def a_name_after_the_failure_is_too_late():
    model = network()
    with pytest.raises(braid.AbortedError):
        plain(model, 0, True)
    with pytest.raises(braid.JobLostError, match="had no name"):
        braid.torch.iteration(0)


def sharpness_aware(puts_back):
    def body(model, i, fails):
        plain(model, i, False)
        before = [parameter.data for parameter in model.parameters()]
        for parameter in model.parameters():
            parameter.data = parameter.data + 0.05 * parameter.grad
        try:
            plain(model, i, fails)
        finally:
            for parameter, data in zip(model.parameters(), before if puts_back or not fails else []):
                parameter.data = data

    return body


def weights_that_are_put_back_are_retried():
    torch.testing.assert_close(train(sharpness_aware(True), [2]), train(sharpness_aware(True)))


def moved_weights_lose_the_job():
    with pytest.raises(braid.JobLostError, match="weights have changed in it"):
        train(sharpness_aware(False), [0])


def an_exit_in_a_hooks_callback_leaves_backward():
    def hook(state, bucket):
        return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(lambda done: sys.exit(3))

    model = network()
    model.register_comm_hook(None, hook)
    with pytest.raises(SystemExit):
        loss(model, 0).backward()


init_at_site(STORE)
for case in CASES.split(","):
    globals()[case]()
dist.destroy_process_group()
