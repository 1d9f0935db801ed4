# A link's rate became NaN

**Showed.** `rate_becomes_nan`.

**Found by** the independent checks before this round.

**Cause.** Half a pulse that held only a probe of the MTU divided 0 by 0.

**Fix.** Such a pulse says nothing of the whole link.

**Cost.** None.

**Test.** `TestAnEmptyHalfOfAPulseLeavesTheRateANumber`.
