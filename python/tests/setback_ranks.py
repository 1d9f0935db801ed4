"""What each rank of test_setbacks.py runs: setback_ranks.py CASES STORE RANK WORLD."""

import contextlib
import itertools
import json
import sys
import threading
import time
import warnings
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import torch
import torch.distributed as dist
from faults import abort, at_vote, forget_iterations, losing, new_iteration
from launch import init_at_site
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook, fp16_compress_hook
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch
from braid.torch._models import _read

CASES, STORE, RANK, WORLD = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
LAST = RANK == WORLD - 1


def network():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))
    model.register_buffer("count", torch.zeros(1))
    return model


def loss(model, batch, rank=RANK):
    return model(torch.randn(3, 4, generator=torch.Generator().manual_seed(100 * batch + rank))).square().mean()


def count(number, group=None):
    dist.all_reduce(total := torch.tensor([number]), group=group)
    assert total == dist.get_world_size(group) * number


class Training:
    """Every iteration's gradients are compared with those of one process, before they are used."""

    def __init__(self, passes=1, holds_back=False, **options):
        self.model, self.alone = DistributedDataParallel(network(), **options), network()
        self.optimizers = [torch.optim.SGD(model.parameters(), lr=0.1) for model in (self.model, self.alone)]
        self.passes, self.holds_back = passes, holds_back

    def gradients(self, before_forward=lambda i: None, before_backward=lambda i: None):
        self.model.zero_grad()
        for i in range(self.passes):
            with self.model.no_sync() if self.holds_back and i < self.passes - 1 else contextlib.nullcontext():
                before_forward(i)
                value = loss(self.model, i)
                before_backward(i)
                value.backward()

    def update(self):
        self.alone.zero_grad()
        sum(loss(self.alone, i, rank) / WORLD for i in range(self.passes) for rank in range(WORLD)).backward()
        torch.testing.assert_close([p.grad for p in self.model.parameters()], [p.grad for p in self.alone.parameters()])
        for optimizer in self.optimizers:
            optimizer.step()

    def iterate(self, **hooks):
        new_iteration()
        self.gradients(**hooks)
        self.update()


def a_static_graph_may_accumulate_from_its_second_iteration():
    training = Training(static_graph=True)
    training.iterate()
    training.passes, training.holds_back = 2, True
    training.iterate()
    training.iterate()


def a_static_graph_may_be_frozen_in_part_after_it_is_wrapped():
    training = Training(static_graph=True, broadcast_buffers=False)
    for model in (training.model.module, training.alone):
        model[0].requires_grad_(False)
    training.iterate()


def a_static_graph_with_unused_parameters_is_right():
    """Only the first rank uses the second layer, and none the third."""
    for unused in (False, True):
        torch.manual_seed(0)
        layers = nn.ModuleList(nn.Linear(4, 4) for _ in range(3))
        layers.forward = lambda x: layers[0](x).sum() + (layers[1](x).sum() if RANK == 0 else 0)
        model = DistributedDataParallel(layers, static_graph=True, find_unused_parameters=unused)
        hooked = []
        model.register_comm_hook(None, lambda state, bucket: hooked.append(iteration) or allreduce_hook(state, bucket))
        for iteration in range(4):
            model.zero_grad()
            model(torch.ones(4)).backward()
            torch.testing.assert_close(layers[1].bias.grad, torch.full((4,), 1 / WORLD))
            assert layers[2].bias.grad is None and iteration in hooked


def a_signal_after_an_update_by_hand_stops_nobody():
    training = Training(broadcast_buffers=False)
    training.gradients()
    for parameter in training.model.parameters():
        parameter.data.sub_(parameter.grad)
    if LAST:
        braid.torch.settle()
    new_iteration()
    dist.barrier()


def make_a_group_while_an_agent_restarts():
    """The test stops an agent once all ranks are ready."""
    Path(STORE).with_name(f"ready-{RANK}").touch()
    while not Path(STORE).with_name("stopping").exists():
        time.sleep(0.05)
    return dist.new_group([0, WORLD - 1])


def a_group_is_made_after_a_forward_pass():
    training = Training()
    training.model.module.register_forward_pre_hook(lambda module, inputs: count(1))
    for _ in range(2):
        training.iterate()
    training.iterate(before_backward=lambda i: make_a_group_while_an_agent_restarts())


def a_group_is_made_inside_a_step():
    braid.torch.begin()
    count(1)
    groups = [make_a_group_while_an_agent_restarts()] * (RANK in (0, WORLD - 1))
    count(2)
    groups.append(dist.new_group())
    for group in groups:
        count(3, group)
    braid.torch.commit()
    while not Path(STORE).with_name("restarted").exists():
        time.sleep(0.05)
    for group in [*groups, None]:
        count(4, group)


def a_group_is_being_made_inside_a_step():
    """The last rank is waiting for the others in its join as its agent is stopped."""
    braid.torch.begin()
    count(1)
    threading.Timer(1, Path(STORE).with_name(f"ready-{RANK}").touch).start()
    while not (LAST or Path(STORE).with_name("stopping").exists()):
        time.sleep(0.05)
    count(2, group := dist.new_group())
    braid.torch.commit()
    count(3, group)


def a_future_is_waited_for_by_jit():
    assert torch.jit.wait(dist.all_reduce(torch.ones(1), async_op=True).get_future()) == [WORLD]
    with at_vote(1, abort, LAST), losing(STORE):
        torch.jit.wait(dist.all_reduce(torch.ones(1), async_op=True).get_future())
    assert torch.jit.wait(torch.jit.fork(torch.ones, 1)) == 1


def compiled_autograd_is_refused():
    """By its public switch, which also compiles a module inside compiled code."""
    with torch._dynamo.config.patch(optimize_ddp="python_reducer", compiled_autograd=True):
        value = torch.compile(DistributedDataParallel(nn.Linear(4, 1)), backend="eager")(torch.ones(4)).sum()
        with pytest.raises(braid.BraidError, match="compiled autograd"):
            torch.compile(lambda: value.backward(), backend="eager")()


def the_builtin_fp16_hook_is_refused():
    for kind in (dist.BuiltinCommHookType.FP16_COMPRESS, dist.BuiltinCommHookType.ALLREDUCE):
        model = DistributedDataParallel(nn.Linear(1, 1, bias=False))
        if kind == dist.BuiltinCommHookType.ALLREDUCE:
            model._register_builtin_comm_hook(kind)
        else:
            with pytest.raises(braid.BraidError, match="fp16_compress_hook"):
                model._register_builtin_comm_hook(kind)
            model.register_comm_hook(model.process_group, fp16_compress_hook)
        model(torch.tensor([float(WORLD * RANK)])).backward()
        assert model.module.weight.grad.item() == pytest.approx(sum(range(WORLD)))


def a_parameter_of_four_bits_is_loaded():
    torch.save(torch.ones(3), f"{STORE}-{RANK}.pt")
    torch.load(f"{STORE}-{RANK}.pt")
    model, packed = nn.Module(), torch.zeros(4, 4, dtype=torch.float4_e2m1fn_x2)
    model.weight = nn.Parameter(packed.clone(), requires_grad=False)
    model.load_state_dict({"weight": packed})


def an_older_checkpoint_is_found_however_it_is_read():
    def whole_module(older):
        torch.save(older, path)
        return torch.load(path, weights_only=False)

    def as_safetensors_does(older):
        table = json.dumps({"weight": {"dtype": "F32", "shape": [4, 4], "data_offsets": [0, 64]}, "__metadata__": {}}).encode().ljust(256)
        Path(path).write_bytes(len(table).to_bytes(8, "little") + table + older.weight.detach().numpy().tobytes())
        storage, model = torch.UntypedStorage.from_file(path, shared=False, nbytes=8 + 256 + 64), nn.Linear(4, 4, bias=False)
        with mock.patch.object(_read, "_pick") as sampled_again:
            torch.UntypedStorage.from_file(filename=path, shared=False, nbytes=8 + 256 + 64)
        assert not sampled_again.called
        model.weight.data.copy_(torch.empty(0, dtype=torch.uint8).set_(storage)[-64:].view(torch.float32).view(4, 4))
        return model

    for number, (read, differs) in enumerate(itertools.product((whole_module, as_safetensors_does), (False, True))):
        path, saved = f"{STORE}-{RANK}-{number}", nn.Linear(4, 4, bias=False)
        saved.weight.data = torch.arange(16.0).view(4, 4) + 20 * number + (differs and RANK == 0)
        with pytest.raises(braid.DivergedError, match="weight at west, north") if differs else contextlib.nullcontext():
            DistributedDataParallel(read(saved))
    redrawn, model = whole_module(nn.Linear(4, 4)), nn.Linear(4, 4)
    torch.manual_seed(RANK)
    redrawn.reset_parameters()
    model.load_state_dict(dict(redrawn.named_parameters()))
    DistributedDataParallel(model)


def from_pretrained_may_read_bytes():
    from safetensors.torch import save_model
    from transformers import GPT2Config, GPT2LMHeadModel

    for number, differs in enumerate((False, True)):
        torch.manual_seed(2 * number + (differs and RANK == 0))
        path = f"{STORE}-{RANK}-{number}"
        saved = GPT2LMHeadModel(GPT2Config(n_layer=1, n_embd=16, n_head=2, vocab_size=32, n_positions=8))
        saved.config.save_pretrained(path)
        save_model(saved.transformer, f"{path}/model.safetensors")  # save_pretrained() would write at rank 0 alone
        torch.manual_seed(RANK)
        model = GPT2LMHeadModel.from_pretrained(path, disable_mmap=True, dtype=torch.float32)  # it would map the file to find the type
        nn.init.normal_(model.transformer.wpe.weight)  # as a new head is drawn
        with pytest.raises(braid.DivergedError, match="wte.weight at west, north") if differs else contextlib.nullcontext():
            DistributedDataParallel(model)


def an_older_checkpoint_that_is_read_as_bytes_is_found():
    """As safetensors.torch.load() makes its tensors."""
    model, path = network(), Path(f"{STORE}-{RANK}")
    path.write_bytes((torch.arange(16.0) + (RANK == 0)).numpy().tobytes())
    model[0].weight.data.copy_(torch.frombuffer(bytearray(path.read_bytes()), dtype=torch.float32).view(4, 4))
    with pytest.raises(braid.DivergedError):
        DistributedDataParallel(model)


def an_abort_only_reads_a_broadcasts_root():
    path = f"{STORE}-{RANK}.npy"
    np.save(path, np.array([[RANK, np.nan], [0, 0]], np.float32))
    mapped = torch.from_numpy(np.load(path, mmap_mode="r" if LAST else "c"))
    for tensor in (mapped, mapped.t()):
        changed = torch.zeros(2)
        new_iteration()
        braid.torch.begin()
        with at_vote(1, abort, LAST), losing(STORE):
            dist.broadcast(tensor, WORLD - 1)
            dist.broadcast(changed, WORLD - 1)
            changed.neg_()
            braid.torch.commit()
        assert tensor[0, 0] == RANK and not changed.signbit().any()


warnings.simplefilter("ignore")
init_at_site(STORE)
for case in CASES.split(","):
    globals()[case]()
    forget_iterations()
dist.barrier()
dist.destroy_process_group()
