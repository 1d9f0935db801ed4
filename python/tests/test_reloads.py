"""A retry ends as a run with no fault does, though the script loads a checkpoint first, or keeps its gradients' memory."""

import contextlib
import copy
import itertools

import pytest
import torch
import torch.distributed as dist
from faults import abort_at_call
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook
from worlds import TWO_BY_TWO, batch, results, shards, wrap

import braid.torch

_runs = itertools.count()


class TwoHeads(torch.nn.Module):
    def __init__(self, has_spare):
        super().__init__()
        torch.manual_seed(0)
        self.body, self.head = torch.nn.Linear(8, 8), torch.nn.Linear(8, 8)
        if has_spare:
            self.spare, self.body.spare = torch.nn.Linear(8, 8), torch.nn.Parameter(torch.ones(8))

    def forward(self, x):
        return self.head(self.body(x).tanh()).square().mean()


def train(kind, faults, loads=False, has_spare=False, to_none=True):
    """Each fault is an iteration, and the place in it that fails."""
    model, faults, run = wrap(TwoHeads(has_spare), kind.removesuffix(" with PowerSGD")), list(faults), next(_runs)
    if "PowerSGD" in kind:
        state = powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2, min_compression_rate=1)
        model.register_comm_hook(state, powerSGD_hook.powerSGD_hook)
    optimizer = torch.optim.AdamW(model.parameters(), 0.05, weight_decay=0.1)

    def at(*place):
        fails = place in faults[:1]
        del faults[:fails]
        return abort_at_call(1, dist.get_rank() == 0) if fails else contextlib.nullcontext()

    for i in range(5):
        checkpoint = copy.deepcopy(model.state_dict())
        while True:
            try:
                braid.torch.iteration((run, i))
                optimizer.zero_grad(to_none)
                with at(i, "first"):
                    dist.barrier()
                if has_spare:
                    model.set_requires_gradient_sync(False)
                    model(batch(10 + i)).backward()
                    model.set_requires_gradient_sync(True)
                loss = model(batch(i))
                with at(i, "backward"):
                    loss.backward()
                with at(i, "last"):
                    dist.barrier()
                break
            except braid.AbortedError:
                if loads:
                    model.load_state_dict(checkpoint)
        optimizer.step()
    assert not faults
    return shards(model.state_dict().values())


def with_and_without_faults(kind, **options):
    wanted = train(kind, [], **options)
    for i, places in itertools.product([0, 3], [["first"], ["backward"], ["last"], ["backward", "backward", "first", "last"]]):
        print(i, places, flush=True)
        torch.testing.assert_close(train(kind, [(i, place) for place in places], **options), wanted)


@pytest.mark.parametrize("kind", ["ddp", "ddp with PowerSGD", "hsdp", "sharded"])
def test_a_checkpoint_of_the_same_iteration_may_be_loaded(lab, tmp_path, kind):
    results(lab, tmp_path, with_and_without_faults, kind=kind, loads=True)


@pytest.mark.parametrize("kind", ["hsdp", "sharded"])
def test_a_retry_gives_no_gradient_to_a_weight_that_no_pass_uses(lab, tmp_path, kind):
    results(lab, tmp_path, with_and_without_faults, TWO_BY_TWO, kind=kind, has_spare=True, to_none=False)
