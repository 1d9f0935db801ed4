# A node that was removed and added again got no key, in silence

**Showed.** `node_added_again_gets_no_key`: `init` and `export` succeeded, and sent no folder for it.

**Found by** the independent checks before this round.

**Cause.** Both skipped a revoked node without a word.

**Fix.** Both name it, with the command that gives it a key. They do not issue one themselves, since a node may have been revoked to keep it out while
it is still listed.

**Cost.** None.

**Test.** `TestAListedNodeThatIsRevokedIsNamed` in `internal/run/cli`.
