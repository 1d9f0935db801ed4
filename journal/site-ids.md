# Permanent site IDs, and a cluster that changes while it runs

**Decision.** `braid init` gives each site a small number for good, and remembers it by name. Every list by site says its own
width on the wire, and nodes grow to the widest that they hear of. Two nodes refuse each other only if their files
*contradict* each other; one that merely lacks a site works on. So sites, relays and hosts can be added and removed
by copying a file to the nodes in any order, with no restart, no agreement protocol and no moment of switching.

## The problem

A site was its position in the file. One relay with two sites swapped took their frames for each other's, and nothing
committed. Adding a site changed the length of every table, so it meant stopping every node.

## Identity

| Option | Verdict |
| --- | --- |
| Names, or their hashes, on the wire | A route is a byte a site and a set of sites one word. Every node would need a map in the data path. |
| Sort by name | Order stops mattering, but a new site renumbers those after it. |
| Operators write IDs | Allowed, but one more thing to get wrong. |
| `braid init` assigns and remembers | Chosen. The published copies carry the IDs, so moving a block in one is harmless. |

An ID is not used again until all 32 have been: a job may outlive a site, and a node may miss an edition.

## Nodes that hold different editions

| Option | Verdict |
| --- | --- |
| Refuse unless the files' hashes match | Simple, but every rollout would partition the cluster. |
| Switch everywhere at an agreed epoch | Needs consensus, and one dead node blocks it or is left behind. |
| Always 32 sites wide | No growing, but a decoded table would be 1,024 links at any size of cluster, 25 times a second from each neighbour. |
| Each list says its width | Chosen. It costs 2 bytes a row and 7 a table. |

The first plan was to grow only when the node's own file did. That fails for the lead relay: with an old file it would drop the
new site's row for its whole site, and hosts would reject frames that had merely passed through the new site. So relays grow
on what they read, and a route may name any of the 32. A packet from a host that the reader does not know yet is dropped without
being counted as damaged, since that count raises an alert about memory.

Each report carries the newest revision that its author has. A node that stays behind for 5 s says so itself.

## Measured

`TestSitesAndHostsAreAddedAndRemovedUnderLoad` runs a ring whose best detours go through the site that changes. It removes that
site from the file while it still runs, adds another that comes first in the file, and adds hosts. One site's lead and one of the
job's hosts get the file over 5 s late. In its first run 78 steps took 0.36 s on average and 0.65 s at worst, and none aborted.

## What is left

- Widths never shrink, since a restarted node learns the old one from its peers. A gap costs 32 bytes in each row.
- A new width changes which relay each trunk starts at, and the planner starts afresh from the next table.
- A job that does not list its hosts means all of them at the time of joining. A host that restarts after a change is refused.
- Contradictions are found between nodes that talk. Two files edited by hand could give one new ID to different sites
  and never meet, if every node between them lacks both.
