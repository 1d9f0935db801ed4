"""The agent's socket. docs/agent-protocol.md describes what crosses it.

A thread reads the replies, so that a signal in the main thread cannot lose one.
"""

from __future__ import annotations

import itertools
import json
import os
import socket
import threading
import weakref
from contextlib import suppress
from typing import Any, Callable

from ._threads import Changes
from .errors import AgentError, from_reply

VERSION = 2
DEFAULT_SOCKET = "/run/braid/agent.sock"
_MAX_PACKET = 64 << 10
_HELLO_TIMEOUT = 30.0
_GOODBYE_TIMEOUT = 1.0  # a live agent hangs up at once
_LONGEST_WAIT = 30 * 24 * 3600.0  # seconds: the most that the agent accepts


def milliseconds(seconds: float) -> int:
    """A time limit as a request carries it. One that is meant for "never" becomes the longest."""
    return int(min(seconds, _LONGEST_WAIT) * 1000)


class Request:
    """A request that has been sent. ``reply`` is None until its answer is read."""

    reply: dict[str, Any] | None = None

    @property
    def failed(self) -> bool:
        return self.reply is not None and "error" in self.reply


class Connection:
    """One rank's connection. Threads may share it."""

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
        self._changes = Changes()
        self._closed = False  # by this end
        self._ended = False  # no more replies will come
        threading.Thread(target=self._read, name="braid-replies", daemon=True).start()
        _open.add(self)
        hello = self.call("hello", _HELLO_TIMEOUT, version=VERSION)
        self.site: str = hello["site"]
        self.host: int = hello["host"]
        self.sites: list[str] = hello["sites"]  # of the whole cluster
        self.site_ids: dict[str, int] = hello["site_ids"]

    def send(self, kind: str, fd: int | None = None, **fields: Any) -> Request:
        """Send a request without waiting for its reply."""
        number = next(self._ids)
        packet = json.dumps({"id": number, "type": kind, **fields}).encode()
        request = self._unanswered[number] = Request()
        try:
            if fd is None:
                self._socket.send(packet, socket.MSG_NOSIGNAL)
            else:
                socket.send_fds(self._socket, [packet], [fd], socket.MSG_NOSIGNAL)
        except OSError as e:
            raise self._lost() from e
        return request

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

    def _read(self) -> None:
        try:
            with suppress(OSError):
                for packet in iter(lambda: self._socket.recv(_MAX_PACKET), b""):
                    reply = json.loads(packet)
                    self._unanswered.pop(reply["id"]).reply = reply
                    self._changes.announce()
        finally:
            self._ended = True
            self._changes.announce()

    def _lost(self) -> AgentError:
        if self._closed:
            return AgentError(f"the connection to the Braid agent at {self.path} is closed")
        return AgentError(f"the Braid agent at {self.path} has gone away")


_open: weakref.WeakSet[Connection] = weakref.WeakSet()


def _disown() -> None:
    # A data loader's worker that kept the socket would hide its rank's death.
    for connection in list(_open):
        connection.disown()


os.register_at_fork(after_in_child=_disown)
