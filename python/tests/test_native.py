"""The caller launches a site's reduce-scatters and all-gathers, and all its ranks launch the same. See native_ranks.py."""

import json

from conftest import run_ranks

LAYOUT = {"east": [0, 0, 1, 1], "north": [0, 1]}
CASES = [
    "gradients_are_right_under_doubts_and_delays",
    "a_step_may_hold_two_passes_and_calls_on_their_gradients",
    "two_groups_share_a_pass",
    "ranks_may_poll_their_own_calls_in_a_pass",
    "a_call_in_a_pass_reads_what_a_bucket_brings",
    "a_blocking_call_writes_only_what_has_committed",
    "a_neighbour_may_make_the_call_asynchronous",
    "neighbours_that_differ_launch_nothing",
    "sums_are_rounded_once_and_averages_are_finite",
    "a_signal_may_come_at_any_line",
    "only_a_shard_leaves_the_device",
]


def run_cases(lab, folder, device, env):
    run_ranks(lab, ["native_ranks.py", ",".join(CASES), device, folder / "store"], LAYOUT, patience=600, env=env)
    for site, hosts in LAYOUT.items():
        by_rank = [json.loads(file.read_text()) for file in folder.glob(f"store.{site}.*")]
        assert len(by_rank) == len(hosts) and len(by_rank[0]) > 100
        assert len({repr([launch[:3] for launch in launches]) for launches in by_rank}) == 1
        threads = {launch[3] for launches in by_rank for launch in launches}
        assert not {thread for thread in threads if thread.startswith("braid-")} - {"braid-main"}  # for which the caller waits


def test_with_gloo_as_the_sites_backend(lab, tmp_path):
    run_cases(lab, tmp_path, "cpu", lambda rank: {"BRAID_SITE_REDUCE": "native"})
