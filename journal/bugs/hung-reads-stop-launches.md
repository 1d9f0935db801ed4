# A relay that starts on a hung disk answers no host

**Found by** a reading of the relay's store.

**How it showed.** It forwards, but launches and restarts that need its vote wait until the disk answers. So they may if its file is larger than the memory that it may lock.

It also ignored SIGTERM.

**Cause.** It had to read its file before it answered, and waited for that before it ended.

**Fix.** It first reads the file apart (`runstore/preload.go`). If that makes no progress for 4 s, it goes on in memory, says so in each answer, and casts no vote that a proposer could take for a lost disk. When the disk answers, it begins a new life with its file.
A job heeds only one such relay at a time (`naming/unread.go`). A relay that is ending waits 4 s for its disk.

**Not taken.** Heeding every such relay. Those that share storage hang together, and [going on is then unsafe](../limits.md#beyond-any-fix). A limit on the whole reading would have made a bad disk of every large file.

**Left.** A file that is larger than the memory which the relay may lock can still hold up its answers, if the disk hangs [later](hung-disk-stops-forwarding.md).

**Test.** `TestARelayThatStartsOnAHungDiskAnswers` and `stage/progress_hung_disks_test.go`.
