# A torchft replica that died as its quorum met stalled the others for a minute

- **Found by:** an independent check of the clients.
- **Showed:** With a timeout of 6 s, a replica was killed just after it had been given a quorum. The others stalled for 60.4 s. Its next launch waited for them at the lighthouse, and ended at its `quorum_timeout` of 30 s.
- **Cause:** Every group had at least a minute to meet. That suits a world that meets once, and is lost if it fails. torchft meets at every change of members, and tries again by itself.
- **Fix:** A quorum's waits for its replicas (in the store, for the job, and for a site's Gloo group) each end after the group's timeout. As that may be too short to meet across the world, it doubles with each failure in a row, up to a minute. The same kill now costs 6.4 s, and the new launch joins.
- **Cost:** Replicas that need longer than their timeout to meet discard a step or more first, which count towards the manager's `max_retries`. So do the others while one waits for its agent.
- **Test:** The last two in `python/tests/test_torchft.py`.
