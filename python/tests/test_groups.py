"""How worlds and groups are made, and the parts of ProcessGroup's contract that PyTorch's own tests leave out."""

import time
import uuid

import numpy as np
import pytest
import torch.distributed as dist
from conftest import each, run_ranks
from test_upgrade import restart

import braid
from braid.torch import _layout
from braid.torch._data import _site

CASES = {
    "calls": "every_overload_gives_what_gloo_does,a_nan_is_refused_on_request,integers_may_be_averaged",
    "groups": "any_backends_group_may_span_sites,a_group_may_be_split",
    "stores": "a_groups_store_spans_sites,a_store_outlasts_a_barrier_in_it,processes_cannot_save_across_sites",
    "timeouts": "a_call_may_wait_longer_than_its_group,a_call_may_give_up_sooner_than_its_group",
}


@pytest.mark.parametrize("case", CASES)
def test_the_contract(lab, tmp_path, case):
    run_ranks(lab, ["group_ranks.py", CASES[case], tmp_path / "store"], {"east": [0, 0], "west": [0, 1]})


@pytest.mark.parametrize("listed, west", [("east,west", [0, 1]), ("east/0,west/1", [1])])
def test_a_sites_first_rank_may_be_on_any_host(lab, tmp_path, listed, west):
    arguments = ["group_ranks.py", "the_sites_meet", tmp_path / "store"]
    run_ranks(lab, arguments, {"east": [1, 0], "west": west}, env=lambda rank: {"BRAID_SITES": listed})


@pytest.mark.parametrize("listed, words", [("east,west", "east/1, west/1.*BRAID_SITES"), ("east/0,west", "launch's hosts")])
def test_a_launch_says_where_it_looks_for_the_others(lab, monkeypatch, listed, words):
    monkeypatch.setenv("BRAID_AGENT", lab.env("east", 1)["BRAID_AGENT"])
    monkeypatch.setenv("BRAID_SITES", listed)
    layout = _layout.Layout.of_store(store := dist.HashStore(), 0, 1, 30)
    with pytest.raises((TimeoutError, braid.BraidError), match=words):
        layout.with_other_sites(store, 0.5)
    layout.mailbox.close(0)


def test_a_join_may_be_larger_than_a_packet(lab, team):
    jobs = team.join(layout="x" * 1_000_000, rejoin=False)
    restart(lab, "west/0")  # after which its rank joins again
    assert each(lambda job: job.all_reduce(np.ones(1)).item(), jobs) == [3, 3, 3]
    team.options["layout"] += "y"
    with pytest.raises(braid.BraidError, match="other settings"):
        team.join_one("east")
    team.options["layout"] *= 20
    with pytest.raises(ValueError, match="at most"):
        team.join_one("east")


def test_a_rank_of_32768_waits_for_the_rest(team):
    ranks = {site: [0] * 8 + [1] * 16_376 for site in ("east", "west")}
    with pytest.raises(TimeoutError, match="not every rank"):
        braid.join(team.name, ranks=ranks, timeout=1, rejoin=False, agent=team.sockets["east"])


def test_a_rank_of_32768_learns_its_world_quickly():
    places = [(site * 63, host) for site in "ab" for host in range(2048) for _ in range(8)]
    cards = [_layout.Card(site, host, f"{uuid.uuid4().hex}@{site}/{host}:40000") for site, host in places]
    packed, began = _layout._pack(cards), time.thread_time()
    layout = _layout.Layout("large", _layout._unpack(packed), 0, None)
    assert [(layout.site_rank(r), layout._local_rank(r)) for r in range(32_768)] == [(r % 16_384, r % 8) for r in range(32_768)]
    assert time.thread_time() - began < 2 and len(packed) < 1 << 20


def test_a_variable_is_read_as_it_was_meant_or_is_named(team, monkeypatch):
    monkeypatch.setenv("BRAID_ERROR_FEEDBACK", "True ")
    assert all(job._spec["error_feedback"] for job in team.join(codec="int8"))
    monkeypatch.setenv("BRAID_AGENT", team.sockets["east"])
    for variable, typo, read in [
        ("BRAID_ERROR_FEEDBACK", "ture", lambda: team.join_one("east")),
        ("BRAID_SITE_BACKEND", "glo", _site._uses_nccl),
        ("BRAID_SITES", "east,west/0-3", lambda: _layout.Run([0])),
    ]:
        monkeypatch.setenv(variable, typo)
        with pytest.raises((ValueError, braid.BraidError), match=variable):
            read()
