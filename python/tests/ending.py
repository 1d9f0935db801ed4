"""Runs ending_ranks.py as the documents launch a script: under an agent that ends with it."""

import os
import subprocess
import sys
import uuid
from pathlib import Path

from conftest import PATIENT, eventually


class Run:
    def __init__(self, lab, folder, case, sites, timeout=PATIENT):
        self.folder = folder / uuid.uuid4().hex
        self.folder.mkdir()
        self.agents = {}
        script = [sys.executable, Path(__file__).with_name("ending_ranks.py"), case, self.folder, timeout]
        for site in sites:
            agent = [lab.binary, "agent", "--config", lab.env(site)["BRAID_CONFIG"], "--admin", "127.0.0.1:0", "--"]
            # The shell leaves the agent's process number, for a test that signals it.
            shell = ["sh", "-c", f'echo $PPID > {self.folder}/{site}.pid; exec "$@"', "sh"]
            with open(self.folder / f"{site}.log", "w") as log:
                self.agents[site] = lab.start(site, 0, agent + shell + script, stdout=log, stderr=subprocess.STDOUT, process_group=0)

    def tell(self, name, text=""):
        (self.folder / ".new").write_text(str(text))
        (self.folder / ".new").rename(self.folder / name)

    def hear(self, name):
        eventually((self.folder / name).exists)
        return (self.folder / name).read_text()

    def log(self, site):
        return (self.folder / f"{site}.log").read_text()

    def pid(self, site):
        return int(self.hear(f"{site}.pid"))

    def signal(self, site, number):
        os.kill(self.pid(site), number)

    def await_staying(self, site):
        """Wait until an agent has said that it stays, and check that it does."""
        eventually(lambda: "waiting for other hosts" in self.log(site) or self.agents[site].poll() is not None)
        assert self.agents[site].poll() is None, self.log(site)

    def statuses(self):
        return [agent.wait(PATIENT) for agent in self.agents.values()]
