import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from conftest import PATIENT, PYTHON, each, eventually, run_ranks, seats

import braid
import braid.torch

# Those on one line share their processes, which take longer to start than to run.
CASES = [
    "collectives,failure_raises,undo_and_polling,messages_and_misuse,subgroups_need_no_store_between_sites,large_tensors_travel_in_parts",
    "ddp_on_the_backend,ddp_with_uneven_inputs,hooks_that_wait,compiled_ddp,small_calls_share_steps,objects_take_one_commit,a_small_all_to_all_travels_with_its_sizes,a_forward_pass_needs_no_backward_pass,waits_show_in_a_profile,passes_that_reduce_nothing_walk_no_modules_and_read_no_large_weights",
]


@pytest.mark.parametrize("per_site", [1, 2])
@pytest.mark.parametrize("case", CASES)
def test_ranks(lab, tmp_path, case, per_site):
    run_ranks(lab, ["torch_ranks.py", case, tmp_path / "store"], seats(per_site))


def test_memory(lab, tmp_path):
    run_ranks(lab, ["torch_ranks.py", "memory", tmp_path / "store"], {"east": [0]})


def test_a_doubt_is_waited_out_and_steps_behind_it_are_not_taken(lab, team, caplog):
    syncs = [braid.torch.Sync(job) for job in team.join(patience=3)]
    tensors = {sync: [torch.ones(5), torch.full((5,), 2.0)] for sync in syncs}

    def take_steps(sync):
        for work in reversed([sync.all_reduce(tensor) for tensor in tensors[sync]]):
            work.wait()

    each(lambda sync: sync.barrier().wait(), syncs)
    isolated = lab.fault("isolate", "site/north")
    syncs[2].job.timeout = 2
    with ThreadPoolExecutor() as pool:
        *majority, doubter = [pool.submit(take_steps, sync) for sync in syncs]
        assert all(isinstance(outcome.exception(), braid.AbortedError) for outcome in majority)
        eventually(lambda: "in doubt" in caplog.text)
        assert not doubter.done()
        syncs[2].job.timeout = PATIENT
        lab.undo(isolated)
        assert isinstance(doubter.exception(), braid.AbortedError)

    def go_on(sync):
        assert sync.settle() == 1
        sync.iteration(0)
        take_steps(sync)

    each(go_on, syncs)
    assert all((first == 3).all() and (second == 6).all() for first, second in tensors.values())
    each(braid.torch.Sync.close, syncs)


def test_calls_that_were_to_share_a_step_do_so_after_a_doubt_that_had_committed(team, monkeypatch):
    monkeypatch.setattr(braid.torch._steps._pipeline, "_LINGER", 60)  # so that all five are counted
    syncs = [braid.torch.Sync(job) for job in team.join()]
    commit, doubted = braid.Step.commit, []

    def commit_unheard(step):
        commit(step)
        if step._job is syncs[2].job and not doubted:
            doubted.append(step)
            raise braid.InDoubtError("cut off")

    monkeypatch.setattr(braid.Step, "commit", commit_unheard)
    monkeypatch.setattr(syncs[2].job, "resolve", lambda timeout: True)

    def five_calls(sync):
        tensors = [torch.full((4,), float(k)) for k in range(4)]
        for work in [*(sync.all_reduce(tensor) for tensor in tensors), sync.barrier()]:
            work.wait()
        return [tensor[0].item() for tensor in tensors], sync.settle(), sync.job.commits

    assert each(five_calls, syncs) == [([0, 3, 6, 9], 5, 1)] * 3
    assert doubted
    assert {sync.failures for sync in syncs} == {0}  # or the doubter alone would broadcast DDP's buffers
    each(braid.torch.Sync.close, syncs)


def test_a_plain_script_waits_out_an_outage(lab, tmp_path):
    """It outlasts the 30 s for which a job of the Go library waits for a silent site by default."""
    with ThreadPoolExecutor() as pool:
        ranks = pool.submit(run_ranks, lab, ["torch_ranks.py", "outage", tmp_path / "store"], seats(1))
        eventually(lambda: (tmp_path / "training").exists() or ranks.done())
        lab.fault("isolate", "site/north", "--for", "35s")
        (tmp_path / "cut").touch()
        ranks.result()


def test_the_example_trains_while_relays_die():
    example = [sys.executable, PYTHON / "examples/digits_in_lab.py"]
    output = subprocess.run(example, stdout=subprocess.PIPE, text=True, timeout=5 * PATIENT, check=True).stdout
    assert "killing relay" in output and "hold the same weights" in output
    assert float(output.split("test accuracy ")[1].split("%")[0]) > 80
