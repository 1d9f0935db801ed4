# A host in doubt is never told once 256 later wills have been left

**Showed.** By reading, and then in the simulator.

**Found by** reading the limits.

**Cause.** Relays show all their wills to everyone in turn, and so keep few.

**Fix.** No relay drops a will. One that it no longer shows goes to an archive in its file, in the order of the commits that it counts (`panel/wills.go`). No step commits without a host, so its own will counts as many as it knows of, or one more.
A host whose step stays open asks one relay after another for just those (`collective/oldwills.go`).

**Cost.** About 60 bytes for each will, at every relay, for good. The file has a new kind of key, which the last release ignores. While any row shows a will, a step that stays open asks one question every two seconds.

**Not taken.** Keeping a will in its run's record. It does not name its run, least of all if the last release wrote it, and a record goes when its run ends.

**Test.** `TestAWillOutlastsAnyNumberOfLaterOnes` and `TestAHostInDoubtFindsAWillThatNoRowShowsAnyMore`.
