# Survivors give up if they have lost a host or a relay too

**Showed** in [the fix](lost-though-nobody-could-go-on.md) for a job whose first hosts mostly restart together. All get `ErrJobLost`, and go back to their checkpoint, in two cases where the state could have been saved.

**Found by** the author of that fix.

**Cause.** The sites whose first hosts have gone are left out at once, so their other hosts give up parts that the survivors may lack. And a survivor needs an answer from each of its hosts and relays, and waits 30 s at most for a relay's.

**Open.** For the first, a site would have to serve its parts without a seat, which [mending](every-site-loses-a-host.md) does not allow for.
For the second it could wait for ever, but a relay that is silent for so long has most often stopped, and then the job is lost whenever it comes back.

**Test.** Simulator: `TestAnElasticJobOutlivesMostSitesAndAHostOfItsOnlySurvivor` and `TestAnElasticJobOutlivesMostSitesAndAPauseOfASurvivorsRelay`.
