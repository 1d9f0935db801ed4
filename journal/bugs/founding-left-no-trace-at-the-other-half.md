# One of two went on after a founding at its own site alone

**Showed.** A job has members a and b. The first host of a is paused, and b's crashes. A new process at a runs the same name there alone, and ends. The relays of a restart. The old process wakes, finds that b has restarted, and commits on, with no error.

**Found by** an independent tester.

**Cause.** With its own relays forgetful, it took the word of b's. A founding that does not list b had left nothing there.

**Fix.** A founder leaves [a trace](relays-forget-a-successor.md) with half of the relays of each site that it does not list, and that the marks name beside its own. Half of the members do not count a relay that keeps a later trace than theirs, so that job is lost.

**Cost.** After a crash, a founding on fewer sites waits for half of the relays of each that it leaves out, where one did. Members' inquiries to other sites are about 20 bytes longer.
One of two whose own relays have forgotten needs most of all the other's, and not only of those that were alive, or the job is lost.

**Test.** `TestOneOfTwoNeverGoesOnAfterAFoundingAtItsOwnSiteAlone`.
