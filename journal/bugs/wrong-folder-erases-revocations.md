# A relay that was started with another authority's folder erased its saved revocations

- **Found by:** an independent reading of the relay's state, and then shown on real processes.
- **How it showed:** A relay had a revocation only in its state directory. It was started once with the folder of another authority, which had revoked a key too, and then with its own. The revocation was gone.
- **Cause:** The relay passed over saved lists that its authority had not signed, and wrote its own in their place.
- **Fix:** It first copies such a file to a name that ends in a hash of its contents. It reads those copies too.
- **Considered, and not built:** Both authorities' lists in one file, which would no longer serve as a node's `revoked.pem` in a restore. A name for each authority, which would change the documented one.
- **Cost:** A small file stays behind after a change of authority.
- **Test:** `TestAStartWithAnotherAuthoritysFolderTakesNoRevocationBack` in `internal/sys/config`.
