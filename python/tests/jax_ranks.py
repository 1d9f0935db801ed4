"""What each process of test_jax.py runs: jax_ranks.py ADDRESS PROCESS. Each site is a world of two, with two devices each."""

import sys
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax.sharding import AxisType, NamedSharding
from jax.sharding import PartitionSpec as P

import braid

ADDRESS, PROCESS = sys.argv[1], int(sys.argv[2])
jax.distributed.initialize(ADDRESS, 2, PROCESS, coordinator_bind_address=ADDRESS, cluster_detection_method="deactivate")
LEAVES = {
    "rows": ((8, 3), P(("a", "b")), "float32"),
    "columns": ((3, 6), P(None, "a"), "bfloat16"),
    "within a process": ((6,), P("b"), "int32"),
    "scalar": ((), P(), "float32"),
    "empty": ((0, 4), P(None, "a"), "float32"),
}


def placed(mesh, values, spec):
    return jax.make_array_from_callback(values.shape, NamedSharding(mesh, spec), lambda index: values[index])


def values(name, factor):
    shape, _, dtype = LEAVES[name]
    return np.asarray(factor * (1 + np.arange(np.prod(shape))), jnp.dtype(dtype)).reshape(shape)


def tree(mesh, factor):
    return {name: placed(mesh, values(name, factor), spec) for name, (_, spec, _) in LEAVES.items()}


def check(got, factor):
    for name, leaf in got.items():
        for shard in leaf.addressable_shards:
            np.testing.assert_array_equal(shard.data, values(name, factor)[shard.index], strict=True)


def every_sharding(mesh):
    own = tree(mesh, 1 + job.rank)
    before = job.commits
    total, count = job.all_reduce((own, 1))
    check(total, 3)
    assert count == 2 and job.commits == before + 1
    assert all(total[name].sharding.is_equivalent_to(leaf.sharding, leaf.ndim) for name, leaf in own.items())
    once = jax.jit(job.all_reduce)
    twice = jax.jit(lambda a, b: (once(a), once(b)))
    for got, factor in zip(twice(own, total), (3, 6), strict=True):
        check(got, factor)


def training(mesh):
    """The manual's two recipes, against one process that has both sites' batches."""

    def loss(weights, batch):
        return jnp.tanh(batch * weights["scale"] + weights["bias"]).mean()

    def update(weights, gradients):
        return jax.tree.map(lambda w, g: w - g, weights, gradients)

    def train(weights, batch):
        return update(weights, job.all_reduce(jax.grad(loss)(weights, batch), "avg"))

    random = np.random.default_rng(0)
    alone = {"scale": random.random((4, 8), "f4"), "bias": random.random(8, "f4")}
    inside = between = {"scale": placed(mesh, alone["scale"], P("a", "b")), "bias": placed(mesh, alone["bias"], P())}
    for _ in range(3):
        batches = random.random((2, 4, 8), "f4")
        batch = placed(mesh, batches[job.rank], P("a", "b"))
        inside = jax.jit(train)(inside, batch)
        between = jax.jit(update)(between, job.all_reduce(jax.jit(jax.grad(loss))(between, batch), "avg"))
        alone = update(alone, jax.grad(loss)(alone, batches))
    for name, want in alone.items():
        for shard in (*inside[name].addressable_shards, *between[name].addressable_shards):
            np.testing.assert_allclose(shard.data, np.asarray(want)[shard.index], atol=1e-6)


def commit_in_doubt(step, commit=braid.Step.commit):
    commit(step)
    raise braid.InDoubtError("placed")


def failures(mesh):
    own = {"rows": tree(mesh, 1 + job.rank)["rows"]}
    with pytest.raises(braid.AbortedError):
        job.all_reduce(placed(mesh, np.ones((4, 2) if job.rank else (2, 4), "f4"), P()))
    check(job.all_reduce(own), 3)
    with mock.patch.object(braid.Step, "commit", commit_in_doubt), pytest.raises(braid.InDoubtError) as caught:
        job.all_reduce(own)
    check(caught.value.result, 3)
    with pytest.raises(TypeError, match="shard_map"):
        jax.jit(jax.shard_map(job.all_reduce, mesh=mesh, in_specs=P(("a", "b")), out_specs=P(("a", "b"))))(own)
    with pytest.raises((ValueError, jax.errors.JaxRuntimeError), match="AbortedError"):
        jax.block_until_ready(jax.jit(job.all_reduce)(own) if job.rank else jax.jit(lambda own: job.all_reduce(own, "max"))(own))


with braid.join("sharded", hosts={"east": [0], "west": [0]}, local_rank=PROCESS, local_size=2, timeout=120) as job:
    for kinds in (AxisType.Auto,) * 2, (AxisType.Explicit,) * 2:
        mesh = jax.make_mesh((2, 2), ("a", "b"), kinds)
        every_sharding(mesh)
    training(mesh)
    failures(mesh)
jax.distributed.shutdown()
