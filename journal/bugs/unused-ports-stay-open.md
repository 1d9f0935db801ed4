# A lane kept the ports that it had stopped using

**Showed.** `TestSitesThatOnlyDialOut` once waited in vain, on crowded cores, for a relay to leave ports that had been blocked. That run kept no list of its sockets, so this cause is from reading.

**Found by** the project's own tests.

**Cause.** After a turn at many ports, a lane sent on one, and so never looked at the other fifteen again.

**Fix.** A port beyond those in use is closed once it has been idle for 2 s.

**Cost.** None.

**Test.** `TestPortsThatALaneNoLongerUsesAreClosed`.
