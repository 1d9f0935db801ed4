# Jobs that never rested starved another

**Showed.** It was suspected. Beside four busy jobs, one whose operations came late in its step did not commit twice in a minute.

**Found by** the independent checks before this round, as a suspicion.

**Cause.** A chunk's priority was the time since its own step began, so it yielded to every newer step.

**Fix.** Priority is the time at which a slice got its trees. The order within a step is the same.
An independent check found that a long step of a ring still starved others, since all its slices get their trees at once. Those now go in stages, each due 2 s after the last.

**Cost.** Beside jobs that never rest, such a step is sure of only about a tenth of the links.

**Test.** `TestJobsThatNeverRestStarveNoOther`, `TestALongStepOfARingStarvesNoOtherJob`.
