# A short stream that nobody accepted was lost in silence

**Found by** an independent check of the core.

**How it showed.** 400 kB were written to a stream whose listener closed without accepting it. `Dial`, `Write`, `Close` and `Shutdown` all succeeded.

**Cause.** A stream in a backlog acknowledges its first window. The writer counted only unacknowledged bytes as lost, and forgot a closed stream that had none.

**Fix.** The listener's reset says that it has no bytes, and the writer believes a reset's number over acknowledgements. It keeps the ID of a closed stream until the far end shows whether a program took it.

**Cost.** One map entry for each such stream. A writer that has shut down before the listener closes cannot be told, nor can one whose far process is killed with the bytes in memory.

**Test.** `TestAStreamIsReportedLostIfNoProgramAcceptedIt`, which is drawn. The first form answered a late copy of the accept with a reset, after which the listener had nobody to tell.

**Set aside.** Refusing data until `Accept`. Most streams would pay a round trip, and `Endpoint.Close` would fail a writer whose reader is merely late.
