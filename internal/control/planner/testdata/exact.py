#!/usr/bin/python3
"""Writes exact.json: random meshes and their exact optima, from scipy's HiGHS.

The programs here are written over edge flows, and share nothing with the
planner's paths and trees. Rates are in MB/s, work in MB and times in seconds.
"""
import itertools
import json
import pathlib
import random

from scipy.optimize import linprog
from scipy.sparse import coo_matrix


def least_time(mesh, users, rows, backlog):
    """Minimises "time". users lists each link's variables; a row (terms, b) means terms <= b."""
    cap = mesh["capacity"]
    for e, variables in users.items():
        rows.append(({**dict.fromkeys(variables, 1), "time": -cap[e[0]][e[1]]}, -backlog.get(e, 0)))
    index = {"time": 0}
    cells = [(k, i, index.setdefault(v, len(index))) for i, (terms, _) in enumerate(rows) for v, k in terms.items()]
    k, i, j = zip(*cells)
    cost = [1] + [0] * (len(index) - 1)
    return round(linprog(cost, coo_matrix((k, (i, j))), [b for _, b in rows], method="highs").fun, 6)


def outflow(links, name, site, sign=1):
    return {(name, e): sign * (1 if e[0] == site else -1) for e in links if site in e}


def tree_time(mesh, links, work, backlog):
    """By Edmonds' theorem, trees exist if every root's share can flow to and from every site."""
    n = len(mesh["capacity"])
    rows = [({("share", s): -1 for s in range(n)}, -work)]
    for (phase, sign), far in itertools.product((("reduce", 1), ("spread", -1)), range(n)):
        rows += [({((phase, far), e): 1, (phase, e): -1}, 0) for e in links]
        rows += [({("share", s): 1, **outflow(links, (phase, far), s, sign)}, 0) for s in range(n) if s != far]
    return least_time(mesh, {e: [("reduce", e), ("spread", e)] for e in links}, rows, backlog)


def flow_time(mesh, links, work):
    n = len(mesh["capacity"])
    rows = [(outflow(links, s, d), -work[s][d]) for s, d in itertools.permutations(range(n), 2)]
    return least_time(mesh, {e: [(s, e) for s in range(n)] for e in links}, rows, {})


def draw(rng, n, missing):
    place = [(rng.uniform(0, 170), rng.uniform(0, 100)) for _ in range(n)]
    spine = {(rng.randrange(s), s) for s in range(1, n)}
    cap, rtt, stream, tree = ([[0] * n for _ in range(n)] for _ in range(4))
    for a, b in itertools.combinations(range(n), 2):
        if (a, b) in spine or rng.random() >= missing:
            rtt[a][b] = rtt[b][a] = 20 + round(abs(complex(*place[a]) - complex(*place[b])))
            cap[a][b], cap[b][a] = (round(rng.uniform(0.3, 1) * 1250 * min(1, 70 / rtt[a][b])) for _ in range(2))
    mesh = {"capacity": cap, "rtt_ms": rtt}
    links = [e for e in itertools.permutations(range(n), 2) if cap[e[0]][e[1]]]
    pairs = list(itertools.permutations(range(n), 2))
    for a, b in rng.sample(pairs, rng.choice([1, n, len(pairs)])):
        stream[a][b] = rng.randrange(500, 5000)
    rate = 1000 / tree_time(mesh, links, 1000, {})
    for a, b in links:
        tree[a][b] = round(cap[a][b] * rng.uniform(0.1, 0.6))
    unassigned = round(0.5 * rate)
    return {**mesh, "tree_rate": round(rate, 3), "stream": stream, "stream_time": flow_time(mesh, links, stream),
            "tree": tree, "unassigned": unassigned,
            "tree_time": tree_time(mesh, links, unassigned, {(a, b): tree[a][b] for a, b in links})}


if __name__ == "__main__":
    rng = random.Random(1)
    shapes = itertools.product((3, 4, 6, 6, 6, 8, 10, 12, 12), (0, 0, 0.3, 0.3, 0.7, 0.7))
    lines = (json.dumps(draw(rng, *shape), separators=(",", ":")) for shape in shapes)
    pathlib.Path(__file__).with_name("exact.json").write_text("[\n" + ",\n".join(lines) + "\n]\n")
