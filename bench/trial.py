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
    tree = 'start' if env == 'XC=o' else 'candidate'
    wrap = Path(f"/tmp/wrap-{shape}-{abs(hash((env, *flags)))}")
    subprocess.run(["sh", "-c", f"printf '#!/bin/sh\\n{env} exec {Path.cwd().parent}/{tree}/bin/braid \"$@\"\\n' > {wrap}; chmod +x {wrap}"])
    s = costs.shapes()[shape]
    try:
        got = costs.run(wrap, replace(s, flags=[*s.flags, *flags]), steps)
    except SystemExit as e:
        return f"{env} {flags} failed {str(e)[-200:]}"
    return f"{shape} {env} {' '.join(flags)}: " + " ".join(f"{v:.2f}" for v in got.values())
half = ["--scale=40", "--relays=8", "--hosts=1"]
def chat(x):
    out = subprocess.run(f"XC={x} ../candidate/bin/braid lab --scenario ../candidate/scenarios/chatter.json --scale 1 --relays 2 --hosts 2 --steps 20 --page= 2>&1 | grep -E '^step ' | awk '{{printf \"%s \", $7}}'", shell=True, text=True, capture_output=True)
    return x + " " + out.stdout
with ThreadPoolExecutor() as pool:
    if n % 2 == 0:
        print("\n".join(pool.map(lambda v: run("wide", "XC=" + v, half, 4), ["o", "z", "ag"])).replace(" ".join(half), ""), flush=True)
    else:
        print("\n".join(pool.map(chat, ["z", "ag"])), flush=True)
for x in ["tsk", "t"]:
    print(run("host", "XC=" + x + (" GOMAXPROCS=16" if n % 2 else ""), []), flush=True)
    print("".join(Path("/tmp/timeline").read_text().splitlines(True)[-10:])[-500:], flush=True)
