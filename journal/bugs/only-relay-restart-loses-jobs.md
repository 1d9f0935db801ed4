# A restart of a cluster's only relay lost its jobs

- **Found by:** an independent check. The promises had allowed it.
- **How it showed:** The relay was stopped cleanly and started with its disk. Every host got `ErrJobLost`.
- **Cause:** A job on one site believed a restarted relay only if another vouched for it.
- **Fix:** [The machine's memory vouches for the disk.](../only-relay.md)
- **Cost and limits:** One small write to `/dev/shm` for each write to that relay's disk. A reboot, a new container or a bad disk still loses the jobs.
- **Test:** `stage/onerun_only_relay_test.go`, `TestOnlyRelaySeeds` and `TestOnlyRelayLaunchSeeds`.
