# Unequal sites were refused if their bids came late

- **Found by:** seed 20013 of `campaign_of_faults.py`, in which another run's cut met this one's launch.
- **Showed as:** The smallest of three sites stopped as it joined, with "different settings". The others waited for it. No result was wrong.
- **Cause:** A refusal was doubted for 10 s among unequal sites, and for 2 s otherwise. A host that had heard no bid took the sites for equal. A bid needs a stream, and a refusal only one datagram.
- **Fix:** The shorter time holds only if every host that was asked has just answered.
- **Cost:** Wrong settings take 10 s to report, not 2, while a listed site's agent is down. Bids that are over 10 s later than a refusal still stop the site.
- **Test:** `TestUnequalSitesJoinThoughTheirBidsAreLate`.
