"""Retries that were once refused, and one that still is. See journal/bugs/retries-that-are-refused.md."""

import contextlib
import itertools

import pytest
import torch
import torch.distributed as dist
from conftest import run_ranks, seats
from sites import failed
from worlds import results, run

import braid.torch


def test_a_signal_among_shards_is_retried(lab, tmp_path):
    run_ranks(lab, ["sharded_retry_ranks.py", "a_signal_among_shards_is_retried", 2, tmp_path / "store"], {"east": [0, 1], "north": [0, 1]})


def test_a_model_on_part_of_the_world_is_retried(lab, tmp_path):
    run_ranks(lab, ["retry_ranks.py", "a_model_on_part_of_the_world_is_retried", tmp_path / "store"], seats(1), env=lambda rank: {"BRAID_JOB": "part"})


def test_a_model_beside_calls_on_the_world_is_retried(lab, tmp_path):
    run_ranks(lab, ["retry_ranks.py", "a_model_beside_calls_on_the_world_is_retried", tmp_path / "store"], seats(1), env=lambda rank: {"BRAID_JOB": "beside"})


@pytest.mark.parametrize("case", ["a_signal_after_the_forward_pass_of_a_part_repeats_no_call", "a_settle_on_a_part_repeats_no_call", "a_part_that_begins_again_takes_the_world_back"])
def test_a_signal_beside_a_model_on_part_of_the_world_repeats_no_call(lab, tmp_path, case):
    run_ranks(lab, ["retry_ranks.py", case, tmp_path / "store"], seats(1), patience=60, env=lambda rank: {"BRAID_JOB": case})


def test_a_model_beside_a_group_in_the_site_is_retried(lab, tmp_path):
    case, layout = "a_model_beside_a_group_in_the_site_is_retried", {"east": [0, 1], "north": [0, 1]}
    run_ranks(lab, ["retry_ranks.py", case, tmp_path / "store"], layout, env=lambda rank: {"BRAID_JOB": "native"})


def pass_along(sends_first, from_anyone=False):
    """The first rank stops before its message, or between two."""
    rank, sums = dist.get_rank(), []
    for i in range(2):
        for tries in itertools.count():
            with contextlib.suppress(braid.AbortedError):
                braid.torch.iteration(i)
                dist.barrier()
                value = torch.tensor(10 * i + tries)
                if rank == tries == 0:
                    if sends_first:
                        dist.send(value, 1)
                    if i:
                        braid.torch.begin()
                        braid.torch.abort("no")
                    continue
                for _ in range(2 * (rank > 0)):
                    dist.recv(value, None if from_anyone else rank - 1)
                for _ in range(2 * (rank + 1 < dist.get_world_size())):
                    dist.send(value, rank + 1)
                dist.all_reduce(value)
                break
        sums.append(value.item())
    return sums


@pytest.mark.parametrize("from_anyone", [False, True])
def test_ranks_that_wait_for_a_message_are_sent_back(lab, tmp_path, from_anyone):
    assert results(lab, tmp_path, pass_along, {"east": [0], "west": [0, 0]}, sends_first=False, from_anyone=from_anyone) == [[3, 33]] * 3


def overtaken(tags, keeps, source):
    """The sender begins again after a forward pass, and sends at once. With ``keeps``, the first try's receives serve the second."""
    rank, works, told, at = dist.get_rank(), [], [], "start"
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
    for tries in itertools.count():
        try:
            braid.torch.iteration(0)
            if tries == 0 and rank == 1 and len(tags) > 1:
                braid.torch.iteration(0)  # before any call, which sends nobody back
            loss = model(torch.ones(1))
            if rank == tries == 0:
                continue
            if rank == 0 or tries == 0:
                values = [torch.tensor(-1 if rank else 10 * tries + n) for n in range(len(tags))]
            if not (keeps and works):
                assert rank == 0 or all(value == -1 for value in values)
                works = [(dist.irecv if rank else dist.isend)(value, source if rank else 1, tag=tag) for value, tag in zip(values, tags)]
            if keeps:
                at = "barrier"
                dist.barrier()
            at = "message"
            for work in works:
                work.wait()
            at = "end"
            loss.backward()
            return [[value.item() for value in values], told]
        except braid.AbortedError:
            told.append(at)


@pytest.mark.parametrize(("tags", "keeps"), [([0], False), ([0, 1, 0], False), ([0, 0], True)])
@pytest.mark.parametrize("source", [0, None])
def test_a_receive_takes_no_message_of_its_senders_next_try(lab, tmp_path, tags, keeps, source):
    sent, told = [10 + n for n in range(len(tags))], ["barrier" if keeps else "message"]
    assert results(lab, tmp_path, overtaken, {"east": [0], "west": [0]}, tags=tags, keeps=keeps, source=source) == [[sent, []], [sent, told]]


def test_their_retry_is_refused_if_an_earlier_message_has_come(lab, tmp_path):
    assert failed(run(lab, tmp_path, pass_along, sends_first=True), "JobLostError", "such a message")


def going_back():
    """In the second of three epochs that use the same names, a failure in iteration 3 sends it back to iteration 1."""
    for order in [0, 1, 2, 3, 4], [0, 1, 2, 3, None, 1, 2, 3, 4], [0, 1, 2, 3, 4]:
        braid.torch.settle()
        for i in order:
            if i is None:
                braid.torch.begin()
                braid.torch.abort("no")
                braid.torch.settle()
                continue
            braid.torch.iteration(i)
            yield i
            dist.barrier()


def sending(sends_in):
    got = []
    for i in going_back():
        if i == sends_in:
            dist.send(torch.tensor(len(got)), 1 - dist.get_rank())
            dist.recv(value := torch.tensor(-1), 1 - dist.get_rank())
            got.append(value.item())
    return got


@pytest.mark.parametrize("sends_in", range(5))
def test_going_back_by_several_iterations_repeats_no_message(lab, tmp_path, sends_in):
    ends = run(lab, tmp_path, sending, sends_in=sends_in)
    assert ends == [[0, 1, 2]] * 2 if sends_in in (0, 4) else failed(ends, "JobLostError", "such a message")


def updating(reloads, view=torch.Tensor.detach, after_step=None):
    weight, checkpoints = torch.zeros((), requires_grad=True), {}
    optimizer, last = torch.optim.SGD([weight], 1), -1
    for i in going_back():
        if reloads and 0 < i < last:
            view(weight).copy_(checkpoints[i])
        checkpoints[i], last, weight.grad = weight.detach().clone(), i, -torch.ones(())
        optimizer.step()
        if after_step:
            after_step(weight.detach())
    return weight.item()


def test_nor_an_update_unless_the_weights_were_put_back(lab, tmp_path):
    assert results(lab, tmp_path, updating, reloads=True) == [15, 15]
    assert failed(run(lab, tmp_path, updating, reloads=False), "JobLostError", "made it again")


def data_of(weight):
    return weight.data


def test_values_show_that_and_not_writes(lab, tmp_path):
    assert results(lab, tmp_path, updating, reloads=True, view=data_of) == [15, 15]


def test_a_write_that_changes_nothing_is_no_load(lab, tmp_path):
    assert failed(run(lab, tmp_path, updating, reloads=False, after_step=torch.Tensor.abs_), "JobLostError", "made it again")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: going-back-repeats-a-message")
def test_nor_is_one_that_changes_every_weight(lab, tmp_path):
    assert failed(run(lab, tmp_path, updating, reloads=False, after_step=torch.Tensor.sqrt_), "JobLostError", "made it again")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: retries-that-are-refused")
def test_a_part_that_fails_after_the_worlds_last_call_is_retried(lab, tmp_path):
    case = "a_part_that_fails_after_the_worlds_last_call_is_retried"
    run_ranks(lab, ["retry_ranks.py", case, tmp_path / "store"], seats(1), env=lambda rank: {"BRAID_JOB": "after"})
    if (tmp_path / "refused").exists():
        pytest.fail("it was refused")


def test_drift_is_found_in_frozen_parameters_and_after_a_join(lab, tmp_path):
    case, layout = "drift_is_found_in_frozen_parameters_and_after_a_join", {"east": [0], "north": [0]}
    run_ranks(lab, ["retry_ranks.py", case, tmp_path / "store"], layout, env=lambda rank: {"BRAID_JOB": "drift"})
    assert not list(tmp_path.glob("unnoticed-*"))
