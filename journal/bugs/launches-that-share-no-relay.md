# Two launches could share no relay

**Found by** reading the rules for places where silence counts as evidence. The forms with a bad disk were known, and were listed as assumptions.

**Showed.** A replaced run committed beside its successor. It took one empty or old disk at the founder's only live relay, or no bad disk at all: relay 0 is down at the first launch, and relay 1 at the second.

**Cause.** A claim waited two seconds for a site's relays, and then settled for any one.

**Fix.** A claim needs (n + 3) / 2 of a site's n *registrars*, so that any two claims share two disks (`naming/quorum.go`). A site with under four relays borrows other sites', the first of each in turn.
Relays now pull every run from every site, and a run is closed at the borrowed sites too.

In a cluster of three that rule needs all. But a relay that has pulled from both others in its present life lacks nothing that it ever granted, so two such will do.
They must hold the claim at one moment, or one could grant, lose its disk, and pull before the other has granted. So they are asked twice.

**Cost.** At a site of one or two relays a launch takes a wide-area round trip. It waits if two of four registrars are down, or about half of a large site's, or either relay of a cluster of two. Every founder's error names them.

**Tried in vain.**
- A plain majority, with doubt of empty disks. An old disk looks like any other.
- Borrowing the whole of the next site. That site's outage would stop launches that it has no part in.
- Two fixed registrars in a cluster of three. Either one's death stopped every launch there.

**Test.** `TestALaunchWaitsUntilAnyOtherWouldFindIt`, `TestAFounderWhoseOnlyRelayHasForgottenTheLastRunAsksAnotherSite`, `TestTwoOfThreeRelaysServeALaunchOnlyWhileNeitherHasRestarted`, `TestDrawnLaunchesLeaveOneRun`, `naming/model/registry.pml`,
and on real processes `TestRelaysThatAreAwayInTurnLeaveOneRun`. `TestOneDeadRelayOfFourStopsNoLaunchAndNoRelaunchAfterACrash` bounds the cost.
