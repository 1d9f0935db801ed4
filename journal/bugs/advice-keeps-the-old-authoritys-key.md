# Export's advice had a new authority certify the leaked key

- **Found by:** an independent check of the operator's tools.
- **How it showed:** A whole folder of the old authority was copied into the new directory. Export said to delete `cert.pem` and run `cert issue`, which kept the key.
- **Cause:** The advice left out the key, and `Issue` certified any that it found.
- **Fix:** The advice is to delete both files. `Issue` also replaces a key that differs from those on record, and keeps it under another name.
- **Left by that:** if only `cert.pem` was deleted, `init` still certified the key. It could not tell it from the new key of a node that returns to the cluster file. Nor could `issue`, with no record of the node.
- **Second fix:** A key's file now begins with the node and the authority that it was made for. A key is certified only if it says so, or is on record for that node. A list of new keys in the authority's folder would do as much, but is lost with a restore, which is when it is needed.
- **Cost:** An older key has no heading. If its certificate is gone and the record has forgotten it too, it is refused, and the node needs a new one.
- **Test:** `keys_test.go` in `internal/sys/config`.
