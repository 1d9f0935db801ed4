"""start_ranks.py FOLDER RANK WORLD: each way to read a checkpoint before DDP's broadcast, at each choice of ranks and seeds."""

import argparse
import copy
import itertools
import os
import pickle
import sys
import warnings
from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from launch import init_at_site
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import braid.torch
from braid.torch._compat import state_dicts
from braid.torch._models import _read, _start

FOLDER, RANK, WORLD = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
SITE, LAST = (rank // int(os.environ["SITE_SIZE"]) for rank in (RANK, WORLD - 1))


def network():
    return nn.Sequential(nn.Linear(8, 8), nn.LayerNorm(8), nn.Linear(8, 1))


class Parts(dict):
    pass


def save(path):
    state = {name: torch.randn_like(value) for name, value in network().state_dict().items()}
    torch.save(state, f"{path}.pt")
    torch.save(state, f"{path}.old", _use_new_zipfile_serialization=False)
    torch.save({name: value.t().contiguous() for name, value in state.items()}, f"{path}.t")
    torch.save(argparse.Namespace(parts=Parts(model=state)), f"{path}.object")
    torch.save({name: value.to(torch.float8_e4m3fn) for name, value in state.items()}, f"{path}.fp8")
    torch.save(nn.utils.parameters_to_vector(state.values()), f"{path}.vector")
    Path(f"{path}.pickle").write_bytes(pickle.dumps(state))
    Path(f"{path}.lists").write_bytes(pickle.dumps({name: value.tolist() for name, value in state.items()}))
    scripted = network()
    nn.utils.vector_to_parameters(nn.utils.parameters_to_vector(state.values()), scripted.parameters())
    torch.jit.save(torch.jit.script(scripted), f"{path}.jit")
    dcp.save(state, checkpoint_id=path, no_dist=True)
    safetensors.torch.save_file(state, f"{path}.st")
    for name, value in state.items():
        np.save(f"{path}{name}.npy", value.numpy())


def by_numpy(path, **options):
    return {name: torch.from_numpy(np.load(f"{path}{name}.npy", **options)) for name in NAMES}


def unseen(path):
    return {name: torch.tensor(value) for name, value in pickle.loads(Path(f"{path}.lists").read_bytes()).items()}


def loading(read):
    return lambda model, path: model.load_state_dict(read(path))


def by_hand(read):
    return lambda model, path: [model.get_parameter(name).data.copy_(value) for name, value in read(path).items()]


def by_dcp(model, path):
    dcp.load(model.state_dict(), checkpoint_id=path, no_dist=True)


def after_reading_both(model, path):
    for age in range(2):
        torch.load(FOLDER / f"{RANK}-{age}.pt")
    by_dcp(model, path)


def then_perturbed(way):
    return lambda model, path: (way(model, path), [each.data.add_(torch.randn_like(each)) for each in model.parameters()])


READERS = {
    "torch.load": lambda path: torch.load(f"{path}.pt", map_location=lambda storage, device: storage),
    "an object": lambda path: torch.load(f"{path}.object", weights_only=False).parts["model"],
    "fp8": lambda path: torch.load(f"{path}.fp8"),
    "legacy": lambda path: torch.load(f"{path}.old"),
    "safetensors": lambda path: safetensors.torch.load_file(f"{path}.st"),
    "bytes": lambda path: safetensors.torch.load(Path(f"{path}.st").read_bytes()),
}
WAYS = {f"{name}, {write.__name__}": write(read) for name, read in READERS.items() for write in (loading, by_hand)} | {
    "dcp": by_dcp,
    "dcp, after reading both": after_reading_both,
    "dcp at one site": by_dcp if SITE else loading(READERS["legacy"]),
    "twice at rank 0": lambda model, path: [by_dcp(model, path) for _ in range(1 if RANK else 2)],
    "mapped": loading(lambda path: by_numpy(path, mmap_mode="c")),
    "transposed": loading(lambda path: {name: value.t() for name, value in torch.load(f"{path}.t").items()}),
    "vector": lambda model, path: nn.utils.vector_to_parameters(torch.load(f"{path}.vector"), model.parameters()),
    "perturbed": then_perturbed(loading(READERS["torch.load"])),
    "dcp, perturbed": then_perturbed(by_dcp),
}
SEEDS = {"one seed": 0, "by rank": RANK, "by site": SITE}
# Which checkpoint this rank reads, if any.
RIGHT = {"nobody": None, "all": 1, "rank 0": None if RANK else 1, "its site": None if SITE else 1}
WRONG = {"older at the last": int(SITE != LAST), "older at the first": int(SITE != 0), "none at the first": 1 if SITE else None}


def start(seed, way, age):
    for noted in _read._samples, _start._generators, state_dicts._files_mapped:  # as in a new process
        noted.clear()
    torch.manual_seed(seed)
    model = network()
    if age is not None:
        way(model, FOLDER / f"{RANK}-{age}")
    return model


def is_refused(model):
    try:
        DistributedDataParallel(model)
    except braid.DivergedError:
        return True
    return False


warnings.simplefilter("ignore")
init_at_site(FOLDER / "store")
NAMES = list(network().state_dict())
for age in range(2):
    torch.manual_seed(100 + age)
    save(FOLDER / f"{RANK}-{age}")
for seeds, way, who in itertools.product(SEEDS, WAYS, RIGHT | WRONG):
    assert is_refused(start(SEEDS[seeds], WAYS[way], (RIGHT | WRONG)[who])) == (who in WRONG), (seeds, way, who)

for way, who in itertools.product(["torch.load, loading", "safetensors, by_hand", "dcp"], RIGHT | WRONG):
    frozen = start(SITE, WAYS[way], (RIGHT | WRONG)[who]).requires_grad_(False)
    assert is_refused(frozen.append(nn.Linear(1, 1))) == (who in WRONG), (way, who)

OTHER_READERS = [
    by_numpy,
    lambda path: pickle.loads(Path(f"{path}.pickle").read_bytes()),
    lambda path: torch.jit.load(f"{path}.jit").state_dict(),
]
for number, way in enumerate([*map(loading, [*OTHER_READERS, unseen]), *map(by_hand, OTHER_READERS)]):
    for who, age in (RIGHT | WRONG).items():
        assert is_refused(start(SITE, way, age)) == (who in WRONG), (number, who)

# Neither a mask of ones, nor values that differ within a site, are a checkpoint.
model = start(RANK, WAYS["dcp"], RIGHT["rank 0"])
np.save(FOLDER / f"mask-{RANK}.npy", np.ones(8, np.float32))
np.load(FOLDER / f"mask-{RANK}.npy")
assert not is_refused(model)
model = start(RANK, None, None)
model.load_state_dict({name: value / 3 for name, value in model.state_dict().items()})
assert os.environ["SITE_SIZE"] == "1" or not is_refused(model)  # for the first, see test_starts.py

# A script may seed again once it has made its model.
for before, after in itertools.product(SEEDS.values(), repeat=2):
    model = start(before, None, None)
    torch.manual_seed(after)
    torch.rand(1000)
    assert not is_refused(model)

# Parameters that are made from those which rank 0 alone has loaded.
for seed in SEEDS.values():
    model = start(seed, plainly := WAYS["torch.load, loading"], RIGHT["rank 0"])
    nn.utils.parametrizations.weight_norm(model[0])
    assert not is_refused(model)
    model = start(seed, plainly, 0)
    if RANK == 0:
        plainly(model, FOLDER / "0-1")
    assert is_refused(copy.deepcopy(model)), "rank 0 has loaded more often, but its checkpoint may be the older"
    assert not is_refused(copy.deepcopy(start(seed, plainly, RIGHT["rank 0"])))

model = start(RANK, WAYS["vector"], RIGHT["all"])
model[2].reset_parameters()
assert not is_refused(model)

# What only each site's first rank loads is a checkpoint, whatever has read it.
if int(os.environ["SITE_SIZE"]) > 1:
    for who, age in ("all", 1), ("older", int(SITE != 0)):
        assert is_refused(start(RANK, loading(by_numpy), None if int(os.environ["SITE_RANK"]) else age)) == (who == "older")

# A reader that Braid does not see, under one seed. A right script that looks the same follows the error's advice.
for age in WRONG.values():
    assert is_refused(start(0, by_hand(unseen), age))
with pytest.raises(braid.DivergedError, match="init_sync=False"):
    DistributedDataParallel(start(0, by_hand(unseen), RIGHT["rank 0"]))
model = start(0, by_hand(unseen), RIGHT["rank 0"])
for t in model.state_dict().values():
    dist.broadcast(t, 0)
wrapped = DistributedDataParallel(model, init_sync=False)
wrapped(torch.ones(8)).backward()
torch.testing.assert_close(model.state_dict(), by_numpy(FOLDER / f"{RANK}-1"))
dist.barrier()
dist.destroy_process_group()
