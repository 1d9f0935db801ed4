# Two half-alive ways were left only slowly, so their tests passed by luck

**Showed.** `TestAVeryLossyLaneIsLeft` failed in 5 worlds of 100: a relay that lost 90% of its packets stopped its whole trunk for up to 14 s, again and again.
`TestAWayThatPassesScoutsAndLosesChunksIsLeft` failed in about 6: a relay at a middle site that damaged most frames was used for up to a minute.

**Found by** the simulator, running its scripts in other worlds (`-seed` 8 and 14).

**Cause.** A failing lane was trusted again as soon as it had another partner, though the fault was at its own end. And a path through a third site is eight ways, one for each turn.
Its strikes were spread over all of them, so none was suspended.

**Fix.** A lane's 20 s of being avoided outlast its partner. A host asks for other partners when three turns or more have five strikes between them. In 200 worlds the second case now ends within 20 s.

**Cost.** A lane whose partner was to blame stays out of its trunk for the rest of those 20 s, unless there is no other.

**Test.** `TestALaneThatHasFailedIsStillAvoidedWithItsNextPartner`, `TestAFaultThatEveryTurnSharesIsLeftSoon`.
