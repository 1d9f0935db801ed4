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
wide = [[("XC=a", []), ("XC=abcdefgl", [])], [("XC=acd", []), ("XC=aef", [])], [("XC=al", []), ("XC=ab", [])],
        [("XC=ag", []), ("XC=ar", [])], [("XC=", ["--lane-mbps=100"]), ("XC=acdefl", [])], [("XC=abcdefglr", []), ("XC=a", [])]][n]
with ThreadPoolExecutor() as pool:
    print("\n".join(pool.map(lambda v: run("wide", *v), [("XC=z", []), *wide])))
env, flags = [("", []), ("GOMAXPROCS=16", []), ("", ["--relays=8"]), ("", ["--relays=2"]), ("", ["--paths=direct"]), ("", ["--hosts=2"])][n]
print(run("host", "XC=t " + env, flags))
print("".join(Path("/tmp/timeline").read_text().splitlines(True)[-30:])[-1450:])
