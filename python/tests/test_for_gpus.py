"""What the code for GPUs asks of CUDA and NCCL, on a machine that need have neither."""

from datetime import timedelta
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist

from braid.torch import backend
from braid.torch._data import _site, _staging


def test_a_group_inside_a_site_keeps_its_nccl_options(monkeypatch):
    class Nccl:
        class Options:
            pass

        def __init__(self, store, rank, size, options):
            raise StopIteration(options)

    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    monkeypatch.setattr(dist, "ProcessGroupNCCL", Nccl, raising=False)
    monkeypatch.setattr(_site, "_uses_nccl", lambda: True)
    layout, given = SimpleNamespace(by_site={"east": [0]}, name="alone", rank=0, cards=[None]), Nccl.Options()
    with pytest.raises(StopIteration) as made:
        backend._group_of(dist.HashStore(), layout, timedelta(seconds=60), nccl_options=given)
    assert made.value.value is given


def test_a_snapshot_pins_no_more_than_a_tensors_size(monkeypatch):
    class OnGpu(torch.Tensor):
        is_cuda = True

    monkeypatch.setattr(_staging, "_pin", (pinned := []).append)
    tensor = torch.randn(33, 1025).t()
    copy = _staging.host_copy_of(tensor.as_subclass(OnGpu)).copy_(tensor)
    assert [(pages.ctypes.data, pages.nbytes) for pages in pinned] == [(copy.data_ptr(), tensor.nbytes)]
    assert copy.stride() == tensor.stride() and torch.equal(copy, tensor)
