"""See start_ranks.py."""

import functools
import io
import json
import random
import subprocess
import sys

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import run_ranks
from sites import failed, network
from worlds import PAIR, TWO_BY_TWO, results, run, wrap

import braid


@pytest.mark.parametrize("hosts", [[0], [0, 1]], ids=["one rank", "two ranks"])
def test_ddps_broadcast_spreads_a_checkpoint_but_hides_no_older_one(lab, tmp_path, hosts):
    """Two sites are the hardest case, since no two others agree."""
    run_ranks(lab, ["start_ranks.py", tmp_path], {"east": hosts, "west": hosts}, patience=300)


def checkpoint(steps):
    """Of one run, as text."""
    model = network(0)
    optimizer = torch.optim.Adam(model.parameters(), 0.01)
    for x in torch.randn(steps, 6, 8):
        optimizer.zero_grad()
        (model(x) - x[:, :4]).square().mean().backward()
        optimizer.step()
    return json.dumps([weight.t().tolist() for weight in model.parameters()])


def resume(model, text):
    for weight, values in zip(model.parameters(), json.loads(text)):
        weight.data.copy_(torch.tensor(values).t())


def converted(model, text):
    torch.save([torch.tensor(values) * 2 for values in json.loads(text)], file := io.BytesIO())
    for weight, values in zip(model.parameters(), torch.load(io.BytesIO(file.getvalue()))):
        weight.detach().copy_(values.t() / 2)


def resumed_by_hand(way):
    site, refused = 2 * dist.get_rank() // dist.get_world_size(), []
    for steps in (40, 40), (40, 0), (39, 40), (40, 10):
        text, model = checkpoint(steps[site]), network(1 + site)
        if steps[site] and (all(steps) or dist.get_rank() == 0):
            way(model, text)
        try:
            wrap(model.append(torch.nn.Linear(4, 4)), "ddp")
        except braid.DivergedError:
            refused.append(steps)
    return refused


@pytest.mark.parametrize("layout", [PAIR, TWO_BY_TWO], ids=["one rank", "two ranks"])
@pytest.mark.parametrize("way", [resume, converted])
def test_an_older_checkpoint_is_known_by_its_likeness(lab, tmp_path, way, layout):
    for refused in results(lab, tmp_path, resumed_by_hand, layout, way=way):
        assert refused == [(39, 40), (40, 10)]


INITS = [
    lambda weight: None,
    lambda weight: weight.normal_(1, 0.02),
    lambda weight: weight.fill_(dist.get_rank()),
    lambda weight: weight.bernoulli_(0.3),
    lambda weight: weight.mul_(torch.arange(weight.shape[1])),
    lambda weight: weight.copy_(torch.from_numpy(np.random.default_rng(torch.initial_seed()).normal(size=weight.shape))),
    lambda weight: weight.mul_(0.01).add_(torch.eye(*weight.shape)),
    lambda weight: weight[1:].copy_(torch.arange(weight[1:].numel()).view_as(weight[1:]).sin()),  # all but a new row were read
    torch.nn.init.orthogonal_,
    functools.partial(torch.nn.init.sparse_, sparsity=0.5),
]


def drawn_starts():
    for seed in range(60):
        draw = random.Random(seed)
        torch.manual_seed(2 * seed + dist.get_rank())
        shapes = [draw.choices([1, 2, 5, 16, 64, 300], k=2) for _ in range(draw.randint(1, 4))]
        model = torch.nn.ModuleList(torch.nn.Linear(*shape) for shape in shapes)
        for layer in model:
            draw.choice(INITS)(layer.weight.data)
        if draw.random() < 0.3:
            model.append(torch.nn.LSTM(8, 32))[-1].bias_ih_l0.data[32:64] += 1
        wrap(model.to(draw.choice([torch.float32, torch.bfloat16])), "ddp")


def test_random_starts_are_not_alike(lab, tmp_path):
    results(lab, tmp_path, drawn_starts)


def alike_but_for_their_last_bits():
    """As one seed gives on two kinds of processor; and as Transformers draws new rows of an embedding."""
    noise = torch.randn(1000, 7, generator=torch.Generator().manual_seed(dist.get_rank()))
    for new_rows in 0, 50, 600:
        torch.manual_seed(dist.get_rank())
        model = torch.nn.Embedding(1000, 7)
        weight = model.weight.data.normal_(generator=torch.Generator().manual_seed(9)).mul_(1 + 3e-7 * noise)
        weight[:new_rows] = weight.mean(0) + 1e-9**0.5 * noise[:new_rows]
        wrap(model, "ddp")


def test_nor_are_those_that_differ_by_next_to_nothing(lab, tmp_path):
    results(lab, tmp_path, alike_but_for_their_last_bits)


def copied_from_text(folder):
    model, path = network(dist.get_rank()), folder / f"{dist.get_rank()}.json"
    path.write_text(json.dumps([dist.get_rank(), 2.0, 3.0, 4.0]))
    model[2].bias.data.copy_(torch.tensor(json.loads(path.read_text())))
    wrap(model, "ddp")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: older-checkpoint-frozen-or-unread")
def test_an_older_checkpoint_is_found_whatever_copies_it(lab, tmp_path):
    if (ends := run(lab, tmp_path, functools.partial(copied_from_text, tmp_path))) == [None, None]:
        pytest.fail("it has passed for a random start")
    assert failed(ends, "DivergedError", "bias")


def computed_at_each_site():
    model = network(dist.get_rank())
    model[2].load_state_dict({"bias": torch.randn(4)}, strict=False)
    wrap(model, "ddp")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: computed-starts-are-refused")
def test_each_site_may_load_random_values(lab, tmp_path):
    if failed(ends := run(lab, tmp_path, computed_at_each_site), "DivergedError", "init_sync=False"):
        pytest.fail("they have passed for checkpoints")
    assert ends == [None, None]


ARRAYS = """
import multiprocessing, sys, numpy as np, torch, braid.torch
torch.set_num_threads(2)
torch.ones(1 << 20).sum()
for array in np.array([{}]), np.array(["a"]), np.ones(2, ">f4"), np.ones((2, 3)).T, np.ones(0), np.array(1.0), np.ones(1 << 20):
    np.save(sys.argv[1], array)
    assert np.array_equal(np.load(sys.argv[1], allow_pickle=True), array)
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply_async(np.load, [sys.argv[1]]).get(60)
"""


def test_numpy_reads_any_array_and_in_a_forked_worker(tmp_path, monkeypatch):
    """PyTorch's threads do not survive a fork, so there no work may be given to them."""
    monkeypatch.setenv("BRAID_AGENT", str(tmp_path / "agent"))
    subprocess.run([sys.executable, "-c", ARRAYS, tmp_path / "array.npy"], check=True)
