# The documents contradicted each other

- **Found by:** an independent reading of every promise, and an independent check of trainers.
- **How it showed:** Fourteen promises were stated in two ways. The trainers' page did not say how to resume with a disk at each site, and its torchtitan recipe ended a run after an outage of 100 s.
- **Cause:** A change rewrote one place, and not the other.
- **Fix:** The stronger statement stands, unless it was never meant.
- **Test:** `test_with_a_disk_for_each_site_there_is_one_model_or_an_error` follows the two recipes for resuming.

| Subject | What stands |
| --- | --- |
| What an abort puts back | All but DDP's buckets, which were never meant: DDP fills them anew in each pass |
| One site loses every disk | It waits if another relay can vouch for it, and is lost if the cluster has none |
| When disks lose a job | Only while a host is down |
| New relays | See [what agreement assumes](../../docs/promises.md#what-agreement-assumes) |
| Upgrades | No relay's fails a step. A host's restart was always a cause of aborts. Some of 0.1.0's files need changes |
| A silent site under a grace | It replays, if it is back within 30 s |
| When a grace begins | With at least two sites. One alone was never meant to hold a commit's only copy |
| Other trainers | Each has its recipe. Two lines were never enough for three of them |
| Whether elastic jobs are ready | Every page says what the README does |
| Background traffic | A twentieth, and by design half of that for a copy that uses all links at once |
| What a step is | Ranks always agree. Where a shared step ends was never meant to be the same in each run |
| A paused host | It is waited for. [The product was mended](paused-successor-passes-for-ended.md) |
| The agent's socket | Root too, who could read its key anyway |
| A revoked node's connections | Within a second of the list's arrival |
