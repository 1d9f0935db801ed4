"""How much more memory this process may use.

Shared memory is paid for as its pages are touched, and a job that passes its limit is
killed without a word. So a step that cannot fit is refused before it touches any.
"""

from __future__ import annotations

from pathlib import Path
from typing import Iterator

from .errors import BraidError

ROOT = Path("/")

# The files that hold a control group's limit and use, and the lines of memory.stat that count what the kernel can evict.
_VERSION_1 = "memory.limit_in_bytes", "memory.usage_in_bytes", ("total_active_file", "total_inactive_file")
_VERSION_2 = "memory.max", "memory.current", ("active_file", "inactive_file")


def too_little(size: int, why: object) -> BraidError:
    return BraidError(
        f"no room for {size >> 20} MiB more of shared memory: {why}. A rank needs up to four times the bytes of its step. "
        "Raise --mem under Slurm, the container's memory limit under Kubernetes or Docker, or ulimit -v; /dev/shm plays no part"
    )


def require(size: int) -> None:
    for free, where in _limits():
        if free < size:
            raise too_little(size, f"{where} has {max(free, 0) >> 20} MiB left")


def _limits() -> Iterator[tuple[int, str]]:
    """What is left under each limit that can be read."""
    machine = _numbers(ROOT / "proc/meminfo")
    if "MemAvailable:" in machine:
        yield (machine["MemAvailable:"] + machine.get("SwapFree:", 0)) << 10, "this machine"
    for folder, (limit_file, used_file, evictable) in _control_groups():
        limit, used = _read(folder / limit_file).strip(), _read(folder / used_file).strip()
        if limit.isdigit() and used.isdigit():  # no limit is "max"
            stat = _numbers(folder / "memory.stat")
            yield int(limit) - int(used) + sum(stat.get(name, 0) for name in evictable), f"the control group {folder}"


def _control_groups() -> Iterator[tuple[Path, tuple[str, str, tuple[str, str]]]]:
    """This process's group and those above it: Slurm sets the limit on the job, not on the task."""
    for line in _read(ROOT / "proc/self/cgroup").splitlines():
        _, controllers, path = line.split(":", 2)
        if controllers in ("", "memory"):
            group = Path(path.lstrip("/"))
            for level in (group, *group.parents):
                yield ROOT / "sys/fs/cgroup" / controllers / level, _VERSION_1 if controllers else _VERSION_2


def _numbers(file: Path) -> dict[str, int]:
    return {name: int(value) for name, value, *_ in map(str.split, _read(file).splitlines())}


def _read(file: Path) -> str:
    try:
        return file.read_text()
    except OSError:
        return ""
