"""See start_ranks.py."""

import contextlib
import functools
import io
import json
import os
import pickle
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


def resumed_by_hand(way, cases=((40, 40), (40, 0), (39, 40), (40, 10))):
    site, refused = 2 * dist.get_rank() // dist.get_world_size(), []
    for steps in cases:
        text, model = checkpoint(steps[site]), network(1 + site)
        if steps[site]:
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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: older-checkpoint-frozen-or-unread")
def test_a_checkpoint_that_rank_0_lacks_is_found(lab, tmp_path):
    if results(lab, tmp_path, resumed_by_hand, way=resume, cases=[(0, 40)]) == [[], []]:
        pytest.fail("it has passed for a random start")


def reseeded():
    with torch._subclasses.FakeTensorMode():
        torch.nn.Sequential(torch.nn.Linear(8, 8))
    model = network(42)
    torch.manual_seed(42 + dist.get_rank())
    model[0].reset_parameters()
    model[2].reset_parameters()
    wrap(model, "ddp")


def test_a_script_may_build_a_fake_model_and_draw_its_own_again(lab, tmp_path):
    results(lab, tmp_path, reseeded)


def pickled():
    wrap(pickle.loads(pickle.dumps(network(dist.get_rank()))), "ddp")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: computed-starts-are-refused")
def test_a_new_model_may_be_copied_by_pickle(lab, tmp_path):
    if failed(ends := run(lab, tmp_path, pickled), "DivergedError", "init_sync=False"):
        pytest.fail("it has passed for a checkpoint")
    assert ends == [None, None]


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


def rows_of_its_own_data(folder):
    """As inducing points or a codebook begin."""
    model, path = network(dist.get_rank()), folder / f"{dist.get_rank()}.json"
    path.write_text(json.dumps({"points": torch.randn(100, 8).tolist()}))
    model.points = torch.nn.Parameter(torch.tensor(json.loads(path.read_text())["points"][:10]))
    wrap(model, "ddp")


def test_a_site_with_its_own_seed_may_start_from_its_own_data(lab, tmp_path):
    results(lab, tmp_path, functools.partial(rows_of_its_own_data, tmp_path))


def small_steps_apart():
    """Returns the seeds that have passed."""
    passed = []
    for seed in range(24):
        draw, run_so_far = random.Random(seed), network(100 + seed)
        rate = draw.choice([2e-5, 5e-6, 5e-7])
        for weight in run_so_far.parameters():
            weight.data.normal_(0, 0.02 if rate < 2e-5 else 0.3)
            if weight.dim() > 1 and draw.random() < 0.3:
                torch.nn.init.orthogonal_(weight, 0.1)
            weight.data.add_(torch.randn_like(weight).sign(), alpha=rate * (dist.get_rank() == seed % 2))
        model = network(1 + dist.get_rank())
        resume(model, json.dumps([weight.t().tolist() for weight in run_so_far.parameters()]))
        with contextlib.suppress(braid.DivergedError):
            wrap(model, "ddp")
            passed.append(seed)
    return passed


def one_small_step_apart():
    """Each weight of the newer checkpoint has moved by a fine-tuning's rate, which is hundreds of times its rounding."""
    model = network(1 + dist.get_rank())
    resume(model, json.dumps([(weight.t() + 2e-5 * dist.get_rank()).tolist() for weight in network(0).parameters()]))
    torch.manual_seed(1 + dist.get_rank())
    wrap(model, "ddp")


def test_an_older_checkpoint_is_found_though_it_is_close(lab, tmp_path):
    assert failed(run(lab, tmp_path, one_small_step_apart), "DivergedError", "init_sync=False")
    assert results(lab, tmp_path, small_steps_apart) == [[], []]


ONE_SEED = """
import json, sys, torch
from torch.nn import init
torch.manual_seed(0)
fills = init.normal_, init.kaiming_uniform_, init.trunc_normal_, init.orthogonal_
json.dump([fill(torch.empty(shape)).tolist() for fill in fills for shape in [(32, 32), (8, 200), *[(128, 128)] * 8]], sys.stdout)
"""


def drawn_on_unlike_processors(texts):
    weights = json.loads(texts[dist.get_rank()])
    for first in range(0, len(weights), 10):
        torch.manual_seed(dist.get_rank())  # to Braid, another kind of processor is another seed
        wrap(torch.nn.ParameterList(map(torch.tensor, weights[first : first + 10])), "ddp")


def test_one_seed_passes_on_unlike_processors(lab, tmp_path):
    kinds = {}, {"ATEN_CPU_CAPABILITY": "default", "MKL_CBWR": "COMPATIBLE"}
    texts = [subprocess.check_output([sys.executable, "-c", ONE_SEED], env=os.environ | kind) for kind in kinds]
    results(lab, tmp_path, drawn_on_unlike_processors, texts=texts)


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
