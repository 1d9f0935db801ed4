# Publishing new addresses for a site's relays cut the site off

**Showed.** A site's relays are given new ports, and are to be restarted one at a time. Within a second its hosts leave them for the new ports, where nothing listens. The documents say that such a change applies on restart.

**Found by** an independent tester of the operator's tools.

**Cause.** A node's connections were kept by a relay's whole entry, so any change to that ended them.

**Fix.** They are kept by the relay's id, and each attempt to connect takes the newest address. A connection is left once the relay answers at that.

The first form kept it for as long as it lasted. An independent attempt to break the fix started the new relays beside the old, and the far sites went over to those while the hosts did not.

**Cost.** A connection that breaks before the relay has been restarted is not made again until then.

**Test.** `TestAHostKeepsToARelayUntilThatAnswersAtItsNewAddress` in `internal/run/node`.
