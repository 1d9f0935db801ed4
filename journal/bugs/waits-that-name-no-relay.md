# A wait for relays was put down to a host

**Found by** reading, and by the errors of launches that waited.

**Showed.** While a fixed job waited for a relay of a site outside it, its other hosts said that the first "cannot be heard". And only the founder that lacked relays named them; the rest said that the sites had not agreed.

**Cause.** A fixed job's hosts drop as malformed any message that blames a site outside the job. And founders did not tell each other what they waited for.

**Fix.** Such a wait is put down to the host's own site, and still names the relay. Founders pass on their waits.

**Test.** `TestEveryHostOfAFixedJobNamesARelayOfASiteOutsideIt`, `TestEveryFounderNamesTheRelaysThatOneWaitsFor`.
