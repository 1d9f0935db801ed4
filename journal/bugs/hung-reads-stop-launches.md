# A relay that starts on a hung disk answers no host

**Found by** a reading of the relay's store.

**How it showed.** It forwards, but launches and restarts that need its vote wait until the disk answers. So they may if its file is larger than the memory that it may lock.

**Cause.** It must read its file before it answers.

**Fix.** In part: [a running relay keeps its file in memory](hung-disk-stops-forwarding.md).

**Test.** `TestARelayThatStartsOnAHungDiskAnswers`, which is expected to fail.

**Set aside.** Going on with nothing after a while, as for a file that cannot be opened. Relays that share slow storage would then all start empty, and running jobs would be lost where now they wait.
