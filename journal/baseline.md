# The baseline

Commit 2a3f80e is the first whole version, with TCP lanes only. Later versions are measured against it.

`braid lab --scenario larkspur --scale 10 --schedule ring --lanes tcp --compute 2`, with 4 relays and 4 hosts a site and
512 rings, on a machine that was doing other work, a few commits before that one. Every step was verified.

| | steps | mean sync | floor | overflow |
| --- | --- | --- | --- | --- |
| over all paths | 3 | 8.48 s | 3.39 s | 13% |
| `--paths direct` | 2 | 23.59 s | 13.84 s | 21% |

The ratio is 0.36, where two thirds was asked. The other scenarios ran and verified at scale 1/200 with 2 relays,
2 hosts and 32 rings: two steps each, and all twelve of `storm.json`. Streams passed `nettest.TestConn`.

[figures.md](figures.md) has the full-length runs of this commit, timed alternately with the final code on an idle machine.

The commit already holds the tree schedule and the planner, since a ring is a special case of them ([schedule.md](schedule.md)).
