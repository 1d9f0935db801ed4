# An agent did not exit while its folder hung

**Found by** an independent check of the operator's tools.

**How it showed.** The file server with a host's keys stopped answering. The command ended, and its agent stayed until the server was back.

**Cause.** Closing waited for the goroutine that polls the folder.

**Fix.** It waits for a second, and that goroutine can then call nothing back.

**Cost.** None.

**Test.** `TestAFolderThatHangsKeepsNoNodeFromStopping`.
