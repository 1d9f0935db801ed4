"""Messages from one rank to another, over Braid's streams. They belong to no step."""

from __future__ import annotations

import math
import socket
import struct
import threading
import uuid
from contextlib import suppress
from dataclasses import dataclass
from typing import Callable

import numpy as np

from ._arrays import Bytes
from ._connection import Connection
from ._threads import Changes, Worker, uninterrupted
from .errors import BraidError

_HEAD = struct.Struct("<qqqq")  # the group, the sender's rank in it, the tag, and the number of bytes that follow


@dataclass(eq=False)
class Delivery:
    """A send or a receive that has been started."""

    group: int
    peer: int | None  # None until a receive from anyone has found its sender
    tag: int
    take: Callable[[Bytes], None] | None = None  # where a receive puts the bytes
    done: bool = False
    error: Exception | None = None


@dataclass(eq=False)
class _Message:
    group: int
    sender: int
    tag: int
    data: Bytes


class Mailbox:
    """One process's messages, in all its groups. Those with the same group, sender and tag are received in the order sent.

    A message is kept in memory until it is received, so a send never waits for its receive.
    """

    def __init__(self, timeout: float, agent: str | None = None) -> None:
        self.changes = Changes()
        self._connection = Connection(agent)
        self.site, self.host = self._connection.site, self._connection.host
        # A port can be used again, and a message that was meant for its last mailbox must not land in this one.
        self._name = uuid.uuid4().hex
        self.address = f"{self._name}@{self._connection.call('listen', timeout)['address']}"
        self._writers: dict[str, Worker] = {}
        self._streams: dict[str, socket.socket] = {}  # each is used by its address's writer
        self._lock = threading.Lock()  # for the next three
        self._arrived: list[_Message] = []
        self._awaited: list[Delivery] = []
        self._gone: set[tuple[int, int]] = set()  # groups and senders
        threading.Thread(target=self._accept, name="braid-accept", daemon=True).start()

    @uninterrupted
    def send(self, group: int, sender: int, peer: int, address: str, tag: int, data: Bytes) -> Delivery:
        """Start to send. It is done, and the bytes are free again, once the agent has them."""
        if address not in self._writers:
            self._writers[address] = Worker("braid-send")
        delivery = Delivery(group, peer, tag)
        self._writers[address].submit(self._write, delivery, sender, address, data)
        return delivery

    @uninterrupted
    def receive(self, group: int, peer: int | None, tag: int, take: Callable[[Bytes], None]) -> Delivery:
        delivery = Delivery(group, peer, tag, take)
        with self._lock:
            self._awaited.append(delivery)
            self._match()
        return delivery

    def wait(self, delivery: Delivery, timeout: float) -> None:
        """Return once it is done, or raise. A receive that has timed out takes no later message."""
        if not self.changes.wait(lambda: delivery.done, timeout):
            self._give_up(delivery, timeout)
        if delivery.error is not None:
            raise delivery.error

    def close(self, timeout: float) -> None:
        """Wait that long to hand the agent all that is being sent."""
        for writer in self._writers.values():
            writer.stop(timeout)
        for stream in list(self._streams.values()):
            stream.close()
        self._connection.close()

    @uninterrupted
    def _give_up(self, delivery: Delivery, timeout: float) -> None:
        with self._lock:
            if delivery in self._awaited:
                self._awaited.remove(delivery)
            if not delivery.done:
                peer = "any rank" if delivery.peer is None else f"rank {delivery.peer}"
                late = f"Timed out after {timeout:g} s on a message with tag {delivery.tag}, to or from {peer}"
                self._finish(delivery, BraidError(f"{late}: check that each send has a recv with the same tag"))

    def _finish(self, delivery: Delivery, error: Exception | None = None) -> None:
        delivery.error = delivery.error or error
        delivery.done = True
        self.changes.announce()

    def _open(self, kind: str, timeout: float, **fields: str) -> socket.socket:
        mine, agents = socket.socketpair()
        with agents:
            self._connection.call(kind, timeout, agents.fileno(), **fields)
        mine.settimeout(None)
        return mine

    def _write(self, delivery: Delivery, sender: int, address: str, data: Bytes) -> None:
        try:
            if address not in self._streams:
                name, port = address.split("@")
                self._streams[address] = self._open("dial", math.inf, address=port)
                self._streams[address].sendall(name.encode(), socket.MSG_NOSIGNAL)
            # A stream that has broken is not dialled again, or a message could overtake one that was lost.
            self._streams[address].sendall(_HEAD.pack(delivery.group, sender, delivery.tag, data.size), socket.MSG_NOSIGNAL)
            self._streams[address].sendall(data, socket.MSG_NOSIGNAL)
        except (OSError, BraidError) as error:
            self._finish(delivery, BraidError(f"cannot send to rank {delivery.peer}: {error}"))
        else:
            self._finish(delivery)

    def _accept(self) -> None:
        with suppress(BraidError, OSError):  # the mailbox has been closed
            while True:
                stream = self._open("accept", math.inf)
                threading.Thread(target=self._read, args=[stream], name="braid-receive", daemon=True).start()

    def _read(self, stream: socket.socket) -> None:
        senders = set()
        with stream, suppress(OSError, EOFError):
            if _read_exactly(stream, len(self._name)).tobytes() != self._name.encode():
                return
            while True:
                group, sender, tag, size = _HEAD.unpack(_read_exactly(stream, _HEAD.size))
                senders.add((group, sender))
                message = _Message(group, sender, tag, _read_exactly(stream, size))
                with self._lock:
                    self._arrived.append(message)
                    self._match()
        with self._lock:
            self._gone |= senders
            self._match()

    def _match(self) -> None:
        """End every receive that can be ended. It needs the lock."""
        for delivery in list(self._awaited):
            tagged = (m for m in self._arrived if (m.group, m.tag) == (delivery.group, delivery.tag))
            message = next((m for m in tagged if delivery.peer in (None, m.sender)), None)
            if message is not None:
                self._arrived.remove(message)
                self._awaited.remove(delivery)
                self._hand_over(message, delivery)
            elif (delivery.group, delivery.peer) in self._gone:
                self._awaited.remove(delivery)
                self._finish(delivery, BraidError(f"rank {delivery.peer} has gone without sending tag {delivery.tag}"))

    def _hand_over(self, message: _Message, delivery: Delivery) -> None:
        delivery.peer = message.sender
        try:
            delivery.take(message.data)
        except Exception as error:
            self._finish(delivery, error)
        else:
            self._finish(delivery)


def _read_exactly(stream: socket.socket, size: int) -> Bytes:
    data = np.empty(size, np.uint8)
    filled = 0
    while filled < size:
        count = stream.recv_into(data[filled:])
        if count == 0:
            raise EOFError
        filled += count
    return data
