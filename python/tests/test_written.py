"""What a DDP model's passes cost, and that the cheaper ways miss no write."""

from unittest import mock

import torch

from braid.torch._models import _written
from braid.torch._models._guard import Loose


def frozen(tensor):
    return torch.nn.Parameter(tensor, requires_grad=False)


def test_small_frozen_weights_are_viewed_once_and_only_a_passs_own_writes_are_left_out():
    weights = [
        frozen(torch.zeros(3, dtype=torch.uint8)),
        frozen(torch.zeros(5)),
        frozen(torch.zeros(2, 3).T),
        frozen(torch.zeros(7)),
    ]
    written = _written.Written(torch.nn.Module())

    def left_out_after(forward):
        written.before_forward(weights, thorough=False)
        forward()
        written.after_forward()
        return [number for number, each in enumerate(weights) if written.to_compare(each).digests[0] == Loose.LEFT_OUT]

    assert left_out_after(list) == []
    weights[1].data[0] = 1  # outside any pass
    with mock.patch.object(_written, "flatten", side_effect=_written.flatten) as flatten:
        assert left_out_after(list) == []
    assert all(call.args[0][0] is weights[2] for call in flatten.call_args_list), "only what has gaps is laid out again"
    weights[3].data = torch.zeros(7)
    assert left_out_after(lambda: weights[3].data[6].add_(1)) == [3]
    assert left_out_after(lambda: weights[2].data[2, 1].add_(1)) == [2, 3]
    assert left_out_after(lambda: weights[0].data[2].add_(1)) == [0, 2, 3]
