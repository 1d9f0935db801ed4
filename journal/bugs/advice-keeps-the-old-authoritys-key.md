# Export's advice had a new authority certify the leaked key

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A whole folder of the old authority was copied into the new directory. Export said to delete `cert.pem` and run `cert issue`, which kept the key.
- **Cause:** The advice left out the key, and `Issue` certified any that it found.
- **Fix:** The advice is to delete both files. `Issue` also replaces a key that differs from those on record, and keeps it under another name.
- **Cost:** A right key that is newer than the record is replaced too, if its certificate is gone. Left: if only `cert.pem` is deleted, against the advice, `init` still certifies the key. It does not tell that from the new key of a node that returns to the cluster file. Nor does `issue`, with no record of the node.
- **Test:** `TestAKeyThatWasNeverTheNodesIsNotCertified` and `TestANodeThatLostOnlyItsCertificateKeepsItsKey` in `internal/sys/config`. `TestInitCertifiesNoKeyThatWasNeverTheNodes` is expected to fail.
