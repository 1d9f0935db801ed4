# A path that dropped large packets carried nothing at a long round trip

**Showed.** Behind a path that drops packets over 576 bytes, a stream stood still for 104 s at a round trip of 200 ms. At 300 and 600 ms it had not moved when the run ended.

**Found by** an independent tester.

**Cause.** There were two.

- A new UDP lane is up at its first small ping, and then chokes. Being up cost it [its grace](tcp-lane-never-comes-up.md), so it was given up before TCP had made two handshakes with small segments, and so again and again.
- A relay hangs up on a handshake after 4 s. That ended the caller's second attempt too, which had smaller segments and was about to succeed. From about 470 ms no connection could open.

**Fix.** A lane that is up within 6 s of pairing keeps its grace (`partner.Search.Tick`). An attempt that is hung up on ends a call only if it is the newest (`secure.Call.race`).
When the hole opens, a stream and a job now stand still for up to 22 s at 200 ms, 29 s at 300 and 43 s at 600 (one run each).

**Cost.** If a partner took over a second to answer, and its lane fails soon after coming up, it is left only when the grace has run out: 24 s after pairing if it took 4.
A lane that was paired before the hole opened has no grace, so it is still given up once.

**Test.** `TestALaneThatIsUpAtOnceAndThenChokesKeepsItsGrace`, `TestAnAttemptThatIsHungUpOnEndsACallOnlyIfItIsTheNewest`.
