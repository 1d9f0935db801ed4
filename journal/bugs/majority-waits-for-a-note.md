# A majority cannot end a step after its relays restart

**Showed.** Every relay of three sites crashed between a step's votes and its commit. Two sites' came back, and their hosts stayed in doubt until the third's did. The error named that relay.

**Found by** an independent check, on real processes.

**Cause.** A commit needs [a note](most-first-hosts-restart.md) at a voter that has not restarted. The panel cannot move without the third site, and a new view lacks its quorum, since one restarted disk may be old.

**Tried,** in the model. Letting a voter that has restarted take the note splits a step: it has forgotten the seal of a survivor that has abandoned it. See `notes.pml` with `ANY_WRITE`.

**Open.** Seals on disk would not do alone, since that disk may be the old one.

Since [a commit needs two notes](relay-denies-its-note.md), it is the same if just one of the majority's voters has not restarted.

**Test.** `TestAMajorityEndsAStepThoughItsRelaysHaveRestarted` is expected to fail.
