# A relay could forge a will or a view

**Found by** a reading of the threat model.

**How it showed.** A site votes and is cut off, and the others abort. Its relay shows it a will that says that the step committed, and it commits.
A made-up view did the same, whether shown as stored or as accepted, and so did a real proposal that had never been chosen.

**Cause.** A will's seal was a hash with no key, of an id that relays know. Views had none.

**Fix.** Each run has a secret, which its first founder draws and which hosts pass to each other with every word of the run (`commit/secret.go`). They sign wills and views with it, by HMAC-SHA-256.
A view is signed either as chosen, or as proposed in one ballot after one view. A run's hosts now act on no will and no view but one that one of them wrote, for that very purpose. An answer with any other counts as none.

| Case | What happens |
| --- | --- |
| A key is renewed, replaced or revoked, or the authority is new | Nothing: no certificate has a part in it |
| Every host restarts in turn | Each gets the secret with the run. When the last who knows the run is gone, nobody needs it |
| Stored records with no signature | They open as before. Their runs' hosts have no secret, and founders check none |
| A relay of protocol 2 | It keeps the signatures, which lie in a will's seal and after a view's state |
| A host of protocol 2 | Its messages have no secret. That spreads through its run, which then takes what is unsigned, until it is launched again. Only hosts' sealed messages cause that, so a relay cannot |

**Cost.** 16 bytes in each message of the commit protocol, which had about 200, and 20 in each stored view. No file's format changes.

**Not taken.** Signing with certificates' keys. A view outlives its signer's certificate, so an expired or revoked one would have to be believed, or else a run could never be ended. Each will would grow by 500 bytes in every row.
And a relay could take the signature off, and pass the record off as an older release's.

**Left.** A relay can still [lie about itself](relay-denies-its-vote.md). Whoever has had a host of the run, and has a relay too, can forge until the run ends.

**Test.** `commit/forged_test.go`, where `TestRandomFaultsAmidForgeries` draws forgeries amid other faults, and `TestNoHostEntersAViewThatARelayHasForged`.
On real processes, a relay that was patched to forge a will split a step of the last release's hosts, and not of these.
