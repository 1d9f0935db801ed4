"""What each rank of test_sharded_retries.py runs: sharded_retry_ranks.py CASES SHARDS STORE RANK WORLD."""

import contextlib
import itertools
import sys
import warnings
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from faults import abort, abort_at_call, at_vote, failing_try, forget_iterations, new_iteration
from launch import init_at_site
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.pipelining import PipelineStage, ScheduleGPipe

import braid
import braid.torch

CASES, SHARDS, STORE, RANK, WORLD = sys.argv[1], int(sys.argv[2]), sys.argv[3], int(sys.argv[4]), int(sys.argv[5])
LAST = RANK == WORLD - 1
HOLDS = ("set_requires_gradient_sync", "set_requires_all_reduce")


class Tap(nn.Module):
    """Calls its actions as the passes go by."""

    on_forward = on_backward = None

    def forward(self, x):
        if self.on_forward:
            self.on_forward()
        x.register_hook(lambda gradient: self.on_backward and self.on_backward() and None)
        return x


def new_network():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4), Tap(), nn.Linear(4, 4), nn.Linear(4, 1))


def sharded(network, on=None, **options):
    """Every Linear but the last is a unit of its own."""
    for layer in [layer for layer in network if isinstance(layer, nn.Linear)][:-1]:
        fully_shard(layer, mesh=on or mesh, **options)
    return fully_shard(network, mesh=on or mesh, **options)


def with_hsdp(**options):
    model = sharded(new_network(), **options)
    braid.torch.hsdp(model)
    return model, torch.optim.SGD(model.parameters(), lr=0)


def loss(model, batch, rank=RANK):
    return model(torch.randn(3, 4, generator=torch.Generator().manual_seed(100 * batch + rank))).float().square().mean()


def check(optimizer, batches, tolerance=1e-5):
    alone = new_network()
    for batch, rank in itertools.product(batches, range(WORLD)):
        (loss(alone, batch, rank) / WORLD).backward()
    for got, want in zip(optimizer.param_groups[0]["params"], alone.parameters(), strict=True):
        torch.testing.assert_close(got.grad.full_tensor(), want.grad, atol=tolerance, rtol=tolerance)
    optimizer.step()


def accumulate(model, switch, batches, last=2):
    for batch in batches:
        getattr(model, switch)(batch == last)
        loss(model, batch).backward()


def a_call():
    dist.all_reduce(torch.ones(1))


def a_call_fails(group=None):
    """It has a name of its own, and so has what follows it."""
    new_iteration()
    with abort_at_call(1, LAST), pytest.raises(braid.AbortedError):
        dist.all_reduce(torch.ones(1), group=group)
    new_iteration()


def interrupt():
    raise KeyboardInterrupt


def an_abort_inside_the_pass_is_retried():
    for where, nth in [("on_backward", 1), ("on_backward", 2), ("on_backward", 3), ("on_forward", 1)]:
        model, optimizer = with_hsdp()
        setattr(model[2], where, a_call)
        with abort_at_call(nth, LAST), failing_try():
            loss(model, 0).backward()
        for batch in range(2):
            optimizer.zero_grad()
            loss(model, batch).backward()
            check(optimizer, [batch])


def a_signal_inside_the_pass_is_retried_or_refused():
    for on, (switch, held) in itertools.product((mesh, unsharded), [(HOLDS[0], []), *itertools.product(HOLDS, [[0, 1]])]):
        model, optimizer = with_hsdp(on=on)
        again = new_iteration()
        accumulate(model, switch, held)
        model[2].on_backward = interrupt
        with pytest.raises(KeyboardInterrupt):
            accumulate(model, switch, [2])
        model[2].on_backward = None
        with pytest.raises(braid.BraidError, match="settle"):
            loss(model, 0)
        braid.torch.settle()
        with pytest.raises(braid.BraidError, match="zero_grad"):
            optimizer.step()
        again()
        for _ in range(2):
            model.zero_grad()
            accumulate(model, switch, [*held, 2])
            check(optimizer, [*held, 2])


def held_passes_count_once():
    """After a failure between two passes, the script may begin again or go on."""
    clears = [
        lambda model, optimizer: optimizer.zero_grad(),
        lambda model, optimizer: optimizer.zero_grad(set_to_none=False),
        lambda model, optimizer: torch.optim.SGD(optimizer.param_groups[0]["params"], foreach=True).zero_grad(set_to_none=False),
        lambda model, optimizer: model.zero_grad(),
        None,
    ]
    for switch, failure in itertools.product(HOLDS, [a_call_fails, braid.torch.settle]):
        mixed = failure is a_call_fails
        model, optimizer = with_hsdp(mp_policy=MixedPrecisionPolicy(torch.bfloat16, torch.float32) if mixed else MixedPrecisionPolicy())
        for clear, set_to_none in zip(clears, itertools.cycle([True, False])):
            if not mixed:
                again = new_iteration()
            optimizer.zero_grad(set_to_none)
            accumulate(model, switch, [0, 1])
            failure()
            if clear:
                clear(model, optimizer)
            if not mixed:
                again() if clear else new_iteration()
            accumulate(model, switch, [0, 1, 2] if clear else [2])
            check(optimizer, [0, 1, 2], 0.02 if mixed else 1e-5)


def held_passes_are_kept_if_nothing_has_cleared_them():
    """Gradients that a pass has made are views of one tensor, and scaling one is no zero_grad()."""
    for switch, scales, fails in itertools.product(HOLDS, (False, True), (False, True)):
        model, optimizer = with_hsdp()
        loss(model, 0).backward()
        optimizer.zero_grad(set_to_none=False)
        accumulate(model, switch, [0, 1])
        if fails:
            a_call_fails()
        for parameter in model.parameters() if scales else []:
            parameter.grad.mul_(0.5)
        accumulate(model, switch, [2])
        check(optimizer, [0, 1, 2])


def held_passes_count_once_after_a_failure_in_another_group():
    group, (model, optimizer) = dist.new_group(), with_hsdp()
    accumulate(model, HOLDS[0], [0, 1])
    a_call_fails(group)
    optimizer.zero_grad()
    accumulate(model, HOLDS[0], [0, 1, 2])
    check(optimizer, [0, 1, 2])


def a_zero_grad_before_settle_is_seen():
    for on in (mesh, unsharded):
        model, optimizer = with_hsdp(on=on)
        accumulate(model, HOLDS[0], [0])
        optimizer.zero_grad()
        braid.torch.settle()
        new_iteration()
        accumulate(model, HOLDS[0], [1, 2])
        check(optimizer, [1, 2])


def a_zero_grad_before_a_later_settle_is_seen():
    for switch, set_to_none in itertools.product(HOLDS, (True, False)):
        model, optimizer = with_hsdp()
        for _ in range(2):
            again = new_iteration()
            optimizer.zero_grad(set_to_none)
            accumulate(model, switch, [0, 1])
            optimizer.zero_grad(set_to_none)
            braid.torch.settle()
            again()
            accumulate(model, switch, [0, 1, 2])
            check(optimizer, [0, 1, 2])


def an_optimizer_finds_no_gradient_while_they_are_held():
    model, optimizer = with_hsdp()
    for batch in range(3):
        optimizer.zero_grad()
        accumulate(model, HOLDS[0], [batch])
        optimizer.step()
        assert (model[0].weight.grad is None) == (batch < 2)
    check(optimizer, [0, 1, 2])


def a_signal_among_shards_is_retried():
    model, optimizer = with_hsdp()
    model[2].on_forward, again = interrupt, new_iteration()
    with pytest.raises(KeyboardInterrupt):
        loss(model, 0)
    model[2].on_forward = None
    braid.torch.settle()
    again()
    loss(model, 0).backward()
    check(optimizer, [0])


def a_signal_among_shards_is_final():
    """Each site's last rank has started one all-gather more than its neighbour."""
    model, _ = with_hsdp()
    model[2].on_forward = lambda: (RANK % SHARDS and model[3].unshard(async_op=True), interrupt())
    with pytest.raises(KeyboardInterrupt):
        loss(model, 0)
    for call in (braid.torch.settle, lambda: loss(model, 0)):
        with pytest.raises(braid.BraidError, match="share this model's shards"):
            call()
    if not RANK % SHARDS:
        model[3].unshard()  # for the sake of later cases, which use the same group
    braid.torch.settle()


def a_signal_at_one_of_two_shards_is_final():
    """Its neighbour goes on, and waits for it in the next all-gather. Ranks that have differed so stay apart, so this case is the last."""
    model, _ = with_hsdp()
    if RANK % SHARDS:
        with torch.no_grad(), mock.patch.object(Tap, "forward", lambda tap, x: x):
            return loss(model, 0)
    model[2].on_forward = interrupt
    with pytest.raises(KeyboardInterrupt):
        loss(model, 0)
    with mock.patch("braid.torch._models._recovery.NEIGHBOURS_STOP", 0.5), pytest.raises(braid.BraidError, match="share this model's shards"):
        braid.torch.settle()
    model[3].unshard()


def a_signal_at_one_site_sends_every_site_back():
    """It cuts the second of two reduced passes before any unit has set off."""
    model, optimizer = with_hsdp(on=unsharded)
    again = new_iteration()
    loss(model, 0).backward()
    second, signalled = loss(model, 1), RANK >= WORLD - SHARDS
    if signalled:
        model[4].weight.register_hook(lambda gradient: interrupt() if signalled else None)
    with pytest.raises(KeyboardInterrupt if signalled else braid.AbortedError):
        second.backward()
    braid.torch.settle()
    again()
    signalled = False
    optimizer.zero_grad()
    for batch in (0, 1):
        loss(model, batch).backward()
    check(optimizer, [0, 1])


def a_signal_between_two_reduced_passes_sends_every_site_back():
    model, optimizer = with_hsdp()
    again = new_iteration()
    loss(model, 0).backward()
    if RANK < WORLD - SHARDS:
        with pytest.raises(braid.AbortedError):
            loss(model, 1).backward()
    braid.torch.settle()
    again()
    optimizer.zero_grad()
    for batch in (0, 1):
        loss(model, batch).backward()
    check(optimizer, [0, 1])


def settle_alone_stops_nobody():
    model, optimizer = with_hsdp()
    for _ in range(3):
        optimizer.zero_grad()
        for batch in (0, 2):
            new_iteration()
            accumulate(model, HOLDS[0], [batch])
            if batch == 2:
                check(optimizer, [0, 2])
            if LAST:
                braid.torch.settle()


def the_models_zero_grad_reaches_a_gathered_unit():
    for reshards, set_to_none in itertools.product((True, False), repeat=2):
        model, optimizer = with_hsdp()
        model.set_reshard_after_backward(reshards)
        loss(model, 0).backward()
        loss(model, 1)
        a_call_fails()
        model.zero_grad(set_to_none)
        loss(model, 2).backward()
        check(optimizer, [2])


def the_models_zero_grad_reaches_a_gathered_unit_though_nothing_has_failed():
    """As when every rank has caught a signal after the second forward pass."""
    for set_to_none in (True, False):
        model, optimizer = with_hsdp()
        loss(model, 0).backward()
        loss(model, 1)
        model.zero_grad(set_to_none)
        for batch in (0, 1):
            loss(model, batch).backward()
        check(optimizer, [0, 1])


def a_loss_may_use_a_parameter_that_the_pass_does_not():
    for switch, factor in itertools.product(HOLDS, (0.0, 1.0)):
        network = new_network()
        network.spare = nn.Parameter(torch.ones(1))
        model = sharded(network)
        braid.torch.hsdp(model)
        for last in (False, True, True):
            getattr(model, switch)(last)
            (loss(model, 0) + factor * model.spare.sum()).backward()
        assert model.spare.grad.full_tensor() == pytest.approx(3 * factor)


def held_passes_count_once_if_the_root_is_gathered():
    model = fully_shard(new_network(), mesh=mesh)
    optimizer = torch.optim.SGD(model.parameters(), lr=0)
    braid.torch.hsdp(model)
    accumulate(model, HOLDS[1], [0])
    loss(model, 1)
    a_call_fails()
    model.zero_grad()
    accumulate(model, HOLDS[1], [0, 1, 2])
    check(optimizer, [0, 1, 2])


def a_held_pass_that_fails_must_be_cleared():
    for on, cleared in itertools.product((mesh, unsharded), (True, False)):
        model, optimizer = with_hsdp(on=on)
        model[2].on_backward = a_call
        with abort_at_call(1, LAST), failing_try():
            accumulate(model, HOLDS[0], [0])
        if cleared:
            optimizer.zero_grad()
            accumulate(model, HOLDS[0], [0, 2])
            check(optimizer, [0, 2])
            continue
        with pytest.raises(braid.BraidError, match="zero_grad"):
            accumulate(model, HOLDS[0], [2])
        braid.torch.settle()
        forget_iterations()


def two_roots_are_one_step():
    whole = new_network()
    model = nn.Sequential(sharded(whole[:2]), sharded(whole[2:]))
    sync, optimizer = braid.torch.hsdp(model), torch.optim.SGD(model.parameters(), lr=0)
    before = sync.job.commits
    loss(model, 0).backward()
    assert sync.job.commits == before + 1
    optimizer.zero_grad(set_to_none=False)
    with at_vote(1, abort, LAST), failing_try():
        loss(model, 1).backward()
    optimizer.zero_grad(set_to_none=False)
    loss(model, 1).backward()
    check(optimizer, [1])


def an_all_reduce_hook_is_refused():
    for on in (mesh, unsharded):
        model = fully_shard(new_network(), mesh=on)
        braid.torch.hsdp(model)
        model.set_all_reduce_hook(lambda gradient: gradient.clamp_(-1, 1))
        with pytest.raises(ValueError, match="set_all_reduce_hook"):
            loss(model, 0).backward()
        braid.torch.settle()
        new_iteration()


def shards_across_sites_are_retried():
    """With an abort at each of the calls of an iteration of two passes."""
    across = init_device_mesh("cpu", (WORLD,))
    for nth in range(1, 18):
        model = sharded(new_network(), across)
        model.set_reshard_after_backward(nth % 2 == 0)
        optimizer = torch.optim.SGD(model.parameters(), lr=0)
        again = new_iteration()
        with abort_at_call(nth, LAST), contextlib.suppress(braid.AbortedError):
            accumulate(model, HOLDS[0], [0, 2])
        again()
        optimizer.zero_grad()
        accumulate(model, HOLDS[0], [0, 2])
        check(optimizer, [0, 2])
    pending = loss(model, 0)
    with at_vote(1, abort, LAST), pytest.raises(braid.AbortedError):
        pending.backward()
    with pytest.raises(braid.BraidError, match="zero_grad"):
        optimizer.step()


def pipeline(seed, adapted=True):
    """Two stages inside each site. Returns what takes one iteration."""
    staged = init_device_mesh("cpu", (WORLD // 2, 1, 2), mesh_dim_names=("copies", "shards", "stages"))
    number = staged["stages"].get_local_rank()
    torch.manual_seed(seed)
    model = fully_shard(nn.Linear(8, 8), mesh=staged["copies", "shards"])
    if adapted:
        braid.torch.hsdp(model)
    stage = PipelineStage(model, number, 2, torch.device("cpu"), group=staged["stages"].get_group())
    schedule = ScheduleGPipe(stage, 2, loss_fn=nn.functional.mse_loss)
    return lambda: schedule.step(torch.ones(4, 8)) if number == 0 else schedule.step(target=torch.ones(4, 8))


def pipelines_are_guarded():
    with pytest.raises(braid.DivergedError, match="weight at north"):
        pipeline(seed=RANK >= WORLD - 2)()
    with pytest.warns(UserWarning, match="cannot overlap"):
        pipeline(seed=0, adapted=False)()
    iteration = pipeline(seed=0)
    for _ in range(3):
        iteration()
    with at_vote(1, abort, RANK >= WORLD - 2), pytest.raises(braid.BraidError, match="cannot be tried again") as caught:
        iteration()
    assert not isinstance(caught.value, braid.AbortedError), "the other stage may have committed"


warnings.simplefilter("ignore", FutureWarning)
init_at_site(STORE)
mesh = init_device_mesh("cpu", (WORLD // SHARDS, SHARDS), mesh_dim_names=("copies", "shards"))
unsharded = init_device_mesh("cpu", (WORLD, 1), mesh_dim_names=("copies", "shards"))
for case in CASES.split(","):
    globals()[case]()
    forget_iterations()
dist.barrier()
dist.destroy_process_group()
