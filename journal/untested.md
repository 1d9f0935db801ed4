# Open bugs that have no test

| Bug | Why it has none |
| --- | --- |
| [About one in 10,000 new seeds of the simulator fails](bugs/seeds-that-fail.md) | A seed's verdict changes with any change of timing |
| [Jobs stall on cores that are far overloaded](host-capacity.md), and [a step once took 9 s on idle ones](hard-cases.md#not-explained) | Neither was traced |
| [A site's only relay that carries under 460 kB/s is not measured](full-relays.md) | No test was written |
| [A healthy host was called slow, and lanes left UDP after a fall of the MTU](ci.md#two-wrong-diagnoses) | Each was seen once, under load, in a test that otherwise passes |
| [A rank vanished after a pause](bugs/rank-vanished-after-a-pause.md) | It was seen once |
| [A fixed job hung after every fault had healed](bugs/wait-for-relays-named-at-one-site.md) | It was seen once |
| [`TestAnUplinkIsFollowedAsItChanges -seed 96` has failed](bugs/small-packets-keep-a-link-in-use.md) | It is one seed of 100, and has not been traced |
| [A stream stalls when its only link's MTU falls to 1,100](bugs/only-link-shrinks-a-little.md) | It needs real TCP lanes. No test was written |
| [A spare waits to join a lost job, and a woken sole member loses one](bugs/loss-is-never-said.md) | Each needs a wake within 0.4 s. No test was written |
| [A node of a test's lab had gone](bugs/node-of-a-test-lab-had-gone.md) | It was seen once |
