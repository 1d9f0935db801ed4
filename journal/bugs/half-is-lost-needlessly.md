# Half of the members gave up where they could have gone on

**Showed.** Each case ended in an error.

- One of two members loses power, relays and all. Before it is back, the other's relays are restarted one at a time, as in an upgrade (`power_and_upgrade`).
- Half of four or six first hosts restart, and so do the relays of the other half and of *some* of theirs.
- A spare is started for one of two members while it is cut off. The other's claim reaches only its own relays, it restarts, and the spare is stopped. The first host, which had the only state, got `ErrReplaced`.

**Found by** an independent attempt to break [the rule for deciding by half](spare-beyond-a-split-lan.md), and a reader of it.

**Cause.** Only the other half vouched for a relay's new life. One delegate could decide with its claim at only some of its half's sites, so all of those had to remember. And a relay kept only the first claim.

**Fix.** A claim counts only once most of a panel have kept it at one moment, so half of a site's relays can vouch for the rest by keeping none. A half reads the relays only when all its delegates have left their claim,
so any one site's will do. Each half's claim has its own key, and one that only far relays keep is ignored if the site's own remember, and have none.
[One case is left](returned-relay-is-no-witness.md).

**Cost.** Half of two go on one wide-area round trip later, and half of four or six one and a half. Those now wait if *any* of them lacks half of its panel, where one with enough could decide.

**Test.** `TestOneOfTwoOutlivesAnUpgradeOfItsRelaysWhileTheOtherIsDown`, `TestHalfOfFourGoesOnUnlessMostDisksAreWiped`, `TestAClaimThatCameToNothingStopsNobody`; `model/fence.pml`, which has two members only.
