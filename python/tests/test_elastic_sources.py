"""A run resumes from the newest checkpoint that any site has, whichever site fails meanwhile. See sites.py."""

# ruff: noqa: F811 (the fixture is imported)

import logging

from sites import Trainer, alone, ddp, network, sites  # noqa: F401


def resuming(rank, saved, stops=""):
    """Each checkpoint's weights are drawn with its iteration as the seed."""
    trainer = Trainer(ddp(network(saved))).join(2)
    logging.getLogger("braid").addFilter(lambda record: rank.note("tried") or True)
    if saved:
        trainer.elastic.iteration = saved
    if stops == "before it speaks":
        rank.stop_once("stopped")
    elif stops == "as it packs":
        trainer.optimizer.register_state_dict_pre_hook(lambda optimizer: rank.stop_once("stopped"))
    for attempt in trainer.elastic.attempts(epoch=0):
        rank.note("tried")
        return attempt.iteration, trainer.weights()


def test_the_start_waits_for_a_site_that_has_yet_to_tell_of_its_checkpoint(sites):
    sites.launch(resuming, "east", "west", saved=5)
    sites.launch(resuming, "north", saved=7, stops="before it speaks")
    sites.wait("stopped")
    sites.kill("north")
    sites.wait("tried")
    assert not sites.has_ended("east")
    sites.launch(resuming, "north", saved=7)
    assert sites.result("east", "west") == (7, alone(0, seed=7))


def test_a_source_that_comes_back_without_its_checkpoint_is_not_the_start(sites):
    sites.launch(resuming, "east", saved=7, stops="as it packs")
    sites.launch(resuming, "west", "north", saved=7)
    sites.wait("stopped")
    sites.kill("east")
    sites.launch(resuming, "east", saved=0)
    assert sites.result() == (7, alone(0, seed=7))
