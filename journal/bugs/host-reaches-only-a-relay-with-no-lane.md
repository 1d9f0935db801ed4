# A host that heard only a relay with no lane had no path

**Showed.** Cut off from the one relay that had a lane, a host reached no other site, though it reached that relay's sibling.

**Found by** an independent check of the core.

**Cause.** A host counted only the lanes of relays that it heard.

**Fix.** With no other path, it sends by any relay, if its site's row says that the link is up and lists a relay that it cannot hear. Relays already passed such frames on.

**Cost.** After the death of a relay with the only lane, the host believes in a path until the row says otherwise.

**Test.** `TestAHostSendsThroughARelayWhoseSiblingHasTheOnlyLane`.
