"""Steps that go on without a late site. On a busy machine any site may be late, so these allow for that."""

import threading

import numpy as np
import pytest
import torch
from conftest import PATIENT, SITES, each
from sites import Trainer, ddp, failed, fsdp, loss_on, network, sites  # noqa: F401

import braid

INPUTS = {"east": 1, "west": 2, "north": 6}


def test_a_late_site_gets_the_average_of_the_others_and_keeps_its_state(team):
    done = threading.Semaphore(0)

    def train(job):
        members = []
        while len(members) < 2 or members[-1] != SITES:
            if len(members) == 1 and job.site == "north":
                assert done.acquire(timeout=PATIENT)
            mean = job.all_reduce(np.full(50_000, INPUTS[job.site] + len(members), np.float32), "avg")
            assert (mean == np.mean([INPUTS[site] + len(members) for site in job.members])).all()
            assert not job.behind and not job.state_wanted
            members.append(job.members)
            if len(members) == 2:
                done.release()
        return members

    east, west, north = each(train, team.join(min_sites=2, grace=0.5, patience=PATIENT, check_founders=False))
    assert east == west == north and east[:2] == [SITES, ["east", "west"]]


def test_a_grace_that_makes_no_sense_is_refused(team):
    with pytest.raises(braid.BraidError, match="only an elastic job"):
        team.join(grace=1)
    with pytest.raises(ValueError, match="above 0"):
        team.join(grace=0, min_sites=2)


def late_once(rank, wrap, amid):
    trainer, members = Trainer(wrap(network())).join(2, {"grace": 0.5, "patience": PATIENT}), []
    trainer.elastic._job.catch_up = None
    for attempt in trainer.elastic.attempts(4):
        is_late = rank.site == "north" and attempt.iteration == 2 and torch.distributed.get_rank() == 1
        if is_late and amid:
            next(trainer.model.parameters()).register_post_accumulate_grad_hook(lambda _: rank.wait("done") and None)
        elif is_late:
            rank.wait("done")
        if trainer.take(attempt):
            members.append(attempt.members)
            if attempt.iteration == 2:
                rank.note("done")
    return members, trainer.weights()


@pytest.mark.parametrize(("wrap", "amid"), [(ddp, True), (fsdp, False)])
def test_training_counts_only_the_sites_that_were_in_time(sites, wrap, amid):  # noqa: F811
    sites.launch(late_once, hosts=(0, 1), wrap=wrap, amid=amid)
    members, weights = sites.result()
    assert members[2] == ["east", "west"]
    trainer = Trainer(network())
    for iteration, names in enumerate(members):
        ranks = [2 * SITES.index(name) + place for name in names for place in range(2)]
        trainer.optimizer.zero_grad()
        (sum(loss_on(trainer.model, iteration, rank) for rank in ranks) / len(ranks)).backward()
        trainer.optimizer.step()
    assert weights == pytest.approx(trainer.weights(), abs=1e-4)


def diverges_and_is_late(rank):
    trainer = Trainer().join(2, {"grace": 0.5, "patience": PATIENT})
    job, settle = trainer.elastic._job, trainer.elastic._settle

    def settle_and_tell(error):
        try:
            return settle(error)
        finally:
            if trainer.elastic.iteration == 4 and "north" not in job.members:
                rank.note("closed without north")

    trainer.elastic._settle = settle_and_tell
    for attempt in trainer.elastic.attempts(4):
        if trainer.take(attempt) and attempt.iteration == 3 and rank.site == "north":
            next(trainer.model.parameters()).data.add_(1)
            rank.wait("closed without north")


def test_the_last_comparison_waits_for_a_late_site(sites):  # noqa: F811
    sites.launch(diverges_and_is_late)
    assert failed(sites.ends("north"), "DivergedError", "")
