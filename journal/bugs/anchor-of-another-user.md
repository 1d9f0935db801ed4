# The only relay believed an anchor that it had failed to move

- **Found by:** an independent check, by reading, and then on real processes. It was never released.
- **How it showed:** A cluster's only relay is stopped, and run on the same machine as another user, with another state folder. A job is launched again there. The relay then starts as its first user, with its first folder, and the replaced run goes on.
- **Cause:** `/dev/shm` is sticky, so the second user could neither replace the anchor nor remove it. It stayed, and matched the first disk. So did one that was read-only to the relay.
- **Fix:** The failed attempt leaves its temporary file. An anchor is not believed beside another user's, nor in a folder that the relay cannot write.
- **Cost and limits:** The jobs are then lost, and are at each restart until that file is deleted, as the relay's log warns. A relay that cannot write `/dev/shm` at all leaves no sign, so it counts as one on another machine.
- **Test:** `anchor_test.go` in `internal/sys/runstore`, as root.
