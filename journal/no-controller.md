# Trees without a controller

**Problem.** In `storm.json` a step with a dead relay and a dead controller cost 1.41 s more than without faults, and 1 s is
allowed. Run apart, the relay cost 0.01 s. The rest was the last plan, whose mix of trees was 25 s old.

The table does not need the controller, so a job's first site still knows every link's capacity and backlog. Times are virtual:
`larkspur.json`, eight runs of three steps, with the controller killed after each run's first step
(`go test ./internal/lab/sim -run TestScenario -scenario larkspur -steps 3 -start S -no-controller -v`).

| | mean, s | worst, s |
| --- | --- | --- |
| the controller lives | 2.73 | 3.40 |
| the last mix | 3.22 | 4.24 |
| the last plan's trees, reweighed (`d1767ff`); four other settings | 3.01; 2.99 to 3.00 | 3.96 |
| **new trees, grown greedily** | **2.73** | 3.38 |

Running the real planner on every host was ruled out on paper: for 12 sites it takes 120 ms, under the lock that the host's chunks need.

We expected reweighing to recover most of the loss, since a plan has dozens of trees. But they are a corner of a linear program, with no slack
for links that have since changed. So `collective/improvise.go` prices each link by the exponential of when it would finish, and
gives each of 96 parts of the work the cheapest pair of trees, grown as Prim would. It takes 2 ms for 12 sites, ten times a second, and only
while the controller is dead and the host has slices to deal. Members need not agree on any of it: the first site tells them each slice's trees, as always.

## Should it replace the planner's trees?

It was a surprise that something so crude matches the optimum. With a live controller, and remade every 40 ms, six settings gave 2.70 to 2.77 s against
the controller's 2.74, and 3.81 to 3.87 s against 3.90 on twelve generated networks. Three earlier ones, before an edge of several links
cost extra, gave 2.72 to 2.82 s and 3.87 to 4.04 s. Its table is one hop and one period fresher, and its mix is
spread rather than a corner.

We kept the controller. The gain is about 2%, for the best of settings chosen on those same networks. It would be paid on every host of the first site, it
knows nothing of shared uplinks or of sites that only relay, and it takes the rate and delay that size its window from the last plan.
