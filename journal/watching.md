# Seeing what a cluster is doing

**The problem.** An operator must be able to name each fault of `storm.json`, and say why a step was
slow. One of those faults kills the controller, and another every relay of a site.

**The choice: read what relays already gossip.** The table has links, live relays and backlogs, and the plan
has routes and trees. So the page, `braid status` and the cluster's metrics are all one function of those
two, and work from any site with no controller. The lab's page is told no fault: it attaches to the first
site's relays as an operator would, so what it shows is a test of what a real cluster shows. It is given only
each step's true time and floor.

Not built: having the controller scrape every node, which needs routes to admin ports and dies with the
controller; and having hosts report each step, which would be exact but adds a message to every client.

Hosts now do report their steps, and the estimates below have been [replaced](record.md).

**What the table lacked.** In the first run of `storm.json` the page showed nothing for the corrupting,
duplicating and reordering links, which lanes repair in silence. Nor could the table tell of a paused host.
Rows gained a byte for each link and a bit for each host. In the next run (scale 1/50, 4 relays and 2 hosts a
site) the page named all 11 faults.

**How good are estimated steps?** The controller's figures beside the lab's, in seconds, from that run. The
machine was busy with other work, so read the differences and not the times.

| step | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sync, lab | 3.90 | 4.23 | 3.20 | 3.85 | 3.95 | 3.77 | 3.50 |
| sync, estimated | 3.54 | 3.74 | 2.89 | 3.47 | 3.60 | 3.33 | 3.13 |
| floor, lab | 2.79 | 3.12 | 2.04 | 1.87 | 2.02 | 2.03 | 1.95 |
| floor, estimated | 3.11 | 3.39 | 2.32 | 2.27 | 2.50 | 2.71 | 2.63 |

I had guessed that times would be good to a tenth of a second. They are 0.3 to 0.5 s short, since work ends
before the last hop and the commit. The floor is 9 to 35% high: it rests on what lanes believe that they can
carry. Both errors flatter Braid, so performance is judged only by the lab or `braid bench`. Which link "held a
step back" is a heuristic with no ground truth to check it against; a paused host and a dead site were blamed rightly.

**False alarms in that run.**

- The controller counted three steps that never ran, as two isolated relays came back: most likely rows that
  had waited in their sockets passed for new. A step now needs a job with bytes outstanding.
- Six incidents of 0.5 to 0.6 s, five of them as a site's lead restarted and wrote a row before hearing from
  everyone. A problem must now last 0.7 s, not 0.4 s. A host paused for 2 s shows for 1.0 s, so there is little room to go higher.
- The duplicating link was also reported as reordering. I did not find out whether the emulator does reorder there.

**Ping.** A second endpoint under a running host's name would displace it, and an operator has no host's name.
So any node may attach just to watch, and relays answer an echo frame themselves. It tests lanes and
forwarding, and not a far host.

**Metrics** are written by hand, in under 100 lines, from the state machines' own counters when a scrape comes.
Prometheus's client library would be linked into every program that embeds an endpoint. `promtool` checks the output.
