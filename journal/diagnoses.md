# Naming the machine or setting at fault

**Decision.** Whichever node finds a trouble raises a diagnosis: a code, the machine or network at fault, and a
sentence. It travels in the reports and rows that are gossiped anyway, and lapses after 3 s unless it is raised
again. `status`, `doctor`, the page, logs, `/readyz`, metrics and alerts all show that one list, so they cannot
disagree, and a new diagnosis costs one call and one row in a table.

## The problem

On 16 machines, a relay with two sites swapped in its file stopped all commits while `doctor` passed, `/readyz` was ready and
the log was silent. Blocked UDP was mentioned nowhere, and a stalled job left `status` at 0. Each tool had its own idea of
health, and only `status` and the page read the table.

## Options

| Option | Why not |
| --- | --- |
| The controller scrapes every node | It is optional, and admin addresses are often on loopback. |
| Derive everything from the table | Kept for what the table shows. A refused handshake or a stalled step is not in it. |
| Raise and clear, as events | A node that dies between the two leaves an alarm for ever. A lease needs no clearing. |
| Send numbers, and word them at the reader | Every diagnosis would change the wire. The sentence is short; only the fix is looked up by code. |

A row's diagnoses get what is left of its share of a frame, and number at most 16. At 32 sites of 4,096 hosts and 256 relays, almost nothing is left.

## Blaming nothing healthy

- **Two files that differ** do not say which is right. A node blames its peer, unless at least two peers dispute its file and
  they outnumber those that agree. The odd node is cut off, so only the others' opinion reaches `status`.
- **One site's firewall** is met by every other site. A report about links is dropped if the far ends have a wider one.
  For a few tenths of a second, before that site's own report arrives, the others' links to it are listed instead.
- **A relay is down** only if no table has listed it for 0.7 s. The page always waited so long, but `status` believed a single table, and once [called healthy relays down](sick-machines.md).
- **A black hole** was reported when three tries of a packet size, a few round trips apart, were all lost. A second of loss does that, and the next try came after the alarm. Ten more,
  over two seconds, must now be lost too. We take this for the soak's false alarm and the policer's, but have reproduced it only in a lane's own test.
- **A stalled job** is one whose caller waits, with no commit, no result arriving and no change in the bytes outstanding, for 7 s.
  A timer on the step alone would accuse every long step. The site named is the one that the commit protocol is waiting for.

## Time to be named

From the fault until `status` named it and nothing else, in the lab with three sites under load, on a busy machine. One run each.

| Fault | Seconds |
| --- | --- |
| a relay restarts with its sites renumbered | 0.8 |
| a running relay is given that file | 1.3 |
| packets over 1,300 bytes vanish between sites, and the relays restart | 3.5 |
| the same, inside a site | 8.5 |
| UDP is blocked | 4.9 |
| a host is cut off, and the job stalls | 7.8 |

A black hole between sites is not named with `lanes: tcp`, whose packets never meet it.
