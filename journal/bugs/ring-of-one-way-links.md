# A ring of links that each work one way carries nothing

**Showed** by reading: the brief promises progress on any working path, and the promises count only links that work both ways.
With a to b, b to c and c to a working, and the three links back cut, no stream opens.

**Found by** the independent checks before this round.

**Cause.** A lane's keys come from a TLS connection over its own link, and its acknowledgements and rate need the way back too.

**Open.** A fix is possible, but none is small. These were worked out on paper, and none was built.

- *Carry the handshake round by the other links.* In the ring, every round trip crosses all three links, so no handshake can end until two other relays have passed on bytes from peers whose own handshakes have not ended.
  Each relay would forward strangers' packets to other sites, where now a stranger can make it send nothing on.
- *Key a lane with no answer,* from signed keys that are passed round the ring. That is a new protocol of our own beside TLS. It must check certificates on packets from anyone,
  defeat replays with no challenge, and learn of revocations with no handshake. It cannot serve a site that allows only TCP, or only dials out.
- *Keep the old keys, and send only the acknowledgements round.* That would pass the test, and fail once any relay restarted or the cut came first.

Each also needs lanes that forward acknowledgements while they are themselves down. Hosts need nothing new: theirs already take any path.
Nothing is lost: data waits until one direction is mended, and `braid status` shows the links as down.

**Test.** Simulator, `TestARingOfOneWayLinksIsAPath`.
