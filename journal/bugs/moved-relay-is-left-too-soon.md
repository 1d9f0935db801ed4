# Publishing new addresses for a site's relays cut the site off

**Showed.** A site's relays are given new ports, and are to be restarted one at a time. Within a second its hosts leave them for the new ports, where nothing listens. The documents say that such a change applies on restart.

**Found by** an independent tester of the operator's tools.

**Cause.** A node's connections were kept by a relay's whole entry, so any change to that ended them.

**Fix.** They are kept by the relay's id, and each attempt to connect takes the newest address. A connection is left once the relay answers at that.

The first form kept it for as long as it lasted. An independent attempt to break the fix started the new relays beside the old, and the far sites went over to those while the hosts did not.
A second found that a host's lifeline stayed with the old process, so that its death went untold. Lifelines are now kept by address too.

A third found a site that only dials out cut off while its only relay ran at both addresses: hosts went over to the new process, and far relays, which have no address to follow, kept to the old.
Having that stop once its own name answers at the new address had been turned down, since it may be answering there itself. A handshake now says which process answers: see [machines](../machines.md#a-relay-that-moves).

**Cost.** A connection that breaks before the relay has been restarted is not made again until then.

**Test.** `TestAHostKeepsToARelayUntilThatAnswersAtItsNewAddress` in `internal/run/node`; `TestAMovedRelayThatOnlyDialsOutGetsTheLanesOfItsOldProcess` and the others beside it.
