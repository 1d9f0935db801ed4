# One destination took nearly all of a link's credit

- **Found by:** `TestEveryStreamAdvancesAlongACrowdedChain`, after a change of timing. bfd7c2bb fails it too, with seed 10.
- **How it showed:** A host sent to six sites through one thin link. The nearest got 2.1 MB in a minute, and another nothing.
- **Cause:** Outboxes were served from a place that moved on by one at each pass. Idle ones handed their turns to the next busy one, and the passes between two credits could keep step with their number.
- **Fix:** The outbox that has gone longest without sending a chunk is served first. Starting after the last one served would not do, since traffic on another link would keep resetting that.
- **Cost:** A sort of the sites at each pass. On seven seeds the streams now get 180 to 696 kB, where they got 0 to 2,589, and together 0.80 to 0.83 of the link, for 0.82 to 0.84.
