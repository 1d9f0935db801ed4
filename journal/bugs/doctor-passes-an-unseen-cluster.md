# `doctor` passed a cluster that it had not seen

- **Found by:** `TestARelayWithAnotherNumberingIsRefusedAndNamed`, on a machine with ten times more work than cores.
- **How it showed:** Every line said `ok`, while `status` named a relay with a wrong file.
- **Cause:** `doctor` gave the relays 2 s to send a table. If none came it said nothing, as it took that to mean that none had answered.
- **Fix:** If one has answered, it waits as long as `status` does, and then warns.
- **Test:** `TestAClusterThatWasNotSeenIsNotPassedInSilence`.
