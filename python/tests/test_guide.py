"""The README's own script, launched by the guide's own commands, on three machines of a lab."""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from conftest import PATIENT, PYTHON, SITES, each, lacks
from slurm import TORCH_IN_LAB

from braid.lab import Lab

ROOT = PYTHON.parent
# Each machine's home is a folder named after its address.
SSH = 'address=$1; shift; cd "$HOME/../$address" && exec "$@"'
SCP = 'exec cp "$1" "$HOME/../${2%%:*}/${2#*:}"'
# test_launch.py installs the wheel. Here the packages are on the path already.
INSTALLS = ("python3 -m venv", "pip install")


def block(file, language):
    return re.search(f"```{language}\n(.*?)```", (ROOT / file).read_text(), re.S)[1]


def patched(script, diff):
    """Apply a diff that has no line numbers: each of its old lines is the next one like it."""
    lines, at = script.splitlines(), 0
    for sign, line in ((change[0], change[1:]) for change in diff.splitlines()):
        if sign == "+":
            lines.insert(at, line)
        else:
            at = lines.index(line, at)
        if sign == "-":
            del lines[at]
        else:
            at += 1
    return "\n".join(lines)


def commands_of_the_guide():
    """Each block of commands, and the machines that the text before it names."""
    machines = []
    for where, commands in re.findall(r"\*\*[Oo]n (east|all three)|```sh\n(.*?)```", (ROOT / "docs/guide.md").read_text(), re.S):
        machines = {"east": SITES[:1], "all three": SITES, "": machines}[where]
        if commands:
            yield machines, "".join(line for line in commands.splitlines(True) if not line.startswith(INSTALLS))


class Shell:
    def __init__(self, lab, site, folder):
        self.address = lab.env(site)["BRAID_LAB_ADDR"]
        self.home = folder / self.address
        self.home.mkdir()
        path = ":".join(map(str, [folder, Path(lab.binary).parent, Path(sys.executable).parent, os.environ["PATH"]]))
        env = {"HOME": self.home, "PATH": path, "CUDA_VISIBLE_DEVICES": "", **TORCH_IN_LAB}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        # A command that fails ends the shell, and what it has started.
        self._bash = lab.start(site, 0, ["bash", "-e", "-o", "pipefail"], env, cwd=self.home, **pipes)
        self.run("unset ${!BRAID_@}; trap 'kill $(jobs -p) 2> /dev/null' EXIT\n")

    def run(self, commands):
        commands = commands.replace("braid agent", f"timeout {2 * PATIENT} braid agent")
        print("{", commands, "} < /dev/null\necho; echo done", file=self._bash.stdin, flush=True)
        output = ""
        for line in self._bash.stdout:
            if line == "done\n":
                return output
            output += line
        raise AssertionError(f"{commands}{output}")


def test_the_readme_trains_one_model_and_so_does_its_elastic_form(triangle):
    script = block("README.md", "python")
    scripts = [script, patched(script, block("docs/elastic.md", "diff"))]
    with tempfile.TemporaryDirectory() as scratch, Lab("--network-only", *triangle) as lab:
        if lab.env("east")["BRAID_LAB_ADDR"].startswith("127."):
            lacks("the lab's nodes have no machines of their own")
        for name, text in {"ssh": SSH, "scp": SCP}.items():
            Path(scratch, name).write_text(f"#!/bin/sh\n{text}\n")
            Path(scratch, name).chmod(0o755)
        shells = {site: Shell(lab, site, Path(scratch)) for site in SITES}
        (shells["east"].home / "braid_net-0.whl").touch()

        def train(commands, text):
            for shell in shells.values():
                (shell.home / "braid/train.py").write_text(text)
            return re.findall(r"rank (\d of \d): test loss (\S+)", "".join(each(lambda shell: shell.run(commands), shells.values())))

        for machines, commands in commands_of_the_guide():
            if commands.startswith("EAST="):
                commands = " ".join(f"{site.upper()}={shell.address}" for site, shell in shells.items()) + "\n"
            if "train.py" in commands:
                fixed, elastic = train(commands, scripts[0]), train(f"export BRAID_JOB=guide\n{commands}", scripts[1])
            else:
                each(lambda site: shells[site].run(commands), machines)
    assert [rank for rank, _ in fixed] == ["0 of 3", "1 of 3", "2 of 3"] and len(elastic) == 3
    for losses in ({float(loss) for _, loss in ends} for ends in (fixed, elastic)):
        assert len(losses) == 1 and losses.pop() < 0.5
