"""Train at the user's shape, six sites of 40 relays, while the faults that such sites meet pile up.

A rack of eight relays loses its site's network, a tenth of all relays are killed, and a host is started on another
machine while its old process lives. Fails unless steps go on after each, and every element of every result is right.
"""

import argparse
import os
import random
import socket
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import numpy as np

import braid
from braid.lab import Lab

RACK = 8  # relays
HOSTS = 3  # of each site in the job; one more machine stands by
HANG = 60  # seconds without enough steps
STEPS = 5  # that must commit after each fault
GRADIENT = 3_000_000_000  # bytes, at full scale


class Host(threading.Thread):
    """An agent on some machine, and its one rank, which sums whole numbers and checks each result."""

    def __init__(self, lab, inputs, folder, site, number, machine):
        super().__init__(name=f"{site}/{number} on machine {machine}", daemon=True)
        self.commits, self.aborts, self.wrong, self.ended = 0, 0, [], None
        self._sites, self._mine, self._total = lab.sites, inputs[site][number], sum(each[number] for each in inputs.values())
        self._socket = folder / f"{site}-{machine}.sock"
        config = lab.env(site, number)["BRAID_CONFIG"]
        flags = ["--config", config, "--socket", self._socket, "--admin", "127.0.0.1:0", "--log-level", "error"]
        lab.start(site, machine, [lab.binary, "agent", *flags])
        self.start()

    def run(self):
        try:
            while not listens(self._socket):
                time.sleep(0.05)
            job = braid.join("racks", hosts=dict.fromkeys(self._sites, range(HOSTS)), agent=str(self._socket), timeout=10 * HANG)
            while True:
                self._step(job)
        except Exception as error:
            self.ended = error

    def _step(self, job):
        number = job.commits
        try:
            result = job.all_reduce(self._mine + number)
        except braid.AbortedError:
            self.aborts += 1
            return
        if not np.array_equal(result, self._total + number * len(self._sites)):
            self.wrong.append(number)
        self.commits = job.commits


def listens(path):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as caller:
        return caller.connect_ex(str(path)) == 0


def demand_steps(hosts, after):
    began, goal = time.monotonic(), max(host.commits for host in hosts) + STEPS
    while min(host.commits for host in hosts) < goal:
        for host in hosts:
            assert not host.ended, f"after {after}, {host.name} ended: {host.ended!r}"
        assert time.monotonic() < began + HANG, f"after {after}, {STEPS} steps did not commit in {HANG} s"
        time.sleep(0.05)
    print(f"after {after}: {STEPS} steps in {time.monotonic() - began:.1f} s", flush=True)


def cut_off_rack(lab, site):
    """Its relays still hear each other and the other sites. They are the lowest, so the lead is among them."""
    rack = [f"relay/{site}/{n}" for n in range(RACK)]
    at_site = (f"relay/{site}/", f"host/{site}/", "controller")
    rest = [node["addr"] for name, node in lab.nodes().items() if name.startswith(at_site) and name not in rack]
    rule = f"table ip rack {{ chain in {{ type filter hook input priority 0; ip saddr {{ {', '.join(rest)} }} drop; }}; }}"
    for relay in rack:
        assert lab.start(relay, 0, ["nft", rule]).wait() == 0


def strike(lab, folder, options, everyone):
    draw, elements = np.random.default_rng(options.seed), GRADIENT // options.scale // HOSTS // 4
    inputs = {site: draw.integers(-1000, 1000, (HOSTS, elements)).astype(np.float32) for site in lab.sites}
    hosts = {(site, n): Host(lab, inputs, folder, site, n, n) for site in lab.sites for n in range(HOSTS)}
    everyone += hosts.values()
    demand_steps(hosts.values(), "the start")

    choose = random.Random(options.seed)
    cut_off_rack(lab, choose.choice(lab.sites))
    demand_steps(hosts.values(), "a rack lost its site's network")

    relays = [name for name in lab.nodes() if name.startswith("relay/")]
    lab.fault("kill", *choose.sample(relays, len(relays) // 10))
    demand_steps(hosts.values(), "a tenth of the relays were killed")
    assert not any(host.aborts for host in everyone), "a failure of relays aborted a step"

    site = choose.choice(lab.sites)
    unreachable = lab.fault("isolate", f"host/{site}/0")
    time.sleep(10)  # for a scheduler to give it up
    old, hosts[site, 0] = hosts[site, 0], Host(lab, inputs, folder, site, 0, HOSTS)
    everyone.append(hosts[site, 0])
    demand_steps(hosts.values(), "a host was started elsewhere")

    lab.undo(unreachable)
    old.join(HANG)
    demand_steps(hosts.values(), "its old machine came back")
    assert old.ended, "the old process was never told that it had been replaced"
    print(f"the old process was told: {old.ended}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"relays": 40, "scale": 200, "seed": 1}.items():
        parser.add_argument("--" + name, type=int, default=default, help="default: %(default)s")
    options = parser.parse_args()
    # Lanes are scaled with the links, so that trunks are as wide as at full rate.
    flags = ["--relays", options.relays, "--hosts", HOSTS + 1, "--scale", options.scale, "--lane-mbps", 500 / options.scale]
    everyone = []
    with tempfile.TemporaryDirectory() as folder, Lab(*flags, "--seed", options.seed) as lab:
        try:
            strike(lab, Path(folder), options, everyone)
        finally:
            wrong = {host.name: host.wrong for host in everyone if host.wrong}
            print(f"{max((host.commits for host in everyone), default=0)} steps committed; wrong results: {wrong or 'none'}", flush=True)
    assert not wrong


if __name__ == "__main__":
    try:
        main()
    except Exception:
        traceback.print_exc()
        os._exit(1)  # the ranks' threads are still in their calls
    sys.stdout.flush()
    os._exit(0)
