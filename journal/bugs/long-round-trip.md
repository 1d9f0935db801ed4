# Relays never paired across a round trip of 1.4 s

**Showed.** `long_round_trip`.

**Found by** the independent checks before this round.

**Cause.** A caller allowed 4 s for three round trips.

**Fix.** Once TCP has connected, the caller allows 2 s and nine round trips if that is more, up to 16 s. The relay that answers needs only one round trip, and keeps its 4 s.

**Cost.** None. A round trip of 4 s is still too long.

**Test.** e2e `TestRelaysPairAgainAcrossALongRoundTrip`; sim `TestRelaysPairAcrossALongRoundTrip`.
