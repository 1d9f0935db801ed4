# An elastic job was lost if the only holder of a part was silent for over 30 s

- **Found by:** [the check of custody](../check-of-custody.md), on the stage.
- **Showed as:** Two sites of two hosts. b has caught up and has no seat. a1 restarts, and b1 is silent for 45 s. All were told that the job was lost, though b1 still had its part.
  So it was for a host with a seat, if its first host had restarted and its site was then cut off. bfd7c2bb lost the job if b1 fell silent first, and waited if both faults came together.
- **Cause:** [A report](../custody.md) lasted 30 s, whatever was known of its host.
- **Fix:** The 30 s now count only while the host is in reach: its relays list it and its site has a path, or anything comes from it. Such a host that says nothing has restarted or closed the job.
  They are not needed once a relay has seen it end, or it has left the cluster file. The 30 s after its return are for its first notice, which may come seconds after the route.
  A first host that has restarted also counts a host that it has never heard, while that is out of reach. It used to do so only if the record named its site, which it does not for one that has caught up.
- **Options.** To list each way in which a process ends, as for members, would miss a host that restarts and stays idle behind a silent first host: nobody asks it. Its relays' list covers that with no message.
  The first form read only that list, and waited for ever on the stage, which has none, for members that had closed the job and said so.
- **Cost:** After a death that no relay saw, as in a loss of power, the job [waits for that host](caught-up-site-waits-for-a-dead-host.md) and names it. No process can tell that from a pause.
  Three tests that demanded a loss there now let relays see the end. In one of them the site that was only cut off must now be waited for.
- **Revival did not narrow.** Promise 5 came to say "left, restarted or been seen by a relay to end" where it had said "if no member has its first host". With the sole member's hosts killed beside a site that had caught up,
  bfd7c2bb revived nothing in ten minutes on the stage, whether or not a relay had seen their end. Today's code does if one has.
- **Test:** `membership_paused_holder_test.go` on the stage, and `holder_test.go` in the simulator, whose relays keep real lists.
