"""A call reads its arguments as it is made, and a wait covers all that the call has started."""

import time

import torch
import torch.distributed as dist
from sites import network
from worlds import check_like_gloo, results, wrap


def one_list_for_all():
    works, parts, sums = [], [], torch.zeros(20, 1)
    for number, total in enumerate(sums):
        parts[:] = torch.full((2,), float(number)).chunk(2)
        works.append(dist.reduce_scatter(total, parts, async_op=True))
    assert all(work.wait() for work in works)
    return sums


def test_a_list_may_be_filled_again(lab, tmp_path):
    check_like_gloo(lab, tmp_path, one_list_for_all)


def coalesced():
    rank, received, total = dist.get_rank(), torch.zeros(1_000_000), torch.ones(1)
    if rank < 2:
        with dist._coalescing_manager(device=torch.device("cpu")):
            dist.isend(torch.ones_like(received), 1 - rank)
            dist.irecv(received, 1 - rank)
        assert received.all()
    with dist._coalescing_manager(device=torch.device("cpu")):
        dist.all_reduce(total)
    assert total == 3


def test_coalesced_messages_are_awaited_and_need_no_other_rank(lab, tmp_path):
    results(lab, tmp_path, coalesced, {"east": [0], "west": [0], "north": [0]})


def averaged_in_a_callback():
    def average(tensor):
        work = dist.all_reduce(tensor, async_op=True)
        work.get_future().then(lambda done: time.sleep(0.05)).then(lambda done: tensor.div_(2))
        work.wait()
        return tensor.clone()

    assert average(torch.ones(1)) == 1
    for _ in "without a model", "with one":
        weight = torch.ones(1, requires_grad=True)
        weight.register_hook(lambda gradient: average(gradient.clone()))
        weight.sum().backward()
        assert weight.grad == 1
        wrap(network(), "ddp")


def test_a_wait_returns_after_its_futures_callbacks(lab, tmp_path):
    results(lab, tmp_path, averaged_in_a_callback)
