# A returning DiLoCo site's short moves counted in full

**Found by** following up [the move of zero that counted](returning-site-counts-untrained.md).

**Showed.** A run that adds 1 in each of 80 iterations lost 1.33 of its two fragments' 160 after one return, and 8 of 320 with four.

**Cause.** A site counted as 1 once it had trained at all, though its first move of a fragment holds fewer iterations than the members'.

**Fix.** For each fragment a site sends how many iterations its move holds: those since the fragment's last sync, and `keep` of those beside it. The mean move is divided by the mean of those numbers over their greatest.
Equal work gives exactly 1, so a run with no fault keeps its bits, and no step is stretched past what some site has trained. A checkpoint says since when its site has trained. One of 0.2.0 counts in full.

**Cost.** One more small reduction in a sync. A site that resumes after it had sent a fragment counts as it did then, though it sends up to `delay` more iterations.

**Test.** `test_a_returning_sites_shorter_moves_do_not_shorten_the_average` in `test_diloco_returns.py`, and `test_elastic_drawn_runs.py`.
