# The floor, and generated scenarios

**Problem.** The lab prints each step's floor, so it needs the optimum in Go, for up to 12 sites,
from code that shares nothing with the planner that it judges.

The textbook linear program has a flow for every link and receiver: thousands of variables at 12
sites. `internal/lab/floor` packs whole schedules instead, by column generation, so its basis has
only a row for each link and uplink. It stops when duality proves it within 0.05%.

Against the flow formulation solved by HiGHS, on the 7 standard scenarios and 16 generated ones, the
largest difference was 0.14%. A floor for trees takes 3 ms at 6 sites and at worst 230 ms at 11 or 12.

**Generated meshes are held to 170 Gbit/s in all**, about the total of `steady.json`. Without that,
large meshes had floors down to 0.8 s, which at scale 1/10 means nearly 4 GB/s through one machine:
a test of its processors. With it, seeds 1 to 16 have floors from 1.4 to 4.0 s.
