# A result that changed during a doubt was handed over

**Showed.** A bit of `dst` was flipped between `InDoubtError` and `Resolve`, which returned nil.

**Found by** reading the limits.

**Cause.** The last check was skipped once a step had given its buffers back.

**Fix.** It always runs. So `dst` must stay as it is until `Resolve` has given the outcome.

**Cost.** A Go program that reuses `dst` during a doubt now gets an error.

**Test.** `TestAResultThatChangesDuringADoubtIsNotHandedOver`.
