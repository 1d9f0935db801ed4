# A job on one site can wait for one failed relay

**Showed.** An elastic job's sole member takes no site in while its only relay's disk is full. With two relays, it stops if one dies in the moment between its seal and the next view's choice, which lasts a sync or two.
It names the relay, and goes on once that is mended. Any other change of a one-site job's hosts waits in the same way.

**Found by** reading the rules for single faults.

**Cause.** A view changes only with more than half of its panel on disk, and a sealed host follows no move of the panel. One site of one or two relays has none to spare.

**Fix.** An only voter counts without its disk, in the life that the panel lists. If it then restarts it has an old disk, which [a job now bears](restarted-relay-is-the-only-witness.md). And a sealed elastic job now follows a move of its panel.

**Not done.** Seating other sites' relays on the panel. They would leave it while they are down, and the single voter would be back.

**Test.** `TestASoleMemberWhoseOnlyDiskIsFullTakesASiteIn`, `TestASoleMemberOutlivesOneOfTwoRelaysWhileItTakesASiteIn`.
