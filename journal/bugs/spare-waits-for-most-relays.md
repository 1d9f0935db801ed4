# A spare waits for most of its site's relays

**Showed.** An independent check. In a job of two members, a site loses its first host and half of its relays. Its spare does not get in, and no step ends until more than half are back, or an agent runs on the dead host.

**Cause.** It is the price of [fencing](replaced-host-returns.md). The old host may be alive beside the other half, and would then not hear its spare.

**Open.** A host needs only half of the relays to decide alone, so its spare must need more. One of the two has to wait, and a spare is the rarer. Jobs whose other members are a majority are not affected.

**Test.** `TestASpareWithHalfOfItsRelaysGetsIn`.
