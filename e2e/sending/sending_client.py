"""A program on a host of the lab. It publishes, subscribes or takes steps, and prints times and checksums."""

from __future__ import annotations

import sys
import time
import zlib

import numpy as np

import braid


def publish() -> None:
    for line in sys.stdin:
        number, size = map(int, line.split())
        data = np.resize(np.random.default_rng(number).integers(256, size=1_000_003, dtype=np.uint8), size)
        began = time.time()
        braid.publish("weights", number, data)
        print(began, zlib.crc32(data.data), number, flush=True)


def subscribe(publisher: str) -> None:
    while True:
        try:
            with braid.subscribe(publisher, "weights") as versions:
                for number, data in versions:
                    print(time.time(), zlib.crc32(data), number, flush=True)
        except braid.AgentError:
            time.sleep(0.2)


def train(size: str) -> None:
    gradient = np.random.default_rng().standard_normal(int(size) // 4, np.float32)
    with braid.join("beside", hosts={site: [2] for site in sys.stdin.readline().split()}) as job:
        for _ in sys.stdin:
            began = time.time()
            job.all_reduce(gradient)
            print(time.time() - began, flush=True)


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
