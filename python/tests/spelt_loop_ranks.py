"""What each rank of test_retry_loops.py runs for loops that are spelt out: spelt_loop_ranks.py KIND PART STORE RANK WORLD.

A loop is a try, then "|", then what follows the try.
The letter before "!" fails, in the third iteration.

    Z zero_grad()      F a forward pass       N one without gradients   E one in eval mode
    B backward()       b one that is held     C a lone call             M moves the weights, R puts them back
    U an optimizer's step      S the same, skipped in the second iteration
    H an update through .data  O an optimizer of copies
"""

import contextlib
import re
import sys

import pytest
import torch
import torch.distributed as dist
from faults import abort_at_call, new_iteration
from launch import init_at_site
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch

KIND, PART, STORE, RANK = sys.argv[1], sys.argv[2], sys.argv[3], int(sys.argv[4])

RIGHT = """
    ZFB!|U  ZFB!|S  ZFB!|H  ZFB!|UEE  ZFB!|UN  CZFB!|U  FZB!|U  ZFbFB!|U  ZFbFB!|H  FZbFB!|U
    ZFC!B|U  ZFC!B|S  ZFbFC!B|U  ZFbC!FB|U  FZBC!|U  ZFBC!|U  ZFBC!|H  ZFBMFB!R|U
    ZFFB!|U  ZNFB!|U  CZFC!B|U  ZFC!FB|U  ZFBZFB!|U  FZB!|S  FZB!|H  FZBC!|H  FZC!B|S  FZC!B|H  CFZBC!|U
    ZFBMZFB!R|U  ZFBMZFB!R|O  NZFB!|H  FZFbFB!|H  FC!ZFB|S
""".split()
MOVED = "ZFBMZFB!|U  ZFBMFB!|U  ZFBMZFB!|O".split()


class Script:
    def __init__(self, has_buffers):
        torch.manual_seed(0)
        norm = nn.BatchNorm1d(4, affine=KIND != "bare")  # a bare root has buffers, and no parameters
        self.model = nn.Sequential(nn.Linear(4, 4), norm if has_buffers else nn.Tanh(), nn.Linear(4, 1))
        if KIND == "ddp":
            self.model = DistributedDataParallel(self.model)
        else:
            mesh = init_device_mesh("cpu", (2, 1), mesh_dim_names=("sites", "shards"))
            for layer in self.model[0::2] if KIND == "bare" else self.model[:1]:
                fully_shard(layer, mesh=mesh)
            braid.torch.hsdp(fully_shard(self.model, mesh=mesh))
        self.weights, self.losses, self.is_moved = list(self.model.parameters()), [], False
        self.optimizer = torch.optim.SGD(self.weights, 0.1)

    def train(self, loop, is_named=True):
        body, rest = loop.split("|")
        for i in range(4):
            again = new_iteration() if is_named else lambda: None
            try:
                self.play(body, i, fails=i == 2)
                assert i != 2 or "!" not in body
            except braid.AbortedError:
                self.losses.clear()
                if self.is_moved and "R" in body:
                    self.play("R", i)
                again()
                self.play(body, i)
            self.play(rest, i)
        return [value.to_local() if hasattr(value, "to_local") else value for value in self.model.state_dict().values()]

    def play(self, letters, i, fails=False):
        steps = re.findall(r"(\w)(!?)", letters)
        for number, (letter, mark) in enumerate(steps):
            is_held = next((later for later, _ in steps[number:] if later in "Bb"), "") == "b"
            with abort_at_call(1, RANK == 0) if fails and mark else contextlib.nullcontext():
                self.do(letter, i, 100 * i + 10 * number + RANK, is_held)

    def do(self, letter, i, seed, is_held):
        if letter == "Z":
            self.optimizer.zero_grad()
        elif letter in "FNE":
            self.forward(letter, seed, is_held)
        elif letter in "Bb":
            loss, self.losses = sum(self.losses), []
            loss.backward()
        elif letter == "C":
            dist.all_reduce(torch.ones(1))
        elif letter in "MR":
            self.is_moved = letter == "M"
            for weight in self.weights:
                weight.data.mul_(2 if self.is_moved else 0.5)
        elif letter == "U" or (letter == "S" and i != 1):
            self.optimizer.step()
        elif letter in "HO":
            if letter == "O":
                torch.optim.SGD([torch.zeros(1, requires_grad=True)]).step()
            for weight in self.weights:
                weight.data.sub_(0.1 * weight.grad)

    def forward(self, letter, seed, is_held):
        self.model.train(letter != "E")
        if KIND != "ddp":
            self.model.set_requires_gradient_sync(not is_held)
        holding = self.model.no_sync if is_held and KIND == "ddp" else contextlib.nullcontext
        with torch.set_grad_enabled(letter == "F"), holding():
            loss = self.model(torch.randn(6, 4, generator=torch.Generator().manual_seed(seed))).square().mean()
        if letter == "F":
            self.losses.append(loss)
        elif KIND != "ddp":
            self.model.reshard()


def is_right(loop):
    got, wanted = Script(True).train(loop), Script(True).train(loop.replace("!", ""))
    torch.testing.assert_close(got, wanted, msg=lambda text: f"{loop}: {text}")


def first_pass_across_sites():
    """Braid finds such a model only inside that."""
    model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
    fully_shard(model, mesh=init_device_mesh("cpu", (2,)))
    again = new_iteration()
    loss = model(torch.randn(6, 4)).sum()
    with pytest.raises(braid.AbortedError), abort_at_call(1, RANK == 0):
        loss.backward()
    again()
    model.zero_grad()
    model(torch.randn(6, 4)).sum().backward()
    assert model[1].num_batches_tracked == 1


def main():
    init_at_site(STORE)
    first_pass_across_sites()
    some = slice(None, None, 3 if KIND == "bare" else 1)
    for loop in RIGHT[some] if PART == "right" else ():
        print(loop, flush=True)
        is_right(loop)
    dist.destroy_process_group()
    for loops, is_named, why in (RIGHT[::2], False, r"call braid.torch.iteration\(n\)"), (MOVED, True, "weights have changed"):
        for loop in loops[some] if PART == "refused" else ():
            print(loop, flush=True)
            init_at_site(STORE)
            with pytest.raises(braid.JobLostError, match=why):
                Script(has_buffers=not is_named).train(loop, is_named)
            dist.destroy_process_group()


if __name__ == "__main__":
    main()
