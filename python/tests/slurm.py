"""A real Slurm cluster on the hosts of one site of a lab, with all its files in one folder."""

import getpass
import os
import re
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from conftest import PYTHON, eventually

SCRIPT = PYTHON.parent / "deploy/slurm/train.sbatch"
HOSTS = 2
# The lab has no DNS to wait for, and a machine's name says nothing of its address.
TORCH_IN_LAB = {"RES_OPTIONS": "attempts:0", "GLOO_SOCKET_IFNAME": "wan", "OMP_NUM_THREADS": 1}

SETTINGS = """
ClusterName={site}
SlurmctldHost={machine}({addresses[0]})
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={folder}/munge.sock
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/slurmd-%n.pid
ProctrackType=proctrack/linuxproc
MpiDefault=none
MailProg=/bin/true
MessageTimeout=60
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
NodeName={site}0 NodeAddr={addresses[0]}
NodeName={site}1 NodeAddr={addresses[1]}
PartitionName=all Nodes=ALL Default=YES
"""


class Slurm:
    """The daemons are the lab's programs, so they run in its namespaces."""

    def __init__(self, lab, site, folder):
        self.lab, self.site, self.folder = lab, site, folder
        for name in "state", "keys", "tmp":
            (folder / name).mkdir(parents=True)
        addresses = [lab.env(site, host)["BRAID_LAB_ADDR"] for host in range(HOSTS)]
        machine = socket.gethostname().split(".")[0]
        settings = SETTINGS.format(site=site, folder=folder, addresses=addresses, machine=machine, user=getpass.getuser())
        (folder / "slurm.conf").write_text(settings)
        path = [Path(lab.binary).parent, Path(sys.executable).parent, os.environ["PATH"], "/usr/sbin"]
        self.env = {"SLURM_CONF": folder / "slurm.conf", "PATH": ":".join(map(str, path))}
        self.env |= {"BRAID_SITE": site, "BRAID_KEYS": folder / "keys"} | TORCH_IN_LAB

        self._namespaces = [os.open(lab.nodes()[f"host/{site}/{host}"]["handle"], os.O_RDONLY) for host in range(HOSTS)]
        self._start_munge()
        self._start(0, "slurmctld", "-D")
        for host in range(HOSTS):
            self._start(host, "slurmd", "-D", "-N", f"{site}{host}")
        store = Path(lab.env(site)["BRAID_CONFIG"]).parents[1]
        keys = subprocess.check_output([lab.binary, "export", site, "host", "--dir", store])
        subprocess.run(["tar", "x", "-C", folder / "keys"], input=keys, check=True)
        for file in folder.glob("keys/*/node.yaml"):  # the lab ties each host's admin address to one machine
            _seal, settings = file.read_text().split("\n", 1)
            file.write_text(re.sub("admin: .*", 'admin: ":9400"', settings))

    def _start_munge(self):
        key, sock = self.folder / "munge.key", self.folder / "munge.sock"
        key.touch(0o600)
        key.write_bytes(os.urandom(128))
        files = [f"--{kind}-file={self.folder}/munge.{kind}" for kind in ("key", "pid", "seed")]
        self._start(0, "munged", "--foreground", "--force", f"--socket={sock}", *files)
        eventually(sock.exists)

    def _start(self, host, *command):
        with open(self.folder / "daemons.log", "a") as log:
            self.lab.start(self.site, host, command, self.env, stdout=log, stderr=log, cwd=self.folder)

    def run(self, *command, **env):
        program = self.lab.start(self.site, 0, command, self.env | env, stdout=subprocess.PIPE, cwd=self.folder)
        output, _ = program.communicate()
        assert program.returncode == 0, command
        return output.strip()

    def submit(self, nodes, *arguments, export="ALL", **env):
        """Submit the script that users are given, and return the job's number."""
        options = ["--parsable", f"--nodes={nodes}", f"--export={export},TMPDIR={self.folder}/tmp"]
        return self.run("sbatch", *options, SCRIPT, *arguments, **env)

    def output(self, job):
        file = self.folder / f"slurm-{job}.out"
        return file.read_text() if file.exists() else ""

    def state(self, job):
        return self.run("squeue", "--noheader", "--states=all", f"--jobs={job}", "--format=%T")

    def machines(self, job):
        return self.run("squeue", "--noheader", f"--jobs={job}", "--format=%N")

    def finish(self, job):
        """Wait for a job to end, and return how it did."""
        eventually(lambda: self.state(job) in ("COMPLETED", "FAILED", "CANCELLED"), patience=300, pause=0.5)
        return self.state(job)

    def close(self):
        """Kill all that runs on the site's hosts. Slurm's jobs would outlive its daemons, and the lab."""
        ours = {os.fstat(namespace).st_ino for namespace in self._namespaces}
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):  # it has ended, or is another user's
                if (process / "ns/net").stat().st_ino in ours:
                    os.kill(int(process.name), signal.SIGKILL)
        for namespace in self._namespaces:
            os.close(namespace)
