"""No loop trains a wrong model in silence, or spins in silence. See guard_ranks.py."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from conftest import eventually, run_ranks, seats

from braid.torch._models._guard import digest


def test_fixed_jobs(lab, tmp_path):
    run_ranks(lab, ["guard_ranks.py", "fixed", tmp_path / "store"], seats(2), patience=300)


def test_elastic_jobs(lab, tmp_path):
    with ThreadPoolExecutor() as pool:
        ranks = pool.submit(run_ranks, lab, ["guard_ranks.py", "elastic", tmp_path / "store"], seats(2), patience=300)
        eventually(lambda: len(list(tmp_path.glob("ready-*"))) == 6 or ranks.done(), patience=300)
        lab.fault("isolate", "site/north")
        (tmp_path / "cut").touch()
        failure = ranks.exception()
    lab.undo()
    assert failure is None


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64, torch.int8])
def test_a_digest_tells_apart_what_a_sum_would_not(dtype):
    tensor = (50 * torch.randn(3, 700_001, generator=torch.Generator().manual_seed(0))).to(dtype)
    words = tensor.clone().view(torch.uint8)
    words[0, 0] += 1
    words[2, -tensor.element_size()] -= 1
    others = [words.view(dtype), tensor.flip(0), -tensor, tensor.flatten().roll(1 << 20)]
    assert len({digest(t) for t in (tensor, *others)}) == 5
    assert digest(tensor.t().contiguous().t()) == digest(tensor)
