"""The recipes of docs/trainers.md train one model on two sites, each launched by itself, with other samples at every rank."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import torch
from conftest import PATIENT, PYTHON, each

sys.path.append(str(EXAMPLES := PYTHON / "examples"))
import transformer  # noqa: E402

TWO_BY_TWO = {"east": [0, 0], "west": [0, 0]}
FIRST = 'dist.init_process_group("braid")\n'


@pytest.fixture(autouse=True)
def offline(monkeypatch):
    for name in "HF_HUB_OFFLINE", "HF_HUB_DISABLE_TELEMETRY", "DO_NOT_TRACK":
        monkeypatch.setenv(name, "1")
    monkeypatch.setenv("WANDB_MODE", "disabled")
    monkeypatch.setenv("RES_OPTIONS", "attempts:0")  # PyTorch's store would look up the names of the lab's addresses
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)  # DeepSpeed runs ninja
    monkeypatch.setenv("PYTHONPATH", str(EXAMPLES), prepend=os.pathsep)


def run(lab, *command, layout=TWO_BY_TWO):
    """By rank and then by name, the values that it has printed."""
    ranks = lab.start_sites([sys.executable, *command], layout, stdout=subprocess.PIPE)
    outputs = each(lambda rank: rank.communicate(timeout=5 * PATIENT)[0], ranks)
    assert [rank.returncode for rank in ranks] == [0] * len(ranks)
    records = [[json.loads(line) for line in output.splitlines() if line.startswith('{"')] for output in outputs]
    return [{name: [one[name] for one in own if name in one] for name in ("samples", "loss", "weights")} for own in records]


def check_one_model(ranks):
    samples = [sample for rank in ranks for batch in rank["samples"] for sample in batch]
    assert len(set(samples)) == len(samples) > 0
    assert len({weights for rank in ranks for (weights,) in [rank["weights"]]}) == 1


def check_like_one_process(ranks):
    """The losses are those of one process that is given all the ranks' samples."""
    check_one_model(ranks)
    rows, model = {transformer.digest([row]): row for row in transformer.ROWS}, transformer.Transformer()
    optimizer = transformer.new_optimizer(model)
    for step in range(5):
        loss = model(torch.stack([rows[sample] for rank in ranks for sample in rank["samples"][step]]))
        assert sum(rank["loss"][step] for rank in ranks) / len(ranks) == pytest.approx(loss.item(), abs=1e-3)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()


def variant(folder, example, changes):
    text = (EXAMPLES / example).read_text()
    for old, new in changes.items():
        assert old in text
        text = text.replace(old, new)
    (folder / example).write_text(text)
    return folder / example


def test_lightning(lab, monkeypatch):
    monkeypatch.setenv("TORCHELASTIC_RUN_ID", "run")  # by which it knows torchrun
    check_like_one_process(run(lab, EXAMPLES / "train_lightning.py"))


def test_lightning_may_make_the_world_and_count_ranks_by_itself(lab, tmp_path):
    named = 'lightning.pytorch.strategies.DDPStrategy(process_group_backend="braid")'
    ranks = "assert trainer.global_rank == lightning.pytorch.utilities.rank_zero_only.rank == dist.get_rank()\nreport_weights("
    script = variant(tmp_path, "train_lightning.py", {FIRST: "", '"ddp"': named, "report_weights(": ranks})
    check_like_one_process(run(lab, script))


ON_ONE_DEVICE = """
import lightning, pytest, torch, braid.torch
from lightning.pytorch.demos.boring_classes import BoringModel

torch.distributed.init_process_group("braid")
model, trainer = BoringModel(), lightning.Trainer(devices=1, fast_dev_run=True)
trainer.test(model)
pytest.raises(ValueError, trainer.fit, model).match("same samples")
pytest.raises(ValueError, lightning.Fabric(devices=1).setup, model, torch.optim.SGD(model.parameters())).match("same samples")
"""


def test_lightning_may_test_on_one_device_but_not_train_there(lab):
    run(lab, "-c", ON_ONE_DEVICE, layout={"east": [0], "west": [0]})


def test_accelerate(lab):
    check_like_one_process(run(lab, EXAMPLES / "train_accelerate.py"))


def test_accelerate_may_make_the_world_but_not_ignore_it(lab):
    script = (
        "import accelerate, pytest, braid.torch\n"
        "pytest.raises(ValueError, accelerate.PartialState, backend='braid').match('same samples')\n"
        "accelerate.PartialState._reset_state()\n"
        "assert accelerate.PartialState(cpu=True, backend='braid').num_processes == 2\n"
    )
    run(lab, "-c", script, layout={"east": [0], "west": [0]})


@pytest.mark.parametrize("stage", [1, 3])
def test_deepspeed(lab, stage):
    check_like_one_process(run(lab, EXAMPLES / "train_deepspeed.py", "--stage", stage))


def test_megatron(lab):
    check_one_model(ranks := run(lab, EXAMPLES / "without_gpu.py", EXAMPLES / "train_megatron.py"))
    assert all(rank["loss"][-1] < rank["loss"][0] - 0.5 for rank in ranks)


def test_torchtitan_saves_while_it_trains(lab, tmp_path):
    command = EXAMPLES / "train_torchtitan.py", "--steps=5", "--checkpoints", tmp_path / "saved"
    check_one_model(ranks := run(lab, *command))
    (tmp_path / "saved/step-5").rename(tmp_path / "last")  # which it waited for
    resumed = run(lab, *command)
    assert resumed[0]["loss"] == pytest.approx(ranks[0]["loss"][4:]) and resumed[3]["weights"] == ranks[0]["weights"]


def test_torchtitan_resumes_with_a_disk_at_each_site_though_one_is_empty(lab, tmp_path):
    own_folder = {"type=os.path.abspath": 'type=lambda path: os.path.join(path, os.environ["BRAID_SITE"])'}
    command = variant(tmp_path, "train_torchtitan.py", own_folder), "--steps=5", "--checkpoints", tmp_path
    ranks = run(lab, *command)
    shutil.rmtree(tmp_path / "east")
    shutil.rmtree(tmp_path / "west/step-5")
    resumed = run(lab, *command)
    assert resumed[0]["loss"] == pytest.approx(ranks[0]["loss"][4:]) and resumed[3]["weights"] == ranks[0]["weights"]


@pytest.mark.parametrize("case", ["huggingface", "huggingface_with_deepspeed", "another_world", "deepspeed", "lightning"])
def test_with_a_disk_for_each_site_there_is_one_model_or_an_error(lab, tmp_path, case):
    run(lab, Path(__file__).with_name("trainer_ranks.py"), case, tmp_path, layout={"east": [0], "west": [0]})


def test_megatron_compares_the_sites_weights(lab, tmp_path):
    refused = "__import__('pytest').raises(braid.DivergedError, finalize_model_grads, [model])\n    break"
    changes = {"manual_seed(0)": "manual_seed(dist.get_rank())", "finalize_model_grads([model])": refused}
    run(lab, EXAMPLES / "without_gpu.py", variant(tmp_path, "train_megatron.py", changes), layout={"east": [0], "west": [0]})


ALONE = """
import lightning, pytest, torch, braid.torch
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters())
pytest.raises(ValueError, lightning.Fabric(devices=1).backward, model(torch.ones(1))).match("by itself")
torch.distributed.init_process_group("gloo")
braid.torch.BraidProcessGroup.connect(torch.distributed.HashStore(), 0, 1, torch.distributed.default_pg_timeout)  # as hsdp() does
optimizer.step()
weights, state = get_state_dict(model, optimizer)  # each of these two steps at a rate of 0
set_state_dict(model, optimizer, model_state_dict=weights, optim_state_dict=state)
pytest.raises(ValueError, optimizer.step).match("by itself")
with braid.join("by hand", hosts={"east": [0], "west": [0]}) as job:
    job.barrier()
optimizer.step()
"""


def test_a_world_of_one_site_is_refused(lab):
    run(lab, "-c", ALONE, layout={"east": [0], "west": [0]})


BEFORE_A_QUORUM = """
import accelerate, lightning, pytest, torch, braid.torch.torchft

model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters())
torch.distributed.init_process_group("gloo")
optimizer.step()
passes = accelerate.Accelerator(cpu=True).backward, lightning.Fabric(devices=1).backward
for backward in passes:
    pytest.raises(ValueError, backward, model(torch.ones(1))).match("by itself")
pytest.raises(ValueError, optimizer.step).match("by itself")
braid.torch.torchft.ProcessGroupBraid()
for backward in passes:
    backward(model(torch.ones(1)))
optimizer.step()
"""


def test_torchft_may_train_before_its_first_quorum_but_not_without_its_group(lab):
    run(lab, "-c", BEFORE_A_QUORUM, layout={"east": [0], "west": [0]})
