# One member of two waited for an idle host

**Showed.** An independent check. In a job of two members, one's first host was paused or cut off for 10 s while the other's restarted. If its site had a host number with no agent, no step ended again.

**Found by** an independent check.

**Cause.** That host might have been a spare which had taken over meanwhile, and only it could say.

**Fix.** [The relays say instead](spare-beyond-a-split-lan.md). No host is asked.

**Cost.** As there.

**Test.** `TestOneOfTwoThatWasAwayGoesOnBesideAnIdleHost`.
