"""braid bench, with one process on each host."""

import json
import subprocess

from conftest import PATIENT, SITES

HOSTS = [(site, host) for site in SITES for host in range(2)]


def start(lab, site, host, *flags):
    command = [lab.binary, "bench", "--config", lab.env(site, host)["BRAID_CONFIG"], "--lead", "200ms", *flags]
    return lab.start(site, host, command, stdout=subprocess.PIPE)


def outputs(programs):
    texts = [program.communicate(timeout=PATIENT)[0] for program in programs]
    assert [program.returncode for program in programs] == [0] * len(programs)
    return texts


def test_table(bare_lab):
    table = outputs([start(bare_lab, *host, "-b", "1K", "-e", "1M", "-f", 32, "-n", 2) for host in HOSTS])[0]
    assert "size count type redop time algbw busbw #wrong" in " ".join(table.split())
    rows = [line.split() for line in table.splitlines() if not line.startswith("#")]
    assert [(row[0], row[-1]) for row in rows] == [("1024", "0"), ("32768", "0"), ("1048576", "0")]


def test_json_with_streams_and_a_restart(bare_lab):
    flags = ["-b", "4M", "-n", 6, "-w", 0, "--rings", 7, "--skew", 1, "-d", "bf16", "--gap", "300ms", "--json"]
    flags += ["--streams", "east:west:9:1M:1.1", "--streams", "west:east:2:5"]
    programs = [start(bare_lab, *host, *flags) for host in HOSTS]
    victim = programs.pop()
    assert [json.loads(victim.stdout.readline())["type"] for _ in range(2)] == ["begin", "iteration"]
    victim.terminate()
    victim.wait()
    programs.append(start(bare_lab, *HOSTS[-1], *flags))

    records = [json.loads(line) for text in outputs(programs) for line in text.splitlines()]
    last = [r for r in records if r["type"] == "iteration" and r["index"] == 5]
    assert len(last) == len(HOSTS) and sum(r["streams"] for r in last) == 11
    assert all(r["start_unix"] < r["end_unix"] for r in last)
    assert not any(r.get("wrong") or r.get("failed_streams") for r in records)


def test_a_lossy_codec_is_held_to_its_own_bound(bare_lab):
    table = outputs([start(bare_lab, *host, "-b", "1M", "-n", 2, "--codec", "int4") for host in HOSTS])[0]
    assert "codec int4" in table and "Out of bounds values : 0" in table
