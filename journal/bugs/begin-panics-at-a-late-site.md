# `Begin` panicked at a late site that had been replaced

**Showed.** A site was late for a step that aborted, and was taken back. A spare replaced it before its next `Begin`, which read a nil pointer.

**Found by** an independent check of agreement, on real processes.

**Cause.** `beginLate` took a host that had stopped for one that was still catching up.

**Fix.** It begins no step once the ledger has failed, so the caller gets `ErrReplaced`.

**Test.** `TestALateSiteThatIsReplacedBeforeItsNextBeginIsToldSo`.
