# A faulty processor's wrong sum could commit

**Showed** by reading the promises, and then by planting: an adder that swaps two elements 16 apart committed a wrong sum at every site.
So could a tiny error, any error beside an infinity, any error in f64, integers, products, minima and maxima, and a residual that was damaged between steps.

**Found by** reading; whose, was not recorded.

**Cause.** The check of the sum was sixteen linear sums, which must allow for rounding and mean nothing for those types. Residuals had no check.

**Fix.** Every reduction is made twice and the bits are compared, and its terms are hashed again afterwards. The linear check stays, for an error that repeats.
A residual is hashed, and dropped if it has changed. [The caller's buffers](faulty-host-unseen.md) were mended later.
An independent check found no false alarm in 28,000 random trees of every type and codec.

**Cost.** CPU at the hosts that add. A full slice at a root takes 27 µs for 23 in f32, and 75 for 57 in bf16 (`BenchmarkSlice`, lossless, one run each). Leaves and receivers pay nothing.

**Test.** The planted `adder-swaps` and `term-nudge`, in the simulator's `TestPlantedBugsAreCaught`; `TestEverySumRepeatsAndNoDamagedOneDoes`; `TestAResidualThatIsDamagedBetweenStepsIsDropped`.
