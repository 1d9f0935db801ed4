# Resends kept to a crawling detour, beside a sound link

**Found by** an independent attempt to break [the fix of black holes](small-packets-keep-a-link-in-use.md).

**Showed.** A reader paused for 2 s, and one of its two relays restarted. The stream then stood still for 54 s, since its resends went by a third site whose link had 50 kbit/s. Before that fix, such a stall lasted 36 s.

**Cause.** A chunk that has timed out twice takes a path by its count of failures alone. Sending a stranded chunk again does not raise that count, so it took the same path every second.

**Fix.** A chunk that has just been on a crawling path takes a clear one, if there is one, however often it has failed.

**Cost.** It waits for room there, as a hurried chunk otherwise does not.

**Test.** `TestResendsInHasteDoNotKeepToACrawlingDetour`. Of 168 worlds, ten failed without the fix, and none with it. The first 24 all passed without it, so the test has 96.
