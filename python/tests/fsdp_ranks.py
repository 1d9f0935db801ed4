"""What each rank of test_fsdp.py runs: fsdp_ranks.py CASES DEVICE SHARDS STORE RANK WORLD.

The oracle is the same model in one process, on all the ranks' batches.
"""

import contextlib
import copy
import itertools
import sys
import warnings
from datetime import timedelta
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as checkpoint
from launch import init_at_site, spoil_next_step
from torch import nn
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import CPUOffloadPolicy, MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor import DTensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.nn.parallel import DistributedDataParallel

import braid
import braid.torch

CASE, DEVICE, SHARDS, STORE = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4]
RANK, WORLD = map(int, sys.argv[5:7])
LAST = RANK == WORLD - 1


def init():
    if DEVICE == "cuda":
        torch.cuda.set_device(0)
    init_at_site(STORE)


def new_mesh():
    return init_device_mesh(DEVICE, (WORLD // SHARDS, SHARDS), mesh_dim_names=("replicate", "shard"))


def new_model():
    """Its sizes do not divide evenly, and its last bias leaves some ranks an empty shard."""
    torch.manual_seed(0)
    blocks = [nn.Sequential(nn.Linear(33, 33), nn.Tanh()) for _ in range(3)]
    return nn.Sequential(nn.Linear(5, 33), *blocks, nn.Linear(33, 1)).to(DEVICE)


def sharded(mesh, **options):
    model = new_model()
    for block in list(model)[1:-1]:
        fully_shard(block, mesh=mesh, **options)
    return fully_shard(model, mesh=mesh, **options)


def loss(model, seed, ranks=(RANK,)):
    inputs = torch.randn(WORLD, 8, 5, generator=torch.Generator().manual_seed(seed)).to(DEVICE)
    return model(inputs[list(ranks)]).float().square().mean()


def backward(model, seed, ranks=(RANK,)):
    loss(model, seed, ranks).backward()


def own_shards(tensor, whole):
    """This rank's shard of each. Gathering the first instead would crash Gloo on a GPU."""
    if not isinstance(tensor, DTensor):
        return tensor, whole
    rows = -(-len(whole) // SHARDS)
    return tensor.to_local().to(DEVICE), whole[RANK % SHARDS * rows :][:rows]


def check(model, seeds, factor=1, tolerance=1e-5):
    alone = new_model()
    for seed in seeds:
        backward(alone, seed, range(WORLD))
    for got, want in zip(model.parameters(), alone.parameters()):
        got, want = own_shards(got.grad, want.grad)
        torch.testing.assert_close(got / factor, want, atol=tolerance, rtol=tolerance)


def accumulates(model, sync):
    for seed in range(3):
        sync.iteration(seed)
        before = sync.job.commits
        backward(model, seed)
        assert sync.job.commits == before + 1, "one backward pass is one step"
        check(model, range(seed + 1))


def each_layer(model, method, *arguments):
    for module in model.modules():
        if hasattr(module, method):
            getattr(module, method)(*arguments)


def hsdp():
    init()
    mesh = new_mesh()
    model = sharded(mesh)
    sync = braid.torch.hsdp(model)
    accumulates(model, sync)

    for hold_back in (model.set_requires_gradient_sync, model.set_requires_all_reduce):
        model.zero_grad()
        before = sync.job.commits
        for seed in (0, 1):
            hold_back(seed == 1)
            backward(model, seed)
        assert sync.job.commits == before + 1
        check(model, (0, 1))

    # A sum that is divided afterwards, in a step that the caller ends.
    model.zero_grad()
    each_layer(model, "set_force_sum_reduction_for_comms", True)
    each_layer(model, "set_gradient_divide_factor", SHARDS)
    braid.torch.begin()
    backward(model, 0)
    check(model, [0], factor=WORLD / SHARDS)
    braid.torch.commit()

    for dtype in (torch.bfloat16, torch.float16):
        model = sharded(mesh, mp_policy=MixedPrecisionPolicy(reduce_dtype=dtype))
        braid.torch.hsdp(model)
        backward(model, 0)
        backward(model, 1)
        check(model, (0, 1), tolerance=0.02)
    if DEVICE == "cuda":
        model = sharded(mesh, offload_policy=CPUOffloadPolicy())
        accumulates(model, braid.torch.hsdp(model))


def total(shard):
    """The gradient of a plain sum has a stride of 0, and PyTorch gathers an uneven shard to copy such a one. On a GPU
    that crashes Gloo, or with offloading comes in another order at each rank."""
    return (shard * 1 if DEVICE == "cuda" else shard).sum()


def penalties():
    """Autograd adds to the gradients before their sums set off, or while they travel."""
    init()
    mesh = new_mesh()
    for options in [{}, *[{"offload_policy": CPUOffloadPolicy()}] * (DEVICE == "cuda")]:
        model = sharded(mesh, **options)
        sync, weights = braid.torch.hsdp(model), list(model.parameters())
        for when, holds in itertools.product(("early", "late", "mixed"), (True, False)):
            is_early = when == "early" or (when == "mixed" and RANK < SHARDS)  # as when a GPU's thread races with the CPU's
            sync.iteration((len(options), when, holds))
            model.zero_grad()
            for seed in range(3):
                model.set_requires_gradient_sync(seed > 0 or not holds)
                terms = [lambda: sum(total(weight.to_local()) for weight in weights).to(DEVICE), lambda seed=seed: loss(model, seed)]
                sum(term() for term in terms[:: 1 if is_early else -1]).backward()
            for weight in weights:
                weight.grad.sub_(3)
            check(model, range(3))
    sync.iteration("end")


def overlap():
    """The last layers' gradients arrive while the first layer has yet to compute its own."""
    init()
    model = sharded(new_mesh())
    sync = braid.torch.hsdp(model)
    arrived = []

    def wait_for_later_layers(gradient):
        arrived.append(sync._pipeline.changes.wait(sync._awaited.is_success, 60))

    model[1].register_forward_hook(lambda module, inputs, output: output.register_hook(wait_for_later_layers) and None)
    backward(model, 0)
    assert arrived == [True]
    check(model, [0])


def gloo_world():
    dist.init_process_group("gloo", f"file://{STORE}", timedelta(minutes=2), WORLD, RANK)
    model = sharded(new_mesh())
    accumulates(model, sync := braid.torch.hsdp(model))
    if LAST:
        spoil_next_step(sync)
    with pytest.raises(braid.JobLostError):
        backward(model, 0)


def without_the_adapter():
    init()
    mesh = new_mesh()
    model = sharded(mesh)
    with pytest.warns(UserWarning, match="braid.torch.hsdp"):
        backward(model, 0)
    check(model, [0])
    if RANK >= WORLD - SHARDS:
        spoil_next_step(mesh.get_group("replicate").sync)
    with pytest.raises(braid.JobLostError):
        backward(model, 1)


def misuse():
    init()
    mesh = new_mesh()
    with pytest.raises(ValueError, match="fully_shard"):
        braid.torch.hsdp(new_model())
    with pytest.raises(ValueError, match="mesh of"):
        braid.torch.hsdp(sharded(mesh["shard"]))
    across = DeviceMesh(DEVICE, torch.arange(WORLD).view(SHARDS, -1), mesh_dim_names=("replicate", "shard"))
    with pytest.raises(ValueError, match="site by site"):
        braid.torch.hsdp(sharded(across))
    model = sharded(mesh)
    braid.torch.hsdp(model)
    with pytest.raises(ValueError, match="already"):
        braid.torch.hsdp(model)
    with pytest.raises(TypeError, match="full_tensor"):
        dist.group.WORLD.allreduce([next(model.parameters())])
    for parameter in model.parameters():
        parameter.register_post_accumulate_grad_hook(print)
    with pytest.raises(ValueError, match="after backward"):
        backward(model, 0)


def checkpoints():
    init()
    model = sharded(new_mesh())
    saved, folder = copy.deepcopy(model.state_dict()), Path(STORE).with_name("checkpoint")
    checkpoint.save(saved, checkpoint_id=folder)
    loaded = {name: torch.zeros_like(tensor) for name, tensor in saved.items()}
    checkpoint.load(loaded, checkpoint_id=folder)
    assert all(torch.equal(*own_shards(loaded[name], tensor)) for name, tensor in new_model().state_dict().items())


def checkpoints_of_each_site():
    init()
    model, site = sharded(new_mesh()), braid.torch.site_group()
    folder = Path(STORE).with_name(f"checkpoint-{braid.locate()[0]}")
    checkpoint.async_save(model.state_dict(), checkpoint_id=folder, process_group=site).result()
    loaded = {name: torch.zeros_like(tensor) for name, tensor in model.state_dict().items()}
    checkpoint.load(loaded, checkpoint_id=folder, process_group=site)
    assert all(torch.equal(*own_shards(loaded[name], tensor)) for name, tensor in new_model().state_dict().items())


def saves_while_training():
    init()
    model = sharded(new_mesh())
    braid.torch.hsdp(model)
    folder, total = Path(STORE).with_name("beside"), torch.zeros(1)
    saving = checkpoint.async_save(model.state_dict(), checkpoint_id=folder)
    while total < WORLD:
        model.zero_grad()
        backward(model, 0)
        check(model, [0])
        dist.all_reduce(total.fill_(saving.done()))
    saving.result()


def tensor_parallel_in_some_units():
    """A site's two ranks share the work on the same batch."""
    init()
    mesh = init_device_mesh(DEVICE, (WORLD // 2, 1, 2), mesh_dim_names=("sites", "shards", "tp"))

    def new_network():
        torch.manual_seed(0)
        return nn.Sequential(nn.Sequential(nn.Linear(5, 8), nn.Linear(8, 4)), nn.Linear(4, 2)).to(DEVICE)

    model, alone = new_network(), new_network()
    parallelize_module(model[0], mesh["tp"], {"0": ColwiseParallel(), "1": RowwiseParallel()})
    for unit in (model[0], model):
        fully_shard(unit, mesh=mesh["sites", "shards"])
    braid.torch.hsdp(model)
    backward(model, 0, [RANK // 2])
    backward(alone, 0, range(WORLD // 2))
    for got, want in zip(model.parameters(), alone.parameters()):
        torch.testing.assert_close(got.grad.full_tensor(), want.grad)


def ddp():
    init()
    model = DistributedDataParallel(new_model(), bucket_cap_mb=0.004)
    for seed in range(3):
        model.zero_grad()
        backward(model, seed)
        check(model, [seed])


warnings.simplefilter("ignore", FutureWarning)
for case in CASE.split(","):
    globals()[case]()
    with pytest.raises(braid.JobLostError) if case == "without_the_adapter" else contextlib.nullcontext():
        dist.barrier()
    dist.destroy_process_group()
