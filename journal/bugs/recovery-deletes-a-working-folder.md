# The agent's start deleted a running program's working folder

**Showed.** A program started in the folder after a kill within a merge. After recovery its relative paths all failed.

**Found by** an independent check of copies.

**Cause.** It was in the stand-in, which recovery removed.

**Fix.** The folder no longer [moves aside](../verified-copies.md#a-design-that-failed-moving-the-folder-aside), and there is no stand-in.

**Test.** `TestRecoveryLeavesAProgramItsWorkingFolder`.
