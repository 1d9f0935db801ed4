# A link with little to send sinks to 20 kB/s beside tenants

**Showed.** In 8 of 200 drawn worlds with a small job beside tenants, a link was at times believed to carry from 7 to 27 kB/s. Each was a link of 500 kB/s, and seven had a queue of ten packets or fewer.

**Found by** its author, once, long ago; and then by the simulator.

**Cause.** The figure is true. Tenants keep so short a queue full, and 60 to 90% of the packets that a lane sends together are lost. A link that loses more than half is not held up to any least rate.

**Fix.** None is needed for progress. A link that has been faster is probed every second, whatever its budget, so none stayed under 30 kB/s for more than 2.2 s. In none of the 200 worlds did a step take more than 2.4 s.
Sending packets singly there might gain speed, and was not tried.

**Cost.** None.

**Test.** `TestALinkThatSinksBesideTenantsOnlyDelaysSteps`, which never failed.
