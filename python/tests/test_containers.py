"""Containers of arrays, and JAX's arrays, through braid.join."""

import collections
import sys

import ml_dtypes
import numpy as np
import pytest
from conftest import PATIENT, each, together

import braid

Moments = collections.namedtuple("Moments", "mean count")


def state(scale, backwards=False):
    """Its first two arrays have one size, so only their keys tell them apart."""
    items = [
        ("w", np.full((2, 3), scale, np.float32)),
        ("b", np.full((2, 3), 10 * scale, np.float32)),
        ("layers", [(np.full(5, scale, ml_dtypes.bfloat16), None), Moments(np.float32(scale), 7 * scale), {}]),
    ]
    return dict(reversed(items) if backwards else items)


def check(got, scale):
    np.testing.assert_equal(got, state(scale))
    assert got["layers"][0][0].dtype == ml_dtypes.bfloat16 and isinstance(got["layers"][1], Moments)


def test_every_collective_matches_arrays_by_their_keys(team):
    def rank(job):
        own = state(job.rank + 1, backwards=job.rank == 1)
        total = job.all_reduce(own)
        check(total, 6)
        assert list(total) == list(own) and job.commits == 1
        check(job.broadcast(own, root=1), 2)
        assert job.all_gather(own)["b"][:, 0, 0].tolist() == [10, 20, 30]
        assert job.reduce_scatter(own)["b"].tolist() == [60, 60]
        assert job.all_reduce([]) == []

    each(rank, team.join())


def test_only_peers_need_the_same_containers(team):
    jobs = team.join(local_size=2)
    totals = each(lambda i: jobs[i].all_reduce({i % 2: np.ones(1 + i % 2)}), range(len(jobs)))
    np.testing.assert_equal(totals, [{0: [3]}, {1: [3, 3]}] * 3)


@pytest.mark.parametrize("other", [{"a": np.ones((2, 3)), "c": np.ones(4)}, {"a": np.ones((3, 2)), "b": np.ones(4)}])
def test_other_keys_or_shapes_abort_the_step_and_outputs_are_put_back(team, other):
    trees = [{"a": np.ones((2, 3)), "b": np.ones(4)} for _ in range(2)] + [other]
    jobs = team.join()
    ends = together(lambda job: job.all_reduce(trees[job.rank], out=trees[job.rank]), jobs)
    assert all(isinstance(end, braid.AbortedError) for end in ends), ends
    assert all((leaf == 1).all() for tree in trees for leaf in tree.values())


def test_a_container_that_is_refused_starts_nothing(team):
    def rank(job):
        good = np.ones(3)
        with job.step() as step:
            if job.rank == 0:
                for bad in np.ones(2, np.uint32), "text":
                    with pytest.raises(TypeError, match="uint32|str"):
                        step.all_reduce([good, bad])
                with pytest.raises(TypeError, match="plain data"):
                    step.broadcast([good, np.array([None])])
                with pytest.raises(ValueError, match=r"out\[1\]"):
                    step.all_reduce([good, good], out=[good])
            step.all_reduce([good], out=[good])
        assert good.tolist() == [3, 3, 3]

    each(rank, team.join())


def test_numbers_of_different_types_abort_the_step(team):
    jobs = team.join()
    assert each(lambda job: job.broadcast(0.0 if job.rank else 1.5), jobs) == [1.5] * 3
    assert all(isinstance(end, braid.AbortedError) for end in together(lambda job: job.broadcast(0 if job.rank else 1.5), jobs))


def test_a_container_may_be_changed_while_its_call_is_under_way(team):
    def rank(job):
        with job.step() as step:
            handle = step.all_reduce(own := state(1))
            own["layers"].clear()
            own["later"] = np.ones(1)
        check(handle.wait(), 3)

    each(rank, team.join())


def test_a_container_can_be_fetched(team):
    def rank(job):
        with job.step() as step:
            step.all_reduce({"b": np.full(2, 2.0), "a": np.ones(2)})
            step.all_reduce(np.full(2, 3.0))

    jobs = team.join()
    each(rank, jobs)
    outs = {"a": np.zeros(2), "b": np.zeros(2)}, np.zeros(2)
    jobs[0].fetch(*outs)
    np.testing.assert_equal(outs, ({"a": [3, 3], "b": [6, 6]}, [9, 9]))


WITH_JAX = """
import dataclasses, braid, jax, jax.numpy as jnp, numpy as np, pytest
from jax.experimental import io_callback

@jax.tree_util.register_dataclass
@dataclasses.dataclass
class Layer:
    kernel: jax.Array
    bias: jax.Array

@jax.tree_util.register_dataclass
@dataclasses.dataclass
class Copying:
    value: jax.Array

    def __post_init__(self):
        self.value = jnp.array(self.value)

with braid.join("jax", hosts={"east": [0], "west": [0]}) as job:
    half = jnp.full(4, 1.5 + job.rank, jnp.bfloat16)
    sharded = jax.device_put(jnp.arange(4.0), jax.NamedSharding(jax.sharding.Mesh(jax.devices(), "x"), jax.P("x")))
    assert len(sharded.devices()) == 2
    total = job.all_reduce({"layers": [Layer(sharded, half)]})["layers"][0]
    assert total.kernel.tolist() == [0, 2, 4, 6] and total.bias.tolist() == [4] * 4 and total.bias.dtype == jnp.bfloat16
    assert job.all_reduce(Copying(half)).value.tolist() == [4] * 4

    @jax.jit
    def update(weights):
        gradients = jax.grad(lambda weights: (weights["w"] * half).sum())(weights)
        mean = io_callback(lambda own: job.all_reduce(own, "avg"), gradients, gradients, ordered=True)
        return jax.tree.map(jnp.subtract, weights, mean)

    assert update({"w": jnp.zeros(4, jnp.bfloat16)})["w"].tolist() == [-2] * 4
    with pytest.raises(ValueError, match="writable"):
        job.all_reduce(jnp.ones(4), out=jnp.ones(4))
"""


def test_jax(lab):
    env = {"JAX_PLATFORMS": "cpu", "JAX_NUM_CPU_DEVICES": 2}
    ranks = [lab.start(site, 0, [sys.executable, "-c", WITH_JAX], env) for site in ("east", "west")]
    assert [rank.wait(PATIENT) for rank in ranks] == [0, 0]
