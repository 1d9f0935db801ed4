# One member of two waits for an idle host

**Showed.** An independent check. In a job of two members, one's first host is paused or cut off for 10 s while the other's restarts. If its site has a host number with no agent, no step ends again. `braid status` and a step's doubt name that host.

**Cause.** It is the price of [fencing](replaced-host-returns.md). That host may be a spare which has taken over meanwhile, and is now cut off: going on would commit other sums under used numbers.

**Open.** Starting an agent on each idle host ends the wait at once, and so does taking them out of the cluster file. If no member has the state any more, the loss is told. Going on by itself needs the relays to [remember spares](spare-beyond-a-split-lan.md).

**Test.** `TestOneOfTwoThatWasAwayGoesOnBesideAnIdleHost`; for the loss, `TestAHostThatWaitsToBeSureStillTellsOfALoss`.
