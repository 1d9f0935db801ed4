# Two half-alive ways were left only slowly, so their tests passed by luck

**Showed.** `TestAVeryLossyLaneIsLeft` failed in 5 worlds of 100: a relay that lost 90% of its packets stopped its whole trunk for up to 14 s, again and again.
`TestAWayThatPassesScoutsAndLosesChunksIsLeft` failed in about 6: a relay at a middle site that damaged most frames was used for up to a minute.

**Found by** the simulator, running its scripts in other worlds (`-seed` 8 and 14).

**Cause.** A failing lane was trusted again as soon as it had another partner, though the fault was at its own end. And a path through a third site is eight ways, one for each turn.
Its strikes were spread over all of them, so none was suspended.

**Fix.** A lane's 20 s of being avoided outlast its partner. A host asks for other partners when three turns or more have five strikes between them. In 200 worlds the second case now ends within 20 s.

**Cost.** A lane whose partner was to blame stays out of its trunk for the rest of those 20 s, unless there is no other.

**Test.** `TestALaneThatHasFailedIsStillAvoidedWithItsNextPartner`, `TestAFaultThatEveryTurnSharesIsLeftSoon`.

## Again: the two ends undid each other's luck

A change of other draws made the second test fail. The damaging relay carries both directions, and each end's lane must leave it. The sender's lane did so first.
But its acknowledgements still came through that relay, so it asked for another partner again, and its lane went back just as the receiver's left.

A sender cannot tell a lost acknowledgement from a lost chunk. The receiver can, since it gets the chunk twice. For 5 s after that, it repeats its last 16 acknowledgements.

| | Worlds | Still slow after 12 s | After 27 s |
| --- | --- | --- | --- |
| before | 200 | 9% | 1% |
| repeated as ordinary acknowledgements. They came late, and lengthened the timeouts to 5 s | 400 | 23% | 3.5% |
| repeated apart, and not taken as round trips | 400 | 4% | none |

It costs 128 bytes an acknowledgement while it lasts. **Test.** `TestAfterADuplicateALostAcknowledgementCostsNoResend`.

## The last 4%: hosts had to guess

**Cause.** A host knows only that a whole way loses frames. It took 3 to 12 s to ask for other partners, and its request moved every lane on the way, also one that had just left the bad relay.

**Fix.** Gossip crosses one link, and has a check of its own. A lead that gets three damaged tables from a neighbour, and more than one in five, says so in its row, and the neighbour moves that lane (`relay/garbling.go`).
Both directions now leave the relay in 2 s. None of 400 worlds is slow after 12 s.

**Tried in vain.** Doing so on trunks of any width. A blamed partner is shunned for two minutes, so a mended relay was not used again, and a lane went back to a bad one that hosts had by then forgiven. A wide trunk is left to the hosts, who have its other lanes.

**Cost.** A row has one more field in protocol 3. If the fault is in the sender's own lead, or in every far relay, the lane changes partner every few seconds for nothing.
A relay that damages only frames longer than a table is still found by the hosts alone, within the 30 s of `TestAWayThatPassesScoutsAndLosesChunksIsLeft`.

**Test.** `TestAWayThroughADamagingRelayIsLeftWithinSeconds`. No fault of the lab makes a real relay damage frames, so this was run only in the simulator.
