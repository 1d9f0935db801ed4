# Half of the members give up where they could have gone on

**Showed.** An independent check, and a reader, of [the rule for deciding by half](spare-beyond-a-split-lan.md). Each case ends in an error.

- One of two members loses power, relays and all. Before it is back, the other's relays are restarted one at a time, as in an upgrade (`power_and_upgrade`). The job is lost.
- Half of four or six first hosts restart, and so do the relays of the other half and of *some* of theirs. The job is lost, though one site remembers.
- A spare is started for one of two members while it is cut off. The other's claim reaches only its own relays, it restarts, and the spare is stopped. The first host, which has the only state, gets `ErrReplaced`.

**Cause.** Only the other half vouches for a relay's new life, though those that have not restarted yet could. A claim is not left at the sites of the claimant's own half, so all the other half's must remember. And a relay keeps only the first claim, so a second cannot be recorded there.

**Open.** Relays could vouch for each other if a claimant made sure that most held its claim at one moment. Claims could go to every member's site, once a member can know which panel others take its neighbour to have; and a relay could record that there were two. None of this was tried.

**Test.** `TestOneOfTwoOutlivesAnUpgradeOfItsRelaysWhileTheOtherIsDown`, `TestHalfOfFourGoesOnIfOneSiteOfTheOtherHalfRemembers`, `TestAClaimThatCameToNothingStopsNobody`.
