"""This changes the cluster file, and so needs a lab of its own."""

import subprocess
from contextlib import suppress
from pathlib import Path

import numpy as np
from conftest import SITES, each, eventually
from test_upgrade import restart

import braid


def test_elastic_ranks_outlast_their_agents_once_a_site_has_been_taken_out(lab, team, tmp_path):
    east, *rest = team.join(min_sites=1, weights=dict.fromkeys(SITES, 1), timeout=30)
    each(braid.Job.barrier, team.jobs)
    east.close()
    folder = Path(lab.env("east")["BRAID_CONFIG"]).parent
    (file := tmp_path / "cluster.yaml").write_text((folder / "cluster.yaml").read_text().replace("hosts: 2", "hosts: 0", 1))
    subprocess.run([lab.binary, "init", file, "--out", folder.parent], check=True)

    def step_until_both_take_part(job):
        def both_have():
            if job.behind:
                job.catch_up()
            whole = False
            with suppress(braid.AbortedError, braid.ExcludedError):
                count = job.all_reduce(np.array([turn]))
                whole = count[0] == 2 * turn and job.members == SITES[1:]
            if job.state_wanted:
                job.share_state(np.ones(1), after=job.commits)
            return whole

        eventually(both_have, 60)

    for turn, site in enumerate(["west", "north", "west"], 1):
        restart(lab, f"{site}/0")
        each(step_until_both_take_part, rest)
        for root in 1, 2:  # as the ranks number the sites
            assert each(lambda job: job.broadcast(np.array([job.rank]), root)[0], rest) == [root] * 2
