# Renewal certified a key that was not the certificate's

- **Found by:** an independent check of the operator's tools.
- **How it showed:** One character of `key.pem` had changed. `cert renew --all` succeeded, and the relay could not start with the new `cert.pem`.
- **Cause:** `Renew` checked only that the key could be read.
- **Fix:** It compares the key with the node's certificate in the folder, or else with those on record.
- **Cost:** Such a node is not renewed until its key is mended. The others are.
- **Test:** `TestAKeyThatWasNeverTheNodesIsNotCertified` in `internal/sys/config`.
