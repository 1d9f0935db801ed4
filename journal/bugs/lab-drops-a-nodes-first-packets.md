# The lab could drop the first LAN packets to a new node

**Showed.** `TestIsolationSilencesTheLAN` timed out once, when the suites first ran side by side. With six copies running at once it failed in 24 runs of 1,200.

**Cause.** Of a veth's two ends, the one that is set up first has no carrier, and so no queue. The kernel gives it one from a worker, after the other end is up.
That worker needs the lock which every lab takes to make its devices, so on a busy machine `AddNode` returned first.

**Fix.** `AddNode` waits until that end is up. The same 1,200 runs then passed, with the test unchanged.
