# The parts of two split sites take turns

**Showed.** An independent check split two sites, and ran a stream between each of the four pairs of parts. All moved, but with one relay in a part they waited up to 90 s for a turn, and with two up to 40 s.

**Found by** an independent check.

**Cause.** A relay has one lane to each site, and so reaches one part of it at a time. With more relays the lanes could settle, but a request for another partner also moves a lane that is right, when it is the lane back that is wrong.

Two lanes that must be right at once also chase each other, one leaving just as the other comes. And a part hears another's row only while that has a lane to it, so it takes live hosts for dead, and waits ever longer before it looks for them.

**Tried.** [Leaving the moving to idle lanes](two-split-sites-meet-slowly.md) did not end it. Nor did any of these, so none was kept. Each figure is the longest wait in 18 worlds of four minutes.

| | One relay in a part | Two |
| --- | --- | --- |
| as it is | 139 s | 58 s |
| a host counts as alive for a minute or two after a row has listed it | 163 s | 51 s |
| that, and a lane to the right part never moves | 90 s | 52 s |
| both, and a lane in use yields after 3 s | 90 s | 57 s |
| a lone relay serves the parts by a rota, 10 s each at one site and 20 s at the other | 85 s | 58 s |
| as it is, beside a third site that is whole | 23 s | 29 s |

The rota brought most worlds to under 40 s. But it overrules the hosts' requests, so it could keep a lane for ever from a part that it has not heard of, or on a partner that damages frames.

**Open.** A relay would need a second lane to a site that has split.

**Test.** `TestEveryPairOfPartsOfTwoSplitSitesKeepsMoving`, which is expected to fail.
