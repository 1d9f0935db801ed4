"""Drawn programs of collectives, and what Gloo makes of them without faults.

Every rank draws the same program from a seed. Its calls work on views of one buffer, which overlap
freely. A call whose result would depend on the order of adding gets a buffer of its own and a
bound on rounding; everything else is compared exactly.
"""

import math
import os
import random
from dataclasses import dataclass, field, replace

import torch
import torch.distributed as dist
from torch.distributed import ReduceOp

from braid.torch._data import _collectives, _options

DEVICE = os.environ.get("PROGRAM_DEVICE", "cpu")  # of Braid's tensors

FLOATS = [torch.float32, torch.float16, torch.bfloat16, torch.float64]
INTEGERS = [torch.int8, torch.uint8, torch.int16, torch.int32, torch.int64, torch.bool]
DTYPES = 3 * FLOATS[:3] + FLOATS + INTEGERS + [torch.complex64]  # mostly those that are added on the way
REDUCTIONS = ["all_reduce", "all_reduce", "reduce", "reduce_scatter", "reduce_scatter_tensor"]
KINDS = [*REDUCTIONS, "broadcast", "all_gather", "all_gather_into_tensor", "barrier"]
# Each seed draws a program from each list. The second has what is made out of the first, and FSDP's teams.
OTHER_REDUCTIONS = ["all_reduce_coalesced", "reduce_scatter_coalesced", "all_reduce_in_teams"]
OTHER_KINDS = [*OTHER_REDUCTIONS, "gather", "scatter", "all_to_all", "all_to_all_single", "all_gather_coalesced", "all_reduce"]
REDUCTIONS = REDUCTIONS + OTHER_REDUCTIONS
IN_PLACE = ["all_reduce", "reduce", "broadcast", "all_reduce_coalesced", "all_reduce_in_teams"]
SIZES = [0, 1, 1, 2, 3, 6, 7, 64, 1001]
LARGE = 400_000  # a reduce-scatter of this many for each rank travels in several pieces


@dataclass(frozen=True)
class View:
    buffer: int
    shape: tuple
    strides: tuple
    offset: int

    def of(self, memory):
        return memory[self.buffer].as_strided(self.shape, self.strides, self.offset)


@dataclass
class Call:
    kind: str
    op: str
    root: int
    inputs: list
    outputs: list  # at this rank
    wait: str  # "blocking", "polled", "future" or "later"
    then_flip: bool = False  # the caller changes the provisional result
    splits: tuple = ((), ())  # of an all-to-all's output and input
    result: list = field(default=None, repr=False)  # the State once the call has ended

    def start(self, memory, **options):
        return start(self, [v.of(memory) for v in self.inputs], [v.of(memory) for v in self.outputs], **options)

    def flip(self, memory):
        for view in self.outputs:
            view.of(memory).copy_(view.of(memory).flip(0))


@dataclass
class Step:
    calls: list
    explicit: bool  # between begin() and commit(); or else one call by itself
    result: list = field(repr=False)
    commit_later: bool = False  # the commit is waited for at a moment of each rank's own


def start(call, inputs, outputs, **options):
    op, at_root = getattr(ReduceOp, call.op), dist.get_rank() == call.root
    return {
        "all_reduce": lambda: dist.all_reduce(inputs[0], op, **options),
        "reduce": lambda: dist.reduce(inputs[0], call.root, op, **options),
        "reduce_scatter": lambda: dist.reduce_scatter(outputs[0], inputs, op, **options),
        "reduce_scatter_tensor": lambda: dist.reduce_scatter_tensor(outputs[0], inputs[0], op, **options),
        "broadcast": lambda: dist.broadcast(inputs[0], call.root, **options),
        "all_gather": lambda: dist.all_gather(outputs, inputs[0], **options),
        "all_gather_into_tensor": lambda: dist.all_gather_into_tensor(outputs[0], inputs[0], **options),
        "barrier": lambda: dist.barrier(**options),
        "gather": lambda: dist.gather(inputs[0], outputs if at_root else None, call.root, **options),
        "scatter": lambda: dist.scatter(outputs[0], inputs if at_root else None, call.root, **options),
        "all_to_all": lambda: all_to_all(outputs, inputs, **options),
        "all_to_all_single": lambda: dist.all_to_all_single(outputs[0], inputs[0], *map(list, call.splits), **options),
        "all_reduce_coalesced": lambda: all_reduce_coalesced(inputs, op, **options),
        "all_gather_coalesced": lambda: all_gather_coalesced(outputs, inputs, **options),
        "reduce_scatter_coalesced": lambda: reduce_scatter_coalesced(outputs, inputs, op, **options),
        "all_reduce_in_teams": lambda: all_reduce_in_teams(inputs[0], op, **options),
    }[call.kind]()


# Those that Gloo lacks, or that have no function of their own. Gloo's is the call with a group.


def all_to_all(outputs, inputs, group=None, **options):
    if group is None:
        return dist.all_to_all(outputs, inputs, **options)
    whole = torch.cat(outputs)
    dist.all_to_all_single(whole, torch.cat(inputs), [len(part) for part in outputs], [len(part) for part in inputs], group)
    for output, part in zip(outputs, whole.split([len(part) for part in outputs])):
        output.copy_(part)


def all_reduce_coalesced(tensors, op, group=None, async_op=False):
    if group is None:
        return finish(dist.group.WORLD.allreduce_coalesced(tensors, op), async_op)
    dist.all_reduce_coalesced(tensors, op, group)


def all_gather_coalesced(outputs, inputs, group=None, async_op=False):
    if group is None:
        return finish(dist.group.WORLD.allgather_into_tensor_coalesced(outputs, inputs), async_op)
    for output, tensor in zip(outputs, inputs):
        dist.all_gather_into_tensor(output, tensor, group)


def reduce_scatter_coalesced(outputs, inputs, op, group=None, async_op=False):
    if group is None:
        return finish(dist.group.WORLD.reduce_scatter_tensor_coalesced(outputs, inputs, op), async_op)
    for output, tensor in zip(outputs, inputs):
        dist.reduce_scatter_tensor(output, tensor, op, group)


def all_reduce_in_teams(tensor, op, group=None, async_op=False):
    if group is not None:
        return dist.all_reduce(tensor, op, Teams.mine)
    collective = _collectives.all_reduce([tensor], _options.Options(op).reduction)
    return finish(dist.group.WORLD.sync.start(collective.in_teams(Teams.count, collective.signature)), async_op)


def finish(work, async_op):
    if async_op:
        return work
    work.wait()


class Teams:
    """The most teams that the sites' sizes allow, and Gloo's group of this rank's."""

    @classmethod
    def make(cls):
        cls.count, world = math.gcd(*map(len, dist.group.WORLD.layout.by_site.values())), dist.get_world_size()
        groups = [dist.new_group(range(team, world, cls.count), backend="gloo") for team in range(cls.count)]
        cls.mine = groups[dist.get_rank() % cls.count]


def real(tensor):
    return torch.view_as_real(tensor) if tensor.is_complex() else tensor


@dataclass
class State:
    """What the buffers must hold, and how far from that each element may be."""

    memory: list
    slack: list

    def copy(self):
        return State([buffer.clone() for buffer in self.memory], [slack.clone() for slack in self.slack])

    def check(self, memory, when, views=None):
        whole = [View(i, (len(buffer),), (1,), 0) for i, buffer in enumerate(self.memory)]
        for view in whole if views is None else views:
            got, want = view.of(memory).cpu(), view.of(self.memory)
            right = got == want
            if got.is_floating_point():
                right |= (got.double() - want.double()).abs() <= view.of(self.slack)
            assert right.all(), f"{when}, {view} holds {got[~right][:8]}, and Gloo's {want[~right][:8]}"


class Program:
    """Draws a program, and runs each call on Gloo as it goes. All ranks must do so together."""

    STEPS, EXPLICIT, WAITS = (1, 4), 0.5, ["blocking", "polled", "future", "later", "later"]

    def __init__(self, seed, gloo, kinds):
        self._kinds = kinds
        self._gloo, self._rank, self._world = gloo, gloo.rank(), gloo.size()
        self._draw = random.Random(seed)
        self._values = torch.Generator().manual_seed(seed * 64 + self._rank)
        self._size = LARGE if self._draw.random() < 0.002 else self._draw.choice(SIZES)
        self._length = (2 * self._world + 1) * self._size + 3  # the longest view, strided, just fits
        self.dtype = self._draw.choice(DTYPES)
        self._first = [self._exact_values()]
        self._now = State([self._first[0].clone()], [torch.zeros(self._length, dtype=torch.float64)])
        self.steps = [self._step() for _ in range(self._draw.randint(*self.STEPS))]

    def memory(self):
        """The buffers as the program finds them."""
        return [buffer.to(DEVICE, copy=True) for buffer in self._first]

    def state_after(self, steps):
        """What the buffers hold once that many steps have committed."""
        known = self.steps[steps - 1].result if steps else State([], [])
        untouched = self._first[len(known.memory) :]
        return State(known.memory + untouched, known.slack + [torch.zeros(self._length) for _ in untouched])

    def _step(self):
        explicit = self._draw.random() < self.EXPLICIT
        calls = [self._call(explicit) for _ in range(self._draw.randint(0, 4) if explicit else 1)]
        return Step(calls, explicit, self._now.copy(), self._kinds is not KINDS and self._draw.random() < 0.5)

    def _call(self, explicit):
        draw = self._draw
        kind, op, buffer = draw.choice(self._kinds), "SUM", 0
        if kind in REDUCTIONS and self.dtype in INTEGERS:
            op = draw.choice(["SUM", "PRODUCT", "MIN", "MAX", "BAND", "BOR", "BXOR"])
        elif kind in REDUCTIONS and self.dtype in FLOATS:
            op = draw.choice(["SUM", "SUM", "SUM", "AVG", "AVG", "PRODUCT", "MIN", "MAX"])
            if op in ("AVG", "PRODUCT") or (op == "SUM" and draw.random() < 0.2):
                buffer = self._add_buffer(op)
        root, wait = draw.randrange(self._world), draw.choice(self.WAITS)
        call = Call(kind, op, root, *self._views(kind, root, buffer), wait)
        if kind in ("all_to_all", "all_to_all_single"):
            self._make_uneven(call)
        if kind in REDUCTIONS and op == "SUM" and buffer == 0 and not self._sums_exactly(call):
            call = Call("broadcast", op, root, *self._views("broadcast", root, 0), wait)
        self._run_on_gloo(call, rounded=buffer != 0)
        call.result = self._now.copy()
        call.then_flip = explicit and wait != "later" and buffer == 0 and draw.random() < 0.3
        if call.then_flip:
            call.flip(self._now.memory)
        return call

    # Where a call's tensors lie.

    def _views(self, kind, root, buffer):
        """A call's inputs and outputs. The draws are the same at every rank, though the views may differ."""
        draw, world = self._draw, self._world
        size = draw.choice([self._size, self._size, self._size // 2])
        part, whole = self._row(buffer, size), self._row(buffer, world * size)
        stride = whole.strides[0]
        parts = [View(buffer, (size,), (stride,), whole.offset + r * size * stride) for r in range(world)]
        if draw.random() < 0.5:
            part = parts[self._rank]  # in place, as FSDP and ZeRO do it
        elif draw.random() < 0.3:
            parts = [self._row(buffer, size) for _ in range(world)]
        tensor = draw.choice([part, whole, self._matrix(buffer, size)])
        if kind.endswith("coalesced"):
            return self._coalesced_views(kind, buffer, size)
        return {
            "all_reduce_in_teams": ([tensor], [tensor]),
            "gather": ([part], parts if root == self._rank else []),
            "scatter": (parts, [part]),
            "all_to_all": (parts, parts[::-1]),
            "all_to_all_single": ([whole], [whole]),
            "all_reduce": ([tensor], [tensor]),
            "reduce": ([tensor], [tensor] if root == self._rank else []),
            "reduce_scatter": (parts, [part]),
            "reduce_scatter_tensor": ([whole], [part]),
            "broadcast": ([tensor], [tensor]),
            "all_gather": ([part], parts),
            "all_gather_into_tensor": ([part], [whole]),
            "barrier": ([], []),
        }[kind]

    def _coalesced_views(self, kind, buffer, size):
        """Two calls in one, each in place. They lie apart, as PyTorch does not say which is made first."""
        sizes = [size, size // 2]
        wholes = [View(buffer, (self._world * n,), (1,), i * self._world * size) for i, n in enumerate(sizes)]
        parts = [View(buffer, (n,), (1,), whole.offset + self._rank * n) for whole, n in zip(wholes, sizes)]
        return {"all_reduce": (wholes, wholes), "all_gather": (parts, wholes), "reduce_scatter": (wholes, parts)}[
            kind.removesuffix("_coalesced")
        ]

    def _make_uneven(self, call):
        """Shorten an all-to-all's parts, each by a drawn amount."""
        most, ranks = sum(view.shape[0] for view in call.inputs) // self._world, range(self._world)
        counts = [[self._draw.choice([0, most // 2, most, most]) for _ in ranks] for _ in ranks]
        counts[0] = [most] * self._world  # so that every rank has an output, or none has
        for row in counts:
            row[0] = most  # and an input
        sent, received = counts[self._rank], [row[self._rank] for row in counts]
        call.splits = received, sent
        if call.kind == "all_to_all_single":
            sent, received = [sum(sent)], [sum(received)]
        call.inputs = [replace(view, shape=(n,)) for view, n in zip(call.inputs, sent)]
        call.outputs = [replace(view, shape=(n,)) for view, n in zip(call.outputs, received)]

    def _row(self, buffer, size):
        stride = self._draw.choice([1, 1, 2])
        return View(buffer, (size,), (stride,), self._draw.randint(0, self._length - size * stride))

    def _matrix(self, buffer, size):
        """Two columns, transposed, with a gap between them."""
        return View(buffer, (size, 2), (1, size + 1), self._draw.randint(0, self._length - 2 * size - 1))

    # What they hold.

    def _exact_values(self):
        """Integers near their limits or near zero; or floats that are whole multiples of one unit."""
        if self.dtype == torch.bool:
            return self._integers(0, 1).bool()
        if self.dtype in INTEGERS:
            info = torch.iinfo(self.dtype)
            edges = torch.tensor([info.min, info.min + 1, 0, 1, 2, 3, info.max // 2, info.max - 1, info.max])
            return edges[self._integers(0, len(edges) - 1)].to(self.dtype)
        info = torch.finfo(self.dtype)
        self._most_units = round(2 / info.eps) - 1  # that the type holds exactly
        self._unit = self._draw.choice([1.0, info.max / self._most_units, info.smallest_normal * info.eps])
        most = self._draw.choice([3, self._most_units // self._world**2, self._most_units // self._world, self._most_units])

        def values():
            return self._integers(-most, most).double() * self._unit

        return (torch.complex(values(), values()) if self.dtype.is_complex else values()).to(self.dtype)

    def _integers(self, low, high):
        return torch.randint(low, high + 1, (self._length,), generator=self._values)

    def _add_buffer(self, op):
        """Add a buffer of any floats whose exact result is finite, and return its number."""
        info = torch.finfo(self.dtype)
        largest = info.max if op == "AVG" else info.max / (2 * self._world)
        scale = 2.0 if op == "PRODUCT" else self._draw.choice([largest, largest, 1.0, info.smallest_normal])
        fractions = 1 - torch.rand(self._length, dtype=torch.float64, generator=self._values) * self._draw.choice([0, 0.75])
        signs = self._integers(0, 1) * 2 - 1 if self._draw.random() < 0.5 else self._draw.choice([-1, 1])
        self._first.append((fractions * signs * scale).to(self.dtype))
        self._now.memory.append(self._first[-1].clone())
        self._now.slack.append(torch.zeros(self._length, dtype=torch.float64))
        return len(self._first) - 1

    def _sums_exactly(self, call):
        """Whether no partial sum can round or overflow, in any order."""
        if self.dtype in INTEGERS:
            return True
        units = torch.cat([real(view.of(self._now.memory)).flatten() for view in call.inputs]).double().abs() / self._unit
        if units.numel():
            dist.all_reduce(units, group=self._gloo)
        return bool((units < self._most_units).all())

    # What Gloo makes of them.

    def _run_on_gloo(self, call, rounded):
        """Gloo needs tensors that are contiguous and apart, so it is given copies."""
        if not any(math.prod(view.shape) for view in call.inputs):
            return
        inputs = [view.of(self._now.memory) for view in call.inputs]
        if rounded:
            results, slack = self._rounded(call, inputs)
            for view, bound in zip(call.outputs, slack):
                view.of(self._now.slack).copy_(bound)
        elif self.dtype in (torch.int16, torch.bool):  # which Gloo lacks, or adds as bytes
            results = self._gloo_results(call, [tensor.int() for tensor in inputs])
        else:
            results = self._gloo_results(call, inputs)
        for view, result in zip(call.outputs, results):
            view.of(self._now.memory).copy_(result)

    def _gloo_results(self, call, inputs):
        inputs = [tensor.clone(memory_format=torch.contiguous_format) for tensor in inputs]
        outputs = [inputs[0].new_empty(view.shape) for view in call.outputs]
        start(call, [real(tensor) for tensor in inputs], [real(tensor) for tensor in outputs], group=self._gloo)
        return inputs[: len(outputs)] if call.kind in IN_PLACE else outputs

    def _rounded(self, call, inputs):
        """Gloo's results in float64, and the most that one rounding for each rank could change them."""
        info, inputs = torch.finfo(self.dtype), [tensor.double() for tensor in inputs]
        if call.op == "AVG":
            # Gloo's own average overflows at these values.
            call, inputs = Call(**{**vars(call), "op": "SUM"}), [tensor / 8 for tensor in inputs]
            factor = 8 / (Teams.mine.size() if call.kind == "all_reduce_in_teams" else self._world)
        else:
            factor = 1
        results = [(result * factor).clamp(-info.max, info.max) for result in self._gloo_results(call, inputs)]
        sizes = self._gloo_results(call, [tensor.abs() for tensor in inputs])
        least = info.smallest_normal * info.eps
        return results, [size * info.eps * factor * self._world + 8 * least for size in sizes]


class Burst(Program):
    """Mostly lone calls that are waited for later, and so share steps."""

    STEPS, EXPLICIT, WAITS = (3, 12), 0.1, ["blocking", "polled", "future", *17 * ["later"]]
