# Interrupting a second agent broke the job of the first

**Showed.** `interrupted_twin`: an agent that was stopped while it checked its host number went on to attach.

**Found by** the independent checks before this round.

**Cause.** `CheckVacant` took its own cancelled calls for "not taken".

**Fix.** It returns the context's error.

**Cost.** None.

**Test.** `TestACheckThatIsInterruptedDoesNotCallAHostVacant` in `internal/ops/doctor`.
