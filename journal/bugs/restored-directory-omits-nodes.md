# After a restore, `cert renew --all` passed over the nodes that the backup lacked

**Showed.** A relay is added after the backup, the directory is restored, and the newer cluster file is copied in. `braid cert renew --all` and `braid cert show` succeed, and that relay's certificate will lapse.

**Found by** two independent testers of the operator's tools.

**Cause.** Both went by the certificates on record, and not by the cluster file.

**Fix.** Both do their work, and then fail, naming each listed node that has no certificate on record.
A node that was given a new key since the backup looks like any that is revoked, so `renew --all` can only name it. `braid status` warns of its certificate in time.

**Cost.** None.

**Test.** `TestAListedNodeWhoseCertificateTheDirectoryLacksIsNamed` in `internal/run/cli`.
