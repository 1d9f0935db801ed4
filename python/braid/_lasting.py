"""A job's connection that goes on with the next agent, if this one says that it is being restarted."""

from __future__ import annotations

import json
import logging
import os
import socket
import threading
import time
from contextlib import suppress
from typing import Any

from ._connection import LOOK_EVERY, VERSION, Connection, Request, connect, read, write
from .errors import AgentError, BraidError, from_reply

log = logging.getLogger("braid")

_STOPPING = "~"  # ends the name of the socket on which an agent that is waiting for a step still takes joins


class LastingConnection(Connection):
    """The agent's last packet is a ticket. With it the thread that reads joins the job again, and repeats what was not answered.

    Meanwhile requests only queue, so callers see a delay, which their own timeouts bound. An agent that dies gives no ticket.
    """

    has_met_other_sites = False  # this process has, in any job

    def __init__(self, path: str | None, timeout: float) -> None:
        self._sending = threading.Lock()  # for the next one, the socket, and the order of requests
        self._moving = False
        self._segments: list[int] = []  # their files
        self._joined = b"{}"  # the request
        self._order: list[str] = []  # the job's sites, as it was first told them
        self._why = ""  # it could not move
        self._end: dict[str, Any] | None = None  # the error with which an elastic job has ended meanwhile
        self._pauses = False  # its job does, for any host's restart
        self._moves = 0
        super().__init__(path, timeout)

    @staticmethod
    def _connect(path: str) -> socket.socket:
        try:
            return connect(path)
        except FileNotFoundError:
            return connect(path + _STOPPING)

    def close(self, goodbye: bool = True) -> None:
        super().close(goodbye and not self._moving)
        self._drop_segments()

    def disown(self) -> None:
        self._sending = threading.Lock()
        super().disown()
        self._drop_segments()

    def _drop_segments(self) -> None:
        segments, self._segments = self._segments, []
        for fd in segments:
            os.close(fd)

    def _post(self, number: int, request: Request) -> None:
        if self._ended:
            raise self._lost()
        with self._sending:
            self._unanswered[number] = request
            if not self._moving:
                try:
                    write(self._socket, request.packet, request.fd)
                except (BrokenPipeError, ConnectionResetError):
                    pass  # the thread that reads finds either a ticket or the end
                except OSError as e:
                    raise self._lost() from e

    def _await_reply(self, request: Request, timeout: float) -> None:
        moves = self._moves
        super()._await_reply(request, timeout)
        delayed = self._pauses or self._moving or self._moves != moves  # the agent may be away, or only just back
        if request.reply is None and self._joined != b"{}" and delayed:
            super()._await_reply(request, self.patience())

    def _hear(self, reply: dict[str, Any]) -> None:
        if reply.get("restarting"):
            return self._move(reply.get("ticket"))
        request = self._unanswered[reply["id"]]
        if "error" not in reply and request.kind == "join":
            self._joined, join = request.packet, json.loads(request.packet)
            self._pauses, self._order = join["job"]["outlasts_agent"], reply["sites"]
            LastingConnection.has_met_other_sites |= len(self._order) > 1
            self.sign_for(join["job"]["name"], join["local_rank"])
        if "error" not in reply and request.fd is not None:
            self._segments.append(os.dup(request.fd))
        super()._hear(reply)

    def _move(self, ticket: dict[str, Any] | None) -> None:
        log.warning("the Braid agent at %s has stopped; waiting for it to be started again", self.path)
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)  # wakes a sender that it has stopped reading from
        with self._sending:
            self._moving = True
        joins = []  # without a ticket, the first is among the requests that were not answered
        if ticket is not None:
            joins.append(json.loads(self._joined))
            joins[0]["job"]["ticket"] = ticket
        while not self._rejoin(joins):
            if self._closed or self._why:
                self._drop_sign()
                self._socket.shutdown(socket.SHUT_RDWR)
                raise ConnectionAbortedError
            time.sleep(LOOK_EVERY)
        with self._sending, suppress(BrokenPipeError, ConnectionResetError):
            self._moves += 1
            self._moving = False
            for request in list(self._unanswered.values()):
                write(self._socket, request.packet, request.fd)

    def _rejoin(self, joins: list[dict[str, Any]]) -> bool:
        hello = {"type": "hello", "version": VERSION}
        with suppress(OSError):
            old, self._socket = self._socket, (connect if joins else self._connect)(self.path)
            old.close()
            for request, fd in [(hello, None), *(({"type": "map"}, fd) for fd in self._segments), *((join, None) for join in joins)]:
                if self._closed:  # perhaps before this socket was there to be shut
                    return False
                write(self._socket, json.dumps(request).encode(), fd)
                reply = read(self._socket)
                if reply is None:
                    return False
                if "error" in reply:
                    self._why = reply["error"]["message"]
                    self._end = reply["error"] if reply["error"]["kind"] == "job_lost" and not self._pauses else None
                    return False
                if request is hello and (reply["site"], reply["host"]) != (self.site, self.host):
                    self._why = f"it is now that of {reply['site']}/{reply['host']}"
                    return False
                if request["type"] == "join" and reply["sites"] != self._order:
                    self._why = f"its sites are now in the order {reply['sites']}, and were in {self._order}; keep each site's id in the cluster file"
                    return False
            return True
        return False

    def _lost(self) -> BraidError:
        if self._end:
            return from_reply(self._end)
        if self._why:
            return AgentError(f"the Braid agent at {self.path} was restarted, and the job cannot go on: {self._why}")
        return super()._lost()
