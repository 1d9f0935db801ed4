"""Record what Go, PyTorch and forwarded TCP clients send and get back under faults, and judge it. See README.md."""

import argparse
import contextlib
import pathlib
import random
import shutil
import subprocess
import sys
import tempfile
import time

import forge
import judge
import work
from cluster import HERE, Cluster
from episodes import Episodes, Hung

# The rule that each planted bug must break.
PLANTS = {
    "double-add": "exact_results",
    "stale-chunk": "exact_results",
    "lost-chunk": "exact_streams",
    "unchecked-bit-flip": "exact_streams",
    "no-quorum": "one_outcome",
    "excluded-input": "members_results",
    "false-silence": "left_out_for_a_cause",
    "wrong-tree": "aborts_have_a_cause",
    "short-grace": "late_by_the_grace",
    "late-fetch": "late_sites_hold_up_nothing",
}


def run(out, options):
    (out / "record").mkdir()
    overlay = ["go", "run", "../../internal/lab/plant/overlay", out / "planted"]
    flags = [subprocess.check_output(overlay, cwd=HERE, text=True).strip()] if options.plant else []
    subprocess.run(["go", "build", *flags, "-o", out, "../../cmd/braid", "./goclient"], cwd=HERE, check=True)
    draw, record, reader = random.Random(options.seed), work.Record(out / "record"), work.Reader(out / "record")
    with contextlib.closing(Cluster(out, draw, options.lanes, options.plant)) as cluster:
        cluster.start_all()
        episodes = Episodes(cluster, draw, record, reader)
        with contextlib.suppress(Hung):
            if options.plant == "no-quorum":
                episodes.demand()
                episodes.episode_site_cut_off_before_it_votes()
            elif options.plant == "excluded-input":
                episodes.demand()
                episodes.episode_elastic_ranks_killed_before_they_vote()
            elif options.plant == "false-silence":
                episodes.demand()
                time.sleep(20)  # with no fault, which would be an excuse
            elif options.plant in ("short-grace", "late-fetch"):
                episodes.demand()
                episodes.episode_a_site_is_late()
                episodes.demand()
            elif options.plant:  # these need no more to show themselves
                episodes.demand()
                episodes.episode_relays_killed()
                episodes.demand()
            else:
                episodes.run()
        record("stop")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the links and faults (default: a new one)")
    parser.add_argument("--lanes", choices=("udp", "tcp"), default="udp")
    parser.add_argument("--plant", choices=PLANTS, default="", help="plant this bug, and succeed only if it is caught")
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs of a clean run too")
    parser.add_argument("--saved", type=pathlib.Path, help="judge this run's folder again")
    options = parser.parse_args()

    out = options.saved or pathlib.Path(tempfile.mkdtemp(prefix=f"braid-audit-{options.seed}-"))
    if not options.saved:
        print(f"seed {options.seed}, {options.lanes} lanes, in {out}", flush=True)
        run(out, options)
    events = work.Reader(out / "record").read()
    # What follows the stop is only the killing of the clients.
    events = events[: 1 + next(i for i, e in enumerate(events) if e["event"] == "stop")]
    broken = judge.verdict(events)
    if options.plant:
        passed = PLANTS[options.plant] in broken
        print(options.plant, "was caught" if passed else "was NOT caught")
    elif passed := not broken:
        blind = forge.unnoticed(events)
        print(f"{len(forge.FORGERIES) - len(blind)} of {len(forge.FORGERIES)} forged records were caught", *blind)
        passed = not blind
    if passed and not options.keep and not options.saved:
        shutil.rmtree(out)
    return passed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
