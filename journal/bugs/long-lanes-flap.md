# An idle lane with a round trip of a quarter of a second kept going down

**Showed.** At 240, 300 and 600 ms, once one packet had been lost, an idle lane went down about once a second. Each time the table showed it down, and what it held was sent again.

**Found by** its author, when an unrelated change moved the timing of `TestAnIdleLaneLearnsALongerRoute`, which had passed by luck.

**Cause.** A lost ping is repeated after a round trip, and the answer takes another, but the lane allowed one round trip and 250 ms.
Going down restarts the search for the MTU, whose last packet is meant to be lost, so it went on.

**Fix.** A lane that awaits no shard allows for both round trips.

**Cost.** An idle lane of over 125 ms notices a dead partner up to a round trip later.

**Test.** `TestOneLostPingDoesNotTakeALongLaneDown`.
