"""A PyTorch site that has been left out keeps the state for the others, until they commit without it. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import pytest
import torch.distributed as dist
from sites import Trainer, alone, ddp, fsdp, network, sites  # noqa: F401


def left_out(rank, wrap):
    """East is so late for a sum that it is left out. The others are killed before they send it again."""
    trainer, number = Trainer(wrap(network(seed=rank.has("killed")))).join(2, {"patience": 30}), dist.get_rank()
    job, fetch = trainer.elastic._job, trainer.elastic._fetch_state
    trainer.elastic._fetch_state = lambda: rank.note(f"{rank.site} {number} catches up") or fetch()

    def stop_without_east(error, note_failure=trainer.elastic._note_failure):
        if rank.site != "east" and "east" not in job.members and not rank.has("killed"):
            rank.note(f"{rank.site} has gone on")
            rank.wait("never")
        note_failure(error)

    trainer.elastic._note_failure = stop_without_east
    for attempt in trainer.elastic.attempts(4):
        if attempt.iteration == 2 and rank.has("killed"):
            rank.note("revived", trainer.weights())
        elif attempt.iteration == 2 and rank.site == "east":
            rank.wait("west has gone on")
        elif attempt.iteration == 2:
            job.timeout = 5
        trainer.take(attempt)
    return trainer.weights()


@pytest.mark.parametrize("wrap, hosts", [(ddp, [0]), (fsdp, [0, 1])])
def test_a_run_outlives_its_members_if_a_site_that_they_left_out_has_the_state(sites, wrap, hosts):
    sites.launch(left_out, hosts=hosts, wrap=wrap)
    for number in hosts:
        sites.wait(f"east {number} catches up")
    sites.kill("west"), sites.kill("north")
    sites.note("killed")
    sites.launch(left_out, "west", "north", hosts=hosts, wrap=wrap)
    assert sites.result()
    assert sites.wait("revived") == alone(2, ranks=3 * len(hosts))
