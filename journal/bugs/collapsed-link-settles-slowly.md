# A link that collapses behind a very deep buffer takes over a minute to settle

**Showed.** At 10 kB/s, with a buffer of 30 s and 16 relays a site, a stream got nothing for up to five minutes, and then most of the link.

**Found by** an independent attempt to break [the fix for such links](slow-link-with-a-very-deep-buffer.md).

**Cause.** Braid kept filling the buffer: with pings every 25 ms, with each new lane's search for the MTU, with tries of a doubted size, and after a probe whose first two packets passed for 190 kB/s.
And [the lanes shared the link](slow-lanes-share-and-starve.md).

**Fix, in part.** Pings and tries slow down as the round trip grows beyond half a second, a lane that meets a long queue searches for no MTU, and a probe shows a link to be faster only once six packets are in.
The longest wait in 18 worlds fell from 297 s to about 90.

**Cost.** A lane whose round trip is over a second keeps packets of 1,200 bytes. One of over half a second notices a dead partner later, by as much as it is over, up to 4 s.

**Tried** since, in 12 worlds with a stream that begins at the collapse, and 12 with one that is under way. None brought every wait under a minute, so none was kept.

| The longest wait, with 16 relays a site | Begins then | Under way |
| --- | --- | --- |
| as it is | 87 s | 90 s |
| a host keeps its acknowledgements until it has a way to send them | 82 s | 91 s, but 55 for the median where it was 78 |
| that, and a lane that is down pings every 5 s | 77 s | 72 s |
| acknowledgements kept, and a partner too, for 60 s | over 500 s | over 500 s |
| both, and a lane remembers its packets for 70 s | 77 s | 99 s |

Holding on to a silent partner, or pinging less, would also slow the escape from a dead one on every link.

**Fixed since: probes refilled the buffer.** Counting bytes by purpose showed that each end sent 26 kB of padding every 7 s, behind a queue of 15 s, since the link "had been faster".
No probe is now ordered while news of the link's packets is 2.5 s late. For a stream that begins at the collapse, the longest wait fell from 57-71 s in 4 worlds to 38-56 s in 23 of 24, and 70 s in the other.
One that is under way still waits 54 to 86 s. The cost is that a link whose round trip is over 2.5 s is measured, after its first probes, only by its work.

**Tried again,** in the same 24 worlds. A trace showed that all 16 lanes ping as the active one while none works, so the buffer of 30 s takes 45 s to drain. Sending again the three chunks that had arrived meanwhile took 27 s more.

| The longest wait | Begins then | Under way | Worlds of a minute or more |
| --- | --- | --- | --- |
| as it is | 71 s | 78 s | 9 |
| a host repeats its last acknowledgements for 5 s once it has a way | 71 s | 89 s | 9 |
| that, and the lanes of a link that is down share ten pings a second | 55 s | 69 s | 2 |

Neither was kept. With 16 relays the second leaves 1.6 s between a lane's pings in any outage. In a traced world that still failed, the way back was still believed fast when the buffer had drained, and its lanes filled it with searches for the MTU and control frames.
The simulator also charges nothing for handshakes, which real relays would repeat every 6 s.

**Open.** What is in flight at the collapse still fills the buffer. A partner is given up after 6 s, so no lane works until that has nearly drained, which takes up to a minute, since each old ping is answered.
Chunks that arrive meanwhile cannot be acknowledged, and cross again.

**Test.** `TestACollapsedLinkCarriesSomethingEveryMinute`, which is expected to fail. For the fixed part, `TestProbesDoNotRefillACollapsedLinksBuffer`, `TestIdleLanesDoNotFillACollapsedLink`, `TestADoubtedSizeIsTriedOnlyAsOftenAsTheLinkCanBear`
and `TestTheFirstPacketsOfAProbeDoNotShowALinkToBeFast`.
