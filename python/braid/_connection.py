"""The agent's socket. docs/agent-protocol.md describes what crosses it.

There is no background thread: replies are read by whoever waits for one.
"""

from __future__ import annotations

import itertools
import json
import os
import select
import socket
import time
import weakref
from typing import Any, Callable

from .errors import AgentError, from_reply

VERSION = 1
DEFAULT_SOCKET = "/run/braid/agent.sock"
_MAX_PACKET = 64 << 10
_HELLO_TIMEOUT = 30.0
_LONGEST_POLL = 3600.0  # poll() takes milliseconds in a C int


class Request:
    """A request that has been sent. ``reply`` is None until its answer is read."""

    reply: dict[str, Any] | None = None

    @property
    def failed(self) -> bool:
        return self.reply is not None and "error" in self.reply


class Connection:
    """One rank's connection. Not safe for concurrent use."""

    def __init__(self, path: str | None) -> None:
        self.path = path or os.environ.get("BRAID_AGENT") or DEFAULT_SOCKET
        self._ids = itertools.count(1)
        self._unanswered: dict[int, Request] = {}
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._socket.settimeout(None)
        try:
            self._socket.connect(self.path)
        except OSError as e:
            self._socket.close()
            raise AgentError(
                f"cannot reach the Braid agent at {self.path} ({e.strerror or e}): start "
                "`braid agent` as this user, and set BRAID_AGENT to the path of its socket"
            ) from None
        self._readable = select.poll()
        self._readable.register(self._socket, select.POLLIN)
        _open.add(self)
        hello = self.call("hello", _HELLO_TIMEOUT, version=VERSION)
        self.site: str = hello["site"]
        self.host: int = hello["host"]

    def send(self, kind: str, fd: int | None = None, **fields: Any) -> Request:
        """Send a request without waiting for its reply."""
        number = next(self._ids)
        packet = json.dumps({"id": number, "type": kind, **fields}).encode()
        try:
            if fd is None:
                self._socket.send(packet, socket.MSG_NOSIGNAL)
            else:
                socket.send_fds(self._socket, [packet], [fd], socket.MSG_NOSIGNAL)
        except OSError as e:
            raise self._lost() from e
        request = self._unanswered[number] = Request()
        return request

    def wait(self, until: Callable[[], bool], timeout: float) -> bool:
        """Read replies until the condition holds, or return False after the timeout."""
        deadline = time.monotonic() + timeout
        while not until():
            if self._socket.fileno() < 0:
                raise self._lost()
            left = max(deadline - time.monotonic(), 0)
            if self._readable.poll(min(left, _LONGEST_POLL) * 1000):
                self._read()
            elif left == 0:
                return False
        return True

    def call(self, kind: str, timeout: float, /, fd: int | None = None, **fields: Any) -> dict[str, Any]:
        """Send a request and return its reply, or raise its error."""
        request = self.send(kind, fd, **fields)
        self.wait(lambda: request.reply is not None, timeout)
        if request.reply is None:
            self.close(goodbye=False)
            raise TimeoutError(f"no answer to {kind} from the Braid agent in {timeout:g} s")
        if request.failed:
            raise from_reply(request.reply["error"])
        return request.reply

    def close(self, goodbye: bool = True) -> None:
        """Hang up. Without a goodbye the agent takes the rank for dead."""
        if goodbye:
            try:
                self.send("leave")
                # Closing on unread replies would reset the connection, goodbye and all.
                self._socket.settimeout(1)
                while self._socket.recv(_MAX_PACKET):
                    pass
            except (AgentError, OSError):
                pass
        self._socket.close()

    def _read(self) -> None:
        try:
            packet = self._socket.recv(_MAX_PACKET)
        except OSError as e:
            raise self._lost() from e
        if not packet:
            raise self._lost()
        reply = json.loads(packet)
        self._unanswered.pop(reply["id"]).reply = reply

    def _lost(self) -> AgentError:
        if self._socket.fileno() < 0:
            return AgentError(f"the connection to the Braid agent at {self.path} is closed")
        self._socket.close()
        return AgentError(f"the Braid agent at {self.path} has gone away")


_open: weakref.WeakSet[Connection] = weakref.WeakSet()


def _disown() -> None:
    # A data loader's worker that kept the socket would hide its rank's death.
    for connection in list(_open):
        connection.close(goodbye=False)


os.register_at_fork(after_in_child=_disown)
