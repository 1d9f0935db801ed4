# A key that was revoked only by name was certified again

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A restored directory had no record of a node, and its damaged `cert.pem` was deleted as advised. After `cert revoke`, both `cert issue` and `init` certified the same key, and a relay admitted it.
- **Cause:** `Status` took a node with no known certificate for unrevoked, and the new certificate was exempt from the ban.
- **Fix:** Such a node is revoked if its name is. So `issue` replaces its key, and `init` and `export` name it and pass over it.
- **Cost:** A name that was revoked before it entered the cluster file needs `cert issue`, like any revoked node.
- **Test:** `TestANodeThatIsRevokedOnlyByNameNeedsANewKey` in `internal/sys/config`.
