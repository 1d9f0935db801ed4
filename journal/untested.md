# Open bugs that have no test

| Bug | Why it has none |
| --- | --- |
| [About one in 2,000 new seeds of the simulator fails](bugs/seeds-that-fail.md) | A seed's verdict changes with any change of timing |
| A model's large attributes slow each named try | It costs only time. 0.2.0 took 0.005 s, and did not put them back |
| [A rank vanished after a pause](bugs/rank-vanished-after-a-pause.md) | It was seen once |
| [A fixed job hung after every fault had healed](bugs/wait-for-relays-named-at-one-site.md) | It was seen once |
| [The upgrade from 0.2.0 loses a job on one site](bugs/upgrade-loses-a-job-on-one-site.md) | It needs a build of 0.2.0, whose code is at fault |
| [`TestAnUplinkIsFollowedAsItChanges -seed 96` has failed](bugs/small-packets-keep-a-link-in-use.md) | It is one seed of 100, and has not been traced |
| [A stream stalls when its only link's MTU falls to 1,100](bugs/only-link-shrinks-a-little.md) | It needs real TCP lanes. No test was written |
| A relay that catches up from one of 0.2.0 stops at another authority's runs | It needs a build of 0.2.0 |
| [A distributed checkpoint keeps one rank's record of DiLoCo's frozen layers](bugs/frozen-layer-goes-on-moving.md) | It was found by reading, and not reproduced |
| [Bytes in an elastic state are not compared](bugs/bytes-and-sets-are-not-compared.md) | No test was written. Comparing them stopped right programs |
| [A right rollback is refused by chance](bugs/going-back-repeats-a-message.md) | It showed in 5 of 57,600 draws. No test was written |
| A torchft quorum that fails to meet leaves two threads and four descriptors | It was seen by an independent check, and not traced. Its mailbox is probably left open |
