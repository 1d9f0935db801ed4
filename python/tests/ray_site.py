"""ray_site.py FOLDER: one site's Ray cluster, which runs the recipe of docs/trainers.md after three that must be refused."""

import json
import sys
import tempfile
from pathlib import Path

import ray
import torch
import torch.distributed as dist
from ray.train import RunConfig, ScalingConfig
from ray.train.torch import TorchConfig, TorchTrainer, prepare_model

import braid.torch

FOLDER, SITE, SITES = Path(sys.argv[1]), braid.locate()[0], ["east", "west"]


def train():
    torch.manual_seed(0)
    model, seen = prepare_model(torch.nn.Linear(1, 1)), []
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-4)
    for batch in ray.train.get_dataset_shard("train").iter_torch_batches(batch_size=4, dtypes=torch.float32):
        optimizer.zero_grad()
        model(batch["id"][:, None]).square().mean().backward()
        optimizer.step()
        seen.append(batch["id"].tolist())
    (FOLDER / f"rank-{dist.get_rank()}").write_text(json.dumps([seen, [p.item() for p in model.parameters()]]))


def train_elastic():
    model = prepare_model(torch.nn.Linear(1, 1), parallel_strategy_kwargs={"find_unused_parameters": True})
    braid.torch.Elastic(2, model=model).close()


def fit(files, workers, backend="braid", **env):
    TorchTrainer(
        train if backend == "braid" else train_elastic,
        torch_config=TorchConfig(backend=backend),
        scaling_config=ScalingConfig(num_workers=workers),
        run_config=RunConfig(storage_path=str(FOLDER / SITE), worker_runtime_env={"env_vars": env}),
        datasets={"train": ray.data.read_parquet(files)},
    ).fit()


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as short:  # its sockets' names must fit
    ray.init("local", num_cpus=4, include_dashboard=False, object_store_memory=200 << 20, _temp_dir=short)
    files = sorted(map(str, FOLDER.glob("*.parquet")))
    for workers, backend, env in (2, "braid", {}), (2, "gloo", {}), (1, "braid", {"BRAID_DATA_BY_SITE": "1"}):
        try:
            fit(files, workers, backend, **env)
        except Exception as error:
            (FOLDER / f"refused-{SITE}-{workers}-{backend}").write_text(str(error))
    fit(files[SITES.index(SITE) :: len(SITES)], 2, BRAID_DATA_BY_SITE="1")
    ray.shutdown()
