# A fast TCP lane takes a longer route for a crawl

**Showed.** A link of 300 Mbit/s with TCP lanes loses 3%. Between steps of 2 MB, its round trip rises from 40 to 390 ms. Some steps then took up to 28 s, in place of 3 to 9.

**Found by** an independent check of TCP lanes.

**Cause.** The fix for [very slow links](tcp-lanes-drown-a-slow-link.md) brought it. That takes the round trip above the kernel's least for a queue, and the kernel keeps the old least for minutes.
An idle lane also carries little. So it crawled, and each step began on one connection.

**Fix.** A lane that has once carried 100 kB/s crawls only when data has waited for 3 s at a lower rate, and the delay is 0.3 s above what it was at rest. Other lanes behave as before.

| | Runs of ten steps with one over 12 s | Worst step |
| --- | --- | --- |
| before | 2 of 4 | 18.4 s |
| data must have waited | 1 of 8 | 17.6 s |
| and must have added the delay | 0 of 12 | 9.2 s |

The first condition was not enough, probably since losses alone can keep the end of a step waiting for 3 s.

**Cost.** A lane whose link turns very slow crawls 3 s later, and stops after 10 s with nothing waiting. It does not crawl if others keep the queue full even while it rests; that was not measured.
After a fall from 300 Mbit/s to 20 kB/s, two steps of 400 kB took 96 and 100 s together in two runs, and 107 and 111 s before the fix.

**Open.** A lane that has never carried 100 kB/s still makes the mistake, until it reaches that rate or the kernel forgets the old route. Only a unit test has shown this.
It was left because on a very slow link a new lane must crawl before any data comes, to keep its handshakes and pings from filling the link.

**Test.** In `internal/relay/lane/tcp`, `TestAFastLaneDoesNotTakeALongerRouteForACrawl` and `TestALossyStepOnALongerRouteIsNoCrawl`.
`TestALaneThatWasNeverFastDoesNotTakeALongerRouteForACrawl` is expected to fail.
