# Revocations that were appended to a node's file did not count

**Showed.** After `cat new >> revoked.pem`, the node said that it had reloaded the file, and still let the revoked node in until a peer told it better.

**Found by** looking through every file that users handle for what is silently misread.

**Cause.** Only the first PEM block was read.

**Fix.** All are, and a damaged one is an error. The library passes over those, so the file is cut at each block's start first.

**Test.** `TestEveryListInAFileOfRevocationsCounts` in `internal/sys/config`.
