# One run for each name

**Founders fence the last run on the relays' disks, and every step asks one relay at each site whether that has happened.** The code is `internal/host/naming`.

## The problem

A decree gives one run one history. It does nothing about two runs. If every process of a job is paused, the job is launched again, and the old ones wake together, they change no view and ask nobody.
[They committed on](bugs/old-processes-wake-together.md), with no error. Marks in the relays' memory told an elastic job within a second, if no relay had restarted, and [were ordered by clocks](bugs/late-mark-stops-a-successor.md).

## Options

| | Why it lost |
| --- | --- |
| One registry of names for the cluster | Two of six sites, cut off, could not launch. Old processes that wake together never consult it |
| A step needs half of each site's voters, and a founder over half of the panel | A failed relay would stop steps. The model also finds it wrong once the panel has moved (`NO_WHOLE_SITE HALF`, 39,512 states) |
| A step needs one relay, and a founder over half of the panel | The old run goes on with the rest, though no disk is lost (`NO_WHOLE_SITE`, 24 states) |
| **A step needs one relay at each site, and a founder all of one site** | Chosen. The cost falls on a launch, which has no state to lose, and only if no old process is known to have ended. [It later took a second site](lone-disk.md) |

## What the models changed

The first design was to read the name, store the old run's end as a fact, and go on. Each part was wrong.

| Planted in `naming/model` | What happens | So |
| --- | --- | --- |
| `READ_FIRST` | Two launches both read nothing, and both run | One transaction stores a claim and returns the others |
| `NO_ECHO` | A paused founder wakes, finds its successor's run, and ends it | All founders first echo the list |
| `END_IS_A_FACT` | A relay that knows of the end accepts a successor, which escapes | A fence refuses stores, promises and acceptances |
| `FACTS_ONLY`, `TRUST_ACCEPTED` | A successor that was only accepted is missed, or taken for chosen | Both it and its view must be stopped |
| `LAST_PANEL_ONLY`, `SKIP_SITE`, `BLIND_ACCEPT` | A move or a successor hides the run from the founders | Half of each required panel, which has a voter at every site; a relay stores a view before it accepts |

The largest search that holds has 3.7 million states. `QUIT=0` finds [the limit](limits.md#what-agreement-assumes).

## What building it changed

- **A founder also waits two seconds for any relay that is up.** The rule alone believes half of a panel, and the one relay in which that half meets a successor's may have an old disk.
- **Every site is told of a run that founders end,** also a fixed one. A relay that loses its fence then learns it again when it starts.
- **Waits count only the time in which a site's own relays answer.** By the clock, a founder that woke from a pause would pass over every relay at once, and a delegate would drop its voters.
- **A run begins again if a voter is wiped while its founders wait,** and nobody is left alone with voters that are known to have restarted. The root's tests, played with empty disks, lost a sole member at its first step both ways.
- **Other sites vouch for a sole member's only disk** (`vouch.go`). The design had dropped that rule, and let such a job be lost. But one wiped relay is a single fault, which it had outlived before.
- **Elastic founders ask only the hosts that a record seats.** They used to ask every host of the cluster, and gave idle ones 3 s at each launch.
- **Founders pass on only their own lists of sites.** They passed on all that they had heard, so a longer list outlived its dead author, and they waited for ever for a site that nobody listed. Launch seeds 211 and 373 found that.
- **A fence in memory, at a relay whose disk is full, counts only if every delegate has quit.** At first one was enough. That stops a view's steps but not its decree, and an independent check got a second history so.
- **A founder that has been away watches a run before it ends it** (`vigil.go`). A launch on one site needs nobody's echo. An independent check froze one in `Join`, and it woke and ended its successor.
  To compare when the two began would need clocks that agree.
- **Voters' ids are far apart.** They were the five lowest, which as a rule share a rack. An independent check cut that rack's power, and jobs waited beside seven live relays.
- **A fixed run on one site is recorded at every site.** Otherwise one replaced disk hid it from the next launch.
- A name can gather any number of claims, one for each `Join` that was given up. Founders end 128 for each site at a time, and then claim again.

A wrong guess: that an old sole member could be stopped when it finds a later run at a relay that has lost its own record. Its check has passed at the relay that slept by then.

## Cost

| Founding | Round trips between sites | Syncs in sequence |
| --- | --- | --- |
| Fixed | 1, as before | 2 |
| Elastic | 2.5 | 2 |
| After a crash | 1.5 more | 1 more |

These are counted, not timed. A step sends one question on the LAN as it opens, and syncs nothing.
The worst case for that is a step with no time to hide it in. Medians of 1,500 all-reduces of 8 bytes on loopback, in three alternating runs on four busy cores:

| Sites | 9d5efc6 | With the check |
| --- | --- | --- |
| 1 | 22, 21, 24 µs | 55, 62, 60 µs |
| 3 | 583, 605, 675 µs | 656, 675, 873 µs |

## The judges

`TestLaunchSeeds` launches one name again and again, and wakes old processes when all that met their successors have gone. Every input is its process's id, so a sum tells who took part.
Its judge fails if a step or a commit of one run has two outcomes, or two runs have each committed a step that began after the other was founded. The root's tests have the same judge.
The simulator's other judges never ask a job for its panel. They allow for any that it can have had, from when each relay was last well.
