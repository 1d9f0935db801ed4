# Relays that lost their rack's uplink cut off their whole site

**Showed.** `rack_of_relays_cuts_off_its_site` (also with `host`), `split_lan_test`, `split_lan_real`: nothing reached the site's hosts, beside a healthy relay.

**Found by** the independent checks before this round.

**Cause.** A relay was *alone* only if it heard no node at all, so far lanes stayed on the rack. Hosts took its bounces for a dead host, and tried no other lane.

**Fix.** Two layers. Hosts judge each way by what it delivers (`ways/scout.go`), which moves data to other lanes in about a second, whatever the cut.
And relays that have lost all the hosts together with some siblings say that they are alone (`relay/stranded.go`), so far lanes move to relays that the site's row lists.
A lead whose tables are not arriving sends spare copies by the other lanes (`relay/gossip.go`), and one plan in three takes them too.
Keeping each peer to one lane was rejected, since a trunk is many lanes wide. At first a rack learnt of the cut only from its site's row, as other sites had it.
An independent check found that racks at two sites then paired with each other, and carried nothing for up to 28 minutes. Its cases now pass.

**Cost.** A new packet, the scout: two small packets each half second between hosts that talk. Two new flags and a *turn* in the frame's header.
On 40 generated networks, all of this round's changes to paths left the time over the floor as it was (1.52 before, 1.51 after), and added 1% to the bytes.
If a site loses a relay and all its hosts together, its other relays say that they are alone until one of them returns. Lanes to it then change partners every 20 s, which cost transit 4 to 9%.

**Test.** `TestTwoRelaysOfThreeLoseTheirRack`, `TestARackOfEightAmongFortyRelaysCostsLittle`, `TestRacksAtBothSitesCostSeconds`, `TestEachHalfOfASplitSiteIsReached` and their neighbours in `internal/lab/sim`; `TestLastingSeeds`.
