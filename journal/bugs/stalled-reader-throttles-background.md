# One stalled reader throttled background traffic

**Showed.** Beside one reader that had stopped, a background stream fell from 47 to 1.2 MB/s on idle links.

**Found by** an independent check of streams.

**Cause.** Bytes that the far end's window did not allow were reported as work that waits for the link. Background traffic gave way to them, and plans kept detours for them.

**Fix.** A stream's bytes are not reported once its reader has let it send nothing for a second, or its peer has been silent for five. They count again with its next chunk.

**Cost.** A visit to each stream once a second. A stall is noticed after up to two.

**Test.** `TestAStalledReaderHoldsBackNoBackgroundStream`.

**Not taken.** Reporting only what the window allows. Plans share links by how much each pair has left, which that would hide.
