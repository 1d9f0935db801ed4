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

## Still open

Those 4% remain. `TestAWayThroughADamagingRelayIsLeftWithinSeconds` looks over many worlds, and is expected to fail.
