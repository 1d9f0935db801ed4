# An abort named a site whose relay had only restarted

**Showed.** Every relay restarted, and the first site's first host was cut off. The abort named another site, and said to start a relay that was running.

**Found by** [the check of the speed work](../check-of-speed-work.md), as find 7.

**Cause.** A restarted relay counts only once the first site's first host has moved the panel. A site that waited for that blamed its own relays.

**Fix.** It names that host. A first form called it *late*, which a site may be only on its own word; `TestRandomFaultsOfRelaysToo` caught that.

**Test.** `TestAnAbortJustAfterEveryRelayHasRestartedNamesTheHostThatIsCutOff`.
