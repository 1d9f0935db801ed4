"""What each rank of test_setbacks.py runs: setback_ranks.py CASES STORE RANK WORLD."""

import contextlib
import itertools
import json
import os
import sys
import threading
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from faults import abort, abort_at_call, at_vote, forget_iterations, new_iteration
from launch import init_at_site
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook, fp16_compress_hook
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch
from braid.torch._models import _read
from braid.torch._steps import _work

CASES, STORE, RANK, WORLD = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
LAST = RANK == WORLD - 1
MOST_TRIES = 6


class Preempted(Exception):
    pass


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


def until_done(work, settle=braid.torch.settle):
    again = new_iteration()
    for tries in range(MOST_TRIES):
        try:
            if tries:
                again()
            return work(tries)
        except Preempted:
            settle()
        except braid.AbortedError:
            pass
    pytest.fail("the retries do not end")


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

    def iterate(self, work=None, settle=braid.torch.settle):
        until_done(work or (lambda tries: self.gradients()), settle)
        self.update()


def signal_if(condition):
    if condition:
        raise Preempted


@contextlib.contextmanager
def timing_out(group, here):
    """This rank's steps there end soon. All others wait for as long as it takes."""
    job = (group or dist.group.WORLD).sync.job
    with mock.patch.object(job, "timeout", 0.3) if here else contextlib.nullcontext():
        yield


def leave_together():
    """The job is over."""
    Path(f"{STORE}-done-{RANK}").touch()
    while not all(Path(f"{STORE}-done-{rank}").exists() for rank in range(WORLD)):
        time.sleep(0.05)
    os._exit(0)


# DDP's buckets.


def a_signal_before_the_first_backward_pass_is_retried():
    for who, options in [(0, {}), (WORLD - 1, {"passes": 2}), (0, {"gradient_as_bucket_view": True, "bucket_cap_mb": 0.00005})]:
        training = Training(**options)
        training.iterate(lambda tries: training.gradients(before_backward=lambda i: signal_if(RANK == who and tries < 2)))
        for _ in range(2):
            training.iterate()


def a_signal_in_the_first_iterations_of_a_static_graph_is_retried():
    for signalled, unused in itertools.product((0, 1), (False, True)):
        training = Training(static_graph=True, find_unused_parameters=unused, broadcast_buffers=False)
        for iteration in range(4):
            training.iterate(lambda tries: training.gradients(before_backward=lambda i: signal_if(LAST and (iteration, tries) == (signalled, 0))))


def a_static_graph_may_accumulate_from_its_second_iteration():
    """PyTorch cannot make its first pass under no_sync(), so one that has committed must not be forgotten."""
    training = Training(static_graph=True)
    training.iterate()
    training.passes, training.holds_back = 2, True
    with at_vote(2, abort, LAST):
        training.iterate()
    training.iterate()


def a_static_graph_may_be_frozen_in_part_after_it_is_wrapped():
    training = Training(static_graph=True, broadcast_buffers=False)
    for model in (training.model.module, training.alone):
        model[0].requires_grad_(False)
    training.iterate(lambda tries: training.gradients(before_backward=lambda i: signal_if(LAST and tries == 0)))


def a_static_graph_with_unused_parameters_is_right_after_an_abort():
    """Only the first rank uses the second layer, and none the third."""
    for failing, unused in itertools.product((0, 1), (False, True)):
        torch.manual_seed(0)
        layers = nn.ModuleList(nn.Linear(4, 4) for _ in range(3))
        layers.forward = lambda x: layers[0](x).sum() + (layers[1](x).sum() if RANK == 0 else 0)
        model = DistributedDataParallel(layers, static_graph=True, find_unused_parameters=unused)
        hooked = []
        model.register_comm_hook(None, lambda state, bucket: hooked.append(iteration) or allreduce_hook(state, bucket))
        for iteration in range(4):
            with abort_at_call(1, LAST and iteration == failing):
                until_done(lambda tries: (model.zero_grad(), model(torch.ones(4)).backward()))
            torch.testing.assert_close(layers[1].bias.grad, torch.full((4,), 1 / WORLD))
            assert layers[2].bias.grad is None and iteration in hooked


@contextlib.contextmanager
def signal_in_wait(nth, here):
    """The call has been started, and runs its course."""
    wait, waits = _work.Work.wait, itertools.count(1)

    def cut(work, *args):
        signal_if(here and next(waits) == nth)
        return wait(work, *args)

    with mock.patch.object(_work.Work, "wait", cut):
        yield


def a_signal_while_the_buckets_are_reordered_is_retried():
    """The one bucket has the same size in either order."""
    for nth, who, holds_back in itertools.product((2, 1), (0, WORLD - 1), (True, False)):
        training = Training(2 if holds_back else 1, holds_back)
        training.iterate()
        with signal_in_wait(nth, RANK == who):
            training.iterate()
        training.iterate()


def buckets_in_different_orders_are_never_summed():
    """The broadcasts are provisional, and only the last rank is without their results when the step aborts."""
    group = dist.new_group()
    training = Training(2, True, process_group=group)
    training.iterate()

    def in_one_step(tries):
        braid.torch.begin(group)
        with signal_in_wait(2, LAST and tries == 0):
            try:
                loss(training.model, 0)
            except Preempted:
                dist.recv(torch.ones(1), 0)
                raise
        dist.send(torch.ones(1), WORLD - 1) if RANK == 0 else None
        braid.torch.commit(group)

    again = new_iteration()
    with pytest.raises((Preempted, braid.AbortedError)):
        in_one_step(0)
    braid.torch.settle(group)
    again()
    with contextlib.suppress(braid.JobLostError):
        training.iterate()


def one_rank_may_fail_in_its_own_validation():
    """Its broadcast is the one with which the others begin their next iteration. So is any that reorders the buckets."""

    def validate_and_train(tries):
        with abort_at_call(nth, RANK == 0 and tries == 0), torch.no_grad():
            if RANK == 0:
                loss(training.model, 0)
        training.gradients()

    for failing in ([1, 1, 1], [1, 2, 3], [1, 3, 2]):
        training = Training(2, True)
        for _ in range(2):
            training.iterate()
        for nth in failing:
            training.iterate(validate_and_train)


# Several groups.


def a_signal_that_ends_a_timed_out_stall_sends_back_every_group():
    groups = [dist.new_group(), None, dist.new_group([0, WORLD - 1])]
    training = Training()
    training.iterate()
    for stalled, timeouts in [(0, 1), (1, 1), (2, 1), (0, 2)]:

        def iterate(tries):
            if RANK == 0 and tries == timeouts:
                dist.send(torch.ones(1), WORLD - 1)
            for number, group in enumerate(groups):
                if LAST and number == stalled and tries == 0:
                    dist.recv(torch.ones(1), 0)
                    raise Preempted
                if number < 2 or RANK in (0, WORLD - 1):
                    with timing_out(group, RANK == 0 and number == stalled and tries < timeouts):
                        count(number, group)
            training.gradients()

        training.iterate(iterate)
    for group in filter(None, groups):
        dist.destroy_process_group(group)


def settle_finds_a_model_on_any_group():
    """Between two passes, after each of which every rank has made a call on the world."""
    second, part = dist.new_group(), dist.new_group([0, WORLD - 1])
    for own, settled, calls in [(second, None, [0]), (second, None, [0, 1]), (None, second, [0]), (None, part, [0, 1])]:
        training = Training(2, process_group=own)

        def before_forward(i, tries):
            signal_if(LAST and i == 1 and tries == 0)
            if i in calls:
                count(i, second if own is None else None)

        for _ in range(2):
            training.iterate(lambda tries: training.gradients(lambda i: before_forward(i, tries)), lambda: braid.torch.settle(settled))
    for group in (second, part):
        dist.destroy_process_group(group)


def a_late_settle_beside_a_model_on_a_second_group_is_retried():
    """The last rank's next call is on the world, while the others wait on the model's group."""
    training = Training(2, process_group=dist.new_group())

    def iterate(tries):
        count(0)
        with contextlib.suppress(Preempted):
            return training.gradients(lambda i: signal_if(LAST and i == 1 and tries == 0))
        braid.torch.settle()
        raise Preempted

    training.iterate(iterate, lambda: None)


def a_settle_after_the_name_beside_a_second_group():
    """The last rank would time out on the world, and the first on the model's group, in every try."""
    second = dist.new_group()
    training = Training(2, process_group=second)

    def before_forward(i, tries):
        signal_if(LAST and i == 1 and tries == 0)
        second.sync.job.timeout = 1 if RANK == 0 and (i or tries) else 120

    def iterate(tries):
        if LAST and tries == 1:
            braid.torch.settle()
        with timing_out(None, LAST and tries == 1):
            count(0)
        training.gradients(lambda i: before_forward(i, tries))

    with pytest.raises(braid.JobLostError, match="followed settle" if LAST else None):
        training.iterate(iterate, lambda: None)
    leave_together()


def an_optimizer_of_one_ranks_own_ends_no_retry():
    training, own = Training(broadcast_buffers=False), torch.optim.SGD([torch.ones(1)])
    for iteration in range(4):
        training.iterate(lambda tries: training.gradients(before_backward=lambda i: signal_if(LAST and (iteration, tries) == (3, 0))))
        count(iteration)
        if RANK == 0:
            own.step()


def a_signal_after_an_update_by_hand_stops_nobody():
    training = Training(broadcast_buffers=False)
    training.gradients()
    for parameter in training.model.parameters():
        parameter.data.sub_(parameter.grad)
    try:
        signal_if(LAST)
    except Preempted:
        braid.torch.settle()
    new_iteration()
    dist.barrier()


def signal_beside_a_first_call(start, patience=2):
    """Another thread makes a group's first call: at the last rank after it has handled a signal, and at the others before."""
    group, training = dist.new_group(timeout=timedelta(seconds=30)), Training()
    training.iterate()
    has_called, futures, begin = threading.Event(), [], braid.torch.Sync.start

    def noted(sync, *args, **kwargs):
        try:
            return begin(sync, *args, **kwargs)
        finally:
            if threading.current_thread() is not threading.main_thread():
                has_called.set()

    def iterate(tries):
        if tries == LAST:
            futures.append(start(group))
        if not LAST and tries == 0:
            has_called.wait(patience)  # in vain, if it must first meet the last rank's thread
        training.gradients(before_backward=lambda i: count(1) or signal_if(LAST and tries == 0))

    with mock.patch.object(braid.torch.Sync, "start", noted):
        training.iterate(iterate)
    training.iterate()
    return group, futures[0]


def a_signal_spares_the_first_async_save():
    group, saved = signal_beside_a_first_call(lambda group: dcp.async_save({"x": torch.ones(1)}, checkpoint_id=f"{STORE}-saved", process_group=group))
    saved.result()
    dist.destroy_process_group(group)


def a_signal_spares_the_first_call_of_any_thread():
    with ThreadPoolExecutor() as pool:
        signal_beside_a_first_call(lambda group: pool.submit(count, 1, group), None)[1].result()


# No pass of all the ranks. Those that end the job come last in their process.


def a_signal_among_gradients_that_are_averaged_by_hand_is_retried():
    part = dist.new_group([0, WORLD - 1])
    optimizer = torch.optim.SGD(network().parameters())
    for iteration, settled in enumerate([None, part, None]):

        def iterate(tries):
            for layer in range(2):
                count(10 * iteration + layer)
                signal_if(LAST and layer == 0 and tries == 0)

        until_done(iterate, lambda: braid.torch.settle(settled))
        optimizer.step()


def a_signal_beside_a_model_in_the_site_mixes_no_iterations(signalled=1):
    """The other sites finish the iteration by themselves, and hear only in their next. A step in between aborts for another reason."""
    model = DistributedDataParallel(network(), process_group=braid.torch.site_group())
    optimizer = torch.optim.SGD(model.parameters())

    def iterate(tries):
        with abort_at_call(1, LAST and tries == 1):
            count(iteration)
        value = loss(model, iteration)
        signal_if(LAST and iteration == signalled and tries == 0)
        value.backward()

    with pytest.raises(braid.JobLostError, match="out of phase"):
        for iteration in range(3):
            until_done(iterate)
            optimizer.step()
    leave_together()


def a_signal_after_a_dropped_warm_up_mixes_no_iterations():
    Training().iterate()
    a_signal_beside_a_model_in_the_site_mixes_no_iterations()


def a_signal_after_a_warm_up_on_the_world_mixes_no_iterations():
    kept = Training()
    kept.iterate()
    a_signal_beside_a_model_in_the_site_mixes_no_iterations(signalled=0)


def lose_the_job(iterate, optimizers, at=2):
    """The last rank has a signal in that iteration, which the others finish by themselves."""
    with pytest.raises(braid.JobLostError, match="out of phase"):
        for iteration in range(4):
            until_done(lambda tries: iterate(iteration, LAST and (iteration, tries) == (at, 0)))
            for optimizer in optimizers:
                optimizer.step()
    leave_together()


def optimizer_of(model, masters=False):
    """It moves no weight, as at the start of a warm-up."""
    return torch.optim.SGD([parameter.detach().clone() if masters else parameter for parameter in model.parameters()], lr=0)


def local_sgd_after_another_optimizer(masters=False, at=2):
    model, earlier = DistributedDataParallel(network(), broadcast_buffers=False), optimizer_of(network())

    def iterate(iteration, signalled):
        count(iteration)
        earlier.step()
        earlier.step()
        with model.no_sync():
            value = loss(model, iteration)
            signal_if(signalled)
            value.backward()

    lose_the_job(iterate, [optimizer_of(model, masters)], at)


def the_first_iteration_of_local_sgd():
    local_sgd_after_another_optimizer(at=0)


def local_sgd_on_masters_after_another_optimizer():
    local_sgd_after_another_optimizer(masters=True)


def weights_that_stand_still(masters=False):
    model = DistributedDataParallel(network(), broadcast_buffers=False)

    def iterate(iteration, signalled):
        model.zero_grad()
        loss(model, iteration).backward()
        signal_if(signalled)

    lose_the_job(iterate, [optimizer_of(model, masters)])


def weights_that_stand_still_under_masters():
    weights_that_stand_still(masters=True)


def a_call_in_the_pass_of_a_second_model():
    first, second = Training(broadcast_buffers=False), network()

    def iterate(iteration, signalled):
        if iteration < 2:
            return first.iterate()
        value = loss(second, iteration)
        value.register_hook(lambda gradient: dist.all_reduce(torch.ones(1)))
        value.backward()
        signal_if(signalled)

    lose_the_job(iterate, [optimizer_of(second)])


def a_signal_beside_a_model_on_a_part_repeats_no_call_of_its_pass():
    Training().iterate()  # a model on the world, which is then left
    part = dist.new_group([0, WORLD - 1])
    model = DistributedDataParallel(network(), process_group=part) if RANK in (0, WORLD - 1) else network()

    def iterate(tries):
        model.zero_grad()
        for i in range(2):
            count(i)
            value = loss(model, i)
            value.register_hook(lambda gradient: dist.all_reduce(torch.ones(1)))
            value.backward()
            signal_if(LAST and tries == 0)

    until_done(iterate)


# Others.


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
    training.iterate(lambda tries: training.gradients(before_backward=lambda i: make_a_group_while_an_agent_restarts()))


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
    with at_vote(1, abort, LAST), pytest.raises(braid.AbortedError):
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
        with at_vote(1, abort, LAST), pytest.raises(braid.AbortedError):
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
