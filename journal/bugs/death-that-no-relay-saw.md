# A process that dies while its relays are down is never missed

**Showed.** An independent check killed a site's relay, then a forwarder there, and started the relay again. The reader at the far end got nothing. So
it is when both relays that saw an end restart before they have told of it, and when the process is killed behind a proxy.

**Found by** an independent check of the promises.

**Cause.** Only the end of [a lifeline](killed-forwarder-never-resets.md) shows that a process has ended, and nobody was there to see it.

**Open.** One part is fixed. A host went on counting lifelines to relays that had lost power, for the minutes that TCP takes, though the site's other relays were well. It now counts only those to relays
that it is attached to. A machine that is itself silent [cannot be told from one that is paused](../limits.md#beyond-any-fix).

What is left is a machine that is up, with no relay watching. The stream is broken as soon as that host starts again. Three ways were weighed, and none was built:

- *A second process that outlives the first, and tells the relays later.* systemd, Slurm and Kubernetes all end a service's other processes with it, and a library cannot start one. It would serve only launches by hand.
- *A lifeline to a neighbour, or to another site's relay.* Hosts listen on no port, and need reach nothing but their own relays.
- *A port on the host, for a relay to try.* The kernel would refuse it for a dead process, and accept for a paused one. But a firewall that rejects looks the same, and so does another machine that has taken the address.
  A dead process cannot prove anything, and believing as little [has already reset the streams of a live host](killed-forwarder-never-resets.md). It would be sound only where an operator vouches for the network.

Relays also used to [forget a death after 30 minutes](relays-forget-a-death.md), which is fixed.

**Cost.** A host may hold an idle connection to each relay that it has ever been attached to.

**Test.** `test_a_reader_is_told_of_a_sender_that_died_while_its_relays_were_down` in `python/tests/test_last_send.py`, which is expected to fail. For the part that is fixed,
`TestALifelineToARelayThatHasFallenSilentDoesNotCount` in `internal/sys/lan`.
