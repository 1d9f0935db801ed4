# A site whose fetch outlasted the results started again for ever

**Showed.** Suspected, and reproduced with a small bound. Nobody got an error.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** Members that had dropped their results answered as if they had never had them.

**Fix.** They keep the state, and answer that the results were overrun. The third time in a row, `CatchUp` returns an error that says so. Pausing the members for a whole fetch was not tried: it would idle every site for the slowest.

**Cost.** The site finishes a fetch that it cannot use.

**Test.** `TestASiteThatIsOverrunAgainAndAgainIsTold`.
