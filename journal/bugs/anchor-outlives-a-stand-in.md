# A replaced run went on when the only relay took back its place from another

- **Found by:** an independent check, by reading, and then on real processes. It was never released.
- **How it showed:** A job's process was paused, and the only relay stopped. The cluster file gave its place to a relay with another id, and the job was launched again and committed. The first relay was then put back in the file, and started with its own state. The paused process woke and committed too.
- **Cause:** The anchor says that this relay has granted nothing since. It says nothing of a relay that stood in for it. No disk was bad, and no relay had changed machines, so the promises' assumptions all held.
- **Fix:** The anchor has the cluster file's revision, and is believed only if at most one has passed. To give a place away and back takes two. A running relay keeps the number up to date.
- **Cost and limits:** Two changes of the cluster file while the relay is stopped lose the jobs. If it comes back with the very cluster file that it had, its machine has seen only a restart, and the replaced run still goes on: [the assumption](../only-relay.md#what-stays) now says so.
- **Test:** `TestAnAnchorIsNotBelievedIfAnotherRelayCouldHaveHadItsPlace` in `internal/sys/runstore`.
