"""Hatchling's hook that builds the braid command into the wheel. GOARCH chooses another processor."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

MACHINES = {"amd64": "x86_64", "arm64": "aarch64"}  # Go's names, and a wheel's


class BuildCommand(BuildHookInterface):
    def initialize(self, version, build_data):
        if not shutil.which("go"):
            raise RuntimeError("building Braid needs Go 1.26 on the PATH: install it, or install a release's wheel")
        system, processor = subprocess.check_output(["go", "env", "GOOS", "GOARCH"], text=True).split()
        if system != "linux" or processor not in MACHINES:
            raise RuntimeError(f"Braid's wheel is for Linux on amd64 or arm64, not {system}/{processor}: set GOOS and GOARCH")
        self.scratch = tempfile.TemporaryDirectory()
        binary = Path(self.scratch.name, "braid")
        stamp = f"-s -X github.com/braid-net/braid/internal/proto/release.name=v{self.metadata.version}"
        build = ["go", "build", "-trimpath", "-buildvcs=false", "-ldflags", stamp, "-o", binary, "./cmd/braid"]
        subprocess.run(build, cwd=self.root, env=os.environ | {"CGO_ENABLED": "0"}, check=True)

        # The binary is static, so one wheel serves glibc and musl, and every Python.
        machine = MACHINES[processor]
        build_data["tag"] = f"py3-none-manylinux_2_17_{machine}.musllinux_1_1_{machine}"
        build_data["shared_scripts"] = {str(binary): "braid"}

    def finalize(self, version, build_data, artifact_path):
        self.scratch.cleanup()
