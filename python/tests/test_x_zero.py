import os, copy, contextlib, pytest, torch, torch.distributed as dist, functools
from torch import nn
from torch.nn.parallel import DistributedDataParallel as DDP
from torch.distributed.fsdp import *
from torch.distributed.tensor import Shard
from torch.distributed.device_mesh import init_device_mesh, DeviceMesh
from torch.utils.checkpoint import checkpoint
from worlds import *
from test_zero import Network, sharded, iterate, step_in_backward, average
import braid.torch
CASES = {}
def case(f): CASES[f.__name__] = f; return f
def W(): return dist.get_world_size()
def mesh(): return init_device_mesh("cpu", (W(),))
def P(*ms): return [t for m in ms for t in shards(m.parameters())]
def run3(m, o):
    for i in range(3): iterate(m, o, i)
    return P(m)
def sgd(m): return torch.optim.SGD(m.parameters(), .1)

@case
def made_in_inference():
    with torch.inference_mode():
        m, _ = sharded()
        return [m(batch(i)).clone() for i in range(2)]
@case
def eval_in_inference():
    m, o = sharded(reshard_after_forward=True); out = []
    for i in range(3):
        iterate(m, o, i)
        with torch.inference_mode(): out.append(m(batch(7)))
    return out + P(m)
@case
def ema():
    m, o = sharded(reshard_after_forward=True); e, _ = sharded(reshard_after_forward=True); e.requires_grad_(False)
    for i in range(3):
        o.zero_grad(); (m(batch(i)) - e(batch(i+1))).square().backward(); o.step()
        with torch.no_grad(): torch._foreach_lerp_(list(e.parameters()), list(m.parameters()), .5)
    return P(m, e)
@case
def nested_teacher():
    m, o = sharded(); e, _ = sharded(reshard_after_forward=True)
    def mid(x):
        for p in e.parameters(): p.data.mul_(.9)
        with torch.no_grad(): return x.__class__ and e(batch(4)) 
    m.midway = lambda x: x + mid(x)
    return run3(m, o)
@case
def gan():
    (a, oa), (b, ob) = sharded(), sharded()
    for i in range(3):
        oa.zero_grad(); ob.zero_grad(); (a(batch(i)) * b(batch(i+5))).backward(); ob.step()
        oa.zero_grad(); b.requires_grad_(False); (a(batch(i)) + b(batch(i) * a(batch(2)))).backward(); oa.step(); b.requires_grad_(True)
    return P(a, b)
@case
def twice_forward():
    m, o = sharded()
    for i in range(3):
        o.zero_grad(); (m(batch(i)) * m(batch(i+4))).backward(); o.step()
        x, y = m(batch(i)), m(batch(i+1)); x.backward(); y.backward(); o.step()
    return P(m)
@case
def retained():
    m, o = sharded()
    for i in range(2):
        o.zero_grad(); l = m(batch(i)); l.backward(retain_graph=True); (2*l).backward(); o.step()
    return P(m)
@case
def input_grad():
    m, o = sharded(); out = []
    for i in range(2):
        x = batch(i).requires_grad_(); g, = torch.autograd.grad(m(x), x); out.append(g)
        o.zero_grad(); m(x.detach() + g.sign()*.1).backward(); o.step()
    return out + P(m)
@case
def inner_grad():
    m, o = sharded()
    def mid(x):
        y = x.detach().requires_grad_(); return x + torch.autograd.grad(y.sin().sum(), y)[0]
    m.midway = mid
    return run3(m, o)
@case
def explicit():
    m, o = sharded()
    for i in range(3):
        o.zero_grad()
        if on_braid(): braid.torch.begin()
        for k in range(3): m(batch(i+k)).backward()
        n = nn.utils.clip_grad_norm_(m.parameters(), .05)
        if on_braid(): braid.torch.commit()
        o.step()
    return P(m)
@case
def manual_final():
    m, o = sharded(); m.set_manual_backward_finalization(True)
    for i in range(3):
        o.zero_grad(); m.path = [0, 1, 2, 3][:4 - i % 2]
        for k in range(2): m.set_requires_gradient_sync(k == 1); m(batch(i+k)).backward()
        m.finalize_backward(); o.step()
    return P(m)
@case
def not_last():
    m, o = sharded()
    for i in range(3):
        o.zero_grad()
        for k in range(2): m.set_is_last_backward(k == 1); m(batch(i+k)).backward()
        o.step()
    return P(m)
@case
def grouped():
    m = Network(); fully_shard([m.layers[0], m.layers[1]], mesh=mesh()); fully_shard([m.layers[2], m.layers[3]], mesh=mesh()); fully_shard(m, mesh=mesh()); o = sgd(m)
    for i in range(4): m.path = range(4 - i % 2); iterate(m, o, i)
    return P(m)
@case
def no_root():
    m = Network()
    for l in (*m.layers, m.first, m.last): fully_shard(l, mesh=mesh())
    return run3(m, sgd(m))
@case
def empty_root_and_direct():
    m = Network()
    for l in (*m.layers, m.first, m.last, m): fully_shard(l, mesh=mesh())
    o = sgd(m); run3(m, o)
    for i in range(2):
        o.zero_grad(); (m.layers[1](m.first(batch(i))).sum() * .1 + m(batch(i))).backward(); o.step()
    return P(m)
@case
def stop_forward():
    m = Network()
    for l in (*m.layers, m.first, m.last, m): fully_shard(l, mesh=mesh())
    o = torch.optim.SGD(m.parameters(), .1, foreach=True); iterate(m, o)
    for i in range(2):
        o.zero_grad(); m(batch(i)).backward()
        m.midway = lambda x: 1/0
        with contextlib.suppress(ZeroDivisionError): m(batch(i))
        m.midway = lambda x: x
        o.step()
    return run3(m, o)
@case
def stop_forward_reset():
    m, _ = sharded()
    o = torch.optim.SGD(m.parameters(), .1, foreach=True); iterate(m, o)
    for i in range(2):
        o.zero_grad(); m(batch(i)).backward()
        m.midway = lambda x: 1/0
        try: m(batch(i))
        except ZeroDivisionError: m.reset_iter_state()
        m.midway = lambda x: x
        o.step()
    return run3(m, o)
@case
def dim1():
    torch.manual_seed(0); m = nn.Sequential(nn.Linear(8, 12), nn.Linear(12, 24), nn.Linear(24, 5))
    for l in (m[1], m[2]): fully_shard(l, mesh=mesh(), shard_placement_fn=lambda p: Shard(p.dim()-1) if p.dim() > 1 else None)
    fully_shard(m, mesh=mesh()); o = sgd(m)
    for i in range(3): o.zero_grad(); m(batch(i)).square().mean().backward(); o.step()
    return P(m)
@case
def own_expert():
    m = Network(); mm = init_device_mesh("cpu", (W(), 1), mesh_dim_names=("ep", "dp"))
    fully_shard(m.layers[1], mesh=mm["dp"])
    for l in (m.layers[0], m.layers[2], m): fully_shard(l, mesh=mesh())
    return run3(m, torch.optim.SGD(m.parameters(), .1, foreach=False))
@case
def experts():
    from torch.distributed.nn.functional import all_to_all_single
    m = Network(); mm = init_device_mesh("cpu", (2, W()//2), mesh_dim_names=("dp", "ep"))
    fully_shard(m.layers[2], mesh=mm["dp"])
    for l in (m.layers[0], m.layers[3], m): fully_shard(l, mesh=mesh())
    m.midway = lambda x: torch.cat([all_to_all_single(torch.empty(4, 7), x[:4].contiguous()), x[4:]])
    return run3(m, torch.optim.SGD(m.parameters(), .1, foreach=False))
@case
def tp():
    from torch.distributed.tensor.parallel import parallelize_module, ColwiseParallel, RowwiseParallel
    torch.manual_seed(0); mm = init_device_mesh("cpu", (2, W()//2), mesh_dim_names=("dp", "tp"))
    m = nn.Sequential(*(nn.Sequential(nn.Linear(8, 10), nn.Tanh(), nn.Linear(10, 8)) for _ in range(3)))
    for l in m: parallelize_module(l, mm["tp"], {"0": ColwiseParallel(), "2": RowwiseParallel()}); fully_shard(l, mesh=mm["dp"])
    fully_shard(m, mesh=mm["dp"]); o = sgd(m)
    for i in range(3): o.zero_grad(); m(torch.full((2, 8), i + 1. + mm["dp"].get_local_rank())).square().mean().backward(); o.step()
    return P(m)
@case
def reshard_int():
    m, o = sharded(reshard_after_forward=2); run3(m, o)
    return run3(m, o)
@case
def with_ddp():
    m, o = sharded(); d = DDP(nn.Sequential(nn.Linear(7, 7), nn.BatchNorm1d(7))); od = sgd(d); m.midway = lambda x: d(x)
    for i in range(3): od.zero_grad(); iterate(m, o, i); od.step()
    return P(m, d)
@case
def objects_amid():
    m, o = sharded()
    def obj(x):
        out = [None]*W(); dist.all_gather_object(out, dist.get_rank()); assert out == list(range(W())); return x
    def mid(x): x.register_hook(obj); return obj(x)
    m.midway = mid
    return run3(m, o)
@case
def load_between():
    m, o = sharded(reshard_after_forward=True); run3(m, o); s = copy.deepcopy(m.state_dict()); run3(m, o)
    m.load_state_dict(s, assign=True)
    return run3(m, sgd(m))
@case
def scaler():
    m, o = sharded(mp_policy=MixedPrecisionPolicy(torch.bfloat16, torch.float32))
    with torch.autograd.detect_anomaly(): return run3(m, o)
@case
def compiled():
    m = Network()
    for l in m.layers: l.compile(backend="aot_eager"); fully_shard(l, mesh=mesh())
    fully_shard(m, mesh=mesh()); c = torch.compile(m, backend="aot_eager"); o = sgd(m)
    for i in range(3): iterate(c, o, i)
    return P(m)
@case
def whole_checkpoint():
    m, o = sharded()
    for i in range(4):
        o.zero_grad(); checkpoint(m, batch(i).requires_grad_(), use_reentrant=i < 2).backward(); o.step()
    return P(m)
@case
def shared_reentrant():
    m, o = sharded(); m.reentrant, m.path = True, [0, 1, 0, 2, 1]
    return run3(m, o)
@case
def method():
    class N(Network):
        def gen(s, x): return sum(s.forward(x + i) for i in range(2)) + s(x)
    m, o = sharded(N()); register_fsdp_forward_method(m, "gen"); out = []
    for i in range(2):
        iterate(m, o, i)
        with torch.no_grad(): out.append(m.gen(batch(i)))
        m.reshard()
    return out + P(m)
@case
def step_hook_own_pass():
    m, o = sharded(); step_in_backward(m)
    for i in range(3): (m(batch(i)) + m(batch(i + 1))).backward()
    return P(m)
@case
def full_tensor_amid():
    m, o = sharded(); w = m.layers[3][0].weight
    m.midway = lambda x: x + w.full_tensor().sum() * .01
    return run3(m, o)
@case
def ranks_differ_in_mode():
    m, o = sharded(reshard_after_forward=True); m.path = [2, 0, 1]; run3(m, o)
    with torch.set_grad_enabled(dist.get_rank() == 0): return [m(batch(1)).detach()]
@case
def one_rank_writes():
    m, o = sharded(); w = m.layers[3][0].weight
    def mid(x):
        with torch.no_grad():
            if dist.get_rank() == 0: w.to_local()[0].mul_(.5)
        return x
    m.midway = mid
    return run3(m, o)

def one(name): return CASES[name]()
def some(names):
    out = {}
    for n in names:
        try: out[n] = CASES[n]()
        except Exception as e: out[n] = repr(e)[:200]
    return out
L = {"east": [0, 1], "west": [0, 1]}
FOUR = ["experts", "tp", "reshard_int"]
@pytest.mark.parametrize("name", CASES)
def test_case(lab, tmp_path, name):
    layout = L if name in FOUR else PAIR
    want = run(lab, tmp_path, one, layout, "gloo", name=name, patience=60)
    if isinstance(want[0], Failure): pytest.skip(f"gloo: {want[0]}")
    torch.testing.assert_close(results(lab, tmp_path, one, layout, name=name, patience=60), want)

def piped(name):
    from torch.distributed import pipelining as pp
    mm = init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp", "pp")); s = mm["pp"].get_local_rank()
    torch.manual_seed(s); m = nn.Sequential(*(nn.Sequential(nn.Linear(8, 8), nn.Tanh()) for _ in range(3)))
    for l in (*m, m): fully_shard(l, mesh=mm["dp"])
    sch = getattr(pp, name)(pp.PipelineStage(m, s, 2, torch.device("cpu"), group=mm["pp"].get_group()), 3, loss_fn=nn.functional.mse_loss); o = sgd(m)
    for i in range(3):
        o.zero_grad(); sch.step(batch(i)) if s == 0 else sch.step(target=batch(i)); o.step()
    return P(m)
@pytest.mark.parametrize("name", ["ScheduleGPipe", "Schedule1F1B"])
def test_piped(lab, tmp_path, name): check_like_gloo(lab, tmp_path, piped, L, name=name)
