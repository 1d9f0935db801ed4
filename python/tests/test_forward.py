"""Unmodified programs, through braid forward."""

import hashlib
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from conftest import PATIENT, eventually

PORT, TUNNEL, FORBIDDEN_TUNNEL = 15201, 15202, 15203
CURL_RECEIVE_ERROR = 56

# It promises no length, so only a reset can tell its client that something is missing.
ENDLESS_SERVER = f"""
import socket, time
server = socket.create_server(("127.0.0.1", {PORT}))
client = server.accept()[0]
client.recv(4096)
client.sendall(b"HTTP/1.0 200 OK\\r\\n\\r\\n" + bytes(100_000))
time.sleep(600)
"""


def await_listener(lab, site, port):
    def listening():
        table = lab.start(site, 0, ["cat", "/proc/net/tcp"], stdout=subprocess.PIPE).communicate()[0]
        return f":{port:04X} 00000000:0000 0A" in table

    eventually(listening)


def serve(lab, command):
    lab.start("west", 0, command, stdout=subprocess.DEVNULL)
    await_listener(lab, "west", PORT)


def forward(lab, site, role, *flags):
    """Start a forwarder, and return the ID of its process."""
    with tempfile.NamedTemporaryFile("r") as pid:
        command = [lab.binary, role, "--config", lab.env(site)["BRAID_CONFIG"], *flags]
        lab.start(site, 0, ["sh", "-c", f'echo $$ > {pid.name}; exec "$@"', "sh", *command])
        eventually(lambda: os.path.getsize(pid.name))
        return int(pid.read())


@pytest.fixture
def forwarders(bare_lab):
    """East runs braid forward alone, and West's agent does the same from its node file."""
    lab = bare_lab
    with open(lab.env("west")["BRAID_CONFIG"], "a") as node_file:
        node_file.write(f'forward:\n  allow: [{{to: "127.0.0.1:{PORT}", from: [east]}}]\n')
    far = forward(lab, "west", "agent")
    eventually(Path(lab.env("west")["BRAID_AGENT"]).exists)
    tunnels = [f"127.0.0.1:{TUNNEL},west/0,127.0.0.1:{PORT}", f"127.0.0.1:{FORBIDDEN_TUNNEL},west/0,localhost:{PORT}"]
    near = forward(lab, "east", "forward", *(f"--tunnel={tunnel}" for tunnel in tunnels))
    await_listener(lab, "east", FORBIDDEN_TUNNEL)
    return {"near": near, "far": far}


def curl(lab, port, path, target):
    return lab.start("east", 0, ["curl", "-sS", "--noproxy", "*", "-o", target, f"http://127.0.0.1:{port}/{path}"])


def size_of(path):
    return path.stat().st_size if path.exists() else 0


def test_curl_fetches_a_large_file_while_relays_die(bare_lab, forwarders, tmp_path):
    contents, copy = os.urandom(200 << 20), tmp_path / "copy"
    (tmp_path / "checkpoint").write_bytes(contents)
    serve(bare_lab, [sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", tmp_path, PORT])

    assert curl(bare_lab, FORBIDDEN_TUNNEL, "checkpoint", copy).wait(PATIENT) != 0 and not copy.exists()

    fetching = curl(bare_lab, TUNNEL, "checkpoint", copy)
    for eighths, relay in enumerate(["relay/west/0", "relay/east/0", "relay/north/*"], 1):
        eventually(lambda: size_of(copy) > eighths * len(contents) // 8)
        bare_lab.fault("kill", relay)
    assert fetching.wait(PATIENT) == 0
    assert hashlib.sha256(copy.read_bytes()).digest() == hashlib.sha256(contents).digest()


def test_iperf3_goes_on_while_relays_die(bare_lab, forwarders, tmp_path):
    log = tmp_path / "server.log"
    serve(bare_lab, ["iperf3", "-s", "-B", "127.0.0.1", "-p", PORT, "--logfile", log, "--forceflush"])
    command = ["iperf3", "-c", "127.0.0.1", "-p", TUNNEL, "-P", 4, "-n", "200M", "--json"]
    client = bare_lab.start("east", 0, command, stdout=subprocess.PIPE)
    eventually(lambda: "bits/sec" in log.read_text())
    bare_lab.fault("kill", "relay/east/0", "relay/west/1")
    report = json.loads(client.communicate(timeout=PATIENT)[0])
    assert client.returncode == 0 and "error" not in report
    # iperf3 stops counting when its sender is done, whatever is still on the way.
    assert report["end"]["sum_sent"]["bytes"] >= 200 << 20 and report["end"]["sum_received"]["bytes"] > 100 << 20


@pytest.mark.parametrize("victim, signal", [("far", 15), ("near", 9)])
def test_a_broken_stream_resets_tcp(bare_lab, forwarders, tmp_path, victim, signal):
    serve(bare_lab, [sys.executable, "-c", ENDLESS_SERVER])
    fetching = curl(bare_lab, TUNNEL, "", tmp_path / "copy")
    eventually(lambda: size_of(tmp_path / "copy"))
    os.kill(forwarders[victim], signal)
    assert fetching.wait(PATIENT) == CURL_RECEIVE_ERROR


UPLOADER = f"""
import socket, sys
client = socket.create_connection(("127.0.0.1", {TUNNEL}))
print(client.recv(2), flush=True)
input()
client.sendall(bytes(int(sys.argv[1])))
"""

COUNTING_SERVER = f"""
import socket
client = socket.create_server(("127.0.0.1", {PORT})).accept()[0]
client.sendall(b"go")
print(len(client.makefile("rb").read()))
"""


def test_what_an_agents_command_wrote_last_outlasts_an_outage(bare_lab):
    lab, size = bare_lab, 100_000
    server = lab.start("west", 0, [sys.executable, "-c", COUNTING_SERVER], stdout=subprocess.PIPE)
    await_listener(lab, "west", PORT)
    forward(lab, "west", "forward", f"--allow=127.0.0.1:{PORT}")
    config = lab.env("east")["BRAID_CONFIG"]
    with open(config, "a") as node_file:
        node_file.write(f'forward:\n  tunnels: [{{listen: "127.0.0.1:{TUNNEL}", via: west/0, to: "127.0.0.1:{PORT}"}}]\n')
    command = [lab.binary, "agent", "--config", config, "--", sys.executable, "-c", UPLOADER, size]
    status = [lab.binary, "status", "--json"]
    eventually(lambda: '"hosts_up":1' in lab.start("east", 0, status, stdout=subprocess.PIPE).communicate()[0], pause=0.2)
    agent = lab.start("east", 0, command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert any(line == "b'go'\n" for line in agent.stdout)
    lab.fault("isolate", "site/east")
    print(file=agent.stdin, flush=True)
    assert any("waiting for other hosts" in line for line in agent.stdout)
    lab.undo()
    assert server.communicate(timeout=PATIENT)[0] == f"{size}\n"
    assert agent.wait(PATIENT) == 0
