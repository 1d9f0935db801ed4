# A check of adders, batches, the tally, bursts and credit

A model that wrote none of these read them against the promises, and tried to break them.
It found no wrong result, one hang and two losses of speed. All three are mended. A new seed also showed [a forgotten cause](bugs/late-host-forgets-a-cause.md), which is open.

| Found | Since |
| --- | --- |
| [Old news of a step made a host drop chunks of the next, which then hung](bugs/old-news-drops-the-next-steps-chunks.md) | before adders, which gave it more to drop |
| [News of an overload went round a leader and its adder](bugs/overload-goes-round-an-adder.md), so the job sent raw for ever | adders |
| [A host that had restarted got no adders](bugs/restarted-host-gets-no-adders.md) | adders |

Reading found them all. The hang needs a host that hears its delegate later than it hears other sites. No seed of the simulator below showed it;
`TestNoStepHangsAmongHostsThatHearEachOtherLate`, which delays single pairs of hosts, does on 4 of 400 seeds without the fix.

## What was run

The machine's load was 100 to 280 throughout, so no time here means anything.

| What | How much | Failures |
| --- | --- | --- |
| `TestAdderSeeds` from 700,000, before the fixes | 1,500 seeds, 15,064 faults, 10,691 commits | 0 |
| `TestElasticAdderSeeds` from 700,000, after | 400 seeds, 4,461 faults, 5,131 commits | 0 |
| from 810,000, after: `TestSeeds`, `TestElasticSeeds`, `TestGraceSeeds`; `TestAdderSeeds` | 240 seeds each; 40 | 1, the forgotten cause |
| `-race` on `lan`, `rawio`, `secure` and `drive` | once | 0 |
| stage: every type and reduction, odd sizes, weights, shifts, `Members`, unequal sites, two jobs | 150 seeds | 0 |
| stage: an adder with no group closes, falls silent or restarts after its vote | 12 cases, fixed and elastic | 0 |
| stage: delays of single pairs, cuts and aborts, after the fix | 900 seeds | 0 |
| `braid lab chaos` from 8,100, before the fix of the hang | 6 runs, 221 faults, 2,837 commits | 0 |
| the same with `--grace` from 8,200, after | 4 runs, 160 faults, 2,011 commits | 0 |
| `hot-shards` at scale 250 with 2 relays, fixed and elastic; hosts and relays killed, paused and isolated in mid-step | 18 steps, all verified | 0 |
| real sockets in one process: the same drawn calls and adders, a relay of each site restarting, buffers overwritten after each step, endpoints closed in mid-step | 2 runs, 473 commits; under `-race` 8 runs, 187 commits, 100 restarts | 0; no race, and no goroutine left |

One run of 1,500 seeds of `TestElasticAdderSeeds` and two of the stage's drawn tests were cut off by their time limits, at idle priority, and are not counted.
The test on real sockets was not kept. Two of its runs under `-race` shared three cores with chaos, and committed 1 and 0 steps; alone, the same seeds committed 32 and 58.
The stage's trees are nearly all stars, so only that test and `internal/host/reduce` take integers through deeper ones. Whether `hot-shards` named adders at that scale was not counted.

## Read, with nothing found

- An adder's slots, buffers and briefs; a batch of which some notices are kept and some deferred.
- The tally against the sum that it replaced, the messages that skip a tick, and the earlier check of the run's name, which still follows every host's beginning.
- Holds and releases of writers, a batch that is half written as a port closes, a reconnection amid a burst, and the workers that readers borrow.
- Credit by reckoning can cost only resends. Its speed was not checked.

## The second reading of 7f690000

It is as strict as before. `TestALateReceiverAsksForMoreAsMemoryComesFree` still demands that half of the memory fills again within a second.
It fails if the receiver asks for nothing, or for half of what came free, and passes at three quarters.

## Left

- The simulator draws who adds, so the asking in `siblings.go` meets no drawn fault. Nor does it draw `Members`, or a delay between just two hosts.
- Endpoints that all close at once, in mid-step, often take the whole five seconds that `Close` allows. Whether they did before was not checked.
