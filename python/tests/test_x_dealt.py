import os, random, contextlib, collections, threading, time, itertools
import pytest, torch, torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel as DDP
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook
from worlds import *
import worlds
from braid.torch._data._site import Site
from braid.torch._data import _tree, _grid

def val(seed, r, n, dtype):
    return torch.randint(-3, 4, (n,), generator=torch.Generator().manual_seed(seed*100+r)).to(dtype)

def calls(seed, group, members):
    d, me, W = random.Random(seed), dist.get_rank(), len(members)
    pend = []
    explicit = d.random() < .3 and group is None
    if explicit: braid.torch.begin()
    for i in range(d.randint(1, 6)):
        s = seed*10+i
        dt = d.choice([torch.float32, torch.bfloat16, torch.float16, torch.float64, torch.int64, torch.complex64])
        n = d.choice([0, 1, 5, 131072, 131073, 65536, 200003, 65535])
        op = d.choice(["sum", "sum", "avg", "max"]) if dt.is_floating_point else "sum"
        kind = d.choice(["ar"]*4+["twice", "co", "obj", "a2a", "bc", "rs"])
        a = d.random() < .6
        all_ = torch.stack([val(s, r, n, dt) for r in members]); x = val(s, me, n, dt)
        want = all_.amax(0) if op == "max" else all_.sum(0) if op == "sum" else (all_.double().mean(0)).to(dt)
        OP = getattr(dist.ReduceOp, op.upper())
        if kind == "ar": w = dist.all_reduce(x, OP, group, a)
        elif kind == "twice":
            dist.all_reduce(x, OP, group, True); w = dist.all_reduce(x, group=group, async_op=a); want = want * W
        elif kind == "co":
            w = dist.all_reduce_coalesced([x[:n//2], x[n//2:]], OP, group, a)
        elif kind == "obj":
            out = [None]*W; dist.all_gather_object(out, ("x"*me*n, me), group); assert out == [("x"*r*n, r) for r in members]
            o = [s, me] ; dist.broadcast_object_list(o, members[s % W], group); assert o == [s, members[s % W]]
            out = [None]*W if me == members[-1] else None; dist.gather_object(me, out, members[-1], group); assert out in (None, list(members))
            continue
        elif kind == "a2a":
            top = d.choice([0, 2, 60, 700]); t = [[d.randint(0, top if d.random() < .9 else 3*top) for _ in members] for _ in members]; m = members.index(me)
            src = torch.cat([val(s+j, me, t[m][j], dt) for j in range(W)]); want = torch.cat([val(s+m, r, t[j][m], dt) for j, r in enumerate(members)])
            x = torch.empty_like(want); w = dist.all_to_all_single(x, src, [row[m] for row in t], t[m], group, a)
        elif kind == "bc": w = dist.broadcast(x, members[-1], group, a); want = all_[-1]
        elif kind == "rs":
            k = n // W; m = members.index(me); src = x[:k*W].clone(); x = torch.empty(k, dtype=dt); want = want[m*k:(m+1)*k]
            w = dist.reduce_scatter_tensor(x, src, OP, group, a)
        pend.append((w, x, want, (seed, i, kind, dt, n, op, a)))
    if explicit: braid.torch.commit()
    for w, x, want, what in pend:
        if w: w.wait()
        tol = {"atol": .1, "rtol": .02} if what[5] == "avg" and x.element_size() == 2 else {}
        torch.testing.assert_close(x, want, msg=lambda m: f"{what} {m}", **tol)

def spy(reduce, large):
    os.environ["BRAID_SITE_REDUCE"] = reduce
    seen, dealt = collections.Counter(), Site.dealt
    def note(site, hosts):
        its = dealt(site, hosts); seen[len(its.groups)] += 1; return its
    Site.dealt = note
    return seen

def raw_calls(reduce, first, count, large=False):
    seen = spy(reduce, large); W = dist.get_world_size()
    sub = [0, 2, W-2, W-1]; g = dist.new_group(sub)
    if large: _tree.LARGEST_MESH = _tree._CHILDREN = _grid.LARGEST_MESH = 2
    whole = dist.new_group(list(range(W))) if large else None
    for seed in range(first, first+count):
        calls(seed, whole, list(range(W)))
        if seed % 3 == 0 and dist.get_rank() in sub: calls(seed+5000, g, sub)
    return dict(seen)

L1 = {"east": [0, 0, 1, 1], "west": [0, 1]}
L2 = {"east": [1, 0, 1], "west": [0], "north": [0, 1]}
@pytest.mark.parametrize("reduce,layout,first,large", [("threads", L1, 0, False), ("native", L2, 100, False), ("threads", L1, 200, True), ("native", L1, 300, False)])
def test_calls(lab, tmp_path, reduce, layout, first, large):
    print(results(lab, tmp_path, raw_calls, layout, patience=200, reduce=reduce, first=first, count=25, large=large))

class Net(nn.Module):
    def __init__(s):
        super().__init__(); torch.manual_seed(0)
        s.a, s.l, s.z = nn.Linear(8, 371), nn.ModuleList(nn.Linear(371, 371) for _ in range(3)), nn.Linear(371, 1)
    def forward(s, x, skip=None):
        x = s.a(x.to(s.a.weight.dtype))
        for i, l in enumerate(s.l): x = x if i == skip else l(x).tanh()
        return s.z(x).float().square().mean()

def ddp(reduce):
    seen, out, r = spy(reduce, False), {}, dist.get_rank()
    for case in ["plain", "view", "no_sync", "join", "join_unused", "unused", "static", "bf16", "hook", "zero", "two"]:
        m = Net().to(torch.bfloat16 if case == "bf16" else torch.float32)
        m = DDP(m, bucket_cap_mb=.4, find_unused_parameters="unused" in case, gradient_as_bucket_view=case == "view", static_graph=case == "static")
        if case == "hook": m.register_comm_hook(None, default_hooks.fp16_compress_hook)
        opt = torch.optim.SGD(m.parameters(), .05)
        if case == "zero":
            from torch.distributed.optim import ZeroRedundancyOptimizer as Z
            opt = Z(m.parameters(), torch.optim.SGD, lr=.05, momentum=.5)
        m2 = DDP(Net(), bucket_cap_mb=.4) if case == "two" else None
        with m.join() if "join" in case else contextlib.nullcontext():
            for i in range(3 + (r % 3 if "join" in case else 0)):
                opt.zero_grad()
                if case == "no_sync":
                    with m.no_sync(): m(batch(i+50)).backward()
                loss = m(batch(i), (r+i) % 3 if "unused" in case else None)
                (loss + m2(batch(i+9)) if m2 else loss).backward(); opt.step()
        out[case] = torch.cat([p.detach().flatten().float() for p in m.parameters()])
    print(dict(seen))
    return out

@pytest.mark.parametrize("reduce,layout", [("threads", L2), ("native", L1)])
def test_ddp(lab, tmp_path, reduce, layout):
    got, want = (results(lab, tmp_path, ddp, layout, b, patience=200, reduce=reduce) for b in ("braid", "gloo"))
    for g, w in zip(got, want):
        for c in w:
            assert torch.equal(g[c], got[0][c]), c
            torch.testing.assert_close({c: g[c]}, {c: w[c]}, atol={"bf16": 4e-3, "hook": 1e-4}.get(c, 1e-6), rtol=1e-2 if c == "bf16" else 1e-5)

def hsdp(kind):
    seen = spy("native", False)
    m = wrap(Net(), kind); opt = torch.optim.SGD(m.parameters(), .05)
    for i in range(4):
        opt.zero_grad(); m(batch(i)).backward(); opt.step()
        x = torch.ones(100000); dist.all_reduce(x); assert (x == 4).all()
    print(dict(seen))
    return shards(m.parameters())

@pytest.mark.parametrize("kind", ["hsdp", "without hsdp()", "sharded"])
def test_hsdp(lab, tmp_path, kind):
    check_like_gloo(lab, tmp_path, hsdp, {"east": [0, 1], "west": [0, 1]}, kind=kind)

def bits(env, notes=None):
    os.environ.update(env); g = dist.new_group(list(range(dist.get_world_size()))); seen = spy("threads", False); out = []
    for i in range(12):
        x = torch.randn(100003, generator=torch.Generator().manual_seed(i * 9 + dist.get_rank())); dist.all_reduce(x, group=g); out.append(x)
    print(dict(seen)); return torch.stack(out)
@pytest.mark.parametrize("env", [{"BRAID_REPRODUCIBLE": "1"}, {"BRAID_CODEC": "int8"}])
def test_bits(lab, tmp_path, env):
    a, b = (results(lab, tmp_path, bits, L2, env=env | {"BRAID_DEALT": d}) for d in "10")
    assert all(torch.equal(a[0], x) for x in a); print((a[0] - b[0]).abs().max())
    torch.testing.assert_close(a[0], b[0], rtol=0, atol=.3 * ("BRAID_CODEC" in env))

def aborting(nth, who):
    from faults import abort_at_call
    xs = [torch.full((100000,), 1. + i) for i in range(4)]
    for i in range(3): dist.all_reduce(torch.ones(100000))
    try:
        with abort_at_call(nth, dist.get_rank() == who):
            braid.torch.begin(); [dist.all_reduce(x, async_op=True) for x in xs]; braid.torch.commit()
    except braid.JobLostError: return all((x == 1 + i).all() for i, x in enumerate(xs))
@pytest.mark.parametrize("nth,who", [(1, 0), (1, 3), (3, 5), (4, 1)])
def test_abort(lab, tmp_path, nth, who): assert results(lab, tmp_path, aborting, L2, nth=nth, who=who) == [True] * 6

def test_pauses(lab, tmp_path):
    over = threading.Event()
    def strike():
        d = random.Random(1)
        while not over.wait(.7):
            f = lab.fault(*d.choice([("pause", f"host/{s}/{h}") for s in ("east", "north") for h in (0, 1)] + [("kill", f"relay/{s}/{h}") for s in ("east", "west") for h in (0, 1)]))
            time.sleep(d.choice([.2, 1.5])); lab.undo(f)
    t = threading.Thread(target=strike); t.start()
    try: print(results(lab, tmp_path, raw_calls, L2, patience=200, reduce="threads", first=1000, count=60))
    finally: over.set(); t.join()
