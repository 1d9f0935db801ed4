# Founders that restarted began a second job

**Showed.** `founder_restart_forks`, `founder_restarts_and_trains_alone`, `second_job_beside_late_sites`, `old_record_loses_job` and `replaced_host_loses_job`. With every link working, a founder with its first list trained from nothing, beside the real job or while that hung. And a process that was left over from an old founding lost a healthy job.

**Found by** the independent checks before this round.

**Cause.** Founding waited only for the listed sites. A notice of another founding was dropped, yet counted as a sign of life, and a newcomer believed the first record that it heard.

**Fix.** Founders ask every other host of the cluster, and an endpoint with no such job says so. A record lists the first host of every site that it has had, so a job that only has the same name is left alone.
A process that has read a member's token and is not the seated one proves that seat gone, whatever job it is in. Each founding has an age, and the younger ends (`ErrJobLost`) when it hears an older one that can decide.
A newcomer waits 3 s before it believes a record whose members cannot decide. A host whose first host has gone over to another founding is told; the simulator's new seeds found that it waited for ever.
An independent check found two jobs that never met, when a spare had founded the second, and two that never ended, when the older waited to be sure. So founders go on asking the silent, one every 1.5 s, and an older job that only waits still counts.
Such questions start no search for other ways, which would have cost 80 frames a second (`TestAskingIdleHostsCostsLittle`).

**Cost.** Founding takes 3 s if the cluster has unlisted hosts that run no endpoint. Notices are about 30 bytes longer. [Where there is no path to a site, founders wait](second-job-behind-a-partition.md).

**Test.** `TestAFounderThatRestartsFindsItsJob`, `TestTheYoungerOfTwoFoundingsEndsWhenTheyMeet`, `TestAJobThatIsFoundedWhileAMemberIsAwayEnds`, `TestWhatIsLeftOfAnOldJobDoesNotHarmTheNew`; simulator, `TestSuccessionSeeds`.
