# Relays that only their own site had heard of stopped a job

**Found by** an independent check of the agreement, on real processes.

**Showed.** Five new relays and their site's host had the new cluster file. Another site's relay restarted, and no step committed until the rest had that file.

**Cause.** That site named the new relays as its voters. The host that moves the panel could not reach them, and waited for all, so the restarted relay never counted again.

**Fix.** A new panel has only voters that are in the file of the host that draws it up. A site that names no such voter keeps those that it has.

**Test.** `TestAJobOutlivesARestartWhileOnlyOneSiteHasHeardOfItsNewRelays`.
