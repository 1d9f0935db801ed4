# A stream stalls for 20 s when its only link's MTU falls to 1,100

**Found by** an independent attempt to break [the fix of black holes](small-packets-keep-a-link-in-use.md).

**Showed.** Two sites had 8 Mbit/s and 200 ms between them. After `braid lab fault mtu link/a/b --size 1100`, a stream stood still for 20 to 21 s in five runs of five. At 1,300 it took 2.2 s.
Before that fix it took 9, 10, 10 and 36 s, so the usual case may have become worse. The cores were busy in every run.

**Cause.** Not found. TCP between sites begins with segments of 1,188 bytes, which do not cross either.

**Open.** The fix was kept, since it ends longer stalls beside a detour. There is no test: the simulator has no TCP lanes.
