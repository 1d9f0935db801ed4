# The default codec panicked on certain f16 values

**Showed.** `lossless_panics_on_f16`: values whose range differs at just the places that the encoder samples killed the process, and again on every
retry.

**Found by** the independent checks before this round.

**Cause.** `Encode` begins a section while the code is no longer than the input. `Overhead` allowed for that section's growth, but not for the section
itself.

**Fix.** `Overhead` now holds a whole section and its growth, which is the most that can follow. No code changes.

**Cost.** 16 KiB for each worker.

**Test.** `TestSectionsThatAllGrowStayWithinTheBuffer` in `internal/host/codec/lossless`.
