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
wide = [["a", "acdfl"], ["al", "acd"], ["abcdefgl", "ag"], ["a", "acdfl"], ["abcdefglr", "af"], ["abcdfl", "al"]][n]
with ThreadPoolExecutor() as pool:
    print("\n".join(pool.map(lambda v: run("wide", "XC=" + v, half), ["z", *wide])).replace(" ".join(half), ""))
env, flags = [("tw GOMAXPROCS=16", []), ("t GOMAXPROCS=16", []), ("twk GOMAXPROCS=16", []), ("twkn GOMAXPROCS=16", []), ("twk", []), ("tw", ["--relays=2"])][n]
print(run("host", "XC=" + env, flags))
print("".join(Path("/tmp/timeline").read_text().splitlines(True)[-16:])[-1450:])
