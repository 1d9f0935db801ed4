# `doctor` passed a node that could not start

**Found by** an independent check of the operator's tools.

**How it showed.** An offered folder or the socket's folder was missing, or the admin port was taken. The agent exited at once, and `doctor` said nothing.

**Cause.** It tried none of them.

**Fix.** It tries each. A taken port counts only if the node is known not to be running. What a flag can override is a warning.

**Cost.** None.

**Test.** `TestASettingThatKeepsANodeFromStartingIsNamed`.
