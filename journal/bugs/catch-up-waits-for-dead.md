# A catch-up waited for ever for a dead member

**Showed.** `catch_up_waits_for_dead`.

**Found by** the independent checks before this round.

**Cause.** A download ended only when every peer had said no, though the members had long dropped that state.

**Fix.** A fetch of a state, or of results, that the record no longer keeps is given up.

**Cost.** None.

**Test.** `TestAFetchOfAStateThatIsNoLongerKeptIsGivenUp`.
