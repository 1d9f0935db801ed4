# Two sites that had both split took minutes to meet

**Showed.** An independent check cut a rack that held a host from each of two sites. In 18 seeds of 500 a stream took over 30 s, and in two it had not arrived after three minutes.

**Found by** an independent check.

**Cause.** No part is stranded, and no lane joins the two parts that the hosts are in. Each lane tried the far relays one by one, every few seconds, and both directions had to be right at once.
And a host that had not used the far site before it split did not ask at all, since it took its peer for dead.

**Fix.** The far site's row is that of one part. So a lane that is asked to find a host calls the relays that the row lists, if it lists the host, and the rest if not (`relay/quest.go`).
It keeps such a partner for 20 s, while the lane back finds its way. None of 1,000 seeds now takes 30 s. Letting one end move three times as fast had gained nothing.
An independent check found that the search for a dead host then took the lanes from live ones, for half of the time. So a lane that is in use leaves the moving to idle ones for 10 s, and waits ever longer for a host that no row lists.
The search ends once a row lists both sides, or lanes would stay with stand-ins for two minutes.

**Cost.** While a peer is dead, a lane now and then calls the relays that its site no longer lists. A part with one relay still has one lane to a site, so it serves the parts of that site [in turn](parts-of-split-sites-take-turns.md).

**Test.** `TestTwoSplitSitesMeetWithinAMinute`, `TestTheSearchForADeadHostSeldomTakesALaneThatIsInUse`, `TestAQuestEndsWhenTheSiteIsWholeAgain`, `TestAHostThatItsRowLacksIsSoughtOnlyAmongTheRelaysThatItLacksToo`.
