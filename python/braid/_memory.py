"""How much more memory this process may use.

Shared memory is paid for as its pages are touched, and a job that passes its limit is
killed without a word. So a step that cannot fit is refused before it touches any.
"""

from __future__ import annotations

import math
from pathlib import Path
from typing import Iterator

from .errors import BraidError

ROOT = Path("/")

# The files that hold a control group's limit and use, and the lines of memory.stat that count what the kernel can evict.
_VERSION_1 = "memory.limit_in_bytes", "memory.usage_in_bytes", ("total_active_file", "total_inactive_file")
_VERSION_2 = "memory.max", "memory.current", ("active_file", "inactive_file", "slab_reclaimable")


def too_little(size: int, why: object) -> BraidError:
    return BraidError(
        f"no room for {size >> 20} MiB more of shared memory: {why}. A rank needs up to four times the bytes of its step. "
        "Raise --mem under Slurm, the container's memory limit under Kubernetes or Docker, or ulimit -v; /dev/shm plays no part"
    )


def free() -> float:
    """How many more bytes there is room for, as far as is known."""
    return min((left for left, _ in _limits()), default=math.inf)


def require(size: int) -> None:
    for free, where in _limits():
        if free < size:
            raise too_little(size, f"{where} has {max(free, 0) >> 20} MiB left")


def _limits() -> Iterator[tuple[int, str]]:
    """What is left under each limit that can be read."""
    machine = _numbers(ROOT / "proc/meminfo")
    if "MemAvailable:" in machine:
        yield ((machine["MemAvailable:"] + machine.get("SwapFree:", 0)) << 10) + _zfs_cache(), "this machine"
    for folder, (limit_file, used_file, evictable) in _control_groups():
        limit, used = _read(folder / limit_file).strip(), _read(folder / used_file).strip()
        if limit.isdigit() and used.isdigit():  # no limit is "max"
            stat = _numbers(folder / "memory.stat")
            # Only version 1 has this file. It does not say how much of that is caches, but it is no more than the machine's.
            slabs = min(int(_read(folder / "memory.kmem.usage_in_bytes") or 0), machine.get("SReclaimable:", 0) << 10)
            yield int(limit) - int(used) + slabs + sum(stat.get(name, 0) for name in evictable), f"the control group {folder}"


def _zfs_cache() -> int:
    """What ZFS gives back on demand. MemAvailable leaves that out."""
    rows = map(str.split, _read(ROOT / "proc/spl/kstat/zfs/arcstats").splitlines())
    cache = {row[0]: int(row[-1]) for row in rows if row[:1] in (["size"], ["c_min"])}
    return max(cache.get("size", 0) - cache.get("c_min", 0), 0)


def _control_groups() -> Iterator[tuple[Path, tuple[str, str, tuple[str, ...]]]]:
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
