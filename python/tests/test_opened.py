"""The experiment of journal/bugs/older-checkpoint-frozen-or-unread.md. Each start has a seed for each site."""

import gzip
import json
import os
import pickle
import shutil
import sqlite3
import time
import timeit

import numpy as np
import pytest
import torch
import torch.distributed as dist
from sites import network
from worlds import results, wrap

import braid
from braid.torch._models import _opened


def lists(model):
    return {name: each.tolist() for name, each in model.named_parameters()}


def vector(model):
    return torch.nn.utils.parameters_to_vector(model.parameters()).detach().numpy()


def parts(flat):
    return [each.view_as(like) for each, like in zip(torch.tensor(flat).split([128, 16, 64, 4]), network(5).parameters(), strict=True)]


def to_sqlite(model, path):
    with sqlite3.connect(path) as db:
        db.execute("create table t(v)")
        db.execute("insert into t values (?)", [json.dumps(lists(model))])


FORMATS = {
    "json": (lambda m, p: p.write_text(json.dumps(lists(m))), lambda p: json.loads(p.read_text()).values()),
    "json, no names": (lambda m, p: p.write_text(json.dumps([*lists(m).values()])), lambda p: json.loads(p.read_text())),
    "pickled lists": (lambda m, p: p.write_bytes(pickle.dumps(lists(m))), lambda p: pickle.loads(p.read_bytes()).values()),
    "fromfile": (lambda m, p: vector(m).tofile(p), lambda p: parts(np.fromfile(p, np.float32))),
    "loadtxt": (lambda m, p: np.savetxt(p, vector(m)), lambda p: parts(np.loadtxt(p))),
    "doubled": (lambda m, p: (2 * vector(m)).tofile(p), lambda p: parts(np.fromfile(p, np.float32) / 2)),
    "gzip": (lambda m, p: p.write_bytes(gzip.compress(json.dumps(lists(m)).encode())), lambda p: json.loads(gzip.decompress(p.read_bytes())).values()),
    "sqlite": (to_sqlite, lambda p: json.loads(sqlite3.connect(p).execute("select v from t").fetchone()[0]).values()),
}


def is_refused(model):
    try:
        wrap(model, "ddp")
    except braid.DivergedError:
        return True
    finally:
        _opened._paths.clear()
        braid.torch._models._read._samples.clear()
        braid.torch._models._start._generators.clear()
    return False


def starts(where, rule):
    _opened.RULE, rank, ends = rule, dist.get_rank(), {}
    for number, (name, (write, read)) in enumerate(FORMATS.items()):
        write(network(100 + rank), path := where / f"{rule}-{number}-{rank}")
        os.utime(path, (0, 0))
        for who in "unrelated", "none at rank 0":
            values = list(read(path)) if rank or who == "unrelated" else []
            braid.torch._models._start._generators.clear()
            model = network(rank)
            for weight, value in zip(model.parameters(), values, strict=False):
                weight.data.copy_(torch.as_tensor(value))
            ends[f"WRONG {name}, {who}"] = is_refused(model)
    data = np.random.default_rng(rank).normal(size=(100, 9)).astype(np.float32)
    (path := where / f"{rule}-data-{rank}").write_text(json.dumps({"points": data[:, :8].tolist(), "labels": data[:, 8].tolist()}))
    os.utime(path, (0, 0))
    for name, keys in ("codebook", {"codebook": "points"}), ("memory", {"k": "points", "v": "labels"}), ("same name", {"points": "points"}):
        model, shard = network(rank), json.loads(path.read_text())
        for own, key in keys.items():
            model.register_parameter({"k": "keys_", "v": "values_"}.get(own, own), torch.nn.Parameter(torch.tensor(shard[key][:10])))
        ends[f"RIGHT rows of its data, {name}"] = is_refused(model)
    model = network(rank)
    torch.save(model.state_dict(), path := where / f"{rule}-first-{rank}")
    shutil.copy(path, f"{path}.kept")
    ends["RIGHT saves its start and copies the file"] = is_refused(model)
    np.random.default_rng(0).normal(size=(500_000, 10)).astype(np.float32).tofile(path := where / f"{rule}-big-{rank}")
    os.utime(path, (0, 0))
    np.fromfile(path)
    began = time.monotonic()
    is_refused(torch.nn.Sequential(*(torch.nn.Linear(64, 64) for _ in range(50))))
    return ends | {"seconds, after reading 20 MB": time.monotonic() - began, "ns an id()": timeit.timeit("id(0)") * 1000}


@pytest.mark.parametrize("rule", ["any", "two", "named"])
def test_starts(lab, tmp_path, rule):
    ends = results(lab, tmp_path, starts, where=tmp_path, rule=rule)[0]
    print(rule, json.dumps(ends, indent=1))
    assert all(refused == name.startswith("WRONG") for name, refused in ends.items() if name[0] in "WR")
