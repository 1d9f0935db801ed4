"""Publish versions of a large object, and follow the latest. docs/sending.md is the manual.

    braid.publish("weights", step, data)                          # at the trainer

    for version in braid.subscribe("oregon/0", "weights"):        # anywhere else
        load(version.data)
"""

from __future__ import annotations

import math
import mmap
import operator
import os
import socket
import weakref
from collections.abc import Iterator
from contextlib import closing, suppress
from typing import IO, Any, NamedTuple

import numpy as np

from . import _memory
from ._arrays import Bytes, as_array
from ._connection import Connection, Request
from .errors import BraidError, from_reply


class Version(NamedTuple):
    """All of one version. Writing to ``data`` changes only this process's copy."""

    number: int
    data: memoryview


def _as_bytes(part: Any) -> Bytes:
    if isinstance(part, (str, dict, os.PathLike)):
        raise TypeError(f"a version is bytes or arrays, not {type(part)}: serialise it first, or send a file with braid cp")
    array = np.asarray(memoryview(part)) if isinstance(part, (bytes, bytearray, memoryview, mmap.mmap)) else as_array(part)
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8)


def _shared_file() -> IO[bytes]:
    return open(os.memfd_create("braid-version"), "w+b")


def publish(name: str, number: int, data: Any, *, agent: str | None = None) -> None:
    """Make ``data`` the latest version of a name. It is bytes, an array, or a list of those, which are joined.

    The call returns once the agent has a copy, and waits for no subscriber. The agent offers that
    until the next version, until withdraw(), or until it stops. The number is only a label.
    """
    number = operator.index(number)
    if not isinstance(name, str) or not 0 <= number < 1 << 64:
        raise ValueError(f"a version needs a string for its name and a number from 0 to 2**64 - 1, not {name!r} and {number}")
    parts = [_as_bytes(part) for part in (data if isinstance(data, (list, tuple)) else [data])]
    size = sum(part.size for part in parts)
    if size > _memory.free():
        raise BraidError(f"no room in memory for a copy of the {size >> 20} MiB of {name!r}")
    with closing(Connection(agent)) as connection, _shared_file() as file:
        connection.ask("publish", file.fileno(), name=name, number=number, size=size)
        file.writelines(part.data for part in parts)  # the agent sends each piece as soon as it is there


def withdraw(name: str, *, agent: str | None = None) -> None:
    """Stop offering a name, and free the agent's copy."""
    with closing(Connection(agent)) as connection:
        connection.ask("withdraw", name=name)


def subscribe(publisher: str, name: str, *, agent: str | None = None) -> Subscription:
    """Follow what a host such as "oregon/0" publishes under a name. A site alone means its host 0. It need not run yet."""
    return Subscription(publisher if "/" in publisher else f"{publisher}/0", name, agent)


def _hang_up(connection: Connection) -> None:
    """Have the agent free the last version of a subscription that was dropped. The garbage collector must not wait."""
    with suppress(OSError):
        connection._socket.shutdown(socket.SHUT_RDWR)


class Subscription:
    """The latest version of a name, each time that it is asked. It is an iterator and a context manager, for one thread."""

    def __init__(self, publisher: str, name: str, agent: str | None) -> None:
        self._publisher, self._name = publisher, name
        self._connection = Connection(agent)
        self._pending: tuple[Request, IO[bytes]] | None = None
        weakref.finalize(self, _hang_up, self._connection)

    def next(self, timeout: float | None = None) -> Version:
        """Wait until the latest version is another than was last returned, and return all of it. Those in between are skipped.

        Raises:
            TimeoutError: It has not all come yet. It goes on coming, so a timeout of 0 polls.
        """
        if self._pending is None:
            file = _shared_file()
            self._pending = self._connection.send("receive", file.fileno(), address=self._publisher, name=self._name), file
        request, file = self._pending
        self._connection.wait(lambda: request.reply is not None, math.inf if timeout is None else timeout)
        if request.reply is None:
            raise TimeoutError(f"no new version of {self._name!r} has come from {self._publisher} in {timeout} s")
        self._pending = None
        with file:
            if request.failed:
                raise from_reply(request.reply["error"])
            size = request.reply.get("size", 0)
            data = mmap.mmap(file.fileno(), size, access=mmap.ACCESS_COPY) if size else bytearray()
        return Version(request.reply.get("number", 0), memoryview(data))

    def close(self) -> None:
        """End the subscription. The versions that it has returned stay valid."""
        self._connection.close()
        if self._pending:
            self._pending[1].close()
        self._pending = None

    def __iter__(self) -> Iterator[Version]:
        return self

    def __next__(self) -> Version:
        return self.next()

    def __enter__(self) -> Subscription:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
