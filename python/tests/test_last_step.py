"""An agent whose command has ended stays until the other sites know how its job did."""

import signal
import time

import pytest
from conftest import SITES, eventually
from ending import Run


def cut_off_after_its_vote(lab, folder, case):
    run = Run(lab, folder, case, SITES)
    for site in SITES:
        run.hear(f"{site} is ready")
    # Nothing shows when a vote has arrived. If north's had not, the others cannot finish, and it is given longer.
    while True:
        time.sleep(1)
        lab.fault("isolate", "site/north")
        run.tell("go")
        for _ in range(100):
            if (run.folder / "east has finished").exists():
                return run
            time.sleep(0.1)
        lab.undo()


@pytest.mark.parametrize("case", ["last_step", "last_elastic_step"])
def test_a_site_that_is_cut_off_at_the_last_step_still_hears_of_it(bare_lab, tmp_path, case):
    run = cut_off_after_its_vote(bare_lab, tmp_path, case)
    if not (run.folder / "north has finished").exists():
        for site in ("east", "west"):
            run.await_staying(site)
            assert "north/0" in run.log(site)
        run.signal("west", signal.SIGTERM)
        assert run.agents["west"].wait() == 1 and "gave up" in run.log("west")
    bare_lab.undo()
    east, _, north = run.statuses()
    assert (east, north) == (0, 0), run.log("east") + run.log("north")


def test_the_death_of_the_agents_own_command_is_heard_once_an_outage_ends(bare_lab, tmp_path):
    run = Run(bare_lab, tmp_path, "death", SITES)
    for site in SITES:
        run.hear(f"{site} is ready")
    bare_lab.fault("isolate", "site/north")
    run.tell("go")
    run.await_staying("north")
    bare_lab.undo()
    assert "died" in run.hear("east has finished")
    assert run.statuses() == [0, 0, 128 + signal.SIGKILL]


def test_a_death_is_heard_though_the_outage_outlasts_the_dead_ranks_job(bare_lab, tmp_path):
    run = Run(bare_lab, tmp_path, "death_of_an_impatient_rank", SITES)
    for site in SITES:
        run.hear(f"{site} is ready")
    bare_lab.fault("isolate", "site/north")
    run.tell("go")
    eventually(lambda: "closed" in run.log("north") or run.agents["north"].poll() is not None)
    bare_lab.undo()
    run.tell("it is over")
    assert "died" in run.hear("east has finished")


@pytest.mark.parametrize("case", ["last_step", "last_elastic_step"])
def test_a_site_hears_of_the_last_step_from_the_relays_of_agents_that_gave_up(bare_lab, tmp_path, case):
    run = cut_off_after_its_vote(bare_lab, tmp_path, case)
    if not (run.folder / "north has finished").exists():
        for site in ("east", "west"):
            run.await_staying(site)
            run.signal(site, signal.SIGTERM)
        assert [run.agents[site].wait() for site in ("east", "west")] == [1, 1]
    bare_lab.undo()
    eventually((run.folder / "north has finished").exists, patience=60)
