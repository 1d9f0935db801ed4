# The first step started from links that were half measured

**Showed.** After [relays began to wait for revocations](revoked-key-gets-back-in.md), the wide main job's first step took 3.2 to 3.8 s, where it had taken 2.5 to 2.8.

**Found by** the timing of this round's fixes. Its author found the cause by giving the simulator's relays such a wait, of 0.7 to 0.9 s, which took that step from 2.8–2.9 s to 3.6–4.2 s in three worlds.

**Cause.** The wait outlasts the half second in which a new relay looks for its siblings. So several led at once, and probed the same links. The last lead kept what it had found by then, or took over
another's figure as if that were final, even the first guess. From 6 to 16 links of 30 were believed at under 40% of their capacity. Relays that merely start half a second apart could do the same to one or two.

**Fix.** Until its site has had work, a lead measures a link again whenever it has more lanes than before, and so does a new lead. That step then takes 2.7 s in the simulator.

**Cost.** A few more probes while relays start.

**Test.** `TestALeadThatComesDuringTheFirstProbesMeasuresAgain`.
