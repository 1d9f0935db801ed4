# An elastic job waits for relays that it once did without

**Showed.** An independent check on real processes (`two_one_relay`, `sole_one_relay`, `relaunch_one_relay`, `found_one_relay`, `unlisted_site_down`). All passed before [relays became witnesses](spare-beyond-a-split-lan.md).

- A sole member with under half of its site's relays commits nothing, and takes no site back. One of two becomes such a member whenever the other restarts.
- No job is founded at a site with under half of its relays; nor with just half, by a spare or after a crash of the last run of that name.
- No job is founded while a site of the cluster is down, though the job does not list it.
- Nor without an idle site whose relays have restarted since it was in a run of that name which closed without `Finished` (`fewer`). The others' marks cannot say that it closed too. Another name avoids this.

The job, or `Join`'s error, names the relays or the site. Starting them ends the wait, and so does taking them out of the cluster file. While a job waits to be founded, `braid status` shows only what is down.

**Cause.** The silent relays may be beside a successor or a predecessor, and the silent site may run the job. The old behaviour gave two jobs there, so the wait is kept.

**Open.** Where they all fall silent at once, [there is no way round](../limits.md#beyond-any-fix). But sole members and founders count every listed relay, and could use a panel that shrinks as relays die one by one, if marks carried it. That was not tried.

**Test.** `TestASoleMemberGoesOnAsItsRelaysDieInTurn`, `TestARunIsFoundedAgainBesideARelayThatIsLongDead`, `TestARunOnFewerSitesFollowsOneThatClosed`, `TestAJobIsFoundedWhileAnUnlistedSiteIsDown`.
