# Both processes of a host were told to stop

**Showed.** A host lived for half a second and was cut off, and a successor started on another machine. When the old one was heard again, one peer dismissed it and another the successor.

**Found by** the simulator, in a seed of `TestSuccessionSeeds`. The rule at fault is older than the sealing of packets.

**Cause.** A peer bounds a rival's age by what its hello says, plus the time since the challenge that it echoes. That challenge was made when the contest began, two seconds before, and the two processes were
516 ms apart. So the successor *might* have been the older, and was dismissed for that, though its quickest hello showed it to be the younger.

**Fix.** A rival that seems the younger, but whose answer cannot prove it, gets a fresh challenge, up to eight times. Trusting its quickest hello instead would let a frozen process's stale one dismiss its true successor.

**Second fix.** Ages are measured, so peers could still differ. The lead relay now numbers its bulletins, and a hello names the first that its process heard (`peers/birth.go`). That never changes, so all peers order
two processes alike. It costs 17 bytes in a hello, and about 12 in a bulletin. Numbers kept on disk were weighed and dropped: an empty disk would have the successor dismissed, which ages get right.

**Third fix.** In `TestSuccessionSeeds` 353 on ef86adfe the older was cut off 61 ms after its start, and so heard its first bulletin after the newer did. A hello now has that bulletin's clock too, in the same bytes.
The later bulletin no longer decides if its process had been waiting since before the other began.

**Left.** Ages still decide if the two first heard different leads, or one heard none in its first second. Then, over a round trip that is longer than the gap between their ages, and with a gap of over half a second, the believed process still wins.
And both can still be told to stop. In seed 5050284 on 46280149 they started 264 ms apart, and their only peer was itself two processes in turn. We infer that each of those chose differently. No step was wrong.
Under one lead, the newer alone is stopped if its first bulletin took longer to arrive than the time between their starts, and the older heard an earlier one or the same.

Dating each process anew by every later lead's clock was weighed, and not built. A leap of that clock would then make a process that had been cut off seem the younger, which ages get right.

**Test.** `TestARivalIsNotDismissedByItsAnswerToAnOldChallenge` in `internal/host/peers`. `TestPeersDismissTheSameOfTwoProcessesWhateverTheirDelays` and `TestOnlyTheOlderOfTwoProcessesIsDismissed`. `TestPeersDismissTheSameOfTwoProcessesThatStartedUnderDifferentLeads` shows what is left, and is expected to fail. A tie that is broken by incarnation would only move the age at which peers differ.
