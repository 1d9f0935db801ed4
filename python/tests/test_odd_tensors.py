"""A call takes a tensor that is wrapped, quantized or freed as Gloo does, or refuses it. None crashes."""

import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional
from worlds import check_like_gloo, results

import braid.torch


def total(tensor):
    dist.all_reduce(tensor)
    return tensor


def swapped(tensor):
    work = dist.isend(tensor, 1 - dist.get_rank())
    dist.recv(other := torch.zeros_like(tensor), 1 - dist.get_rank())
    work.wait()
    return other


def wrapped():
    ends = []
    for call in total, swapped:
        ends.append(call(functional.all_reduce(torch.ones(3) + dist.get_rank(), "sum", dist.group.WORLD)) + 0)
        ends.append(torch.func.grad(lambda x, call=call: (x * call(torch.ones(1) + dist.get_rank())).sum())(torch.ones(1)))
    return ends


def test_wrappers_are_taken_off(lab, tmp_path):
    check_like_gloo(lab, tmp_path, wrapped)


def without_plain_memory():
    with pytest.raises(TypeError, match="plain tensor"):
        dist.broadcast(torch.quantize_per_tensor(torch.ones(8), 0.1, 0, torch.qint8), 0)
    with pytest.raises(TypeError, match="plain tensor"), torch._subclasses.FakeTensorMode():
        total(torch.ones(1))
    with pytest.raises(TypeError, match="plain tensor"):
        torch.vmap(total)(torch.ones(2, 2))
    assert total(torch.ones(1)) == 2


def test_other_tensors_are_refused(lab, tmp_path):
    results(lab, tmp_path, without_plain_memory)


def freed():
    braid.torch.begin()
    dist.all_gather_into_tensor(whole := torch.zeros(2000), torch.ones(1000))
    kept = total(torch.ones(1))
    whole.untyped_storage().resize_(0)
    swapped(kept)
    with pytest.raises(braid.JobLostError):
        braid.torch.abort("no")
    assert kept == 1


def test_an_abort_passes_over_an_output_that_has_been_freed(lab, tmp_path):
    results(lab, tmp_path, freed)
