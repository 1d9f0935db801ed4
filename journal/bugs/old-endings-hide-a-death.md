# Old endings hid a death, and overflowed the table

**Showed.** After eight launches at a site of 64 hosts and 8 relays, 23 far readers were never told of the last kill. And when the hosts of 32 sites had come and gone four times, `status` said that no relay answered.

**Found by** an independent check of the core.

**Cause.** The lead filled a row's 256 endings in the order of its relays. And endings were never left out to make a bulletin fit its frame.

**Fix.** Reports give each ending's age. A row has each host's latest first, and then the others from the latest back. The last go if the row is too long.

**Cost.** Reports have one more field in protocol 3; without it, the order of endings stands in. A stream to a process that has been left out still waits as if that were silent.

**Test.** `TestOneRelaysOldEndingsHideNoNewOneOfAnother`, `TestABulletinFitsAFrameHoweverManyHostsHaveEnded`.
