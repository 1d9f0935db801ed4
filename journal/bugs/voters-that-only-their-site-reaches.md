# A job hung on voters that only their own site's host could reach, or knew of

**Found by** an independent check of the core, on real processes.

**Showed.** Every host could talk, and each site had a live relay, yet nothing committed:

1. One relay was cut from its siblings, and another site's restarted. A launch could hang on the cut alone.
2. Relays were added, and the hosts got the file before the old relays did.
3. A site's old relay stopped while the job's first host lacked the file with its new one.
4. A site returned with a relay that no member's file had. The members sealed to seat it, and then stood still.

**Cause.** Each site's delegate elects its voters from the relays that it hears, but other sites' delegates must ask them. In 1 and 2 those questions went in by a relay that could not pass them on.
In 3 and 4 the asker left out the voters that its file lacked, which was the earlier fix for 2.

**Fix.** Whatever a site's host can ask, any host that talks to it can. A question that a far relay has not answered for a second is also referred to a host of that site (`questions/referral.go`).
Hosts tell each other their files' revisions, so a voter from a newer file is taken, and the view gets that revision. No host then mistakes it for one that was removed.
A move kept the revision from when its view was entered, which had that very flaw.

**Cost.** While a far relay is dead, each question for it is sent twice. A commit message has one more byte.

**Tried.** Referring no checks, to save traffic. Vouchers and notes are asked by checks, and an independent check hung a job on those.

**Left.** A job with no host at a site has nobody there to refer to. If it needs that site's relays as vouchers or registrars, it waits as for silent ones, and names them.

**Not taken.** Letting a move settle for one voter at each site. The next change of hosts would hang on the rest.

**Test.** `stage/progress_unreachable_relays_test.go`.
