"""An average of integers is exact, and rounded towards zero, though their sum has no room in any type."""

import math
import random
from fractions import Fraction
from pathlib import Path

import torch
import torch.distributed as dist
from worlds import results

from braid.lab import Lab


def averages() -> None:
    draw, rank, size = random.Random(0), dist.get_rank(), dist.get_world_size()
    for dtype in torch.int64, torch.int32, torch.int8:
        least, most = torch.iinfo(dtype).min, torch.iinfo(dtype).max
        rows = [draw.choices([least, most, -1, 0, 1, draw.randint(least, most)], k=size) for _ in range(500 * size)]
        right, own = [math.trunc(Fraction(sum(row), size)) for row in rows], torch.tensor(rows, dtype=dtype)[:, rank]
        dist.reduce_scatter(part := own.new_empty(500), list(own.chunk(size)), dist.ReduceOp.AVG)
        for tensor in own[:0], own[0], own[1:]:
            dist.all_reduce(tensor, dist.ReduceOp.AVG)
        assert own.tolist() == right and part.tolist() == right[500 * rank :][:500]


def test_an_average_of_integers_does_not_wrap(lab: Lab, tmp_path: Path) -> None:
    results(lab, tmp_path, averages, {"east": [0], "west": [0, 0]})
