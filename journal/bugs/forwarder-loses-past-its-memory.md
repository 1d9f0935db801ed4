# Past its memory, a forwarder lost a closed upload and exited with 0

**Found by** reading [the limit of 1 GiB](../limits.md#beyond-any-fix) again.

**Showed.** With that memory full, a local program wrote and closed. Its kernel later gave the data up. The far program got a reset, and nobody on the writer's side got an error.

**Cause.** A full forwarder no longer looked whether programs had closed, so it took the kernel's reset for the program's own.

**Fix.** It still looks, and counts the failure of such a connection as a loss.

**Test.** `TestAClosedUploadThatThereWasNoMemoryForIsNotLostInSilence`.

**Not tried.** Keeping the excess on disk, which would move the limit to the disk's size. A forwarder has no folder of its own, and would leave programs' data there in the clear.
A temporary folder is often memory, or counts towards a limit at which Kubernetes evicts the training pod.

**Still open:** the reset itself. `TestAClosedUploadIsKeptThoughTheMemoryIsFull` is expected to fail.
