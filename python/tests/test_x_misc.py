import os, time, threading, pytest, torch, torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel as DDP
from worlds import *
from test_zero import sharded, iterate, Network
from test_upgrade import restart
from faults import *
from sites import Notes
from conftest import each
import braid.torch
CASES = {}
def case(f): CASES[f.__name__] = f; return f
R, W = dist.get_rank, dist.get_world_size
def gathered(x):
    out = [None]*W(); dist.all_gather_object(out, x); return out
@case
def obj_in_callback():
    x = torch.ones(3); f = dist.all_reduce(x, async_op=True).get_future().then(lambda f: gathered(R()))
    return f.wait(), gathered(5)
@case
def obj_behind_callback():
    x = torch.ones(3); f = dist.all_reduce(x, async_op=True).get_future().then(lambda f: time.sleep(.3))
    return gathered(R()), f.wait()
@case
def obj_callback_waits_for_main():
    e = threading.Event(); x = torch.ones(3)
    f = dist.all_reduce(x, async_op=True).get_future().then(lambda f: f.value()[0].tolist())
    return gathered(R()), f.wait()
@case
def obj_between_passes():
    m = DDP(nn.Sequential(nn.Linear(8, 3), nn.BatchNorm1d(3))); out = []
    for i in range(2):
        l = m(batch(i)).square().sum(); out.append(gathered(i + R())); l.backward(); out.append(gathered(None))
    return out
@case
def obj_manual_peer():
    import pickle
    if R() == 0:
        dist.broadcast_object_list(["hello"], 0); return 1
    n = torch.zeros(1, dtype=torch.long); dist.broadcast(n, 0); b = torch.zeros(int(n), dtype=torch.uint8); dist.broadcast(b, 0)
    return pickle.loads(b.numpy().tobytes())
@case
def obj_named_and_scatter():
    out = []
    for i in range(2):
        if on_braid(): braid.torch.iteration(i)
        o = [None]; dist.scatter_object_list(o, list(range(W())) if R() == 0 else None, 0); out.append(o)
        w = dist.all_reduce(torch.ones(2), async_op=True)
        o = [b"x" * 9_000_000 * (1 - R()), 2]; dist.broadcast_object_list(o, 0); out.append(len(o[0])); w.wait()
    return out
@case
def obj_then_exit():
    o = [R()]; dist.broadcast_object_list(o, 0); return o
@case
def arena():
    out = []
    for k in range(2):
        x = torch.arange(3_000_000.) + R(); dist.all_reduce(x); out.append(torch.equal(x, 2 * torch.arange(3_000_000.) + 1))
        for i in range(140 if k == 0 else 0):
            y = torch.full((5000,), float(i)); dist.all_reduce(y); assert (y == 2*i).all()
    return out
@case
def flood_then_barrier():
    n, t = 100, time.time()
    if R() == 0:
        for i in range(n): (dist.send if on_braid() else keep)(torch.full((1 << 18,), float(i)), 1, tag=i)
    dist.barrier()
    if R() == 1:
        for i in reversed(range(n)):
            x = torch.empty(1 << 18); dist.recv(x, 0, tag=i); assert (x == i).all()
    [w.wait() for w in held]; dist.barrier()
held = []
def keep(*a, **k): held.append(dist.isend(*a, **k))
@case
def flood_both_then_leave():
    n = 90
    ws = [dist.isend(torch.full((1 << 18,), float(i)), 1 - R()) for i in range(n)]
    if on_braid(): [w.wait() for w in ws]; ws = []
    for i in range(n):
        x = torch.empty(1 << 18); dist.recv(x, 1 - R()); assert (x == i).all()
    [w.wait() for w in ws]
def one(name): return CASES[name]()
@pytest.mark.parametrize("name", CASES)
def test_case(lab, tmp_path, name):
    want = run(lab, tmp_path, one, PAIR, "gloo", name=name, patience=60)
    assert results(lab, tmp_path, one, PAIR, name=name, patience=60) == want

def looping(notes, n):
    m, o = sharded(reshard_after_forward=True); i = 0
    while True:
        iterate(m, o, i); i += 1; gathered(i); notes.note("going")
        stop = torch.tensor(float(i == n if n else (notes.folder / "stop").exists())); dist.all_reduce(stop)
        if stop: return i, shards(m.parameters())
def test_restart_zero(lab, tmp_path):
    notes = Notes(tmp_path)
    def strike():
        try:
            notes.wait("going")
            for h in ["east/0", "west/0", "east/0", "west/0"]: time.sleep(1.3); restart(lab, h)
        finally: (tmp_path / "stop").touch()
    got = each(lambda t: t(), [strike, lambda: results(lab, tmp_path, looping, notes=notes, n=0)])[1]
    print(got[0][0]); torch.testing.assert_close(got, results(lab, tmp_path, looping, backend="gloo", notes=notes, n=got[0][0]), atol=0, rtol=0)
