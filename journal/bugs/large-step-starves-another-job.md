# One job's large step starved another job

**Found by** an independent check of [refused chunks](refused-chunks-starve-another-job.md).

**Showed.** A sum of 16 bytes waited 8 s behind another job's gather. The wait grew with the gather, without bound.

**Cause.** All jobs' chunks go by age, and every chunk of a gather has the age of its start. The rule that bounds overtaking helps only the oldest message of a queue.

**Fix.** That rule holds for each job: its oldest chunk goes next, once sixteen times its size of other jobs' has gone.

**Cost.** An older step yields up to a seventeenth of a link to each newer job.

**Test.** `TestEveryFlowGetsAPartOfItsQueue`, `TestShareSeeds`.
