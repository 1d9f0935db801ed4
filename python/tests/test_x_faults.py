import itertools, os, time, signal
from concurrent.futures import ThreadPoolExecutor
import pytest, torch, torch.distributed as dist
from conftest import eventually
from sites import Failure
from test_upgrade import restart
from worlds import *
from braid.torch._data._site import Site
import braid.torch
N = 1 << 20
def train(notes, overlap):
    rank, world, dealt = dist.get_rank(), dist.get_world_size(), Site.dealt
    def note(site, hosts):
        its = dealt(site, hosts); (notes / f"{rank} carries {len(its.groups)}").touch(); return its
    Site.dealt = note
    groups = [dist.group.WORLD, dist.new_group(list(range(world)))]
    def go(n, g):
        base = torch.arange(N) % 251 + float(n); x = base * (rank + 1); s = torch.tensor([float(n)])
        ws = [dist.all_reduce(x, group=g, async_op=True), dist.all_reduce(s, group=g, async_op=True)]
        [w.wait() for w in ws]
        assert torch.equal(x, base * (world * (world + 1) // 2)) and s == n * world, "WRONG"
    if overlap: groups[1].sync.begin()
    for n in itertools.count():
        g, other = groups[n % 2], groups[1 - n % 2]
        if overlap: g.sync.begin()
        go(n, g)
        e = torch.tensor(float((notes / "enough").exists())); dist.all_reduce(e, group=g)
        if overlap: other.sync.commit()
        (notes / f"n").write_text(str(n))
        if e:
            if overlap: g.sync.commit()
            return n

@pytest.mark.parametrize("how", ["restarts", "overlap", "relay_recover", "kill"])
def test_f(lab, tmp_path, how):
    t0 = time.time()
    def wait(*notes):
        for note in tmp_path.glob("* carries *"): note.unlink()
        eventually(lambda: all((tmp_path / n).exists() for n in notes), 100); print(notes, round(time.time() - t0), flush=True)
    def direct():
        try:
            wait("1 carries 0")
            if how in ("restarts", "overlap"):
                for hosts in (["east/1"], ["east/0", "west/1"]):
                    restart(lab, *hosts); print("restarted", hosts, round(time.time() - t0)); wait("1 carries 0")
            elif how == "kill":
                lab.fault("kill", "host/east/1"); print("killed", round(time.time() - t0))
            else:
                lab.fault("kill", "relay/east/0"); wait("1 carries 0"); lab.fault("kill", "relay/west/1"); wait("1 carries 0")
                lab.undo(); wait("1 carries 1")
        finally:
            if how != "kill": (tmp_path / "enough").touch()
    lab.fault("slow", "host/east/1", "--mbps", 8)
    with ThreadPoolExecutor() as pool:
        d = pool.submit(direct)
        try: ends = run(lab, tmp_path, train, {"east": [0, 1], "west": [0, 1]}, patience=280, notes=tmp_path, overlap=how == "overlap")
        finally: lab.undo()
        print(ends, round(time.time() - t0))
        d.result()
    assert all(isinstance(e, Failure) == (how == "kill") and "WRONG" not in str(e) for e in ends)
