# A slow disk's votes always came too late

**Showed.** With syncs of 4 s at a sole member's only relay, a returning site had no seat after 170 s. With 7 s, a fixed job's restarted host never joined.

**Found by** an independent check of agreement, on real processes.

**Cause.** A ballot's phase had at most 12 s, though a write may take 30. An elastic job also dropped its ballot when the members' pause of 5 s ended, and let that pause end in a sealed view, whose successor then committed the step and seated nobody.

**Fix.** A ballot's times stretch to eight times what a slow voter that it needs has taken. A ballot that has begun goes on while a site replays. A sealed view stays paused.

**Cost.** With such disks, a delegate that has been outbid waits up to eight such answers for a rival that may have died.

**Tried.** With only the first two, three sites chose empty views without end.

**Test.** `TestASiteComesBackHoweverSlowTheDisksThatVote`.
