# No aborted step's number is used again

Every host now notes a view before the view can be installed, and keeps the note until it enters one. If most of the
first hosts in a noted view restart, the next view begins at the next multiple of 10^9. We chose this because it
closes the last way to use a number twice with one rule for every host, and costs only a LAN round trip when a job forms.

## The problem

A majority can install a view and abort steps in it while the other members hear nothing. If that majority then restarts,
nobody alive knows of the aborts. A first host that had been a member before kept the view that it had proposed, and
skipped. A first host that had just started kept nothing, and other hosts never saw a proposal. So a log could show step 2
aborted and later committed. [An independent review](bugs-chaos.md#a-third-independent-review) found this, and it was only documented.

`TestNoSurvivorLetsAnAbortedNumberBeUsedAgain` has four kinds of survivor. Before the fix two ended in a split outcome, and
in two the job began again at step 0 though a host had never restarted. Each loses the view twice, since a skip can be forgotten too.

## Options

Only the last was built. The others lost by argument.

| Option | Why not |
| --- | --- |
| Skip whenever no first host has been a member | The skip is itself forgotten: two such views in a row both begin at 10^9. A survivor must hold the skip before its numbers are used |
| A host skips if its first host restarts while it waits | It needs no new message. But a job whose first host is restarted while waiting for another site would begin at 10^9, with nothing forgotten |
| Decide nothing in a view until every host has entered it | A view must still be able to end before then, which uses up a number that no caller may see. Numbers would have gaps after ordinary restarts |
| **Each host notes the offer; a first host proposes only then** | Kept (`internal/host/commit/offer.go`) |

## What it costs

The first guess was that a job whose hosts have all restarted would still always begin at step 0. In 8 of 2,200 seeds of
`TestRandomFaults` it began at 10^9 with no commits: a new process held an offer, and the last old ones died. That process cannot tell
this from the case in which it has never restarted and steps were aborted without it, so it must skip. The test's judge knew a fresh start only
by step 0. It now knows this one too, under the same conditions, and for both it newly demands that every host has restarted.

The simulator's judge had excused any abort that only the dead had seen, once most first hosts had restarted. It now wants every host to have restarted.

The largest message grew from under 3,000 bytes to under 3,600. The Promela model covers one step and no views, so this rule rests on argument, scripts and seeds.
Without the wait for the hosts' notes, or without judging either the hosts' offers or the first host's own, a script fails.
