# Hosts that differed in some settings joined all the same

**Showed.** `cases settings`: hosts with another `Patience` or `ExcludeLate` joined. So did the founders of an elastic job that listed other `Weights`, and each site then counted as its own entry said, with no error.

**Found by** an independent tester of the core.

**Cause.** The first two were not in the hash of the settings. An elastic job's weights cannot be, since each site that comes later gives its own.

**Fix.** They are hashed. A host that joins an elastic job before its first commit fails if it lists another weight for a member than that one gave itself.

**Cost.** A build from before this joins no job of this one.

**Test.** `TestHostsThatWereGivenOtherSettingsDoNotJoin`.
