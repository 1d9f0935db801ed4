# A stalled job was not named while its figures came and went

**Showed.** An independent check found that `braid status` succeeded on a stalled job, after a change to how hosts choose their ways. The control of
`warnings_hide_errors` failed for it.

**Found by** an independent check.

**Cause.** A host takes any change in the bytes that its job's sites report for progress. A relay leaves a host's bytes out whenever its report is
late, so they swung between the same two values for ever.

**Fix.** Only a figure that has not been seen in this wait counts as progress.

**Cost.** None.

**Test.** `TestFiguresThatComeAndGoAreNoSignOfProgress` in `internal/host/endpoint`.
