# A reproducible average with weights gave other bits on every run

**Showed.** `reproducible_with_weights`: with weights 3, 5 and 7, up to a third of the elements of a bf16 average differed between steps with the same
inputs.

**Found by** the independent checks before this round.

**Cause.** A leaf rounded its weighted input to 16 bits for the journey, the root did not round its own, and the root follows the plan.

**Fix.** In a reproducible job leaves send their plain inputs, and the root applies every weight.

**Cost.** A change of protocol: a leaf's chunk in such a job is no longer weighted. The job's settings say so, and a build from before cannot join it.

**Test.** `TestAReproducibleAverageWithWeightsRoundsOnce` in `internal/host/endpoint`.
