# A second receiver at each site cost a copy more bytes than its test once allowed

**Found by** restoring a bound that `7534fbf0` had dropped: all bytes on links, under 1.15 copies for each receiving site.

**Showed** in the simulator, with 24 MB from one site to three, over links of 2 MB/s that lose 0.5%. One receiver a site passes. Two take about 1.19.

**Cause.** It is not the object that is sent again. With 40 MB, in copies of it:

| Receivers a site | first | resent | parity | repair | control | headers |
| --- | --- | --- | --- | --- | --- | --- |
| one | 3.01 | 0.00 | 0.04 | 0.02 | 0.10 | 0.17 |
| two | 3.02 | 0.00 | 0.09 | 0.02 | 0.17 | 0.24 |

So the growth is in small messages, with their headers and parity. Each receiver told every other what it held, every 10 ms, so a link's news grew with the square of the receivers at a site.

**Fix.** News for another site keeps a gap of 30 ms for each further pair of receivers, up to 100 ms. With one receiver a site nothing changes.

| Receivers a site | copies before | after | seconds before | after |
| --- | --- | --- | --- | --- |
| two | 1.18 | 1.11 | 4.8 | 4.6 |
| four | 1.64 | 1.16 | 6.5 | 4.8 |

**Cost.** Another site hears of a piece up to 100 ms later. Beyond two receivers the news still grows with the square, from a far lower base.

**Test.** Simulator, `TestASecondReceiverAtEachSiteCostsFewBytes`. `TestLittleOfAnObjectIsSentAgain` bounds resends, parity and repairs.
