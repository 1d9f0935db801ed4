# No lone bad disk brings a run back

**Founders fence two sites, and a job on one site believes no empty disk unless the other sites vouch for it.**

## The problem

Founders fenced every relay of one site, and a step needs one relay at each. If the one that the old run heard there had lost the fence with its disk, the run moved its panel to it and went on.
The promises listed that as an assumption, which covered more than the design allows. `stage/onerun_empty_disk_test.go` has each form, and each gave two runs:

| The old run | hears | Now |
| --- | --- | --- |
| fixed, on one site | its only voter, with an empty disk | the other sites vouch for it, as for an elastic job; with none, it is lost |
| on one site | one of several voters, with an old disk | it waits for a second relay, or for the other sites |
| on one site | that, and another site which slept through the launch or had full disks | founders need half of some other site's relays, on disk |
| on several sites | a bad disk at one, and a relay that slept at each other | founders need two whole sites |
| elastic, one of two | its own empty disk, and a site that slept | founders need more than half of the panel |

## Who waits

On two sites, three things cannot all hold: a launch begins beside one dead relay, though no old process is known to have ended; a job goes on with any one relay at each site; and one bad disk is harmless.

| | Cost |
| --- | --- |
| Founders may lack one relay, and a move needs a third relay if a site has only restarted ones | Built (0e4c079a). A running job then waited for relays that had failed by themselves, against promise 3. Succession seed 154 found that within minutes: one relay restarted with its disk, and one of the other site's two died |
| A move needs a quorum of the old panel | Not built. The same, for jobs of any size |
| **Founders need both sites whole** | Chosen. A launch waits if a relay is down and no relay saw an old process end, as after a loss of power. It has no state to lose, and it names the relay |

From three sites on, one failed relay leaves two whole. A full disk stops no launch, since the second site's fences may be in memory.

On one site no founder can help, since it fences every relay already. There the running job waits, for a second relay or for the other sites, before it believes one that has restarted. That takes two faults at once, and another site's silence or a cluster of one site.

## What building it changed

- **The fences must have been held at one moment.** A founder can wait long for its last relay. Meanwhile the first may lose its disk, and the run move to it on the word of the last. So founders ask twice, as proposers do.
  That is one more round, and only when no old process is known to have ended.
- **Other sites vouch for one life of a relay.** Their word used to stand for any later one.
- **A relay that has run throughout is as good as a voter,** since founders fence those too. Without that, lasting seeds 340 and 364 stopped: one of sixteen relays was left, and it was not among the five.
- **A fixed job believes any other site's relay,** and an elastic one only those with copies from before its own loss. The stricter rule would lose a fixed job when every relay restarts with no disk, which it outlives on several sites.

`naming/model/disk.pml` searches every panel, set of fences and set of restarts, up to three sites of two relays and two of three. It finds three planted bugs and both limits.
The judge of `TestLaunchSeeds` used to excuse two runs whenever a disk was bad and other relays had been unwell. It now excuses only the three assumptions.
