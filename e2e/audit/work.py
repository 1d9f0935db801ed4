"""What clients send, as functions of a nonce, and the record that they keep. goclient has the same in Go."""

import hashlib
import json
import os
import pathlib
import time

import numpy as np

SITES = ["north", "east", "south", "west"]
PATIENCE = 12  # seconds; also how long a client waits for a step before it asks for an abort
HANG = 60  # seconds after which progress that is owed counts as a hang, as in docs/promises.md
DDP_ELEMENTS = 50_000
FLOATS = 2  # which of a step's three all-reduces is of floats; the others are of small whole numbers
MIN_SITES = {"lossless": 2, "int8": 3, "int4": 2, "raw": 3}  # of each elastic job, which is named after its codec
GRACED, GRACE = "raw", 4  # the one that has a grace, and its seconds
WEIGHTS = dict(zip(SITES, (1, 2, 3, 7)))


def words(nonce, count):
    """Return 32-bit words that look random."""
    h = np.arange(count, dtype=np.uint32) * np.uint32(2654435761) + np.uint32(nonce & 0xFFFFFFFF)
    h = (h ^ (h >> 15)) * np.uint32(0x2C1B3C6D)
    h = (h ^ (h >> 12)) * np.uint32(0x297A2D39)
    return h ^ (h >> 15)


def operand(job, iteration, op, nonce):
    """Return one input of a step. Sums of eight of the whole numbers are exact even in bfloat16."""
    count = DDP_ELEMENTS if (job, op) == ("backend", 0) else 1 + (iteration * 7919 % 60_000 >> op)
    h = words(nonce + op * 0x51ED27, count)
    if op == FLOATS:
        return (h.view(np.int32) >> 8).astype(np.float32) / np.float32(1 << 20)
    return (h % 8 + 1).astype(np.float32) * np.where(h & 256, np.float32(-1), np.float32(1))


def member_operands(iteration, nonce):
    """Return what a rank of an elastic job sums, and what it averages."""
    return [operand("member", iteration, op, nonce) for op in (0, FLOATS)]


def padded(state):
    """Return a state at the size in which it is shared: many chunks, all different."""
    return state + words(int.from_bytes(state[:4], "little"), 100_000).tobytes()


def sample(values):
    return values[:: len(values) // 32 + 1]


def summary(values):
    """Return what the record keeps of a float32 result."""
    return {"sha": hashlib.sha256(values.tobytes()).hexdigest(), "sample": sample(values).tolist()}


def payload(stream, way):
    """Return all that one direction of a stream carries. The way "out" begins with the stream's number."""
    nonce = stream + (way == "back")
    count = nonce % 1_000_003 >> (stream >> 20) % 4 * 5  # from nothing to a megabyte
    head = stream.to_bytes(8, "little") if way == "out" else b""
    return head + words(nonce, count // 4 + 1).tobytes()[:count]


def server_speaks_first(stream):
    return stream >> 24 & 1 == 1


class Record:
    """One process's events. Each is one write, so that it outlives SIGKILL and threads may share it."""

    def __init__(self, directory, **common):
        self.common = {**common, "process": os.getpid()}
        self.file = os.open(f"{directory}/{os.getpid()}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def __call__(self, event, **fields):
        os.write(self.file, (json.dumps({"t": time.time(), "event": event, **self.common, **fields}) + "\n").encode())


class Reader:
    """Every process's events, read as they come."""

    def __init__(self, directory):
        self.directory, self.offsets, self.events = pathlib.Path(directory), {}, []
        self.starts = {}  # by file, which is by pid

    def read(self):
        for path in self.directory.glob("*.jsonl"):
            with path.open("rb") as file:
                file.seek(self.offsets.get(path, 0))
                whole = file.read().rpartition(b"\n")[0]
            if whole:
                self.offsets[path] = self.offsets.get(path, 0) + len(whole) + 1
                self.events += (self.identified(path, json.loads(line)) for line in whole.split(b"\n"))
        self.events.sort(key=lambda event: event["t"])
        return self.events

    def identified(self, path, event):
        """The kernel may give out a pid twice in one run. A second start under it is another process."""
        self.starts[path] = self.starts.get(path, 0) + (event["event"] == "start")
        if self.starts[path] > 1:
            event["process"] += (self.starts[path] - 1) << 32
        return event
