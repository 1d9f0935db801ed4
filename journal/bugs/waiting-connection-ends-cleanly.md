# A forwarder's death looked like a clean end to a connection that waited for a place

**Showed.** Only in a test. A connection that had been accepted, and waited behind 4,096 others, would read an empty answer and no error if the forwarder was killed.

**Found by** an independent tester of the operator's tools, on reading.

**Cause.** A socket was set to be reset only once it had its place, or had been connected.

**Fix.** The listener is set so, and its connections inherit that. One to a destination is set before it connects.

**Cost.** None.

**Test.** `TestAConnectionIsResetFromTheMomentThatItIsAccepted`.
