"""The audit's lab, and the clients in it. Hosts 0 and 1 of each site run agents, 2 a forwarder, 3 the Go client."""

import contextlib
import itertools
import json
import os
import pathlib
import signal
import subprocess
import sys
import time

import tcp
import work

HERE = pathlib.Path(__file__).resolve().parent
RELAYS = 3
HOST_OF = {"forward": 2, "go": 3}
LINKS = list(itertools.permutations(work.SITES, 2))


def scenario(draw):
    rtt = {frozenset(link): draw.randint(30, 180) for link in LINKS}
    links = [
        {"from": a, "to": b, "rtt_ms": rtt[frozenset((a, b))], "loss_pct": round(draw.uniform(0.1, 2), 1),
         "mbps": [[t, draw.randint(20, 60)] for t in range(0, 60, 10)]}
        for a, b in LINKS
    ]  # fmt: skip
    sites = [{"name": site, "relays": RELAYS, "hosts": 4} for site in work.SITES]
    job = {"bytes": 1024, "dtype": "f32", "rings": 4, "steps": 1, "compute_s": 1}  # lab up ignores it
    tenants = [{"from": a, "to": b, "tcp": kind, "flows": 2} for (a, b), kind in zip(draw.sample(LINKS, 2), ("bbr", "cubic"))]
    return {"name": "audit", "about": "Four sites for the audit.", "period_s": 60, "sites": sites, "links": links, "tenants": tenants, "job": job}


class Cluster:
    """Programs are named (role, site, host, number). Close it to stop them all, and the lab."""

    def __init__(self, out, draw, lanes, plant):
        self.out, self.binary, self.programs = out, out / "braid", {}
        self.generation = {"go": 0, "backend": 0}  # a job that cannot go on is launched again under a new name
        self.env = {**os.environ, "BRAID_LAB": f"audit{os.getpid()}", "BRAID_PLANT": plant}
        self.env |= {"PYTHONPATH": str(HERE.parents[1] / "python"), "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "wan"}
        (out / "scenario.json").write_text(json.dumps(scenario(draw)))
        flags = [f"--name={self.env['BRAID_LAB']}", f"--scenario={out}/scenario.json", f"--keep={out}/logs", f"--lanes={lanes}"]
        flags += ["--scale=1", f"--relays={RELAYS}", "--hosts=4", f"--seed={draw.getrandbits(30)}", "--page="]
        self.up = subprocess.Popen([self.binary, "lab", "up", *flags], env=self.env, stdout=subprocess.PIPE, text=True)
        if not any("is ready" in line for line in self.up.stdout):
            raise SystemExit("the lab did not start")

    @property
    def jobs(self):
        return [f"go-{self.generation['go']}", "sync", f"backend-{self.generation['backend']}"]

    def lab(self, *words):
        return subprocess.run([self.binary, "lab", *map(str, words)], env=self.env, stdout=subprocess.PIPE, text=True).stdout.strip()

    def command(self, role, site, host, number):
        record = self.out / "record"
        tunnels = [f"--tunnel=127.0.0.1:{tcp.FIRST_TUNNEL + n},{to}/{host},127.0.0.1:{tcp.SERVER_PORT}" for n, to in enumerate(work.SITES) if to != site]
        with_config = ["sh", "-c", 'exec "$@" --config "$BRAID_CONFIG"', "sh", self.binary]
        return {
            "agent": [*with_config, "agent"],
            "forward": [*with_config, "forward", f"--allow=127.0.0.1:{tcp.SERVER_PORT}", *tunnels],
            "go": [self.out / "goclient", record, self.jobs[0]],
            "tcp": [sys.executable, HERE / "tcp.py", record],
            "sync": [sys.executable, HERE / "rank.py", record, "sync", str(number)],
            "backend": [sys.executable, HERE / "rank.py", record, self.jobs[-1], str(2 * work.SITES.index(site) + host)],
            **{codec: [sys.executable, HERE / "member.py", record, codec] for codec in work.MIN_SITES},
        }[role]

    def start(self, name):
        # The shell says its process ID, which the program takes over: signals must reach it, and not lab exec.
        shell = ["sh", "-c", 'echo $$; exec "$@" >&2', "sh", *self.command(*name)]
        with (self.out / "logs" / ("-".join(map(str, name)) + ".log")).open("a") as log:
            words = [self.binary, "lab", "exec", f"host/{name[1]}/{name[2]}", "--", *shell]
            wrapper = subprocess.Popen(words, env=self.env, stdout=subprocess.PIPE, stderr=log)
        with wrapper.stdout:
            self.programs[name] = wrapper, int(wrapper.stdout.readline())

    def start_all(self):
        hosts = list(itertools.product(work.SITES, (0, 1)))
        names = [("agent", *host, 0) for host in hosts]
        names += [(role, site, HOST_OF.get(role, 2), 0) for role in ("forward", "go", "tcp") for site in work.SITES]
        names += [(role, *host, number) for role, number in (("sync", 0), ("sync", 1), ("backend", 0)) for host in hosts]
        names += [(codec, *host, 0) for codec in work.MIN_SITES for host in hosts]
        for name in names:
            self.start(name)

    def signal(self, name, number):
        wrapper, pid = self.programs[name]
        if wrapper.poll() is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def restart(self, names):
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            self.programs[name][0].wait()
            self.start(name)

    def hold_file(self, *who):
        """While this exists, a vote is withheld: by a site's Go client, or by the elastic rank of a job, site and host."""
        return self.out / "record" / "-".join(map(str, ("hold", *who)))

    def crashed(self):
        """Return what has ended by itself. Ranks put their own ends in the record."""
        ended = [name for name, (wrapper, _) in self.programs.items() if name[0] not in ("sync", "backend", *work.MIN_SITES) and wrapper.poll() is not None]
        return ended + ["lab"] * (self.up.poll() is not None)

    def forwarded_bytes(self, site):
        """Return all that a site's forwarder has sent, and how much of it went direct. It carries only streams."""
        fetch = "import http.client as h, os; c = h.HTTPConnection(os.environ['BRAID_ADMIN']); c.request('GET', '/metrics'); print(c.getresponse().read().decode())"
        metrics = self.lab("exec", f"host/{site}/{HOST_OF['forward']}", "--", sys.executable, "-c", fetch)
        paths = [(float(line.split()[-1]), 'via=""' in line) for line in metrics.splitlines() if line.startswith("braid_host_sent_bytes")]
        return sum(count for count, _ in paths), sum(count for count, direct in paths if direct)

    def controller_seen_from(self, site):
        deadline = time.time() + work.HANG
        while True:
            state = json.loads(self.lab("exec", site, "--", self.binary, "status", "--json") or "{}").get("controller")
            if state == "live" or time.time() > deadline:
                return state
            time.sleep(0.5)

    def close(self):
        for name in reversed(self.programs):
            self.signal(name, signal.SIGKILL)
        self.up.terminate()
        for process in (self.up, *(wrapper for wrapper, _ in self.programs.values())):
            process.wait()
