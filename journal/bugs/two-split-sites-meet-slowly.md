# Two sites that have both split may take minutes to meet

**Showed.** An independent check cut a rack that held a host from each of two sites. In 18 seeds of 500 a stream took over 30 s, and in two it had not arrived after three minutes. One split site, or racks with no host, cost seconds.

**Cause.** No part is stranded, and no lane joins the two parts that the hosts are in. Each lane tries the far relays one by one, every few seconds, and both directions must be right at once.

**Open.** Letting the end that hears the other's scouts move three times as fast gained nothing. What should work is for each part to keep a lane to every part of the far site, by calling the relays that its row has stopped listing.

**Test.** `TestTwoSplitSitesMeetWithinAMinute`, which is expected to fail.
