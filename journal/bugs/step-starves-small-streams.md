# Beside a large step, small streams starved

**Found by** the simulator's [judge of shares](no-judge-of-shares.md).

**Showed.** While a step filled a link, a host's short streams delivered nothing for 20 s and more: beside another host's long stream on a link of about 1 MB/s, or beside many tiny chunks on any link.

**Cause.** Two, both in a relay's queue for a lane.

- After a stream's chunk of any size, at least one whole chunk of the step went, and the excess was forgotten. Tiny chunks so got one place each, and not an eighth of the bytes.
- A chunk that has waited 400 ms is bounced, unless it is the oldest. A host that always had two waiting always had the oldest, and the other's was bounced every time.

**Fix.** The excess is carried over. The second chunk keeps its place too, if it is another host's and has been sent before.

**Cost.** A step yields its eighth to tiny chunks too. A lane that stops may hold one chunk more.

**Test.** `TestSmallChunksOfStreamsGetTheirShareBesideCollectives`, `TestTwoHostsStreamsBothAdvanceBesideAStepOnAThinLink`.

**Tried in vain.** A random delay after each bounce, on the guess that the two hosts kept in step. It changed nothing.
