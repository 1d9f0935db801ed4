"""Drive ``braid lab`` from Python, to try a program on emulated links and under faults."""

from __future__ import annotations

import json
import os
import socket
import subprocess
import time
import uuid
from typing import Any, Mapping, Sequence


class Lab:
    """A running ``braid lab up``, to which ``flags`` are passed. Use it as a context manager.

    The binary is $BRAID_BINARY, or ``braid`` on the path.

    Attributes:
        sites: The sites' names, in the cluster's order.
        ready_at: The wall-clock time at which the capacity traces began.
    """

    def __init__(self, *flags: object) -> None:
        self.binary = os.environ.get("BRAID_BINARY", "braid")
        self._name = f"py-{uuid.uuid4().hex[:8]}"
        self._programs: list[subprocess.Popen[str]] = []
        command = [self.binary, "lab", "up", "--name", self._name, *map(str, flags)]
        self._process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        try:
            assert self._process.stdout
            if not any(line.rstrip().endswith("is ready") for line in self._process.stdout):
                raise RuntimeError(f"{' '.join(command)} ended before it was ready")
            self.ready_at = time.time()
            self.sites = list(dict.fromkeys(n.split("/")[1] for n in self.nodes() if n.startswith("host/")))
        except BaseException:
            self.close()
            raise

    def nodes(self) -> dict[str, dict[str, Any]]:
        """What ``braid lab nodes --json`` says, by names such as "host/tokyo/0"."""
        return {node["name"]: node for node in json.loads(self._ask("nodes", "--json"))["nodes"]}

    def env(self, site: str, host: int = 0) -> dict[str, str]:
        """The variables that a program on the host is given, such as BRAID_AGENT."""
        return dict(pair.split("=", 1) for pair in self.nodes()[f"host/{site}/{host}"]["env"])

    def start(
        self, site: str, host: int, command: Sequence[object], env: Mapping[str, object] | None = None, **popen: Any
    ) -> subprocess.Popen[str]:
        """Start a program on a host. It is stopped with the lab, if it still runs then."""
        variables = {**os.environ, **{name: str(value) for name, value in (env or {}).items()}}
        prefix = [self.binary, "lab", "exec", "--lab", self._name, "--host", str(host), site, "--"]
        program = subprocess.Popen([*prefix, *map(str, command)], env=variables, text=True, **popen)
        self._programs.append(program)
        return program

    def start_sites(
        self, command: Sequence[object], ranks: Mapping[str, Sequence[int]], others: Mapping[str, Any] | None = None, **options: Any
    ) -> list[subprocess.Popen[str]]:
        """Start a script as each site's own torchrun would. ``ranks`` lists, by site, each rank's host.

        ``others`` holds more of Popen's arguments, for all ranks but the first. The rest is as for start_world().
        """
        env = {"BRAID_JOB": uuid.uuid4().hex, "BRAID_SITES": ",".join(f"{site}/{hosts[0]}" for site, hosts in ranks.items())}
        programs: list[subprocess.Popen[str]] = []
        for site, hosts in ranks.items():
            more = {**options, **(others or {})} if programs else {**options, "others": others}
            programs += self.start_world(command, {site: hosts}, env=env, **more)
        return programs

    def start_world(
        self,
        command: Sequence[object],
        ranks: Mapping[str, Sequence[int]],
        others: Mapping[str, Any] | None = None,
        gpu: bool = False,
        env: Mapping[str, object] | None = None,
        **popen: Any,
    ) -> list[subprocess.Popen[str]]:
        """Start ranks as one torchrun would, with a store that all can reach, as Gloo needs across sites.

        The ranks see no GPU, unless ``gpu`` lets them share this machine's.
        """
        places = [(site, host) for site, hosts in ranks.items() for host in hosts]
        with socket.create_server(("127.0.0.1", 0)) as server:
            port = server.getsockname()[1]
        common = {"WORLD_SIZE": len(places), "MASTER_ADDR": self.env(*places[0])["BRAID_LAB_ADDR"], "MASTER_PORT": port}
        unshaped = common["MASTER_ADDR"].startswith("127.")
        interface = "lo" if unshaped else "wan"
        common |= {"OMP_NUM_THREADS": 1, "GLOO_SOCKET_IFNAME": interface, "NCCL_SOCKET_IFNAME": interface, **(env or {})}
        programs = []
        for rank, place in enumerate(places):
            own = {"RANK": rank, "LOCAL_RANK": places[:rank].count(place), "LOCAL_WORLD_SIZE": places.count(place)}
            # NCCL refuses two ranks on one GPU unless it takes them for two machines.
            own |= {"NCCL_HOSTID": f"rank-{rank}"} if gpu else {"CUDA_VISIBLE_DEVICES": ""}
            programs.append(self.start(*place, command, common | own, **popen, **((others or {}) if rank else {})))
        return programs

    def fault(self, *words: object) -> str:
        """Inject a fault, such as ``fault("kill", "relay/tokyo/0")``, and return its number."""
        return self._ask("fault", *words).strip()

    def undo(self, fault: str = "all") -> None:
        self._ask("undo", fault)

    def close(self) -> None:
        for program in self._programs:
            program.terminate()
        for program in self._programs:
            program.wait()
        self._process.terminate()
        self._process.communicate()

    def __enter__(self) -> Lab:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _ask(self, verb: str, *words: object) -> str:
        return subprocess.check_output([self.binary, "lab", verb, "--lab", self._name, *map(str, words)], text=True)
