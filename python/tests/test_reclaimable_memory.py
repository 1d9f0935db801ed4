"""Memory that the kernel gives back on demand counts as free."""

import pytest

from braid import BraidError, _memory

MIB = 1 << 20
FULL_BUT_FOR_30_MIB = {
    "version 2": {
        "proc/self/cgroup": "0::/job",
        "sys/fs/cgroup/job/memory.max": 100 * MIB,
        "sys/fs/cgroup/job/memory.current": 100 * MIB,
        "sys/fs/cgroup/job/memory.stat": f"active_file {5 * MIB}\nslab_reclaimable {25 * MIB}\nslab_unreclaimable {9 * MIB}",
    },
    "version 1": {
        "proc/self/cgroup": "4:memory:/job",
        "proc/meminfo": f"SReclaimable: {30 << 10} kB",
        "sys/fs/cgroup/memory/job/memory.limit_in_bytes": 100 * MIB,
        "sys/fs/cgroup/memory/job/memory.usage_in_bytes": 100 * MIB,
        "sys/fs/cgroup/memory/job/memory.kmem.usage_in_bytes": 40 * MIB,
    },
    "ZFS": {
        "proc/meminfo": f"MemAvailable: {10 << 10} kB",
        "proc/spl/kstat/zfs/arcstats": f"9 1 0x01 147 39984 1 2\nname type data\nc_min 4 {5 * MIB}\nsize 4 {25 * MIB}",
    },
}


@pytest.mark.parametrize("machine", FULL_BUT_FOR_30_MIB)
def test_caches_count_as_free(tmp_path, monkeypatch, machine):
    for name, text in FULL_BUT_FOR_30_MIB[machine].items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{text}\n")
    monkeypatch.setattr(_memory, "ROOT", tmp_path)
    _memory.require(30 * MIB)
    with pytest.raises(BraidError, match="has 30 MiB left"):
        _memory.require(31 * MIB)
