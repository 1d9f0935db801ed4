"""Ranks of test_cuda.py that compare Braid with NCCL: cuda_model_ranks.py DEVICE STORE RANK WORLD."""

import sys
from datetime import timedelta
from unittest import mock

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel

import braid.torch

DEVICE, STORE, RANK, WORLD = *sys.argv[1:3], int(sys.argv[3]), int(sys.argv[4])
SIZE = 4_000_000 if DEVICE == "cuda" else 4000


def train(group, feature):
    torch.manual_seed(0)
    network = nn.Sequential(nn.Conv2d(3, 8, 3, bias=False), nn.BatchNorm2d(8), nn.Tanh(), nn.Flatten(), nn.Linear(288, 64))
    network.to(DEVICE, memory_format=torch.channels_last)
    if feature == "SyncBatchNorm":
        network = nn.SyncBatchNorm.convert_sync_batchnorm(network, group)
    model = DistributedDataParallel(network, process_group=group, bucket_cap_mb=1 if feature == "compiled" else 0.01)
    if feature == "compressed":
        model.register_comm_hook(group, default_hooks.fp16_compress_hook)
    if feature == "compiled":
        model = torch.compile(model, backend="aot_eager")
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    if feature == "ZeRO":
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.SGD, group, lr=0.1)
    scaler = torch.GradScaler(DEVICE, 1024, enabled=feature == "scaled")
    torch.manual_seed(RANK)
    for iteration in range(5):
        optimizer.zero_grad()
        with torch.autocast(DEVICE, torch.float16, enabled=feature == "scaled"):
            loss = model(torch.randn(4, 3, 8, 8, device=DEVICE)).float().square().mean()
        overflows = feature == "scaled" and (iteration, RANK) == (2, 1)
        scaler.scale(loss * (1e9 if overflows else 1)).backward()
        scaler.step(optimizer)
        scaler.update()
    return [*network.parameters(), scaler.get_scale()]


class Layer(nn.Module):
    """Its gradient is whole numbers, which differ by element, layer and input."""

    def __init__(self, number):
        super().__init__()
        self.weight, self.number = nn.Parameter(torch.zeros(SIZE, device=DEVICE)), number

    def gradient(self, offset):
        return torch.arange(SIZE, device=DEVICE) % (1000 + self.number) + offset

    def forward(self, offset):
        return offset + (self.weight * self.gradient(offset.detach())).sum()


def large_gradients_are_right_beside_kernels(sharded):
    model = layers = nn.Sequential(*map(Layer, range(6)))
    if sharded:
        mesh = init_device_mesh(DEVICE, (WORLD // 2, 2), mesh_dim_names=("copies", "shards"))
        for module in (*layers, layers):
            fully_shard(module, mesh=mesh)
        braid.torch.hsdp(model)
    else:
        model = DistributedDataParallel(layers, init_sync=False)
    for iteration in range(4):
        model.zero_grad()
        model(torch.tensor(2.0 * RANK + iteration, device=DEVICE, requires_grad=True)).backward()
        for layer in layers:
            got, want = layer.weight.grad, layer.gradient(WORLD - 1.0 + iteration)
            torch.testing.assert_close(got.to_local() if sharded else got, want.chunk(2)[RANK % 2] if sharded else want)


def adding_zero(layer, x):
    return x + ((layer.weight - layer.weight.detach()) * layer.gradient(x.detach())).sum()


def large_layers_are_right_across_sites(reshards):
    """Their weights are sent for early, and must be the latest."""
    layers, mesh, wrong = nn.Sequential(*map(Layer, range(6))), init_device_mesh(DEVICE, (WORLD,)), []
    for module in (*layers, layers):
        fully_shard(module, mesh=mesh, reshard_after_forward=reshards)
    for layer in layers:
        layer.register_forward_pre_hook(lambda layer, _: wrong.append((layer.weight != iteration + layer.number).any()))
    for iteration in range(4):
        layers.zero_grad()
        for layer in layers:
            layer.weight.detach().fill_(iteration + layer.number)
        with mock.patch.object(Layer, "forward", adding_zero):
            layers(torch.tensor(2.0 * RANK + iteration, device=DEVICE, requires_grad=True)).backward()
        for layer in layers:
            torch.testing.assert_close(layer.weight.grad.to_local(), layer.gradient(WORLD - 1.0 + iteration).chunk(WORLD)[RANK])
    assert len(wrong) == 24 and not any(wrong)


if DEVICE == "cuda":
    torch.cuda.set_device(0)
dist.init_process_group("braid", f"file://{STORE}", timedelta(minutes=2), WORLD, RANK)
theirs = dist.new_group(backend=dist.Backend.default_device_backend_map[DEVICE])
for feature in ["compressed", "compiled", "ZeRO", *(["scaled", "SyncBatchNorm"] if DEVICE == "cuda" else [])]:
    tolerance = 2e-4 if feature in ("compressed", "scaled") else 1e-5
    got, want = ({feature: train(group, feature)} for group in (dist.group.WORLD, theirs))
    torch.testing.assert_close(got, want, atol=tolerance, rtol=0)
for sharded in (False, True):
    large_gradients_are_right_beside_kernels(sharded)
    large_layers_are_right_across_sites(reshards=sharded)
dist.barrier()
dist.destroy_process_group()
