# A damaged certificate hid the rest of its folder

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A folder arrived with `cert.pem` and `revoked.pem` empty. `braid export` handed out a revoked key with the backup's list. With no `cert.pem`, a newer cluster file beside it was ignored.
- **Cause:** Only a sound certificate made a folder this cluster's.
- **Fix:** So does a node's name, unless the folder's `ca.pem`, or failing that its `cert.pem`, is another authority's. A damaged certificate there is an error.
- **Considered, and not built:** Asking whether the cluster file lists the node. A backup's does not list one that was added since.
- **Cost:** `braid cert renew` no longer writes over a damaged certificate. It must be replaced, or deleted and issued again, even in a removed node's folder.
- **Test:** `TestAFolderThatArrivesInPartTellsItsNewsOrIsNamed` and `TestFoldersThatAreNotThisClustersArePassedOver` in `internal/sys/config`.
