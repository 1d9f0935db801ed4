"""Fixed worlds whose script is a function of a test's module, on Braid or on Gloo. Ranks are forked, as in sites.py."""

import atexit
import functools
import os
import sys
import traceback
import uuid
from datetime import timedelta

import torch
import torch.distributed as dist
from conftest import PATIENT
from sites import Failure, Notes, _forks, _kill
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import braid.torch

PAIR = {"east": [0], "west": [0]}
TWO_BY_TWO = {"east": [0, 0], "west": [0, 0]}


def _rank(notes, name, script, arguments, backend, env, store, number, size):
    os.environ.update(env, GLOO_SOCKET_IFNAME="lo")
    try:
        dist.init_process_group(backend, f"file://{notes.folder / store}", timedelta(seconds=PATIENT), size, number)
        end = script(**arguments)
        notes.note(name, end)
        dist.destroy_process_group()
    except BaseException as error:
        traceback.print_exc()
        sys.last_value = error
        notes.note(name, Failure(type(error).__name__, str(error)))
    atexit._run_exitfuncs()  # which multiprocessing would skip


def run(lab, folder, script, layout=PAIR, backend="braid", patience=PATIENT, **arguments):
    """What each rank's script returned, or a Failure."""
    notes, job, ranks = Notes(folder), uuid.uuid4().hex, []
    by_site = [[(site, host) for host in hosts] for site, hosts in layout.items()]
    for launch, places in enumerate(by_site if backend == "braid" else [sum(by_site, [])]):
        for number, place in enumerate(places):
            env = lab.env(*place) | {"BRAID_JOB": job, "BRAID_SITES": ",".join(layout)}
            where = backend, env, f"{job}-store-{launch}", number, len(places)
            ranks.append(_forks.Process(target=_rank, args=(notes, f"{job}-{len(ranks)}", script, arguments, *where)))
            ranks[-1].start()
    try:
        for number, rank in enumerate(ranks):
            rank.join(patience)
            assert rank.exitcode == 0, f"rank {number} hangs or has crashed: {rank.exitcode}"
        return [notes.wait(f"{job}-{number}") for number in range(len(ranks))]
    finally:
        _kill(ranks)


def results(*args, **kwargs):
    ends = run(*args, **kwargs)
    assert not any(isinstance(end, Failure) for end in ends), ends
    return ends


def check_like_gloo(lab, folder, script, layout=PAIR, **arguments):
    torch.testing.assert_close(*(results(lab, folder, script, layout, backend, **arguments) for backend in ("braid", "gloo")))


def on_braid():
    return dist.get_backend() == "braid"


def batch(number):
    return torch.randn(6, 8, generator=torch.Generator().manual_seed(1000 * number + dist.get_rank()))


@functools.cache
def _mesh(is_flat):
    size = dist.get_world_size()
    shape = {"shards": size} if is_flat else {"sites": 2, "shards": size // 2}
    return init_device_mesh("cpu", tuple(shape.values()), mesh_dim_names=tuple(shape))


def wrap(model, kind):
    """As "ddp", or on two sites as "hsdp", the same "without hsdp()", or "sharded" across them. Each Linear is a unit."""
    if kind == "ddp":
        return DistributedDataParallel(model)
    for unit in [*(module for module in model.modules() if isinstance(module, torch.nn.Linear)), model]:
        fully_shard(unit, mesh=_mesh(kind == "sharded"))
    if kind == "hsdp" and on_braid():
        braid.torch.hsdp(model)
    return model


def shards(tensors):
    return [(tensor.to_local() if hasattr(tensor, "to_local") else tensor).detach().clone() for tensor in tensors]
