# A replaced first host that woke during a revival lost the job

**Showed.** The last member's first host paused, and a spare took its place. It woke as the spare was ending the old run, and every live host was told that the job had been founded twice.

**Found by** an independent check of the core, on real processes.

**Cause.** As the sole member, it aborted its open step by itself. The others took up that round, and forgot the revival, which had already ended the old run.

**Test.** `TestAReplacedFirstHostThatWakesDoesNotStopARevival`, expected to fail.
