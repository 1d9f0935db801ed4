# A step aborted as late, though no deadline had passed

**Showed.** Just after a cut between two sites had healed, a fixed job committed the step that was open, and aborted the next as "late: the sites have not agreed yet". No step was wrong.

**Found by** `TestSeeds` 500018, on 95cfc8e6 with protocol 4 and a hello two bytes shorter.

**Cause.** One first host had sealed the view, since its note of the commit had stalled while the other was silent. The other's note then got through. A sealed view must end, which aborts its open step,
and the reason is the present complaint. But the commit had cleared that, so the reason was a default, which said *late*.

**Fix.** The default says *silent*. Only a restart or a silence ends a fixed job's view, and a restart is complained of anew in each step. The abort itself stays, and names the site that proposed the next view.

**Wrong guess.** To have each first host remember the complaint under which it sealed. In this seed the one that proposed had none left by then.

**Test.** `TestAViewThatEndsForASilenceCallsNobodyLate`.
