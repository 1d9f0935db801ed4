"""JAX's arrays that are sharded over a site's processes. See jax_ranks.py."""

import socket
import sys
from pathlib import Path

from conftest import PATIENT, eventually


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def test_sharded_arrays(lab):
    command, env = [sys.executable, Path(__file__).with_name("jax_ranks.py")], {"JAX_PLATFORMS": "cpu", "JAX_NUM_CPU_DEVICES": 2}
    sites = {site: free_address() for site in ("east", "west")}
    ranks = [lab.start(site, 0, [*command, address, process], env) for site, address in sites.items() for process in (0, 1)]
    try:
        eventually(lambda: any(rank.poll() for rank in ranks) or all(rank.poll() == 0 for rank in ranks), 2 * PATIENT)
        assert [rank.returncode for rank in ranks] == [0] * 4
    finally:
        for rank in ranks:
            rank.terminate()
