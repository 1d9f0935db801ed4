"""Runs the n'th trial, counted in a file."""
import os, sys, subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
import costs
count = Path("/tmp/trial-count")
n = len(count.read_text()) if count.exists() else 0
count.write_text("x" * (n + 1))
def run(shape, env, flags, steps=3):
    wrap = Path(f"/tmp/wrap-{shape}-{abs(hash((env, *flags)))}")
    subprocess.run(["sh", "-c", f"printf '#!/bin/sh\\n{env} exec {Path.cwd()}/bin/braid \"$@\"\\n' > {wrap}; chmod +x {wrap}"])
    s = costs.shapes()[shape]
    try:
        got = costs.run(wrap, replace(s, flags=[*s.flags, *flags]), steps)
    except SystemExit as e:
        return f"{env} {flags} failed {str(e)[-200:]}"
    return f"{shape} {env} {' '.join(flags)}: " + " ".join(f"{v:.2f}" for v in got.values())
half = ["--scale=40", "--relays=8", "--hosts=1"]
with ThreadPoolExecutor() as pool:
    if n % 2 == 0:
        print("\n".join(pool.map(lambda v: run("wide", "XC=" + v, half, 4), ["z", "ag", "ar"])).replace(" ".join(half), ""))
    else:
        def chat(x):
            out = subprocess.run(f"XC={x} bin/braid lab --scenario scenarios/chatter.json --scale 1 --relays 2 --hosts 2 --steps 25 --page= | tail -2", shell=True, text=True, capture_output=True)
            return x + " " + out.stdout[out.stdout.find("CPU"):].replace("\n", " ")[:110]
        print("\n".join(pool.map(chat, ["z", "ag", "ar"])))
for env, flags in [[("ts GOMAXPROCS=16", [])], [("tsk GOMAXPROCS=16", [])], [("tsk", [])], [("tsk GOMAXPROCS=16", ["--relays=6"])], [("ts", [])], [("tsk", ["--relays=2"])]][n]:
    print(run("host", "XC=" + env, flags))
    print("".join(Path("/tmp/timeline").read_text().splitlines(True)[-14:])[-1450:])
