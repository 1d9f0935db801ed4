# Paths that drop large packets, or UDP

**Decision.** TCP between sites always uses segments of 1,188 bytes. Inside a site it uses full ones, the handshake is padded
to prove that they cross, and a handshake that hangs is raced by one with smaller segments. A TCP lane stands in
whenever a UDP lane has been down for a second, and not only if it never came up. None of this needs a sysctl or ICMP.

## The problem

With packets over 1,300 bytes vanishing, running lanes shrank and went on. But after a restart the site was cut off: TLS's
first flight is over 1,300 bytes, so no relay could pair. Nothing was logged.

| Option | Verdict |
| --- | --- |
| `net.ipv4.tcp_mtu_probing` | It is for the whole machine, needs root, and is off by default. |
| A smaller handshake | The connection would come up, and hang at its first chunk. |
| Small segments everywhere | Kept between sites, where headers grow from 3.5% to 4.2% and a later hole goes unnoticed. Inside a site it would give up jumbo frames. |
| After a timeout, use small segments from then on | 4 s for each size, and a relay that was only paused would leave its clients slow for good. |
| Race a second handshake after 1.2 s | Chosen. While the small one is in use, full segments are tried every 4 s. That confirms the diagnosis, and ends it. |

The caller's limit goes in its SYN and binds both directions, so the listener needs nothing.

## Wrong guesses

- **"The TCP lane covers holes under 1,228 bytes."** It never started. The UDP lane's pings are 60 bytes, so it stayed up and
  carried nothing, and the test with a 700-byte hole hung. A lane that loses 64 of its largest packets over a second, with none
  arriving, now stays down until a full-sized ping crosses. With 16, congestion on a link of 10 kB/s set it off: 52 s for a stream, against 24.
- **"Search again every 5 s while packets are small"**, so that the warning would end soon after the fault. A search is about 50 kB, all that a
  link of 10 kB/s carries in that time, and `TestVerySlowLinksStillAdvance` failed. Now one packet is tried.

## Blocked UDP

A lane that lost UDP used to wait 6 s to give up its partner, and then 1 s more to fall back: that step took 11 s on 16 machines.
With UDP blocked at one of three sites of a loaded lab, the worst step now took 2.5 s, against 0.4 s in health.

## What it still costs

A hole that opens inside a site stalls a step for about 6 s: 4 s for the old connections to time out, and then the race.
Restarting a site's relays behind a hole of 576 bytes cost one step 10 s with UDP lanes, and at most 4 s with TCP lanes.
