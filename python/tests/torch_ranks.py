"""What each rank of test_torch.py runs: torch_ranks.py CASES STORE RANK WORLD."""

import sys
import time
from datetime import timedelta
from pathlib import Path
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from faults import losing
from launch import init_at_site, spoil_next_step
from torch.distributed import _functional_collectives as functional
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch
from braid.torch._data import _collectives
from braid.torch._models import _written
from braid.torch._steps import _pipeline

CASES, STORE = sys.argv[1:3]
RANK, WORLD = map(int, sys.argv[3:])
PER_SITE = WORLD // 3
TOTAL = WORLD * (WORLD + 1) // 2  # of RANK + 1
LAST = RANK == WORLD - 1


def init():
    init_at_site(STORE)
    assert (dist.get_rank(), dist.get_world_size()) == (RANK, WORLD)


def mine(*shape, dtype=torch.float32):
    return torch.full(shape, RANK + 1, dtype=dtype)


def collectives():
    init()
    for dtype in (torch.float32, torch.float16, torch.bfloat16, torch.float64, torch.int64):
        for shape in [(), (0,), (1001,)]:
            tensor = mine(*shape, dtype=dtype)
            dist.all_reduce(tensor)
            assert (tensor == TOTAL).all(), (dtype, tensor)
    for op, want in [(dist.ReduceOp.AVG, TOTAL / WORLD), (dist.ReduceOp.MAX, WORLD), (dist.ReduceOp.MIN, 1)]:
        tensor = mine(3)
        dist.all_reduce(tensor, op)
        assert tensor.tolist() == [want] * 3

    with torch.inference_mode():
        tensor = mine(3)
        dist.all_reduce(tensor)
    assert (tensor == TOTAL).all()

    matrix = mine(3, 3)
    dist.all_reduce(matrix[:, 1])
    assert matrix.tolist() == [[RANK + 1, TOTAL, RANK + 1]] * 3
    with pytest.raises(TypeError, match="dense"):
        dist.all_reduce(mine(3).to_sparse())

    tensors = [mine(5) for _ in range(3)]
    works = [dist.all_reduce(tensor, async_op=True) for tensor in tensors]
    assert works[1].get_future().wait()[0] is tensors[1] and all(work.wait() for work in works)
    assert all((tensor == TOTAL).all() for tensor in tensors)

    for root in (0, WORLD - 1):
        tensor = mine(2, 3, dtype=torch.int32).t()
        dist.broadcast(tensor, root)
        assert (tensor == root + 1).all()
    gathered = [torch.zeros(2) for _ in range(WORLD)]
    dist.all_gather(gathered, mine(2))
    assert [part[0] for part in gathered] == list(range(1, WORLD + 1))
    objects = [None] * WORLD
    dist.all_gather_object(objects, "x" * RANK)
    assert objects == ["x" * rank for rank in range(WORLD)]
    share = torch.zeros(2)
    dist.reduce_scatter(share, [mine(2) * rank for rank in range(WORLD)])
    assert (share == TOTAL * RANK).all()
    tensor = mine(2)
    dist.reduce(tensor, 1)
    assert (tensor == (TOTAL if RANK == 1 else RANK + 1)).all()
    dist.barrier()


def failure_raises():
    init()
    tensor = mine(100 if RANK < PER_SITE else 200)  # the sites disagree
    with losing(STORE, "different calls"):
        dist.all_reduce(tensor)
    assert (tensor == RANK + 1).all()

    tensor = mine(100)
    braid.torch.begin()
    dist.all_reduce(tensor)
    assert (tensor == TOTAL).all()
    with losing(STORE, "at north has aborted a step"):
        braid.torch.abort("no") if LAST else braid.torch.commit()
    assert (tensor == RANK + 1).all()


def abort_and_repeat(calls, tensors):
    """In a new world."""
    before = [tensor.clone() for tensor in tensors]
    with losing(STORE):
        braid.torch.begin()
        calls()
        braid.torch.abort("no") if LAST else braid.torch.commit()
    assert all(map(torch.equal, tensors, before))
    calls()


def in_place_gather_is_put_back():
    rows = torch.zeros(WORLD)
    rows[RANK] = RANK + 1
    abort_and_repeat(lambda: dist.all_gather_into_tensor(rows, rows[RANK : RANK + 1]), [rows])
    assert rows.tolist() == list(range(1, WORLD + 1))


def in_place_scatter_is_put_back():
    rows = torch.ones(WORLD)
    abort_and_repeat(lambda: dist.reduce_scatter_tensor(rows[RANK : RANK + 1], rows), [rows])
    assert rows[RANK] == WORLD


def a_tensor_used_twice_is_put_back():
    tensor = torch.ones(1)
    abort_and_repeat(lambda: (dist.all_reduce(tensor), dist.broadcast(tensor, 0)), [tensor])
    assert tensor == WORLD


def completed_means_in_place():
    tensor = mine(1)
    work = dist.all_reduce(tensor, async_op=True)
    while not work.is_completed():
        time.sleep(0.01)
    assert tensor == TOTAL


def ranks_wait_at_different_points():
    tensors, works = [mine(3), mine(3)], []
    for tensor in tensors:
        works.append(dist.all_reduce(tensor, async_op=True))
        if LAST:
            works[-1].wait()
    assert all(work.wait() for work in works) and all((tensor == TOTAL).all() for tensor in tensors)


def averages_stay_finite():
    for dtype in (torch.float16, torch.bfloat16, torch.float32, torch.float64):
        tensor = torch.full((9,), torch.finfo(dtype).max, dtype=dtype)
        dist.all_reduce(tensor, dist.ReduceOp.AVG)
        assert (tensor >= torch.finfo(dtype).max * 0.99).all() and tensor.isfinite().all(), tensor


def undo_and_polling():
    init()
    in_place_gather_is_put_back()
    in_place_scatter_is_put_back()
    a_tensor_used_twice_is_put_back()
    completed_means_in_place()
    ranks_wait_at_different_points()
    averages_stay_finite()


class Scales(torch.nn.Module):
    """Each weight's gradient is the input."""

    def __init__(self):
        super().__init__()
        self.weights = torch.nn.ParameterList(torch.nn.Parameter(torch.ones(300_001)) for _ in range(3))

    def forward(self, x):
        return sum((weight * x).sum() for weight in self.weights)


def check_training(model, sync):
    for _ in range(3):  # DDP lays its buckets out anew for the second
        model.zero_grad()
        model(mine()).backward()
        assert all(torch.allclose(p.grad, torch.tensor(TOTAL / WORLD)) for p in model.module.weights)

    for explicit in (False, True):
        before = sync.job.commits + bool(list(model.buffers()))  # whose broadcast is a step of its own
        loss = model(mine())
        if explicit:
            sync.begin()
        loss.backward()
        assert sync.job.commits == before + (not explicit)
        sync.commit()
        assert sync.job.commits == before + 1, "all buckets share one step"

    loss = model(mine())
    if LAST:
        spoil_next_step(sync)
    with losing(STORE, "at north"):
        loss.backward()


def ddp_on_the_backend():
    init()
    check_training(DistributedDataParallel(Scales(), bucket_cap_mb=1), dist.group.WORLD.sync)
    model = Scales()
    model.unused = torch.nn.Parameter(torch.ones(1))
    model.register_buffer("count", torch.tensor(RANK))
    check_training(DistributedDataParallel(model, find_unused_parameters=True), dist.group.WORLD.sync)
    assert model.count == 0 and model.unused.grad is None
    check_training(DistributedDataParallel(Scales(), bucket_cap_mb=1, static_graph=True), dist.group.WORLD.sync)


def outage():
    init()
    model = DistributedDataParallel(Scales())
    Path(STORE).with_name("training").touch()
    while not Path(STORE).with_name("cut").exists():
        time.sleep(0.05)
    model(mine()).backward()
    assert all(torch.allclose(p.grad, torch.tensor(TOTAL / WORLD)) for p in model.module.weights)


def ddp_with_uneven_inputs():
    """DDP.join(): the last rank has two batches more than the others."""
    init()
    for unused in (False, True):
        model = DistributedDataParallel(Scales(), bucket_cap_mb=1, find_unused_parameters=unused)
        with model.join():
            for batch in range(2 + 2 * LAST):
                model.zero_grad()
                model(mine()).backward()
                want = TOTAL / WORLD if batch < 2 else 1
                assert all(torch.allclose(p.grad, torch.tensor(float(want))) for p in model.module.weights)


def hooks_that_wait():
    init()

    def wait_in_the_hook(state, bucket):
        future = dist.all_reduce(bucket.buffer(), async_op=True).get_future()
        future = future.then(lambda done: done.value()[0].div_(WORLD))
        future.wait()
        return future

    model = DistributedDataParallel(Scales(), bucket_cap_mb=1)
    model.register_comm_hook(None, wait_in_the_hook)
    check_training(model, dist.group.WORLD.sync)


def messages_and_misuse():
    init()
    after, before = (RANK + 1) % WORLD, (RANK - 1) % WORLD
    tensor = torch.zeros(3)
    for work in dist.batch_isend_irecv([dist.P2POp(dist.irecv, tensor, before), dist.P2POp(dist.isend, mine(3), after)]):
        work.wait()
    assert (tensor == before + 1).all()
    dist.send(mine(4), after)
    with pytest.raises(braid.BraidError, match="one shape"):
        dist.recv(tensor, before)
    with pytest.raises(braid.BraidError, match="same tag"):
        dist.irecv(tensor, before, tag=9).wait(timedelta(seconds=0.1))
    assert (tensor == before + 1).all()

    outputs = torch.zeros(WORLD + LAST)
    with pytest.raises(braid.BraidError, match="size the outputs|aborted"):
        dist.all_to_all_single(outputs, mine(WORLD), [1] * (WORLD - 1) + [1 + LAST])
    assert not outputs.any()
    with losing(STORE):
        dist.barrier()
    with pytest.raises(TypeError, match="take the sum"):
        dist.all_reduce(mine(1, dtype=torch.bool), dist.ReduceOp.AVG)

    gathered = [None] * WORLD if LAST else None
    dist.gather_object("x" * RANK, gathered, WORLD - 1)
    assert not LAST or gathered == ["x" * rank for rank in range(WORLD)]
    assert (functional.all_reduce(mine(2), "sum", dist.group.WORLD) == TOTAL).all()
    assert functional.all_gather_tensor(mine(1), 0, dist.group.WORLD).tolist() == list(range(1, WORLD + 1))


def small_calls_share_steps():
    init()
    sync, tensors = dist.group.WORLD.sync, [mine(1) * i for i in range(40)]
    _pipeline._LINGER, usual = 60, _pipeline._LINGER  # however busy the machine, all are queued before they are counted
    for work in [dist.all_reduce(tensor, async_op=True) for tensor in tensors]:
        work.wait()
    _pipeline._LINGER = usual
    assert [int(tensor) for tensor in tensors] == [TOTAL * i for i in range(40)]
    assert (sync.job.commits, braid.torch.settle()) == (1, 40)
    braid.torch.iteration(0)


def objects_take_one_commit():
    init()
    job, gathered, sent = dist.group.WORLD.sync.job, [None] * WORLD, ["y" * RANK, RANK]
    dist.all_gather_object(gathered, "x" * RANK)
    assert job.commits == 1 and gathered == ["x" * rank for rank in range(WORLD)]
    dist.broadcast_object_list(sent, 1)
    assert job.commits == 2 and sent == ["y", 1]
    dist.gather_object(RANK, gathered if LAST else None, WORLD - 1)
    assert job.commits == 3 and (not LAST or gathered == list(range(WORLD)))
    with mock.patch.object(torch.Tensor, "resize_", side_effect=MemoryError), pytest.raises(MemoryError):  # between its two calls
        dist.all_gather_object(gathered, 0)
    dist.all_reduce(mine(1, dtype=torch.int64))
    assert job.commits == 5


def a_small_all_to_all_travels_with_its_sizes():
    init()
    for dtype, most, travels_apart in (torch.float32, 0, False), (torch.bfloat16, 3, False), (torch.complex128, 3, False), (torch.float32, 5000, True):
        count = lambda sender, receiver: most if (sender, receiver) == (1, WORLD - 1) else (sender + receiver) % 3
        part = lambda sender, receiver: (torch.arange(count(sender, receiver)) + 10 * sender + receiver).to(dtype)
        outputs = [torch.zeros(count(rank, RANK), dtype=dtype) for rank in range(WORLD)]
        with mock.patch.object(braid.Step, "launch", autospec=True, side_effect=braid.Step.launch) as launch:
            dist.all_to_all(outputs, [part(RANK, rank) for rank in range(WORLD)])
        assert all(torch.equal(output, part(rank, RANK)) for rank, output in enumerate(outputs))
        assert [call.args[1] for call in launch.call_args_list] == ["all_gather", "all_reduce"] + ["all_to_all"] * travels_apart


def passes_that_reduce_nothing_walk_no_modules_and_read_no_large_weights():
    init()
    table = torch.nn.Embedding.from_pretrained(torch.ones(64, 4))
    model = DistributedDataParallel(torch.nn.Sequential(table, torch.nn.Linear(4, 4)))
    walk = mock.patch.object(model.module, "named_parameters", side_effect=AssertionError)
    read = mock.patch.multiple(_written, digest=mock.Mock(side_effect=AssertionError), flatten=mock.Mock(side_effect=AssertionError))
    with mock.patch.object(_written, "_ALWAYS_READ", 1000), model.no_sync():
        model(torch.arange(3)).sum().backward()
        with walk, read:
            model(torch.arange(3)).sum().backward()
    model(torch.arange(3)).sum().backward()


def a_forward_pass_needs_no_backward_pass():
    init()
    network = Scales()
    network.register_buffer("count", torch.tensor(RANK))
    model = DistributedDataParallel(network, find_unused_parameters=True)
    for _ in range(2):
        network.count += RANK
        model(mine())
        assert network.count == 0
        dist.barrier()
    model(mine())
    dist.destroy_process_group()
    init()


def memory():
    """The bounds of benchmarks/memory.py, as far as a CPU shows them: a GPU pins the segments, and a fork copies what is private."""

    def private_bytes():
        return int(Path("/proc/self/status").read_text().split("RssAnon:")[1].split()[0]) << 10

    init()
    gradient = torch.ones(100_000_000)
    before = private_bytes()
    for parts in (1, 1, 16, 16):  # as DDP's buckets come
        braid.torch.begin()
        for bucket in gradient.chunk(parts):
            dist.all_reduce(bucket, async_op=True)
        braid.torch.commit()
    ranges = [line.split()[0].split("-") for line in Path("/proc/self/maps").read_text().splitlines() if "memfd:braid" in line]
    assert sum(int(end, 16) - int(start, 16) for start, end in ranges) <= 3 * gradient.nbytes
    assert private_bytes() - before < gradient.nbytes / 4


def compiled_ddp():
    init()
    network = Scales()
    network.register_buffer("count", torch.tensor(RANK))
    model = torch.compile(DistributedDataParallel(network), backend="eager")
    for _ in range(3):
        model.zero_grad()
        model(mine()).backward()
        assert all(torch.allclose(p.grad, torch.tensor(TOTAL / WORLD)) for p in network.weights)


def subgroups_need_no_store_between_sites():
    init()
    ranks = [0, WORLD - 1]
    for _ in range(2):
        group, tensor = dist.new_group(ranks), mine(2)
        if RANK in ranks:
            dist.all_reduce(tensor, group=group)
            assert (tensor == WORLD + 1).all()
            other = sum(ranks) - RANK
            sends = [dist.isend(mine(2) * 10, other), dist.isend(mine(2), other, group)]
            assert dist.recv(tensor, group=group) == other and (tensor == other + 1).all()
            assert dist.recv(tensor, other) == other and (tensor == 10 * (other + 1)).all()
            assert all(send.wait() for send in sends)


def large_tensors_travel_in_parts():
    """The ranks' tensors differ in their strides."""
    init()
    _collectives._PART_BYTES, usual = 100, _collectives._PART_BYTES
    values = torch.arange(3.0 * 5 * 7).view(3, 5, 7)
    tensor = values.permute(2, 0, 1).contiguous().permute(1, 2, 0) if RANK % 2 else values.clone()
    abort_and_repeat(lambda: dist.all_reduce(tensor), [tensor])
    assert torch.equal(tensor, WORLD * values)
    dist.broadcast(tensor.add_(RANK), 1)
    assert torch.equal(tensor, WORLD * values + 1)
    _collectives._PART_BYTES = usual


def waits_show_in_a_profile():
    init()
    with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CPU]) as profile:
        dist.all_reduce(mine(1))
    assert "braid::wait" in [event.name for event in profile.events()]
    with torch.profiler.profile(experimental_config=torch.profiler._ExperimentalConfig(profile_all_threads=True)) as profile:
        dist.all_reduce(mine(100))
    stages = ["bucket", *["await the site", "reduce in the site", "gather in the site"] * (PER_SITE > 1)]
    assert {event.name for event in profile.events() if "braid" in event.name} == {f"braid::{name}" for name in ("wait", *stages)}


for case in CASES.split(","):
    globals()[case]()
    dist.barrier()
    dist.destroy_process_group()
