# A fault as an elastic run resumed dropped the newest checkpoint

**Found by** an independent check of the clients, as two finds.

**Showed.** The only site with the newest checkpoint was cut off for 4 s during its set-up, and the others started from an older one, or from nothing.
And a source that was killed while its state travelled came back with an empty disk. Its untrained state then replaced every site's checkpoint.

**Cause.** The sites kept one number, the greatest offer so far, over whoever was a member. A site that had not spoken counted as having nothing, and an offer outlived the process that had made it.

**Fix.** The start keeps an offer for each site, and a member's present one replaces its earlier. It commits only when every listed site has made one, and no absent site's is better than the source's.

**Cost.** A site that is lost between joining and the start is awaited until the timeout, whatever `min_sites` is. So is one that never joins.

**Test.** `test_elastic_sources.py`.
