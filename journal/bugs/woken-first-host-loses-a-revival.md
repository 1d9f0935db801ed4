# A replaced first host that woke during a revival lost the job

**Showed.** The last member's first host paused, and a spare took its place. It woke as the spare was ending the old run, and every live host was told that the job had been founded twice.

**Found by** an independent check of the core, on real processes.

**Cause.** As the sole member, it aborted its open step by itself. The others took up that round, and forgot the revival, which had already ended the old run.

**Fix.** A founding outlives a later round with the same seats and commits (`afterRound`), and so does what other hosts have heard of it. The members count as gone while it lasts.

That cannot fork a job. The fence and the relays' notes are for a view, whatever its round, and the last views are checked against the new record. Any commit or new view still drops the founding.

**Cost.** The heir makes one more attempt, since its first record has changed.

**Tried.** Keeping the founding was not enough. The spare heard the old host again, no longer counted it as gone, and stopped on its own fence 3 s later.

**Test.** `TestAReplacedFirstHostThatWakesDoesNotStopARevival`.
