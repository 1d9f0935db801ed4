"""What a model's Restart sees of a try, and how a pass's future is interrupted, with no job behind it."""

import itertools
from unittest import mock

import pytest
import torch

from braid import JobLostError
from braid.torch._models._ddp import _weakly
from braid.torch._models._restart import Restart
from braid.torch._models._snapshots import Weights
from braid.torch._steps._futures import Deferred, is_done
from braid.torch._steps._tries import Setback


@pytest.fixture
def sync():
    return mock.Mock(no_retry="", give_up=JobLostError, position=mock.Mock(is_named=False))


@pytest.mark.parametrize("again", [False, True])
def test_a_try_may_begin_as_a_model_is_collected(sync, again):
    module = torch.nn.Linear(2, 2)
    wrapper = torch.nn.Sequential(module)
    restart = Restart(sync, [module], _weakly(wrapper.parameters))
    restart.begin_try("0", again=False)
    module.weight.register_hook(lambda gradient: restart.look())
    module(torch.ones(2)).sum().backward()
    del wrapper
    restart.begin_try("0" if again else "1", again)
    assert not sync.no_retry


@pytest.mark.parametrize("kind", [torch.nn.Embedding, torch.nn.Linear])
@pytest.mark.parametrize("through_data", [False, True])
def test_a_try_that_has_updated_one_row_is_not_begun_again(sync, kind, through_data):
    module = kind(100, 64)
    restart = Restart(sync, [module], module.parameters)
    restart.begin_try("0", again=False)
    restart.begin_try("0", again=True)
    (module.weight.data if through_data else module.weight.detach())[50].sub_(0.1)
    with pytest.raises(JobLostError, match="weights have changed"):
        restart.begin_try("0", again=True)


class Subclass(torch.Tensor):
    """It is read as a tensor on a GPU is."""


@pytest.mark.parametrize("kind", [torch.Tensor, Subclass])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.complex64])
def test_every_bit_of_the_weights_is_read(kind, dtype):
    weight = torch.randn(2, 3, 1, 2, dtype=dtype).to(memory_format=torch.channels_last)
    weight[0, 0] = torch.nan
    weights = Weights(tensor.as_subclass(kind).requires_grad_() for tensor in (torch.ones(()), torch.ones(0, 2), weight.detach()))
    memory = weight.as_strided([12], [1]).view(torch.uint8)
    for byte, bit in itertools.product(range(len(memory)), range(8)):
        memory[byte] ^= 1 << bit
        assert weights.differ()
        memory[byte] ^= 1 << bit
    assert not weights.differ()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64])
def test_changes_that_cancel_in_a_sum_are_seen_in_a_large_weight(dtype):
    original = torch.randn(5001, generator=torch.Generator().manual_seed(0)).to(dtype)
    original[11:21] = 0
    weight = original.clone()[1:].requires_grad_()  # as a shard may be, it is not aligned
    weights = Weights([weight])
    for chosen in [3, 7], [0, 4], [3, 2051], [4998, 4999], list(range(4096)):
        for change in torch.neg, torch.flipud, torch.zeros_like, lambda values: 2 * values:
            weight.data[chosen] = change(weight.data[chosen])
            assert weights.differ()
            weight.data.copy_(original[1:])
    for pair in itertools.combinations(range(10, 20), 2):
        weight.data[list(pair)] = 2  # which differs from 0 in one high bit
        assert weights.differ()
        weight.data[list(pair)] = 0
    memory = weight.data.view(torch.uint8)
    for byte in range(0, len(memory), 7):
        memory[byte] ^= 1 << byte // 8 % 8
        assert weights.differ()
        memory[byte] ^= 1 << byte // 8 % 8
    assert not weights.differ()


def test_a_write_inside_a_failed_backward_pass_forbids_a_retry(sync):
    module = torch.nn.Linear(100, 64)
    restart = Restart(sync, [module], module.parameters)
    module.weight.register_hook(lambda gradient: restart.look())
    module(torch.ones(100)).sum().backward()
    restart.recover(Setback(spoilt_pass=0))
    assert not sync.no_retry
    module.weight.data[50, 50] += 1
    restart.recover(Setback(spoilt_pass=0))
    assert "inside backward()" in sync.no_retry


@pytest.mark.parametrize("depth", [0, 2])
@pytest.mark.parametrize("is_complete", [False, True])
def test_an_interrupt_in_a_callback_reaches_whoever_ran_it(depth, is_complete):
    futures = [Deferred(lambda wanted: None)]
    if is_complete:
        futures[0].set_result(1)
    with pytest.raises(SystemExit):
        for callback in [Deferred.value] * depth + [mock.Mock(side_effect=SystemExit), Deferred.value]:
            futures.append(futures[-1].then(callback))
        futures[0].set_result(1)
    assert all(map(is_done, futures))


def test_a_buffer_is_put_back_whoever_has_set_it(sync):
    module = torch.nn.BatchNorm1d(2)
    restart = Restart(sync, [module], module.parameters)
    restart.begin_try("0", again=False)
    module.num_batches_tracked.fill_(70)
    restart.begin_try("0", again=True)
    assert module.num_batches_tracked == 0


def test_a_move_that_is_undone_by_subtraction_is_not_begun_again(sync):
    module = torch.nn.Linear(8, 8)
    restart = Restart(sync, [module], module.parameters)
    restart.begin_try("0", again=False)
    module.weight.detach().add_(0.05).sub_(0.05)
    with pytest.raises(JobLostError, match="weights have changed"):
        restart.begin_try("0", again=True)


def test_a_load_of_the_same_bits_is_no_change_but_a_transposition_is(sync):
    module = torch.nn.Linear(8, 8)
    restart = Restart(sync, [module], module.parameters)
    restart.begin_try("0", again=False)
    module.load_state_dict({name: value.clone() for name, value in module.state_dict().items()})
    restart.begin_try("0", again=True)
    with torch.no_grad():
        module.weight.t_()
    with pytest.raises(JobLostError, match="weights have changed"):
        restart.begin_try("0", again=True)
