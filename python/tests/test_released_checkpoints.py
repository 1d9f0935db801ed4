"""Runs resume from the checkpoints that release 0.2.0 wrote, and end as if they had never stopped. See sites.py.

This file wrote testdata/0.2.0, in a checkout of that release with the oldest PyTorch, and BRAID_WRITE_CHECKPOINTS=1.
"""

# ruff: noqa: F811 (the fixture is imported)

import os
from pathlib import Path

import pytest
import sites as elastic_runs
import test_diloco as diloco_runs
import torch
import torch.distributed.checkpoint as dcp
from sites import Trainer, ddp, fsdp, sites  # noqa: F401

FOLDER = Path(__file__).parent / "testdata" / "0.2.0"
WRITES = bool(os.environ.get("BRAID_WRITE_CHECKPOINTS"))
SAVED_AFTER, COUNT = 7, 14  # iterations; under DiLoCo that is amid a round


def under_elastic(rank):
    trainer, path, trained = Trainer(ddp(elastic_runs.network(seed=0 if WRITES else 1))).join(3), FOLDER / "elastic.pt", []
    parts = {"model": trainer.model, "optimizer": trainer.optimizer}
    if WRITES:
        trainer.train(SAVED_AFTER)
        if rank.site == "east":
            torch.save({name: part.state_dict() for name, part in parts.items()} | {"iteration": trainer.elastic.iteration}, path)
    else:
        saved = torch.load(path)
        for name, part in parts.items():
            part.load_state_dict(saved[name])
        trainer.elastic.iteration = saved["iteration"]
    return trainer.train(COUNT, lambda attempt: trained.append(attempt.iteration)), trained[0]


def test_elastic_resumes(sites):
    sites.launch(under_elastic)
    assert sites.result() == (elastic_runs.alone(COUNT), SAVED_AFTER)


def under_diloco(rank, is_sharded):
    os.chdir(FOLDER)  # a distributed checkpoint records the path that it is given
    learner, trained = diloco_runs.Learner((fsdp if is_sharded else ddp)(diloco_runs.network(seed=0 if WRITES else 1))).join(), []
    path, parts = f"diloco-{rank.site}", {"diloco": learner.diloco, "inner": learner.optimizer, "schedule": learner.schedule}

    def state():
        return {name: part.state_dict() for name, part in parts.items()}

    def after(iteration):
        trained.append(iteration)
        if WRITES and iteration + 1 == SAVED_AFTER:
            dcp.save(state(), checkpoint_id=path) if is_sharded else torch.save(state(), f"{path}.pt")

    if is_sharded and not WRITES:
        for parameter in learner.model.parameters():  # it loads only what is there already
            learner.optimizer.state[parameter]["momentum_buffer"] = torch.zeros_like(parameter)
        del parts["schedule"]  # whose keys depend on PyTorch's version. The optimizer has the rate
        dcp.load(saved := state(), checkpoint_id=path)
    else:
        saved = {} if WRITES else torch.load(f"{path}.pt")
    for name in saved:
        parts[name].load_state_dict(saved[name])
    return learner.train(COUNT, after), trained[0]


@pytest.mark.parametrize("is_sharded, hosts", [(False, [0]), (True, [0, 1])])
def test_diloco_resumes(sites, is_sharded, hosts):
    sites.launch(under_diloco, hosts=hosts, is_sharded=is_sharded)
    assert sites.result() == (diloco_runs.alone(COUNT, len(hosts)), 0 if WRITES else SAVED_AFTER)
