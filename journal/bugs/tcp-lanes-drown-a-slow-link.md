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

The last is the way to go, but was not kept. It still hangs at 10 kB/s, since the handshakes come first, and they grow with the number of relays. And it cannot yet tell a slow link from a lossy one, where eight connections are what keeps data moving.

**Open.** A fix needs that, and lanes that stand by must open no connections for chunks.

**Test.** `TestTCPLanesCarryAStepOverAVerySlowLink` in `e2e/lab`, which is expected to fail. Over UDP it passes in half a minute.
