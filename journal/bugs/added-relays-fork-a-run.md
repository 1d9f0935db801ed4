# Relays that had just been added could give a run two histories

**Found by** comparing two pages of the manual: one let relays be added at any pace, and the other counted each as a bad disk.

**Showed.** No disk is bad. A site grows from two relays to eight while the first two are away. A launch finds no earlier run at the six, and both runs commit. Or a replaced run wakes, and the new relays let it go on.

**Cause.** Quorums are drawn from the cluster file, and those of two files need share no relay. A new relay counted at once, whether or not it had pulled from any older one.

**Fix.** A new disk notes its *elders*: its site's other relays, and those that any site may borrow. It pulls from each once, and its answers name those that it has yet to meet (`panel/elders.go`). All such relays together count as one bad disk:

- In a claim, those that have never met a silent registrar count as one.
- They cannot vouch for each other.
- A move may rest on them at one site, and not at two. So a job still takes a relay that is added beside a dead one.

Under a cluster file's first revision there are no elders, since no file came before. A disk of the last release has none either.

**Cost.** A new disk pulls every run once from each elder. After the file's first revision, a launch waits for a relay that two or more new disks have never met, if it would otherwise have too few: say, a new site of four, of which one has never started.
It names that relay. Nothing tells this from a site of one, which has grown to four while that one was away. The file has one more key, which the last release ignores.

**Not taken.** Counting no new relay until it has met all. One empty disk beside one dead relay would then stop launches. Dating each relay in the cluster file would end the wait above, but the last release refuses a field that it does not know.

**Test.** `stage/onerun_added_relays_test.go` and `TestDrawnLaunchesLeaveOneRunAsRelaysAreAdded`.
