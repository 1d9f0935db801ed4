"""The agent's socket. docs/agent-protocol.md describes what crosses it.

A thread reads the replies, so that a signal in the main thread cannot lose one.
"""

from __future__ import annotations

import fcntl
import hashlib
import itertools
import json
import logging
import os
import socket
import struct
import threading
import time
import weakref
from contextlib import suppress
from typing import Any, Callable, TypeVar

from ._threads import Changes
from .errors import AgentError, BraidError, from_reply

log = logging.getLogger("braid")
T = TypeVar("T")

VERSION = 4
DEFAULT_SOCKET = "/run/braid/agent.sock"
LOOK_EVERY = 0.05  # seconds between looks for an agent that is being restarted
_MAX_PACKET, _MAX_REQUEST = 64 << 10, 16 << 20
_USUAL_TIMEOUT = 600.0  # seconds, as for a job; it is for calls that belong to none
_LEAST_TIMEOUT = 30.0
_GOODBYE_TIMEOUT = 1.0  # a live agent hangs up at once
_LONGEST_WAIT = 30 * 24 * 3600.0  # seconds: the most that the agent accepts


def milliseconds(seconds: float) -> int:
    """A time limit as a request carries it. One that is meant for "never" becomes the longest."""
    return int(min(seconds, _LONGEST_WAIT) * 1000)


class Request:
    """A request that has been sent. ``reply`` is None until its answer is read."""

    reply: dict[str, Any] | None = None

    def __init__(self, kind: str = "", packet: bytes = b"", fd: int | None = None) -> None:
        self.kind, self.packet, self.fd = kind, packet, fd

    @property
    def failed(self) -> bool:
        return self.reply is not None and "error" in self.reply


def agent_path(given: str | None) -> str:
    return given or os.environ.get("BRAID_AGENT") or DEFAULT_SOCKET


def connect(path: str) -> socket.socket:
    agent = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    agent.settimeout(None)
    try:
        agent.connect(path)
    except OSError:
        agent.close()
        raise
    return agent


def _reach(path: str, connect: Callable[[str], socket.socket]) -> socket.socket:
    """Connect. An agent that this process's other connections expect to be restarted is waited for as they do."""
    began = time.monotonic()
    while True:
        try:
            return connect(path)
        except OSError as e:
            if not any(c.path == path and not c._ended and time.monotonic() - began < c.patience() for c in list(_open)):
                raise AgentError(
                    f"cannot reach the Braid agent at {path} ({e.strerror or e}): start "
                    "`braid agent` as this user, and set BRAID_AGENT to the path of its socket"
                ) from None
        time.sleep(LOOK_EVERY)


def once_started(call: Callable[[], T], timeout: float) -> T:
    """Make a first connection. A daemon that was told to stop is waited for, unlike one that died or was never started."""
    path, deadline, stopped, first = agent_path(None), time.monotonic() + timeout, False, True
    while True:
        try:
            return call()
        except AgentError:
            if not stopped and os.path.exists(path + ".stopped"):
                log.warning("the Braid agent at %s has stopped; waiting for it to be started again", path)
                stopped = True
            if time.monotonic() > deadline or not (stopped or first):  # the next may have come before that look
                raise
        first = False
        time.sleep(LOOK_EVERY)


def write(agent: socket.socket, packet: bytes, fd: int | None) -> None:
    if len(packet) > _MAX_PACKET:
        with open(os.memfd_create("braid-request"), "wb") as file:
            file.write(packet)
            file.flush()
            write(agent, b'{"id": %d, "type": "file"}' % json.loads(packet)["id"], file.fileno())
    elif fd is None:
        agent.send(packet, socket.MSG_NOSIGNAL)
    else:
        socket.send_fds(agent, [packet], [fd], socket.MSG_NOSIGNAL)


def read(agent: socket.socket) -> dict[str, Any] | None:
    """The next packet, or None at the end."""
    while True:
        # An agent that hangs up on unread requests is reported before its last packets.
        with suppress(ConnectionResetError):
            packet = agent.recv(_MAX_PACKET)
            return json.loads(packet) if packet else None


class Connection:
    """One rank's connection. Threads may share it."""

    _connect = staticmethod(connect)

    def __init__(self, path: str | None, timeout: float = _USUAL_TIMEOUT) -> None:
        self.path = agent_path(path)
        self.timeout: Callable[[], float] = lambda: timeout  # see ask
        self.on_restart: Callable[[], None] = lambda: None  # called by the thread that reads
        self.patience: Callable[[], float] = lambda: 0.0  # for the agent's successor
        self.sign: int | None = None  # see sign_for
        self._ids = itertools.count(1)
        self._unanswered: dict[int, Request] = {}
        self._socket = _reach(self.path, self._connect)
        self._changes = Changes()
        self._closed = False  # by this end
        self._ended = False  # no more replies will come
        threading.Thread(target=self._read, name="braid-replies", daemon=True).start()
        _open.add(self)
        hello = self.ask("hello", version=VERSION)
        self.site: str = hello["site"]
        self.host: int = hello["host"]
        self.sites: list[str] = hello["sites"]  # of the whole cluster
        self.site_ids: dict[str, int] = hello["site_ids"]

    def send(self, kind: str, fd: int | None = None, **fields: Any) -> Request:
        """Send a request without waiting for its reply."""
        number = next(self._ids)
        packet = json.dumps({"id": number, "type": kind, **fields}).encode()
        if len(packet) > _MAX_REQUEST:
            raise ValueError(f"a request to {kind} has {len(packet)} bytes, and the agent takes at most {_MAX_REQUEST}")
        request = Request(kind, packet, fd)
        self._post(number, request)
        return request

    def _post(self, number: int, request: Request) -> None:
        self._unanswered[number] = request
        try:
            write(self._socket, request.packet, request.fd)
        except OSError as e:
            raise self._lost() from e

    def wait(self, until: Callable[[], bool], timeout: float) -> bool:
        """Wait for replies that make the condition hold, or return False after the timeout."""
        self._changes.wait(lambda: until() or self._ended, timeout)
        ended = self._ended  # read first: the last reply may arrive just before the end
        if until():
            return True
        if ended:
            raise self._lost()
        return False

    def call(self, kind: str, timeout: float, /, fd: int | None = None, **fields: Any) -> dict[str, Any]:
        """Send a request and return its reply, or raise its error."""
        request = self.send(kind, fd, **fields)
        self._await_reply(request, timeout)
        if request.reply is None:
            self.close(goodbye=False)
            raise TimeoutError(f"no answer to {kind} from the Braid agent in {timeout:g} s")
        if request.failed:
            raise from_reply(request.reply["error"])
        return request.reply

    def ask(self, kind: str, /, fd: int | None = None, **fields: Any) -> dict[str, Any]:
        """A call that the agent answers at once, unless it is paused. That is waited out like any other fault."""
        return self.call(kind, max(self.timeout(), _LEAST_TIMEOUT), fd, **fields)

    def _await_reply(self, request: Request, timeout: float) -> None:
        self.wait(lambda: request.reply is not None, timeout)

    def sign_for(self, job: str, number: int) -> None:
        """Show the agent's successor that this process lives, even if it is paused, and wants a job's local rank or a port."""
        byte = int.from_bytes(hashlib.sha256(f"{self.site}/{self.host} {job} {number}".encode()).digest()[:7], "big")
        with suppress(OSError):  # it then has ten seconds in which to come back
            self.sign = os.open(os.path.dirname(self.path) or ".", os.O_RDONLY)
            fcntl.fcntl(self.sign, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, os.SEEK_SET, byte, 1, 0))

    def _drop_sign(self) -> None:
        sign, self.sign = self.sign, None
        if sign is not None:
            os.close(sign)

    def close(self, goodbye: bool = True) -> None:
        """Hang up. Without a goodbye the agent takes the rank for dead."""
        self._drop_sign()
        if goodbye:
            with suppress(AgentError):
                self.send("leave")
                # Closing on unread replies would reset the connection, goodbye and all.
                self._changes.wait(lambda: self._ended, _GOODBYE_TIMEOUT)
        self._closed = True
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)  # wakes the reader
        self._changes.wait(lambda: self._ended)
        self._socket.close()

    def disown(self) -> None:
        """In a forked child, let go of the socket without disturbing the parent's use of it."""
        self._closed = self._ended = True
        self._socket.close()
        self._drop_sign()

    def _read(self) -> None:
        try:
            with suppress(OSError):
                while reply := read(self._socket):
                    self._hear(reply)
                    self._changes.announce()
        finally:
            self._ended = True
            self._changes.announce()

    def _hear(self, reply: dict[str, Any]) -> None:
        if reply.get("restarting"):
            self.on_restart()
        else:
            self._unanswered.pop(reply["id"]).reply = reply

    def _lost(self) -> BraidError:
        if self._closed:
            return AgentError(f"the connection to the Braid agent at {self.path} is closed")
        return AgentError(f"the Braid agent at {self.path} has gone away")


_open: weakref.WeakSet[Connection] = weakref.WeakSet()


def _disown() -> None:
    # A data loader's worker that kept the socket would hide its rank's death.
    for connection in list(_open):
        connection.disown()


os.register_at_fork(after_in_child=_disown)
