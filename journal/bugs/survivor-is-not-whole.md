# Survivors give up if they have lost a host or a relay too

**Showed** in [the fix](lost-though-nobody-could-go-on.md) for a job whose first hosts mostly restart together. All get `ErrJobLost`, and go back to their checkpoint, in two cases where the state could have been saved.

**Found by** the author of that fix.

**Cause.** The sites whose first hosts have gone were left out at once, so their other hosts gave up parts that the survivors may lack. And a survivor needed an answer from each of its hosts and relays, and waited 30 s at most for a relay's.

**Fix.** The second case went with the rule: [a decree](../views.md) needs a quorum of relays, and not all of one site's.
The first was expected to stay, since a site would have had to serve its parts without a seat. But a settlement can now end a step and leave the seats as they are.
So those sites keep theirs while the survivor is [mended](every-site-loses-a-host.md), as they would if they were a minority. Each abort meanwhile makes the step numbers jump.

**Test.** Simulator: `TestAnElasticJobOutlivesMostSitesAndAHostOfItsOnlySurvivor` and `TestAnElasticJobOutlivesMostSitesAndAPauseOfASurvivorsRelay`.
