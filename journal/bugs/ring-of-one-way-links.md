# A ring of links that each work one way carries nothing

**Showed** by reading: the brief promises progress on any working path, and the promises count only links that work both ways.
With a to b, b to c and c to a working, and the three links back cut, no stream opens.

**Cause.** A lane's handshake, acknowledgements and rate all need the way back on the same link.

**Open.** Nothing was tried. Lanes would have to be keyed with no answer, and be acknowledged over the overlay that they themselves carry.
Nothing is lost: data waits until one direction is mended, and `braid status` shows the links as down.

**Test.** Simulator, `TestARingOfOneWayLinksIsAPath`.
