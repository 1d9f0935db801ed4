# A key that was issued after the last backup could not be revoked

**Showed.** `revoke_after_restore`: a host is added, the directory is lost, and the backup is restored. `braid init` makes that host a second key. `braid cert revoke` says "Revoked", and the key that the host really has goes on joining jobs.

**Found by** an independent tester of the operator's tools, and an independent attempt to break the fix.

**Cause.** The list named only keys that the directory knew of.

**Fix.** A revocation also bans the node's name. A ban is a random number, and holds for every certificate of that name which does not give that number; one that is issued later does.
Comparing dates was weighed, but a restored machine's clock may be wrong, and a key is replaced within a second of its revocation.

At first a node that the directory had never heard of was still refused. It is now banned too, with an error, since its name may be a slip.

**Cost.** One more entry in the list for each revocation. An earlier build passes bans on and ignores them. Its `braid cert issue` makes, for a banned node, a certificate that this build refuses.

**Test.** `TestARestoredAuthorityRevokesKeysThatItHasNoRecordOf` in `internal/sys/config`; `TestARestoredAuthorityRevokesANodeThatItHasNeverHeardOf` beside it.
