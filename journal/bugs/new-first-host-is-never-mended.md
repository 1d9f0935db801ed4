# A site whose first host was back was never mended

**Showed.** Two sites lost a host each. One had its first host back in a second, and nothing committed until the other's returned.

**Found by** an independent check, on real processes.

**Cause.** Only a first host that still had its seat could offer to mend its site.

**Fix.** A new one does too, once a member says that none is whole.

A second check found two more such waits. A first host that had withdrawn kept its seat, and now gives that up when it is called. And the last first host of three never found its own host missing, since it heard no majority; new first hosts now count for that.

**Test.** `TestASiteIsMendedWhoseFirstHostIsNew`, `TestASiteIsMendedWhoseFirstHostHasWithdrawn` and `TestMostSitesAreMendedBesideOneThatLacksAHost`.
