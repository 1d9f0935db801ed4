# A spare could not be replaced in its turn

**Showed.** `second_spare_stuck` and `spare_dies_and_two_sites_wait`: neither a second spare nor the mended host got into a job of two members, or of just `MinSites`.

**Found by** the independent checks before this round.

**Cause.** A seat counted as gone only if a spare named its host, and spares name only hosts in `Hosts`.

**Fix.** Any first host of the site calls the seated one, and after 3 s of silence says that it succeeds it. [Fencing](replaced-host-returns.md) deals with one that was alive.

**Cost.** 3 s, where the others are no majority without it. It was 1.5 s.

**Test.** `TestASpareHasASuccessorInItsTurn`.
