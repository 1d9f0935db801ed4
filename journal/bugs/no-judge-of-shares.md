# No judge demanded a share for each part of the traffic

**Found by** independent checks of streams and sums, which showed one part of a host's traffic stopping another in eight ways, with all seeds passing.

**Cause.** The seeds' work was small and finite, and was only required to end.

**Fix.** `TestShareSeeds` draws a long stream, a series of short ones and a job of small steps, beside up to three of: stalled readers, waiting dials, a late receiver, a flood of short streams, a slow host and a large step.
In every 20 s the job must commit, and a stream must have a quarter of an equal share, in whole chunks. What cannot be delivered does not count as a rival.

**Test.** Three planted bugs. On 0.2.0, 23 of the first form's 45 seeds failed.

**It found** [a flood of resets](resets-flood-the-link.md), [a queue that was filled again](slow-hosts-queue-refills.md), and [two ways in which a step starved streams](step-starves-small-streams.md).

**Wrong guesses.** The first form counted a large step as sixteen rivals. Shares multiply: all streams together have an eighth. It also took stalled readers for stuck while a flood was still delaying their first windows.

**Not judged.** Faults of links and relays beside these. The time in which a host that has just become slow takes one second of its link's traffic.
