# A lone stream stayed under an uplink limit that was no longer true

**Showed.** In a test of the leads' allotment among sixteen sites: one stream, links of 50 MB/s, and a limit of 1 MB/s, as a fault might leave. The limit never moved.

**Cause.** A limit rose only when more than it had passed. Idle links each keep a part of it, and that is more than the 4% by which it is overbooked.

**Fix.** A limit that holds chunks back for 2 s with no queue is told as larger, and is forgotten 1.5 s later.
The first fix raised the limit itself. That inflated a third of the true ones in `thirty-two.json`, and steps took up to 6.3 s for 4.8.

**Test.** `TestALimitThatAFaultLeftDoesNotHoldALoneStream`.
