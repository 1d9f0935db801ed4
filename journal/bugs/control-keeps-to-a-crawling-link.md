# Control messages kept to a link that crawled

**Found by** an independent check of streams, as a lead.

**Showed.** The direct link carried 0.1 Mbit/s, and a detour 48. In the simulator, 1,000 loops of short streams had a fifth of the detour, and a job beside them committed once in 30 s.

**Cause.** Dials, windows, votes and acknowledgements follow no plan, and took the shortest path.

**Fix.** Where that crawls, the nearest detour of over 460 kB/s stands in for it. The streams then fill the detour, and the job commits nine times.

**Cost.** Those messages have the detour's longer round trip. A host that is told to take no detours is as before.

**Test.** `TestControlMessagesLeaveALinkThatCrawlsForAWideDetour`.

**Left, since all advances.** At 1 Mbit/s the direct link keeps them, and the streams have about half of the detour.
With no controller, a direct link that drops packets of over 400 bytes gave one gap of 8 s, and 40% of the detour's rate over 30 s.
