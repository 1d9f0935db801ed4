# TCP lanes carry nothing over a link of 10 kB/s

**Showed.** With UDP blocked or `lanes: tcp`, and two relays a site, no byte of a stream crossed in 200 s. At 20 and 50 kB/s it had a tenth of the link or less, and stood still for up to 46 s.

**Found by** an independent tester.

**Cause.** What was done for [slow links](slow-links-drown.md) was done for UDP lanes. Each TCP lane opens nine connections, whose handshakes alone fill such a link. It allows for no queue before it calls itself down,
and 6 s later its partner is given up and the handshakes begin again. Eight connections each take a chunk, and share the link. And the lead believes 10 MB/s until a lane says that it is full, so hosts send again far too soon.

**Tried.** Each was run on real processes for 130 s, with UDP blocked. The table has what a stream delivered.

| | 10 kB/s | 20 kB/s | 50 kB/s |
| --- | --- | --- | --- |
| as it is | nothing | 0.1 MB | 0.6 MB, with `lanes: tcp` |
| a lane goes down by the kernel's round trip, queue included | nothing in two runs of three | 0.2 MB | 0.8 MB |
| that, and one whose chunks are late keeps one connection for them, and reports the rate that the kernel counts | 0.1 MB, with waits of up to 83 s | 0.6 MB | 3.8 MB |

The last was not kept then. It still hangs at 10 kB/s, since the handshakes come first, and they grow with the number of relays. And it cannot yet tell a slow link from a lossy one, where eight connections are what keeps data moving.

**Fix, in part.** The queue tells a slow link from a lossy one. A lane *crawls* if the kernel sees a queue of 0.3 s while less than 100 kB/s cross (`tcp/crawl.go`). It then uses one connection for chunks, opens no more,
pings once a second, bears 8 s more of silence, and reports the rate that the kernel counts. After a slow handshake, a lane rests before the next. And while such a link works, relays call one partner at a time.

| From the relays' start to the first step, at 10 kB/s | Relays a site | Seconds |
| --- | --- | --- |
| before | 4 | over 60 |
| crawling lanes | 4 | 48, 49 |
| and rests between handshakes | 4 | 40, 43, 67; 57 with `lanes: tcp` |
| and one call at a time | 4 | 39, 41, 41, 47, 50 |
| the same | 2 | 30, 32, 33. A step of 200 kB then took 35 s, where the link needs 20 |
| the same | 12 | over 60, twice |

**Cost.** A lane that crawls notices a dead partner 8 s later. So does an idle TCP lane behind other tenants' queue of 0.3 s. Where handshakes are slow, a lane takes five times as long to open all its connections.

**Open.** Before any lane works, nothing says that the link is slow. Every relay then asks for revocations, calls all far relays within seconds, and repeats each handshake that hangs, in case of a black hole.
Twelve relays offer the link over three times what it carries. Handshakes would need a limit for the whole site.

**Test.** In `e2e/lab`, `TestTCPLanesCarryAStepOverAVerySlowLink` and `TestFourRelaysTCPLanesCarryAStepOverAVerySlowLink`. `TestManyRelaysTCPLanesCarryAStepOverAVerySlowLink` is expected to fail.
