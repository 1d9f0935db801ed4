# What the fixes since 0.2.0 cost

Mean sync in seconds, timed alternately on an idle AMD EPYC machine of 32 virtual cores. Every step was verified.

| | ba4460d8 | 036f0461 |
| --- | --- | --- |
| `larkspur.json --scale 20 --relays 16 --hosts 2 --lane-mbps 25 --steps 6 --compute 6` | 2.44, 2.38, 2.38 | 2.40, 2.36, 2.41 |
| `chatter.json --scale 1 --relays 2 --hosts 2 --steps 30` | 0.28, 0.28, 0.29 | 0.29, 0.29, 0.29 |

Each bug's own file has what it costs in waits, memory and round trips. DDP and HSDP have not been timed.
