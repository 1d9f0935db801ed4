# A test takes pairings for a TCP lane

**Showed.** On crowded cores, `TestSitesThatOnlyDialOut` waited in vain until a relay "has no TCP lane". Of five copies on five cores, one did.

**Cause.** The test's, not the system's. It took any nine connections to other sites for a TCP lane. A relay that only dials out has eight at rest: four offers and four pairings.
Each far relay that uses it as a stand-in adds one. In the failing run it had ten, no more than three with any peer, and all had been idle for over 30 s.

We first suspected probation, which can keep a lane on TCP for 48 s at a time. A busy stand-in is kept for 30 s, and for as long as the own partner seems sick. We did not find out which kept these for a minute.

**Fix.** The test counts the connections with each peer, and allows three.
