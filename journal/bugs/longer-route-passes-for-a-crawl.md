# A fast TCP lane takes a longer route for a very slow link

Open.

- **Found by:** an independent check of TCP lanes, in the lab.
- **How it showed:** A link has 300 Mbit/s and loses 3%. Between steps of 2 MB that are 12 s apart, its round trip rises from 40 to 390 ms. In 5 of 8 runs a step then took over 12 s, and at worst 28.5 s.
  With that delay from the start the worst was 7.2 s, and in a build whose lanes never crawl, 8.7 s. With no loss it cost nothing.
- **Cause:** It came with `lane/tcp/crawl.go`. By reading: that takes the round trip less the kernel's least for a queue, and the kernel keeps the old least for minutes. An idle lane also carries little. So each step begins on one connection.
- **Not tried:** Beginning to crawl only if data has been waiting. A very slow link can be filled by pings and handshakes alone, so that needs the long runs on such links.
  Crawling stays, since it is what lets TCP lanes work on those links.
- **Test:** `TestAnIdleLaneWhoseRouteGrowsLongerDoesNotCrawl` is expected to fail. It shows the wrong decision from given readings, and times no step.
