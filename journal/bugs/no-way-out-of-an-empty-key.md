# No advice worked for an empty key with no record

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A node newer than the backup came back with an empty key and certificate. `cert issue` and `init` failed with no path or advice, also after `cert revoke`.
- **Cause:** That of [revoked-key-certified-again.md](revoked-key-certified-again.md), and `writeNode` gave no advice.
- **Fix:** The error names the file and advises `cert revoke` and `cert issue`, which now work.
- **Cost:** None.
- **Test:** `TestTheAdviceForAnEmptyKeyWithNoRecordWorks` in `internal/sys/config`.
