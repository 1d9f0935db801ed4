"""A lab whose links are all alike, and what its ranks report."""

from __future__ import annotations

import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from braid.lab import Lab


@contextmanager
def even_lab(sites: int, hosts: int, mbps: float, rtt_ms: float, *flags: str, loss_pct: float = 0) -> Iterator[Lab]:
    names = [f"s{i}" for i in range(sites)]
    link = {"rtt_ms": rtt_ms, "loss_pct": loss_pct, "mbps": [[0, mbps]]}
    scenario = {
        "name": "even",
        "about": "Equal links between all sites.",
        "period_s": 60,
        "sites": [{"name": name, "relays": 2, "hosts": hosts} for name in names],
        "links": [{"from": a, "to": b, **link} for a in names for b in names if a != b],
        "job": {"bytes": 4096, "dtype": "f32", "rings": 1, "steps": 1, "compute_s": 0},
    }
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch, "even.json")
        path.write_text(json.dumps(scenario))
        with Lab(*flags, "--scenario", path, "--scale", 1, "--relays", 2, "--hosts", hosts) as lab:
            yield lab


def run_ranks(lab: Lab, layout: Mapping[str, Sequence[int]], *arguments: object, gpu: bool = False) -> list[Any]:
    """Start this script again as every rank, and return the JSON that each printed last."""
    ranks = lab.start_sites([sys.executable, *sys.argv, *arguments], layout, gpu=gpu, stdout=subprocess.PIPE)
    while any(rank.poll() != 0 for rank in ranks):
        if any(rank.poll() for rank in ranks):
            raise SystemExit("a rank failed")
        time.sleep(0.1)
    return [json.loads(rank.communicate()[0].splitlines()[-1]) for rank in ranks]
