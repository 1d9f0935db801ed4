# Error feedback silently stopped for f16 with large weights

**Showed.** `feedback_lost_with_weights`: with weights 50,000 and 30,001 the total was off by 10.8 after 100 steps, where 1.3 is allowed.

**Found by** the independent checks before this round.

**Cause.** A residual was dropped whenever its sum needed a shift, which the weights alone can bring about. It was also kept in weighted units, so for
larger values it would itself have left f16's range.

**Fix.** Residuals are kept in units of the mean weight, and dropped only if the shift is more than that weight explains. So a weighted job is as far
from the edge of the range as an unweighted one with the same values.

**Cost.** None. Jobs with equal weights give the same bits as before.

**Test.** `TestFeedbackKeepsErrorsFromAddingUpWhateverTheWeights` in `internal/host/endpoint`.
