"""Messages from one rank to another, over Braid's streams. They belong to no step.

A stream begins with the names of both mailboxes, and carries nothing more until the receiver has said that it reads it. When the agent
at either end is being restarted, the sender ends the stream between two messages, waits until the receiver has read that end, and dials again.
So no message is in an agent that stops.

For the same reason a receiver always reads. If too much waits for its receives, it asks the sender to pause: see _Origin.has_room.
"""

from __future__ import annotations

import itertools
import math
import socket
import struct
import threading
import time
import uuid
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Callable

import numpy as np

from ._arrays import Bytes
from ._connection import LOOK_EVERY, Connection, T
from ._threads import Changes, Worker, in_background, uninterrupted
from .errors import AgentError, BraidError

_HEAD = struct.Struct("<qqqq")  # the group, the sender's rank in it, the tag, and the number of bytes that follow
# In place of that number: the sender has begun its stream, whose own number is the tag, and so many bytes
# of its address follow as the group says; or it has ended it, and will dial again.
_BEGIN, _END = -1, -2
_PROBE_EVERY = 2.0  # seconds
_UNANSWERED = 5.0  # seconds for which a dial has waited, before it is put down to a rank that is known to have gone
_NAME = 32  # bytes
_READING, _UNKNOWN, _MOVING, _FULL = b"r", b"u", b"m", b"f"  # all that a receiver says
_ROOM = 64 << 20  # bytes of one sender's messages that may wait for their receives
_UPKEEP = 512  # bytes that a waiting message takes besides its own
_DOUBLING = 3.0  # seconds


@dataclass(eq=False)
class Delivery:
    """A send or a receive that has been started."""

    group: int
    peer: int | None  # None until a receive from anyone has found its sender
    tag: int
    address: str  # of the peer's mailbox, if that is known
    take: Callable[[Bytes], None] | None = None  # where a receive puts the bytes
    done: bool = False
    error: Exception | None = None
    number: int = 0  # receives are served in this order


@dataclass(eq=False)
class _Message:
    number: int  # in the order of arrival
    origin: _Origin
    data: Bytes


@dataclass(eq=False)
class _Route:
    """The way to another mailbox. Only its writer changes it."""

    address: str
    writer: Worker
    stream: socket.socket | None = None
    dialled: int = 0
    paused: socket.socket | None = None  # the stream, while its receiver has no room; _watch() sets it
    broken: Exception | None = None  # it is then not dialled again, or a message could overtake one that was lost


@dataclass(eq=False)
class _Origin:
    """Another mailbox that sends to this one."""

    senders: set[tuple[int, int]] = field(default_factory=set)  # groups and ranks
    ended: int = 0  # how many of its streams have, in good order
    gone: bool = False
    held: int = 0  # bytes of its messages that wait for their receives
    since: float = 0.0  # when one of them was last taken, or the first came

    def has_room(self, slack: int) -> bool:
        """A receiver that takes none may be waiting for the sender, in ways that Braid cannot see. So the room grows until it does."""
        return self.held <= _ROOM + slack or math.log2((self.held - slack) / _ROOM) <= (time.monotonic() - self.since) / _DOUBLING


class Mailbox:
    """One process's messages, in all its groups. Those with the same group, sender and tag are received in the order sent.

    A message is kept in memory until it is received. A send waits only while its receiver holds too many, and never for good.
    """

    def __init__(self, timeout: float, agent: str | None = None) -> None:
        self.changes = Changes()
        self._connection = Connection(agent, timeout)
        self.site, self.host = self._connection.site, self._connection.host
        # A port can be used again, and a message that was meant for its last mailbox must not land in this one.
        self._name = uuid.uuid4().hex
        self._timeout = timeout
        self._routes: dict[str, _Route] = {}
        self._sends: set[Delivery] = set()  # that are not done
        self._origins: dict[bytes, _Origin] = {}
        self._dials: dict[object, tuple[str, float]] = {}  # that are under way: to which address, and since when
        self._waited_for: set[Delivery] = set()  # by some thread, now
        self._closing = self._closed = False
        self._numbers = itertools.count()
        self._lock = threading.Lock()  # for the next eight, for what origins hold, and to give a route its stream
        self.abandoned: set[tuple[int, str, int]] = set()  # the groups, addresses and tags of sends that have timed out
        # Both are by group and tag, and then by sender, and keep nothing that is empty.
        self._arrived: dict[tuple[int, int], dict[int | None, deque[_Message]]] = {}
        self._awaited: dict[tuple[int, int], dict[int | None, deque[Delivery]]] = {}
        self._gone: set[tuple[int, int]] = set()  # groups and senders
        self._strangers: set[str] = set()  # the addresses that _await_first_stream is watching
        self._reading: dict[socket.socket, bytes] = {}  # with the name of the origin
        self._moving = True  # to the next agent, or the first
        self._stranded: Exception | None = None  # why it could not
        self.address = f"{self._name}@{self._listen(self._connection, 0)}"
        self._port = int(self.address.rpartition(":")[2])
        self._connection.sign_for("", self._port)
        self._settle_at(self._connection)

    @uninterrupted
    def send(self, group: int, sender: int, peer: int, address: str, tag: int, data: Bytes) -> Delivery:
        """Start to send. It is done, and the bytes are free again, once the agent has them."""
        with self._lock:
            if address not in self._routes:
                self._routes[address] = _Route(address, Worker("braid-send"))
        delivery, route = Delivery(group, peer, tag, address), self._routes[address]
        self._sends.add(delivery)
        route.writer.submit(self._write, delivery, sender, route, data)
        return delivery

    @uninterrupted
    def receive(self, group: int, peer: int | None, tag: int, take: Callable[[Bytes], None], address: str = "") -> Delivery:
        """With the peer's ``address``, it fails even if that peer goes before its first message."""
        with self._lock:
            delivery = Delivery(group, peer, tag, address, take, number=next(self._numbers))
            self._awaited.setdefault((group, tag), {}).setdefault(peer, deque()).append(delivery)
            if senders := [sender for sender in self._arrived.get((group, tag), {}) if peer in (None, sender)]:
                self._match(group, tag, min(senders, key=lambda sender: self._arrived[group, tag][sender][0].number))
            else:
                self._fail_if_gone([delivery])
            if address and address not in self._strangers and address[:_NAME].encode() not in self._origins:
                self._strangers.add(address)
                threading.Thread(target=self._await_first_stream, args=[address], name="braid-probe", daemon=True).start()
        return delivery

    def wait(self, delivery: Delivery, timeout: float, who_has_gone: Callable[[], str] = str) -> None:
        """Return once it is done, or raise. A receive that has failed takes no later message.

        A dial is never refused if the peer's agent has ended too. Then only the caller can know that it has gone.
        """
        try:
            self._waited_for.add(delivery)
            if not delivery.done:
                self.changes.announce()
                self._await_end(delivery, timeout, who_has_gone)
        finally:
            self._waited_for.discard(delivery)
        if delivery.error is not None:
            raise delivery.error

    def _await_end(self, delivery: Delivery, timeout: float, who_has_gone: Callable[[], str]) -> None:
        end = time.monotonic() + timeout
        while not self.changes.wait(lambda: delivery.done, min(end - time.monotonic(), _PROBE_EVERY)):
            peer, now = "any rank" if delivery.peer is None else f"rank {delivery.peer}", time.monotonic()
            unanswered = any(to == delivery.address and now - since > _UNANSWERED for to, since in list(self._dials.values()))
            if now >= end:
                late = f"Timed out after {timeout:g} s on a message with tag {delivery.tag}, to or from {peer}"
                self._give_up(delivery, f"{late}: check that each send has a recv with the same tag")
            elif unanswered and (who := who_has_gone()):
                self._sends.discard(delivery)
                self._give_up(delivery, f"{peer} cannot be reached, and {who}")

    def withdraw_all(self, group: int) -> None:
        """Once it returns, none of the receives that the group has started will write."""
        with self._lock:
            for delivery in self._all_awaited():
                if delivery.group == group:
                    self._withdraw(delivery, "the group was closed before this message came")

    def close(self, timeout: float) -> None:
        """Wait that long to hand the agent all that is being sent, or for its receivers to have it if that agent is stopping."""
        routes, self._closing = list(self._routes.values()), True
        self.changes.announce()
        self.changes.wait(lambda: not self._sends and not (self._moving and any(route.stream for route in routes)), timeout)
        self._closed = True
        self.changes.announce()
        for route in list(self._routes.values()):
            route.writer.stop(0)
            if stream := route.stream:
                _hang_up(stream)
        self._connection.close()

    @uninterrupted
    def _give_up(self, delivery: Delivery, why: str) -> None:
        with self._lock:
            if not delivery.done:
                if delivery in self._sends:
                    self.abandoned.add((delivery.group, delivery.address, delivery.tag))
                self._withdraw(delivery, why)

    def _withdraw(self, delivery: Delivery, why: str) -> None:
        if delivery.take:
            _remove(self._awaited, (delivery.group, delivery.tag), delivery.peer, delivery)
        self._finish(delivery, BraidError(why))

    def _finish(self, delivery: Delivery, error: Exception | None = None) -> None:
        delivery.error = delivery.error or error
        delivery.done = True
        self.changes.announce()

    # Sending.

    def _write(self, delivery: Delivery, sender: int, route: _Route, data: Bytes) -> None:
        self.changes.wait(lambda: route.paused is None or route.paused is not route.stream or self._moving or self._closing)
        self._put(route, _HEAD.pack(delivery.group, sender, delivery.tag, data.size), data)
        self._sends.discard(delivery)
        self._finish(delivery, route.broken and BraidError(f"cannot send to rank {delivery.peer}: {route.broken}"))

    def _put(self, route: _Route, *parts: bytes | Bytes) -> None:
        """Write to a route's stream, which is dialled if need be."""
        try:
            while route.stream is None and not route.broken:
                self._dial(route)
            for part in parts:
                if route.stream and not route.broken:
                    route.stream.sendall(part, socket.MSG_NOSIGNAL)
        except (OSError, BraidError) as error:
            route.broken = error

    def _dial(self, route: _Route) -> None:
        """Give a route a stream, unless an agent's restart gets in the way."""
        self.changes.wait(lambda: not self._moving or self._closed)
        if self._stranded or self._closed:
            raise self._stranded or AgentError("the mailbox is closed")
        name, connection = route.address[:_NAME], self._connection
        try:
            stream = self._call(connection, route.address)
        except AgentError:
            if self._moving or connection is not self._connection:
                return
            raise
        answer = b""
        with suppress(OSError):
            stream.sendall((name + self._name).encode(), socket.MSG_NOSIGNAL)
            answer = stream.recv(1)
        with self._lock:
            if answer == _READING and not self._moving and connection is self._connection:
                route.stream = stream
        if route.stream is None:
            stream.close()
            if answer == _UNKNOWN:
                raise BraidError("it has gone, and another has its port")
            return time.sleep(LOOK_EVERY)
        stream.sendall(_HEAD.pack(len(self.address), 0, route.dialled, _BEGIN) + self.address.encode(), socket.MSG_NOSIGNAL)
        route.dialled += 1
        threading.Thread(target=self._watch, args=[route, stream], name="braid-watch", daemon=True).start()

    def _call(self, connection: Connection, address: str) -> socket.socket:
        dial = object()
        self._dials[dial] = address, time.monotonic()
        try:
            return _open(connection, "dial", address=address.partition("@")[2], greets=True)
        finally:
            del self._dials[dial]

    def _watch(self, route: _Route, stream: socket.socket) -> None:
        word = _READING
        while word in (_READING, _FULL):
            try:
                word = stream.recv(1)
            except OSError:
                word = b""
            if route.stream is stream:
                route.paused = stream if word == _FULL else None
                self.changes.announce()
        if word == _MOVING:
            route.writer.submit(self._renew, route, stream)

    def _renew(self, route: _Route, stream: socket.socket) -> None:
        """End a stream, and dial the next at once: only that would tell the receiver of this process's end."""
        if route.stream is stream:
            self._put(route, _HEAD.pack(0, 0, 0, _END))
            with suppress(OSError):
                while not route.broken and stream.recv(1):  # the receiver hangs up once it has every message
                    pass
            _hang_up(stream)
            route.stream = None
            self.changes.announce()
            self._put(route)

    # Moving to the next agent.

    def across_restarts(self, connect: Callable[[], T]) -> T:
        """Make another connection to the agent, and again if it fails while that is being restarted."""
        while True:
            before = self._connection
            try:
                return connect()
            except AgentError:
                self.changes.wait(lambda: self._closed or not self._moving, self._timeout)
                if self._connection is before:
                    raise

    def _listen(self, connection: Connection, port: int) -> str:
        connection.on_restart = threading.Thread(target=self._move, args=[connection], name="braid-move", daemon=True).start
        connection.patience = lambda: self._timeout
        return connection.call("listen", self._timeout, port=port, outlasts_agent=True)["address"]

    def _settle_at(self, connection: Connection) -> None:
        with self._lock:
            self._connection, self._moving = connection, False
        self.changes.announce()
        threading.Thread(target=self._accept, args=[connection], name="braid-accept", daemon=True).start()

    def _move(self, connection: Connection) -> None:
        self.changes.wait(lambda: self._closed or (self._connection is connection and not self._moving))  # the last move's end
        with self._lock:
            self._moving, routes = True, list(self._routes.values())
            for stream in self._reading:
                with suppress(OSError):
                    stream.send(_MOVING, socket.MSG_NOSIGNAL | socket.MSG_DONTWAIT)
            for route in routes:
                if own := route.stream:
                    route.writer.submit(self._renew, route, own)
        self.changes.announce()  # to sends that are held back
        # If that takes too long the agent breaks the streams, which ends this wait too.
        self.changes.wait(lambda: self._closed or not (self._reading or any(route.stream for route in routes)))
        sign, connection.sign = connection.sign, None
        connection.close()
        successor = self._find_successor(connection.path) or connection
        successor.sign = sign
        self._settle_at(successor)
        if self._closed or self._stranded:
            successor.close()

    def _find_successor(self, path: str) -> Connection | None:
        while not self._closed and not self._stranded:
            successor = None
            try:
                successor = Connection(path, self._timeout)
                self._listen(successor, self._port)
                return successor
            except (AgentError, TimeoutError):  # it may have been stopped in its turn
                time.sleep(LOOK_EVERY)
            except BraidError as error:
                self._stranded = error
            if successor:
                successor.close()
        return None

    # Receiving.

    def _accept(self, connection: Connection) -> None:
        with suppress(BraidError, OSError):  # the mailbox has been closed, or has moved
            while True:
                stream = _open(connection, "accept")
                threading.Thread(target=self._read, args=[stream, connection], name="braid-receive", daemon=True).start()

    def _read(self, stream: socket.socket, connection: Connection) -> None:
        with stream, suppress(OSError, EOFError):
            names = _read_exactly(stream, 2 * _NAME).tobytes()
            if names[:_NAME] != self._name.encode():
                return stream.sendall(_UNKNOWN, socket.MSG_NOSIGNAL)
            with self._lock:
                if self._moving or connection is not self._connection:
                    return  # the agent breaks the stream when this mailbox leaves it
                stream.send(_READING, socket.MSG_NOSIGNAL)
                self._reading[stream] = names[_NAME:]
            try:
                length, _, number, _ = _HEAD.unpack(_read_exactly(stream, _HEAD.size))
                address = _read_exactly(stream, length).tobytes().decode()
                origin = self._origins.setdefault(names[_NAME:], _Origin())
                self.changes.wait(lambda: origin.ended == number or origin.gone or self._closed, self._timeout)
                self._read_messages(stream, origin, number, address)
            finally:
                with self._lock:
                    del self._reading[stream]
                self.changes.announce()
            stream.close()
            self._await_next_stream(origin, number + 1, address)

    def _await_next_stream(self, origin: _Origin, number: int, address: str) -> None:
        """Between two streams, only a dial can show that their sender has gone."""
        while not self.changes.wait(lambda: self._closed or origin.gone or origin.ended != number, _PROBE_EVERY):
            if self.has_gone(address) and origin.ended == number:
                self._mourn(origin)

    def _await_first_stream(self, address: str) -> None:
        """So it is before the first, for as long as a receive waits."""
        name = address[:_NAME].encode()
        while True:
            self.changes.wait(lambda: self._closed or name in self._origins, _PROBE_EVERY)
            gone = not self._closed and name not in self._origins and self.has_gone(address)
            with self._lock:
                awaited = {(d.group, d.peer) for d in self._all_awaited() if d.address == address}
                if self._closed or name in self._origins or not awaited:
                    return self._strangers.remove(address)
                if gone:
                    self._gone |= awaited
                    self._fail_if_gone(self._all_awaited())

    def has_gone(self, address: str) -> bool:
        """Whether a mailbox has, and all that it sent has been read."""
        name = address[:_NAME].encode()
        try:
            if name not in list(self._reading.values()):
                self._call(self._connection, address).close()
        except AgentError:
            pass  # this mailbox is moving
        except BraidError:
            return name not in list(self._reading.values())
        return False

    def _read_messages(self, stream: socket.socket, origin: _Origin, number: int, address: str) -> None:
        def may_send(slack: int = 0) -> bool:
            return origin.has_room(slack) or self._closed or any(d.address in ("", address) and not d.done for d in self._waited_for.copy())

        def pause_sender() -> None:
            stream.send(_FULL, socket.MSG_NOSIGNAL)
            while not self.changes.wait(may_send, LOOK_EVERY):
                pass
            stream.send(_READING, socket.MSG_NOSIGNAL)

        pause = None
        with suppress(OSError, EOFError):
            while origin.ended == number and not origin.gone:
                group, sender, tag, size = _HEAD.unpack(_read_exactly(stream, _HEAD.size))
                if size == _END:
                    origin.ended += 1
                    return
                origin.senders.add((group, sender))
                data = _read_exactly(stream, size)
                with self._lock:
                    self._arrived.setdefault((group, tag), {}).setdefault(sender, deque()).append(_Message(next(self._numbers), origin, data))
                    origin.since = origin.since if origin.held else time.monotonic()
                    origin.held += size + _UPKEEP
                    self._match(group, tag, sender)
                if not may_send(_ROOM // 8) and (pause is None or pause.done()):
                    pause = in_background(pause_sender)
        self._mourn(origin)

    def _mourn(self, origin: _Origin) -> None:
        with self._lock:
            origin.gone = True
            self._gone |= origin.senders
            self._fail_if_gone(self._all_awaited())

    # These need the lock.

    def _all_awaited(self) -> list[Delivery]:
        return [delivery for by_peer in self._awaited.values() for queue in by_peer.values() for delivery in queue]

    def _fail_if_gone(self, awaited: list[Delivery]) -> None:
        for delivery in awaited:
            if (delivery.group, delivery.peer) in self._gone or self._origins.get(delivery.address[:_NAME].encode(), _Origin()).gone:
                self._withdraw(delivery, f"rank {delivery.peer} has gone without sending tag {delivery.tag}")

    def _match(self, group: int, tag: int, sender: int | None) -> None:
        """Give the sender's first message to the first receive that it suits, if there is one."""
        awaited = self._awaited.get((group, tag), {})
        if firsts := [awaited[peer][0] for peer in (sender, None) if peer in awaited]:
            delivery, message = min(firsts, key=lambda first: first.number), self._arrived[group, tag][sender][0]
            _remove(self._awaited, (group, tag), delivery.peer, delivery)
            _remove(self._arrived, (group, tag), sender, message)
            message.origin.held -= message.data.size + _UPKEEP
            delivery.peer, message.origin.since = sender, time.monotonic()
            try:
                delivery.take(message.data)
            except Exception as error:
                delivery.error = error
            self._finish(delivery)


def _remove(queues: dict[tuple[int, int], dict[int | None, deque[T]]], key: tuple[int, int], sender: int | None, item: T) -> None:
    queues[key][sender].remove(item)
    if not queues[key][sender]:
        del queues[key][sender]
    if not queues[key]:
        del queues[key]


def _open(connection: Connection, kind: str, **fields: object) -> socket.socket:
    mine, agents = socket.socketpair()
    try:
        with agents:
            connection.call(kind, math.inf, agents.fileno(), **fields)
    except BaseException:
        mine.close()
        raise
    mine.settimeout(None)
    return mine


def _hang_up(stream: socket.socket) -> None:
    with suppress(OSError):
        stream.shutdown(socket.SHUT_RDWR)  # closing alone would leave it open for the thread that watches it
    stream.close()


def _read_exactly(stream: socket.socket, size: int) -> Bytes:
    data = np.empty(size, np.uint8)
    filled = 0
    while filled < size:
        count = stream.recv_into(data[filled:])
        if count == 0:
            raise EOFError
        filled += count
    return data
