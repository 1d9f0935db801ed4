# Stalled readers stopped or slowed other streams

**Showed.** `refused_chunk_starves_stream`, `stalled_readers_hold_back_others`.

**Found by** the independent checks before this round.

**Cause.** A stream's chunk that was refused ten times went behind all others for ever. And refused chunks filled the sender's one pool, which left every stream two chunks a round trip.

**Fix.** A stream's refusals are not counted. The pool has a reserve for streams whose readers have opened their windows, and no peer's streams get more of it than they leave.

**Cost.** Up to 48 MB more at a sender whose pool is full.

**Test.** `TestARefusedChunkOfAStreamThatIsReadGoesAgain`, `TestStalledReadersHoldBackNoStreamToAnotherHost`.
