"""Plain TCP programs at both ends of braid forward's tunnels. They know nothing of Braid."""

import hashlib
import os
import random
import socket
import struct
import sys
import threading
import time

import work

SERVER_PORT = 9000
FIRST_TUNNEL = 9100  # then one port for each site


def send(conn, stream, way, record):
    data = work.payload(stream, way)
    if way == "out":
        data = data[8:]  # its number has gone ahead
    if random.random() < 0.03:
        record("spoil", stream=stream)
        conn.sendall(data[: len(data) // 2])
        conn.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        raise ConnectionAbortedError("on purpose")
    conn.sendall(data)
    record("wrote", stream=stream, way=way)
    conn.shutdown(socket.SHUT_WR)


def receive(conn, stream, way, record):
    head = stream.to_bytes(8, "little") if way == "out" else b""
    digest, count, clean = hashlib.sha256(head), len(head), False
    try:
        while data := conn.recv(1 << 16):
            digest.update(data)
            count += len(data)
        clean = True
    finally:
        record("read", stream=stream, way=way, count=count, sha=digest.hexdigest(), clean=clean)


def converse(conn, stream, way, record):
    """Send one way and receive the other. Stop at an error: the kernel reports a reset only once."""
    turns = [(send, way), (receive, "back" if way == "out" else "out")]
    if work.server_speaks_first(stream) == (way == "out"):
        turns.reverse()
    try:
        for turn, direction in turns:
            turn(conn, stream, direction, record)
        record("closed", stream=stream, way=way, error="")
    except OSError as error:
        record("closed", stream=stream, way=way, error=str(error))


def serve(conn, record):
    with conn:
        head = b""
        try:
            while len(head) < 8:
                if not (data := conn.recv(8 - len(head))):
                    return record("no_header")
                head += data
        except OSError:
            return
        stream = int.from_bytes(head, "little")
        record("accepted", stream=stream)
        converse(conn, stream, "back", record)


def dial(site, record):
    while True:
        stream = random.getrandbits(48)
        try:
            conn = socket.create_connection(("127.0.0.1", FIRST_TUNNEL + work.SITES.index(site)))
        except OSError:  # the forwarder is away
            time.sleep(0.2)
            continue
        with conn:
            record("dial", stream=stream, to=site)
            try:
                conn.sendall(stream.to_bytes(8, "little"))
            except OSError as error:
                record("closed", stream=stream, way="out", error=str(error))
                continue
            converse(conn, stream, "out", record)


def main(directory):
    here = os.environ["BRAID_SITE"]
    record = work.Record(directory, carrier="forward", site=here)
    server = socket.create_server(("127.0.0.1", SERVER_PORT))
    listening = {site: os.path.join(directory, os.pardir, f"listening-{site}") for site in work.SITES}
    open(listening[here], "w").close()
    while not all(map(os.path.exists, listening.values())):
        time.sleep(0.1)
    for site in work.SITES * 2:
        if site != here:
            threading.Thread(target=dial, args=(site, record)).start()
    while True:
        threading.Thread(target=serve, args=(server.accept()[0], record)).start()


if __name__ == "__main__":
    main(sys.argv[1])
