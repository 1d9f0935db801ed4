"""A sum, an average or a product is out of range only if the whole is, whatever each site's own comes to."""

import math
import os
import random
from fractions import Fraction

import pytest
import torch
import torch.distributed as dist
from worlds import TWO_BY_TWO, results

UNEQUAL = {"east": [0, 0, 1], "west": [0], "north": [0, 0]}
FLOATS = [torch.float16, torch.bfloat16, torch.float32, torch.float64]


def cancelling(op, values):
    dist.all_reduce(tensor := torch.tensor(values[dist.get_rank()], dtype=torch.float16), getattr(dist.ReduceOp, op))
    return tensor.item()


@pytest.mark.parametrize("op, values", [("SUM", [4e4, 4e4, -4e4, -4e4]), ("PRODUCT", [300, 300, 0, 1])])
def test_a_sum_is_finite_if_the_whole_is(lab, tmp_path, op, values):
    assert results(lab, tmp_path, cancelling, TWO_BY_TWO, op=op, values=values) == [0] * 4


def draw_element(draw, op, info, world):
    """Every rank's value. They have so few bits that no order of adding or multiplying rounds."""
    top = math.frexp(info.max)[1] - 1
    if op == "PRODUCT":
        halves = [draw.randint(1 - top, top - 1) for _ in range(world // 2)]
        powers = sorted([*halves, *(-power for power in halves), 0][:world])
        values = [draw.choice([1, -1]) * 2.0**power for power in powers]
        values[draw.randrange(world)] *= 1.5
    elif op == "AVG":
        values = [draw.choice([2.0**top, 3 * info.smallest_normal * info.eps])] * world
    else:
        values = sorted(draw.randint(-3, 3) * 2.0 ** (top - 1) for _ in range(world))
    if op != "AVG" and draw.random() < 0.1:
        values[draw.randrange(world)] = draw.choice([0, math.inf, -math.inf, math.nan])
    return values


def exactly(op, values):
    if op == "AVG":
        return values[0]
    combine = math.prod if op == "PRODUCT" else sum
    if not all(map(math.isfinite, values)):
        return combine(math.copysign(1, value) if value and math.isfinite(value) else value for value in values)
    total = combine(map(Fraction, values))
    return float(total) if abs(total) < 2**1024 else math.inf if total > 0 else -math.inf


def drawn_reductions(how):
    os.environ["BRAID_SITE_REDUCE"] = how
    group, rank, world = dist.new_group(), dist.get_rank(), dist.get_world_size()
    for seed in range(120):
        draw = random.Random(seed)
        op, dtype, each = draw.choice(["SUM", "SUM", "AVG", "PRODUCT"]), draw.choice(FLOATS), draw.choice([0, 1, 3, 3, 20_000])
        elements = [draw_element(draw, op, torch.finfo(dtype), world) for _ in range(1 if op == "AVG" else 11)]
        places = torch.arange(each * world) % len(elements)
        pairs = torch.tensor([(values[rank], exactly(op, values)) for values in elements], dtype=dtype)
        own, want = pairs[places].t().contiguous()
        call, options = draw.choice(["all_reduce", "all_reduce", "reduce", "reduce_scatter"]), (getattr(dist.ReduceOp, op), group)
        if call == "reduce_scatter":
            want = want.view(world, each)[rank]
            dist.reduce_scatter(got := torch.empty_like(want), list(own.view(world, each)), *options)
        elif call == "reduce":
            dist.reduce(got := own.clone(), root := draw.randrange(world), *options)
            want = want if rank == root else own
        else:
            dist.all_reduce(got := own, *options)
        torch.testing.assert_close(got, want, rtol=0, atol=0, equal_nan=True, msg=f"seed {seed}, {call}, {op}: {got}, not {want}")


@pytest.mark.parametrize("how", ["threads", "native"])
@pytest.mark.parametrize("layout", [TWO_BY_TWO, UNEQUAL], ids=["equal", "unequal"])
def test_drawn_reductions_at_the_edge_of_the_range_are_exact(lab, tmp_path, layout, how):
    results(lab, tmp_path, drawn_reductions, layout, how=how)


def test_so_are_those_of_a_large_site(lab, tmp_path):
    results(lab, tmp_path, drawn_reductions, {"east": [0] * 9, "west": [0]}, how="threads")
