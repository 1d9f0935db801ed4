# Two restarted sites and a survivor waited for a fourth for ever

**Showed.** Of four sites, three lost their hosts, and two started again. `Join` succeeded, and then nobody had a commit or an error, even once the fourth had left the cluster file. `status` named a host that was running.

**Found by** an independent check of records under faults, on real processes.

**Cause.** The survivor could end the step alone only if *most* members had restarted. Two of four are not most, and one is not half.

**Fix.** Once most sites have been able to talk for 30 s, with too few seats among them to decide, the silent members are given up. A survivor that has not voted then ends the step, as it would had they restarted.
One that has voted still waits, since the silent site may know the outcome. A first host that has been heard, and has then left the cluster file, counts as gone. A wait names a silent member before one that has gone.

**Tried.** Counting a member as gone once its relays have seen it end was considered. It would not help after a power loss, and would lose a job sooner if the survivor had voted.

**Test.** `TestOneSurvivorOfFourGoesOnWithTwoThatHaveRestarted`, `TestOneOfTwoGoesOnOnceTheOtherHasLeftTheClusterFile`.
