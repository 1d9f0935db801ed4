# A job on one site can wait for one failed relay

**Showed.** An elastic job's sole member takes no site in while its only relay's disk is full. With two relays, it stops if one dies in the moment between its seal and the next view's choice, which lasts a sync or two.
It names the relay, and goes on once that is mended. Any other change of a one-site job's hosts waits in the same way.

**Found by** reading the rules for single faults.

**Cause.** A view changes only with more than half of its panel on disk, and a sealed host follows no move of the panel. One site of one or two relays has none to spare.

**Open.** Other sites' relays could sit on such a job's panel. That was not built. A second relay avoids the first case, and a third the second.

**Test.** `TestASoleMemberWhoseOnlyDiskIsFullTakesASiteIn`, `TestASoleMemberOutlivesOneOfTwoRelaysWhileItTakesASiteIn`.
