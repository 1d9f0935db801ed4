# braid init could leave half a file, or take over another cluster

**Showed.** By hand: killing `braid init` left an empty `node.yaml`, which the next run took for complete; nothing was synced; and a file with another
`name` rewrote every `cluster.yaml` of an existing directory.

**Found by** the independent checks before this round.

**Cause.** New files were written in place, and the name was never compared.

**Fix.** Every file is written aside, synced, renamed, and its folder synced. `init` refuses another cluster's name.

An independent check found that this let two `braid init` at once spoil the authority. `init` and `cert` now lock the directory
(`TestSeveralInitsAtOnceMakeOneAuthority`).

**Cost.** Two syncs for each file that changes. A cluster cannot be renamed in place.

**Test.** `TestANewFileIsNeverSeenHalfWritten`, `TestInitRefusesAnotherClustersFile` and `TestAllThatInitAndRevokeWriteOutlastsAPowerCut` in `internal/sys/config`.
The last cuts no power, but follows what has been synced. `TestRevocationsAtOnceAreAllKept` in `internal/run/cli` is for the lock of `cert`.
