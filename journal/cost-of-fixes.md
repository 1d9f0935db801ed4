# What the fixes since 0.2.0 cost

Mean sync in seconds, timed alternately on an idle AMD EPYC machine of 32 virtual cores. Every step was verified.

| | ba4460d8 | 036f0461 |
| --- | --- | --- |
| `larkspur.json --scale 20 --relays 16 --hosts 2 --lane-mbps 25 --steps 6 --compute 6` | 2.44, 2.38, 2.38 | 2.40, 2.36, 2.41 |
| `chatter.json --scale 1 --relays 2 --hosts 2 --steps 30` | 0.28, 0.28, 0.29 | 0.29, 0.29, 0.29 |

The same, once commits were noted at relays, records signed, and early chunks deferred:

| | ba4460d8 | ce302202 |
| --- | --- | --- |
| `larkspur.json` | 2.43, 2.45, 2.40 | 2.37, 2.39, 2.38 |
| `chatter.json` | 0.29, 0.28, 0.29 | 0.30, 0.29, 0.30 |
| `sixteen.json --scale 100 --relays 2 --hosts 1 --steps 6 --compute 6` | 4.11, 4.14, 4.09 | 4.10, 4.12, 4.13 |

Copies read their source twice, and each target reads its copy back. Seconds, by `e2e/sending/sending.py cp:600 files:10000`, in the same way:

| | ba4460d8 | b886055a |
| --- | --- | --- |
| one file of 600 MB (floor 6.3, but 5.5 in the first run) | 6.57, 7.41, 7.54 | 8.22, 7.86, 8.02 |
| 10,000 files of 15 kB | 4.55, 4.44, 4.84 | 7.63, 7.22, 6.95 |

A pass of HSDP in `python/benchmarks/real_model.py` took 3.70, 3.74 and 3.74 s on ba4460d8, and 3.71, 3.70 and 3.72 s on 352f6118.

Once questions and answers were signed too:

| | ba4460d8 | bd1923e7 |
| --- | --- | --- |
| `larkspur.json` | 2.39, 2.39, 2.39 | 2.41, 2.43, 2.44 |
| `chatter.json` | 0.28, 0.29, 0.29 | 0.29, 0.29, 0.29 |
| a pass of DDP in `real_model.py` | 3.84, 3.85, 3.84 | 3.94, 3.86, 3.93 |

Once a commit needed notes at two relays. The emulator fell behind in the run that took 0.38 s.

| | ba4460d8 | c03e6bc4 |
| --- | --- | --- |
| `larkspur.json` | 2.39, 2.39, 2.41 | 2.40, 2.39, 2.41 |
| `chatter.json` | 0.28, 0.29, 0.28 | 0.28, 0.29, 0.30 |
| `chatter.json` with `--relays 1` | 0.30, 0.29, 0.29 | 0.34, 0.38, 0.34 |

A pass of DDP took 3.94, 3.86 and 3.84 s on ba4460d8, and 3.93, 3.87 and 3.83 s on 155a1432. `Elastic`'s copy of the trained weights in each attempt was not timed.

With all the fixes:

| | ba4460d8 | ff950dd0 |
| --- | --- | --- |
| `larkspur.json` | 2.38, 2.45, 2.39 | 2.45, 2.42, 2.40 |
| `chatter.json` | 0.29, 0.29, 0.30 | 0.30, 0.29, 0.29 |

On links of 1 ms, where the hops inside a site count, [a small step took 38 ms in place of 28](bugs/counters-test-times-the-machine.md), on a shared machine.

Each bug's own file has what it costs in waits, memory and round trips.
