# A second receiver at each site costs a copy more bytes than its test once allowed

**Found by** restoring a bound that `7534fbf0` had dropped: all bytes on links, under 1.15 copies for each receiving site.

**Showed** in the simulator, with 24 MB from one site to three, over links of 2 MB/s that lose 0.5%. One receiver a site passes. Two take about 1.19.

**Cause.** Not found. It is not the object that is sent again. With 40 MB, in copies of it:

| Receivers a site | first | resent | parity | repair | control | headers |
| --- | --- | --- | --- | --- | --- | --- |
| one | 3.01 | 0.00 | 0.04 | 0.02 | 0.10 | 0.17 |
| two | 3.02 | 0.00 | 0.09 | 0.02 | 0.17 | 0.24 |

So the growth is in small messages, with their headers and parity. A guess is that each receiver tells every other what it holds.

**Open.** It costs only bytes, and no fix was tried. Each piece still crosses to each site once.

**Test.** Simulator, `TestASecondReceiverAtEachSiteCostsFewBytes`, which is expected to fail. `TestLittleOfAnObjectIsSentAgain` bounds resends, parity and repairs for both cases, and all bytes for one receiver.
