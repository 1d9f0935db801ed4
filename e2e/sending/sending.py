"""Large objects on real processes and emulated links: how fast they go, what they cost a step, and whether faults spoil them.

    BRAID_BINARY=bin/braid PYTHONPATH=python python e2e/sending/sending.py cp:150 go:600 python:150 files:1000 chaos:40

The numbers are MB, files of 15 kB, and rounds. To time eight steps, run it with alone:8, and again with beside:8.
"""

from __future__ import annotations

import argparse
import bisect
import itertools
import json
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import DEVNULL, PIPE, Popen
from typing import Any

from braid.lab import Lab

HERE = Path(__file__).parent
CLIENT = [sys.executable, HERE / "sending_client.py"]


def tell(program: Popen[str], *words: object) -> None:
    print(*words, file=program.stdin, flush=True)


def hear(program: Popen[str]) -> list[float]:
    assert program.stdout
    return [float(word) for word in program.stdout.readline().split()]


def same(a: Path, b: Path) -> bool:
    return subprocess.call(["diff", "-rq", a, b], stdout=DEVNULL, stderr=DEVNULL) == 0


class Rig:
    """At each site, host 0 runs an agent that offers a folder, host 1 the Go client, and host 2 an agent for steps."""

    def __init__(self, lab: Lab, scenario: dict[str, Any], scale: int, folder: Path) -> None:
        self.lab, self.scenario, self.scale, self.folder = lab, scenario, scale, folder
        self.origin, *self.others = lab.sites
        self.numbers = itertools.count(1)
        self.agents = {site: self.start_agent(site, 0) for site in lab.sites}
        self.pythons = [self.start(self.origin, 0, *CLIENT, "publish")]
        self.pythons += [self.start(site, 0, *CLIENT, "subscribe", self.origin) for site in self.others]
        self.gos = [self.start(site, 1, folder / "goclient", self.origin) for site in lab.sites]
        time.sleep(4)  # for the links to be measured

    def start(self, site: str, host: int, *command: object, stderr: int | None = DEVNULL) -> Popen[str]:
        agent = f"BRAID_AGENT={self.folder}/{site}-{host}.sock"
        return self.lab.start(site, host, ["env", agent, *command], stdin=PIPE, stdout=PIPE, stderr=stderr)

    def start_agent(self, site: str, host: int) -> int:
        (self.folder / site).mkdir(exist_ok=True)
        agent = f'{self.lab.binary} agent --config "$BRAID_CONFIG" --socket "$BRAID_AGENT" --offer in={self.folder / site}'
        return int(hear(self.start(site, host, "sh", "-c", f"echo $$; exec {agent} 2>>{self.folder}/agents.log"))[0])

    def floor(self, began: float, size: int) -> float:
        """The seconds until every cut between the origin and some other sites has carried the bytes."""

        def rate(link: dict[str, Any], after: float) -> float:
            at = (began - self.lab.ready_at + after) % self.scenario["period_s"]
            return float(link["mbps"][bisect.bisect(link["mbps"], [at, 1e99]) - 1][1]) * 1e6 / 8 / self.scale

        ticks = 0
        for far in (far for count in range(len(self.others)) for far in itertools.combinations(self.others, count + 1)):
            cut = [link for link in self.scenario["links"] if link["from"] not in far and link["to"] in far]
            carried = itertools.accumulate(sum(rate(link, tick / 100) for link in cut) / 100 for tick in itertools.count())
            ticks = max(ticks, next(tick for tick, total in enumerate(carried, 1) if total >= size))
        return ticks / 100

    def sent(self) -> float:
        """All the bytes that relays have given to the links."""
        curl = ["--", "sh", "-c", 'curl -s --noproxy "*" "$BRAID_ADMIN/metrics"']
        relays = [name for name in self.lab.nodes() if name.startswith("relay/")]
        with ThreadPoolExecutor(8) as pool:
            commands = [[self.lab.binary, "lab", "exec", "--lab", self.lab._name, relay, *curl] for relay in relays]
            metrics = b"".join(pool.map(subprocess.check_output, commands))
        return sum(map(float, re.findall(rb"(?m)^braid_relay_sent_bytes_total.* (\S+)$", metrics)))

    def report(self, what: str, size: int, began: float, ended: float, before: float) -> None:
        copies, floor = (self.sent() - before) / size / len(self.others), self.floor(began, size)
        peak = max(int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) for pid in self.agents.values())
        times = f"{ended - began:.2f} s, floor {floor:.2f}, limit {1.25 * floor + 0.5:.2f}"
        print(f"{what} {size / 1e6:g} MB: {times}; bytes {copies:.3f}; agent {peak >> 10} MiB", flush=True)

    def make(self, sizes: list[int]) -> Path:
        source = self.folder / "source"
        for old in source, *(self.folder / site / "source" for site in self.others):
            shutil.rmtree(old, ignore_errors=True)
        for i, size in enumerate(sizes):
            (source / str(i // 100)).mkdir(parents=True, exist_ok=True)
            block = random.randbytes(min(size, 1_000_003))
            (source / str(i // 100) / str(i)).write_bytes((block * (size // 1_000_003 + 1))[:size])
        return source

    def start_copy(self, source: Path, *flags: str) -> Popen[str]:
        script = 'date +%s.%N; "$@"; echo $? $(date +%s.%N)'
        copy = self.lab.binary, "cp", "-q", *flags, source, "*:in"
        return self.start(self.origin, 0, "sh", "-c", script, "sh", *copy, stderr=PIPE)

    def copy(self, what: str, sizes: list[int]) -> None:
        source = self.make(sizes)
        subprocess.check_call(["sync", "-f", source])
        before, copy = self.sent(), self.start_copy(source)
        (began,), (status, ended) = hear(copy), hear(copy)
        self.report(what, sum(sizes), began, ended, before)
        assert status == 0 and all(same(source, self.folder / site / "source") for site in self.others), copy.communicate()

    def publish(self, what: str, programs: list[Popen[str]], size: int) -> None:
        before = self.sent()
        tell(programs[0], next(self.numbers), size)
        sent, *got = map(hear, programs)
        self.report(what, size, sent[0], max(one[0] for one in got), before)
        assert all(one[1:] == sent[1:] for one in got)

    def cp(self, mb: int) -> None:
        self.copy("cp", [mb * 10**6])

    def files(self, count: int) -> None:
        self.copy(f"{count} files", [15_000] * count)

    def go(self, mb: int) -> None:
        self.publish("go", self.gos, mb * 10**6)

    def python(self, mb: int) -> None:
        self.publish("python", self.pythons, mb * 10**6)

    def beside(self, steps: int, copying: bool = True) -> None:
        """As a lab's first run, this and alone() take their steps at the same points of the traces."""
        size = self.scenario["job"]["bytes"] // self.scale
        for site in self.lab.sites:
            self.start_agent(site, 2)
        source = self.make([4 * size])
        time.sleep(2)
        trainers = [self.start(site, 2, *CLIENT, "train", size, stderr=None) for site in self.lab.sites]
        for trainer in trainers:
            tell(trainer, *self.lab.sites)

        def step() -> float:
            for trainer in trainers:
                tell(trainer)
            return max(hear(trainer)[0] for trainer in trainers)

        def stored() -> int:
            return sum(file.stat().st_blocks * 512 for file in (self.folder / self.others[-1]).rglob("*"))

        step(), step()
        times, moved = [], 0
        for turn in range(steps):
            due = self.lab.ready_at + 17 + 5 * turn
            time.sleep(max(due - 1.5 - time.time(), 0))
            copy = self.start(self.origin, 0, *([self.lab.binary, "cp", source, "*:in"] if copying else ["true"]))
            time.sleep(max(due - time.time(), 0))
            moved -= stored()
            times.append(round(step(), 2))
            moved += stored()
            assert not copying or copy.poll() is None, "the copy has ended too soon"
            copy.terminate()
            (source / "0/0").touch()  # or the next would resume
        print(f"steps: {statistics.mean(times):.2f} s, {times}; a copy moved {moved / steps / 1e6:.0f} MB in each", flush=True)

    def alone(self, steps: int) -> None:
        self.beside(steps, copying=False)

    def strike(self, draw: random.Random) -> str:
        """Inject one fault. Those of the network end by themselves."""
        site, other = draw.sample(self.lab.sites, 2)
        kind = draw.choice(["kill", "pause", "isolate", "cut", "loss", "corrupt", "kill agent", "kill agent", "pause agent"])
        lasts = draw.uniform(0.3, 4)
        if kind == "pause agent":
            os.kill(self.agents[site], signal.SIGSTOP)
            time.sleep(draw.choice([lasts, 12]))
            os.kill(self.agents[site], signal.SIGCONT)
        elif kind == "kill agent":
            os.kill(self.agents[site], signal.SIGKILL)
            time.sleep(2 + lasts)
            self.agents[site] = self.start_agent(site, 0)
        else:
            relays = draw.choice([f"relay/{site}/0", f"relay/{site}/*"])
            target = relays if kind in ("kill", "pause", "isolate") else f"link/{site}/{other}"
            self.lab.fault(kind, target, "--for", f"{lasts:.1f}s", *(["--pct", 30] if kind in ("loss", "corrupt") else []))
        return kind

    def chaos(self, rounds: int) -> None:
        tally: Counter[str] = Counter()
        published = {}
        for seed in range(rounds):
            draw = random.Random(seed)
            source = self.make([60_000_000, *(draw.randrange(draw.choice([1, 10**4, 10**6])) for _ in range(150))])
            number = next(self.numbers)
            tell(self.pythons[0], number, draw.randrange(50_000_000))
            published[number], publisher = hear(self.pythons[0])[1], self.agents[self.origin]
            copy = self.start_copy(source, "--patience", "10s")
            for _ in range(draw.randint(1, 3)):
                time.sleep(draw.uniform(0.2, 0.9))
                tally[self.strike(draw)] += 1
            said, errors = copy.communicate(timeout=120)
            for site in self.others:
                there = self.folder / site / "source"
                blamed = said.split()[1] != "0" and (f"copy to {site}/" in errors or "copy to" not in errors)
                assert same(source, there) or (blamed and not there.exists()), f"round {seed}: {site} has a wrong copy; {errors}"
                tally["copies reported as failed" if blamed else "exact copies"] += 1
            for subscriber in self.pythons[1:] if publisher == self.agents[self.origin] else []:
                got = 0.0
                while got != number:
                    _, checksum, got = hear(subscriber)
                    assert published[int(got)] == checksum, f"round {seed}: version {got} is wrong"
                    tally["exact versions"] += 1
            print(seed, errors.strip(), flush=True)
            time.sleep(3)
        print(dict(tally))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scenario", type=Path, default=HERE / "../../scenarios/larkspur.json")
    parser.add_argument("--scale", type=int, default=20, help="divides its rates and its step")
    parser.add_argument("runs", nargs="+", metavar="WHAT:NUMBER")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        subprocess.check_call(["go", "build", "-o", folder, "./goclient"], cwd=HERE)
        with Lab("--scenario", options.scenario, "--scale", options.scale, "--relays", 4, "--hosts", 3) as lab:
            rig = Rig(lab, json.loads(options.scenario.read_text()), options.scale, Path(folder))
            for what, number in (run.split(":") for run in options.runs):
                getattr(rig, what)(int(number))


if __name__ == "__main__":
    main()
