"""The store of a group whose ranks were launched apart. The group's first rank holds the keys, and the others ask it by mail."""

from __future__ import annotations

import atexit
import json
import secrets
import time
from collections.abc import Callable
from datetime import timedelta
from typing import Any

import numpy as np
import torch.distributed as dist

from .._arrays import Bytes
from .._mail import Mailbox
from .._threads import in_background
from ..errors import BraidError

_STORES = -1  # in place of a group's number, which is never negative
_LINGER = 3.0  # seconds: several round trips across the world
_JOURNEY = 30.0  # seconds that a question and its answer may take, besides the wait for a key


def _number(address: str) -> int:
    """In place of a rank, which differs from group to group."""
    return int(address[:15], 16)


def _pack(*message: Any) -> Bytes:
    return np.frombuffer(json.dumps(message, default=lambda data: {"hex": data.hex()}).encode(), np.uint8)


def _unpack(data: Bytes) -> Any:
    return json.loads(data.tobytes(), object_hook=lambda packed: bytes.fromhex(packed["hex"]))


def serve(mailbox: Mailbox) -> Callable[[], None]:
    """Hold the keys of every group that this rank is the first of. It takes a thread only while it answers.

    Returns what to call before leaving, so that the others can finish what this rank has just done in a store, such as a barrier.
    """
    keys, wanted_until = dist.HashStore(), 0.0

    def linger() -> None:
        time.sleep(max(0, wanted_until - time.monotonic()))

    def listen() -> None:
        mailbox.receive(_STORES, None, 0, take)

    def take(question: Bytes) -> None:
        in_background(lambda: answer(*_unpack(question)))

    def answer(address: str, tag: int, group: str, method: str, arguments: list[Any]) -> None:
        nonlocal wanted_until
        listen()
        try:
            if method == "wait":
                arguments[1] = timedelta(seconds=arguments[1])
            reply = _pack(getattr(dist.PrefixStore(group, keys), method)(*arguments), "")
        except Exception as error:
            reply = _pack(None, f"{method}({', '.join(map(repr, arguments[:1]))}) on a group's store: {error}")
        wanted_until = time.monotonic() + _LINGER
        mailbox.send(_STORES, _number(mailbox.address), 0, address, tag, reply)

    listen()
    atexit.register(linger)
    return linger


def _asked(method: str) -> Any:
    return lambda store, *arguments: store.ask(method, arguments, store.timeout)


class GroupStore(dist.Store):
    timeout: timedelta

    def __init__(self, mailbox: Mailbox, holder: str, group: str, timeout: timedelta) -> None:
        super().__init__()
        self._mailbox, self._holder, self._group = mailbox, holder, group
        self.set_timeout(timeout)

    def ask(self, method: str, arguments: tuple[Any, ...], timeout: timedelta) -> Any:
        mailbox, tag, seconds = self._mailbox, 1 + secrets.randbits(62), timeout.total_seconds() + _JOURNEY
        replies: list[Bytes] = []
        question = _pack(mailbox.address, tag, self._group, method, arguments)
        try:
            mailbox.wait(mailbox.send(_STORES, _number(mailbox.address), 0, self._holder, 0, question), seconds)
            mailbox.wait(mailbox.receive(_STORES, _number(self._holder), tag, replies.append, self._holder), seconds)
        except BraidError as cause:
            raise dist.DistStoreError("the group's first rank, which holds its store, has gone or cannot be reached") from cause
        value, error = _unpack(replies[0])
        if error:
            raise dist.DistStoreError(error)
        return value

    def wait(self, keys: list[str], timeout: timedelta | None = None) -> None:
        timeout = timeout or self.timeout
        self.ask("wait", (keys, timeout.total_seconds()), timeout)

    def get(self, key: str) -> bytes:
        self.wait([key])
        return self.ask("get", (key,), self.timeout)

    def clone(self) -> GroupStore:
        return GroupStore(self._mailbox, self._holder, self._group, self.timeout)

    set, add, append, compare_set = _asked("set"), _asked("add"), _asked("append"), _asked("compare_set")
    check, delete_key, num_keys, list_keys = _asked("check"), _asked("delete_key"), _asked("num_keys"), _asked("list_keys")
