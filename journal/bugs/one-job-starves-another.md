# Jobs that never rested starved another

**Showed.** It was suspected. Beside four busy jobs, one whose operations came late in its step did not commit twice in a minute.

**Cause.** A chunk's priority was the time since its own step began, so it yielded to every newer step.

**Fix.** Priority is the time at which a slice got its trees. The order within a step is the same.

**Cost.** None.

**Test.** `TestJobsThatNeverRestStarveNoOther`.
