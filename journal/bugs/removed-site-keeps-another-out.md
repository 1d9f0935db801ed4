# Removing a lost site kept the others from rejoining

**Found by** an independent check of the operator's tools.

**How it showed.** A lost site of an elastic job was taken out of the cluster file, as advised. Another was requeued with the same command, and failed with `no site is named`. `status` advised starting the ranks of "site 3".

**Cause.** The list of hosts was resolved against the present file.

**Fix.** An unknown site is passed over, with a warning, if some site reports a running job of that name, or the host names the job that it was in. `status` does not miss a site that has been removed.

**Cost.** A misspelt site of an elastic job is refused up to 10 s later, if some site cannot be heard. A job beyond the 32 that a site reports may not be seen, and the list is then refused as before.

**Test.** `TestASiteThatTheClusterLacksKeepsNobodyOutOfARunningElasticJob`, `test_only_a_running_elastic_job_may_list_a_site_that_has_been_removed`.

**Set aside.** Passing over any unknown name: a misspelling would found the job without that site. Listing removed sites in the published file: older nodes refuse a field that they do not know.
