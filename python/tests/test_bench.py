"""braid bench, with one process on each host."""

import json
import subprocess

from conftest import PATIENT, SITES, eventually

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


def test_an_elastic_job_loses_a_site_and_takes_it_back(bare_lab):
    flags = ["-b", "1M", "-n", 30, "-w", 0, "--rings", 3, "--min-sites", 2, "--state", "3M", "--json"]
    programs = {host: start(bare_lab, *host, *flags) for host in HOSTS}
    witness = map(json.loads, programs[HOSTS[0]].stdout)

    def await_members(members):
        assert any(r.get("members") == members for r in witness)

    await_members(SITES)
    programs[HOSTS[-1]].kill()
    programs[HOSTS[-1]].wait()
    await_members(SITES[:-1])

    def status():
        command = [bare_lab.binary, "status", "--config", bare_lab.env("east", 0)["BRAID_CONFIG"]]
        return bare_lab.start("east", 0, command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).communicate()[0]

    eventually(lambda: "  east, west  " in (text := status()) and "north is not a member" in text)
    programs[HOSTS[-1]] = start(bare_lab, *HOSTS[-1], *flags)
    await_members(SITES)
    records = [json.loads(line) for text in outputs(list(programs.values())[1:]) for line in text.splitlines()]
    assert not any(r.get("wrong") for r in records) and programs[HOSTS[0]].wait(PATIENT) == 0
