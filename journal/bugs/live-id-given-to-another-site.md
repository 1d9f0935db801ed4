# `init` gave a running site's id to another

**Showed.** One edit replaced a site and kept its `id`. Running nodes ignored the file, and a node that restarted with it was refused by all, which ended a run on other sites.

**Found by** an independent check of the operator's tools.

**Cause.** `init` did not make the comparison that nodes make.

**Fix.** It refuses a file whose ids conflict with the last one.

**Cost.** Reusing an id takes two publications.

**Test.** `TestASiteDoesNotTakeTheIDOfOneThatRunningNodesKnow`.
