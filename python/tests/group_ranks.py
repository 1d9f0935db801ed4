"""Ranks for test_groups.py: group_ranks.py CASES STORE RANK WORLD"""

import os
import sys
import time
from datetime import timedelta
from pathlib import Path
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from conftest import eventually
from launch import init_at_site

import braid.torch

MAX, MINUTE = dist.ReduceOp.MAX, timedelta(minutes=1)


def own(size=2):
    return torch.arange(size) + 10.0 * RANK


def each_ranks(sizes=None):
    return [own(size) + 100 * peer for peer, size in enumerate(sizes or [2] * WORLD)]


def options(kind, **values):
    made = kind()
    for name, value in values.items():
        setattr(made, name, value)
    return made


def calls():
    """Each of PyTorch's overloads, as a method's name and its arguments in their order."""
    root, sizes = WORLD - 1, [2] * WORLD
    at_root = each_ranks if RANK == root else list
    yield "allreduce", {"tensors": [own()]}
    yield "allreduce", {"tensors": [own()], "opts": options(dist.AllreduceOptions, reduceOp=MAX, timeout=MINUTE)}
    yield "allreduce", {"tensors": [own()], "op": MAX}
    yield "allreduce", {"tensor": own(), "op": MAX, "timeout": MINUTE}
    yield "broadcast", {"tensors": [own()], "opts": options(dist.BroadcastOptions, rootRank=root)}
    yield "broadcast", {"tensor": own(), "root": root, "timeout": None}
    yield "reduce", {"tensor": own(), "root": 0, "op": MAX, "timeout": MINUTE}
    yield "allgather", {"output_tensors": [each_ranks()], "input_tensors": [own()]}
    yield "allgather", {"output_tensors": each_ranks(), "input_tensor": own(), "timeout": MINUTE}
    yield "_allgather_base", {"output": own(2 * WORLD), "input": own()}
    yield "allgather_coalesced", {"output_lists": [[part] for part in each_ranks()], "input_list": [own()]}
    yield "allgather_into_tensor_coalesced", {"outputs": [own(2 * WORLD)], "inputs": [own()]}
    yield "gather", {"output_tensors": at_root(), "input_tensor": own(), "root": root, "timeout": MINUTE}
    yield "scatter", {"output_tensor": own(), "input_tensors": at_root(), "root": root, "timeout": MINUTE}
    yield "reduce_scatter", {"output": own(), "input": each_ranks(), "op": MAX, "timeout": MINUTE}
    yield "reduce_scatter", {"output_tensors": [own(RANK)], "input_tensors": [each_ranks(range(WORLD))]}
    yield "_reduce_scatter_base", {"outputTensor": own(), "inputTensor": own(2 * WORLD)}
    splits = {"output_split_sizes": sizes, "input_split_sizes": sizes}
    yield "alltoall_base", {"output": own(2 * WORLD), "input": own(2 * WORLD), **splits, "timeout": MINUTE}
    yield "barrier", {"opts": dist.BarrierOptions()}
    yield "barrier", {"timeout": MINUTE}


def results_of_overloads():
    results = []
    for by_name in False, True:
        for name, arguments in calls():
            method = getattr(dist.group.WORLD, name)
            (method(**dict(reversed(arguments.items()))) if by_name else method(*arguments.values())).wait()
            if name != "barrier" and (name != "reduce" or RANK == 0):  # Gloo leaves the others' tensors half reduced
                results.append((name, by_name, repr(next(iter(arguments.values())))))
    world, before = dist.group.WORLD, dist.group.WORLD._get_sequence_number_for_group()
    results += [len(world.reduce(own(), 0).get_future().wait()), world._get_sequence_number_for_group() - before]
    sent = world.send(tensors=[own()], dstRank=(RANK + 1) % WORLD, tag=1)
    world.recv(tensors=[got := own()], srcRank=(RANK - 1) % WORLD, tag=1).wait()
    sent.wait()
    dist.destroy_process_group()
    return results, got.tolist()


def every_overload_gives_what_gloo_does():
    dist.init_process_group("gloo", f"file://{STORE}-gloo", world_size=WORLD, rank=RANK)
    theirs = results_of_overloads()
    init_at_site(STORE)
    assert results_of_overloads() == theirs


def total_in(group):
    dist.all_reduce(total := torch.tensor([2.0**RANK]), group=group)
    return total.item()


def any_backends_group_may_span_sites():
    for barriers in "01":
        with mock.patch.dict(os.environ, TORCH_DIST_INIT_BARRIER=barriers):
            init_at_site(STORE)
            for backend in "gloo", "nccl", "cpu:gloo,cuda:nccl", None:
                assert total_in(dist.new_group(backend=backend)) == 15
            peers = dist.new_subgroups_by_enumeration([[0, 2], [1, 3]], backend="gloo")[0]
            assert total_in(peers) == [5, 10][RANK % 2]
            dist.monitored_barrier(peers)
            site = dist.new_subgroups(2, backend="gloo")[0]
            assert dist.get_backend(site) == "gloo" and total_in(site) == [3, 12][RANK // 2]
            for ranks in [0, 3], [1, 2], [0, 1]:
                if RANK in ranks:
                    group = dist.new_group(ranks, backend="gloo", use_local_synchronization=True)
                    assert total_in(group) == sum(2**r for r in ranks)
            dist.barrier()
            dist.destroy_process_group()


def a_group_may_be_split():
    if torch.__version__ < "2.15":
        return  # only NCCL's could be
    init_at_site(STORE)
    assert total_in(dist.split_group(split_ranks=[[0, 1], [2, 3]])) == [3, 12][RANK // 2]
    three = dist.split_group(split_ranks=[[3, 1, 0]])
    if RANK != 2:
        dist.all_gather_object(order := [None] * 3, RANK, three)
        assert order == [3, 1, 0]
        pair = dist.split_group(three, [[0, 1]])
        assert RANK == 0 or total_in(pair) == 10
    dist.barrier()
    dist.destroy_process_group()


def a_groups_store_spans_sites():
    init_at_site(STORE)
    store, peers = dist.group.WORLD.get_group_store(), dist.new_subgroups_by_enumeration([[0, 2], [1, 3]])[0]
    store.set(f"from {RANK}", bytes([255, RANK]))
    assert store.multi_get([f"from {rank}" for rank in range(WORLD)]) == [bytes([255, rank]) for rank in range(WORLD)]
    prefixed = dist.PrefixStore("mine", dist.distributed_c10d._get_default_store())
    got = prefixed.add("turn", 1), prefixed.compare_set("winner", "", str(RANK)), peers.get_group_store().add("turn", 1)
    dist.all_gather_object(all_got := [None] * WORLD, got)
    turns, winners, peers_turns = zip(*all_got)
    assert sorted(turns) == [1, 2, 3, 4] and len(set(winners)) == 1 and sorted(peers_turns) == [1, 1, 2, 2]
    assert prefixed.get("turn") == b"4"
    assert store.clone().delete_key(f"from {RANK}") and not store.check([f"from {RANK}"])
    with pytest.raises(dist.DistStoreError, match="never"):
        store.wait(["never"], timedelta(seconds=0.2))
    dist.barrier()
    if RANK == 3:
        with pytest.raises(dist.DistStoreError, match="first rank"):
            store.get("never")
    dist.destroy_process_group()


def a_store_outlasts_a_barrier_in_it():
    init_at_site(STORE)
    store = dist.group.WORLD.get_group_store()
    if store.add("come", 1) == WORLD:
        store.set("all", "")
    time.sleep(0.5 * (RANK == 3))
    store.wait(["all"])
    dist.destroy_process_group()


def a_nan_is_refused_on_request():
    with mock.patch.dict(os.environ, TORCH_DIST_NAN_CHECK="1"):
        init_at_site(STORE)
    nan = torch.tensor([torch.nan])
    for call in dist.all_reduce, lambda tensor: dist.send(tensor, (RANK + 1) % WORLD):
        with pytest.raises(RuntimeError, match="NaN"):
            call(nan)
    dist.broadcast(nan if RANK else nan.fill_(1), 0)  # an output may hold anything
    assert nan == 1
    dist.destroy_process_group()


def integers_may_be_averaged():
    init_at_site(STORE)
    dist.all_reduce(tensor := torch.tensor([124 + RANK, -RANK], dtype=torch.int8), dist.ReduceOp.AVG)
    assert tensor.tolist() == [125, -1]
    dist.destroy_process_group()


def a_call_may_wait_longer_than_its_group():
    init_at_site(STORE)
    group = dist.new_group(timeout=timedelta(seconds=1))
    with mock.patch("braid.torch._data._site._outlasting", lambda timeout: timedelta(seconds=timeout)):
        group.set_timeout(timedelta(seconds=0.5))
        for in_a_step in False, True:
            dist.barrier()
            time.sleep(2 * (RANK == 0))
            if in_a_step:
                braid.torch.begin(group)
            group.broadcast(tensor := own(), 0, MINUTE).wait()
            braid.torch.commit(group)
            assert tensor.tolist() == [0, 1]
    dist.destroy_process_group()


def has_happened(name):
    return Path(f"{STORE} {name}")


def a_call_may_give_up_sooner_than_its_group():
    init_at_site(STORE)
    world, tensor, began = dist.group.WORLD, own(), time.monotonic()
    eventually(lambda: RANK < 2 or has_happened("timeout").exists())
    with pytest.raises(braid.JobLostError, match="west.*longer timeout") if RANK < 2 else pytest.raises(braid.JobLostError):
        world.allreduce(tensor, timeout=timedelta(seconds=3)).wait()
    has_happened("timeout").touch()
    assert time.monotonic() - began < 60
    dist.destroy_process_group()
    init_at_site(STORE)
    world = dist.group.WORLD
    world.allreduce(tensor, timeout=timedelta(seconds=30)).wait()
    assert tensor.tolist() == [60, 64]
    if RANK:  # rank 1 waits for its neighbour, and the others for that site
        with pytest.raises((RuntimeError, braid.BraidError), match="east|Timed out"):
            world.barrier(timedelta(seconds=3)).wait()
        has_happened(RANK).touch()
    eventually(lambda: all(has_happened(rank).exists() for rank in (1, 2, 3)), 60)
    dist.destroy_process_group()


def processes_cannot_save_across_sites():
    init_at_site(STORE)
    from torch.distributed.checkpoint.state_dict_saver import AsyncCheckpointerType, async_save

    with pytest.raises(ValueError, match="site_group"):
        async_save({"w": own()}, checkpoint_id=f"{STORE}-saved", async_checkpointer_type=AsyncCheckpointerType.PROCESS).result()
    dist.barrier()
    dist.destroy_process_group()


def the_sites_meet():
    init_at_site(STORE)
    assert dist.get_rank() == RANK and total_in(None) == 2**WORLD - 1
    dist.destroy_process_group()


if __name__ == "__main__":
    STORE, RANK, WORLD = sys.argv[2], *map(int, sys.argv[3:])
    for case in sys.argv[1].split(","):
        globals()[case]()
