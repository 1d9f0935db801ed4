"""The examples train across a lab, with the real torchft, transformers and torchtitan."""

import json
import subprocess
import sys

import pytest
from conftest import PATIENT, PYTHON, each, run_ranks, seats

SLOW = 5 * PATIENT  # these packages take long to import


def train(lab, script, arguments, layout, one_launch=False):
    """The first rank's records of its iterations, once it is sure that all ranks ended with the same weights."""
    start = lab.start_world if one_launch else lab.start_sites
    ranks = start([sys.executable, PYTHON / "examples" / script, *arguments], layout, stdout=subprocess.PIPE)
    outputs = [rank.communicate(timeout=SLOW)[0] for rank in ranks]
    assert [rank.returncode for rank in ranks] == [0] * len(ranks)
    by_rank = [[json.loads(line) for line in output.splitlines() if line.startswith('{"')] for output in outputs]
    assert len({records[-1]["weights"] for records in by_rank}) == 1
    records = [record for record in by_rank[0] if "loss" in record]
    assert records[-1]["loss"] < records[0]["loss"] - 0.3
    return records


def test_hsdp_trains_like_one_process_while_relays_die(tmp_path):
    example = [sys.executable, PYTHON / "examples/hsdp_in_lab.py", "--iterations=12", "--plot", tmp_path / "plot.png"]
    output = subprocess.run(example, stdout=subprocess.PIPE, text=True, timeout=SLOW, check=True).stdout
    assert "killing relay" in output and "hold the same weights" in output
    assert (tmp_path / "plot.png").exists()


def test_streaming_diloco(lab):
    train(lab, "train_diloco.py", ["--iterations=18", "--inner-steps=8"], seats(1))


def test_elastic_with_one_batch_size_on_unequal_sites(lab):
    layouts = seats(1), {"east": [0, 1], "west": [0], "north": [0, 0, 0]}
    runs = [train(lab, "train_elastic.py", ["--batches=12"], layout) for layout in layouts]
    assert [[record["batch"] for record in records] for records in runs] == [list(range(1, 13))] * 2


def test_torchft(lab):
    iterations_for_a_step = {"diloco": 4, "localsgd": 4, "ddp": 1}

    def run(method):
        records = train(lab, "train_torchft.py", [method, "--steps=4", "--abort-at=2"], seats(1), one_launch=True)
        assert len(records) == 5 * iterations_for_a_step[method], f"{method}: one step aborts, and no other"

    each(run, iterations_for_a_step)


@pytest.mark.parametrize(
    "script, layout",
    [("train_huggingface.py", {"east": [0, 0], "west": [0]}), ("train_torchtitan.py", {"east": [0, 0], "west": [0, 0]})],
    ids=["huggingface", "torchtitan"],
)
def test_the_loss_is_the_same_as_on_gloo(lab, script, layout):
    runs = [(["--backend=braid"], layout), (["--backend=gloo"], {"north": sum(layout.values(), [])})]
    on_braid, on_gloo = each(lambda run: train(lab, script, ["--steps=5", *run[0]], run[1]), runs)
    assert [record["loss"] for record in on_braid] == pytest.approx([record["loss"] for record in on_gloo], abs=1e-3)


def test_an_older_checkpoint_that_from_pretrained_does_not_map_is_found(lab, tmp_path):
    case = "from_pretrained_may_read_bytes"
    run_ranks(lab, ["setback_ranks.py", case, tmp_path / "store"], seats(1), patience=300, env=lambda rank: {"BRAID_JOB": case})
