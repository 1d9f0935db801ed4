# In a restore, an empty or cut cluster file was passed over

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A relay's port changed after the backup, and the running node's `cluster.yaml` arrived empty. `braid export` replaced the machines' file with the backup's, and after a restart the site was unreachable.
- **Cause:** `learnCluster` took a file that it could not parse for one with no news.
- **Fix:** In a folder of this cluster, a `cluster.yaml`, `cert.pem` or `revoked.pem` that is there is read or is an error. A link that leads nowhere is there.
- **Cost:** `braid init` no longer writes over such a file. It must first be replaced or deleted, as the error says. `TestWatchFollowsTheClusterFile` relied on that, and now expects the refusal and deletes the file.
- **Left:** A file that is cut inside a revision of two digits or more passes for an older one. A sound file with another cluster's name, or whose sites' ids conflict, is still passed over.
- **Test:** `TestADamagedFileThatMayHoldNewsIsNamed` in `internal/sys/config`.
