# A sole member is lost if all its relays restart at once

**Showed.** Elastic seed 213. A job has one member, whose site has several relays. All that are alive restart within about two seconds, or while its first host is cut off. Or all are replaced in one change of the cluster file. It gets `ErrJobLost`, with its state intact.
An independent check also lost it by one restart, beside a relay that slept or had yet to be started. Those are mended: relays that have left the panel count if they make half, and a site has one relay until a second has answered.
At a site of one relay it is lost if that restarts, and some other site's cannot vouch for it: they have restarted too, or have never been heard, or are taken out of the cluster file meanwhile, or the cluster has no other site.
In the moment after it has been left alone, more than half of its relays are enough to lose it, or to make it wait (succession seed 2122, elastic seed 2578). Its mark has yet to name them, so a founder might need only those.

**Found by** the simulator, as the cost of [never committing after a successor that the relays have forgotten](relays-forget-a-successor.md), which was worse.

**Cause.** No relay is left that could say whether a founder has taken its place.

**Why it stayed open.** Where no other site can be reached, [nothing can tell](../limits.md#beyond-any-fix). Elsewhere a sole member with several relays could count on other sites', as one with a single relay does. Every founder would then wait for another site too. That was not built.

**Fix.** Relays keep the run on disk, so restarts lose nothing. A sole member's panel moves if one old voter still has its copy, and so would know of a fence.

If every voter loses its disk at once, or all are replaced in one change, [the other sites vouch for it](../lone-disk.md).

In a cluster of one site it was still lost if its *live* relays lost their disks, though one that had left the panel kept its copy. It now waits for that one.
It is lost only once every relay of the cluster has answered with an empty disk, which is just what a replaced process would see.

**Test.** `TestASoleMemberOutlivesAllItsRelaysWhileAnotherSitesRemember`, `TestOneThatHasJustBeenLeftAloneOutlivesAllButOneOfItsRelays`, `TestASoleMemberOutlivesItsOnlyRelayThoughASiteHasNeverBeenHeard`.
`TestASoleMemberOutlivesAllItsDisksWhileAnotherSiteRemembers`, `TestASoleMemberOutlivesItsVotersDiskInAClusterOfOneSite`.
