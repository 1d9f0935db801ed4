"""A job that is lost says why, and a launch that comes again is met. See ddp_ranks.py."""

import sys

import pytest
import torch
import torch.distributed as dist
from conftest import PATIENT, PYTHON, SITES, each, eventually, run_ranks, seats, together
from test_guide import block

import braid
import braid.torch
from braid.torch import _layout

CASES = [
    "a_rank_that_leaves_loses_the_job",
    "sites_that_differ_in_every_iteration_lose_the_job",
    "an_error_after_the_commit_loses_the_job",
    "a_site_that_stays_away_loses_the_job",
    "a_rank_that_dies_loses_the_job",
]


def test_every_site_is_told_why_the_job_is_lost(lab, tmp_path):
    run_ranks(lab, ["ddp_ranks.py", ",".join(CASES), tmp_path / "store"], seats(1))


def test_a_site_of_two_hosts_is_said_to_differ_only_if_its_ranks_do(lab, tmp_path):
    layout = {"east": [0], "north": [0, 1]}
    run_ranks(lab, ["ddp_ranks.py", "a_neighbour_that_stops_early_is_no_mismatch,ranks_of_one_site_out_of_phase_lose_the_job", tmp_path / "store"], layout)


def test_a_site_that_stays_cut_off_is_told_for_good(lab, team, monkeypatch):
    monkeypatch.setattr("braid.torch._data._site._LEAST_REPRIEVE", 1)
    sync = braid.torch.Sync(team.join()[2])
    lab.fault("isolate", "site/north")
    sync.job.timeout, tensor = 1, torch.ones(3)
    for call in (sync.all_reduce(tensor).wait, lambda: sync.barrier().wait(), sync.settle):
        with pytest.raises(braid.JobLostError, match="cut off"):
            call()
    assert (tensor == 1).all()
    sync.close()


def test_ranks_meet_in_a_store_that_an_earlier_launch_has_used(lab, monkeypatch):
    """In each earlier launch, one rank died before it came."""
    monkeypatch.setenv("BRAID_AGENT", lab.env("east")["BRAID_AGENT"])
    store = dist.HashStore()
    store.set_timeout(dist.default_pg_timeout / 3600)
    for rank in (0, 1, 1):
        assert isinstance(together(lambda rank: _layout.Layout.of_store(store, rank, 2, 0.5), [rank])[0], (TimeoutError, RuntimeError))
    store.set_timeout(dist.default_pg_timeout / 30)
    layouts = each(lambda rank: _layout.Layout.of_store(store, rank, 2, PATIENT), [0, 1])
    for layout in layouts:
        assert [card.address for card in layout.cards] == [other.mailbox.address for other in layouts]
    for layout in layouts:
        layout.mailbox.close(0)


def test_a_site_that_is_launched_again_meets_those_that_are_not(lab, tmp_path):
    script = tmp_path / "again.py"
    script.write_text(
        "import sys, torch.distributed as dist, braid.torch\n"
        "for _ in range(int(sys.argv[1])):\n"
        "    dist.init_process_group('braid', store=dist.HashStore(), rank=0, world_size=1)\n"
        "    dist.barrier()\n"
        "    dist.destroy_process_group()\n"
    )

    def launch(site, worlds):
        return lab.start(site, 0, [sys.executable, script, worlds], {"BRAID_JOB": tmp_path.name, "PYTHONPATH": PYTHON})

    survivors = [launch(site, 2) for site in SITES[:2]]
    assert [launch("north", 1).wait(PATIENT) for _ in range(2)] == [0, 0]
    assert [survivor.wait(PATIENT) for survivor in survivors] == [0, 0]


def test_a_death_just_after_the_meeting_is_told(lab, tmp_path):
    script = tmp_path / "dies.py"
    script.write_text(
        "import os, sys, torch.distributed as dist, braid.torch\n"
        "sys.excepthook = lambda kind, error, trace: os._exit(7 if kind is braid.JobLostError and 'north' in str(error) else 1)\n"
        "if os.environ['BRAID_SITE'] == 'north':\n"
        "    braid.torch._layout.Layout.join = lambda *unused: os._exit(9)\n"
        "dist.init_process_group('braid', store=dist.HashStore(), rank=0, world_size=1)\n"
    )
    env = {"BRAID_JOB": tmp_path.name, "BRAID_SITES": "east,north", "PYTHONPATH": PYTHON}
    survivor, dead = [lab.start(site, 0, [sys.executable, script], env) for site in ("east", "north")]
    try:
        eventually(lambda: dead.poll() == 9)
        assert survivor.wait(5) == 7
    finally:
        survivor.terminate()


def test_a_death_before_a_new_group_is_told(lab, tmp_path):
    script = tmp_path / "dies.py"
    script.write_text(
        "import os, sys, time, torch.distributed as dist, braid.torch\n"
        "dist.init_process_group('braid', store=dist.HashStore(), rank=0, world_size=1)\n"
        "end = time.monotonic() + 5\n"
        "sys.excepthook = lambda kind, error, trace: os._exit(7 if kind is braid.JobLostError and 'north/0 died' in str(error) and time.monotonic() < end else 1)\n"
        "os._exit(9) if os.environ['BRAID_SITE'] == 'north' else dist.new_group()\n"
    )
    env = {"BRAID_JOB": tmp_path.name, "BRAID_SITES": "east,north", "PYTHONPATH": PYTHON}
    survivor, dead = [lab.start(site, 0, [sys.executable, script], env) for site in ("east", "north")]
    try:
        eventually(lambda: dead.poll() == 9)
        assert survivor.wait(PATIENT) == 7
    finally:
        survivor.terminate()


def test_a_death_before_another_threads_first_call_is_told(lab, tmp_path):
    script = tmp_path / "dies.py"
    script.write_text(
        "import concurrent.futures, os, sys, torch.distributed as dist, braid.torch\n"
        "sys.excepthook = lambda kind, error, trace: os._exit(7 if kind is braid.JobLostError and 'north/0 died' in str(error) else 1)\n"
        "dist.init_process_group('braid', store=dist.HashStore(), rank=0, world_size=1)\n"
        "dist.group.WORLD.reserve_for_this_thread()\n"
        "os._exit(9) if os.environ['BRAID_SITE'] == 'north' else concurrent.futures.ThreadPoolExecutor().submit(dist.barrier).result()\n"
    )
    env = {"BRAID_JOB": tmp_path.name, "BRAID_SITES": "east,north", "PYTHONPATH": PYTHON}
    ranks = [lab.start(site, 0, [sys.executable, script], env) for site in ("north", "east")]
    try:
        assert [rank.wait(PATIENT) for rank in ranks] == [9, 7]
    finally:
        ranks[1].terminate()


def test_a_member_that_leaves_before_a_new_group_is_not_waited_for(lab, tmp_path):
    run_ranks(lab, ["ddp_ranks.py", "a_member_that_leaves_loses_its_new_group,another_threads_first_call_loses_the_job", tmp_path / "store"], {"east": [0], "north": [0]})


def test_a_death_after_a_goodbye_is_told(lab, tmp_path):
    run_ranks(lab, ["ddp_ranks.py", "a_death_after_a_goodbye_loses_a_new_group", tmp_path / "store"], seats(1))


def test_a_death_after_a_goodbye_is_told_though_its_agent_ends(bare_lab, tmp_path):
    script = tmp_path / "dies.py"
    script.write_text(
        "import os, sys, time, datetime, torch.distributed as dist, braid.torch\n"
        "sys.excepthook = lambda kind, error, trace: os._exit({braid.JobLostError: 7, TimeoutError: 8}.get(kind, 1))\n"
        "dist.init_process_group('braid', store=dist.HashStore(), rank=0, world_size=1)\n"
        "site, braid.torch.backend._LEAST_SETUP = braid.locate()[0], 0\n"
        "while not os.path.exists(f'{__file__}.{site}'):\n"
        "    time.sleep(0.05)\n"
        "os._exit(9) if site == 'west' else dist.new_group([0, 1], datetime.timedelta(seconds=5))\n"
    )
    agents = {}
    for site in SITES:
        agent = [bare_lab.binary, "agent", "--config", bare_lab.env(site)["BRAID_CONFIG"], "--socket", tmp_path / site, "--"]
        agents[site] = bare_lab.start(site, 0, [*agent, sys.executable, script], {"BRAID_JOB": "late", "PYTHONPATH": PYTHON})
    statuses = []
    for site in reversed(SITES):
        (tmp_path / f"dies.py.{site}").touch()
        statuses.append(agents[site].wait(PATIENT))
    if statuses == [0, 9, 8]:
        pytest.fail("it was waited for until the timeout")
    assert statuses == [0, 9, 7]


def test_the_readme_trains_on_hosts_of_unequal_size(lab, tmp_path):
    layout = {"east": [0, 0], "west": [0]}
    launch = "import os, launch, sys, torch.distributed as d; init = d.init_process_group\n"
    launch += "def at_site(backend): d.init_process_group = init; launch.init_at_site(sys.argv[1])\n"
    launch += "d.init_process_group, os.environ['LOCAL_WORLD_SIZE'] = at_site, os.environ['SITE_SIZE']\n"
    (tmp_path / "train.py").write_text(launch + block("README.md", "python"))
    env = {"PYTHONPATH": f"{PYTHON}:{PYTHON / 'tests'}", "CUDA_VISIBLE_DEVICES": ""}
    run_ranks(lab, [tmp_path / "train.py", tmp_path / "store"], layout, env=lambda rank: env)
