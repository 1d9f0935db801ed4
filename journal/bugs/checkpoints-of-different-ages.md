# Scripts that began at different epochs diverged, or hung

**Showed.** An independent trial. `newest_is_cut`: the only site with the newest checkpoint missed the start, came while the others were closing that very epoch, and all raised `DivergedError`.
`bare_spare`: one host of a returning site had no checkpoint, its ranks deadlocked, and the others waited. By reading: a run could start from shards of different ages.

**Found by** an independent trial of elastic training.

**Cause.** The first site had the state from before the epoch's end, and a script that was past it. In the second, passing over an epoch takes a collective of the site, which only some ranks made.
And the start took the greatest iteration of a site's ranks for that of them all.

**Fix.** A site that has just returned, and whose first step is a mismatch, fetches the state again. A rank whose first `attempts()` ends sooner than its neighbours' passes over it by itself.
If it does not come back within 30 s, as when it waits in a collective of the script's (`spare_barrier`), they raise.
With `break` that cannot be seen in time, so such a site stops alone. A site whose ranks have different checkpoints yields the start to one that is as far on, and if there is none all raise.

**Cost.** Three small exchanges within a site as it loads. Every rank must set `iteration`.

**Test.** In `python/tests/test_elastic_checkpoints.py`: `test_a_site_whose_script_is_past_the_epoch_that_the_others_are_closing_gets_in`, `test_a_host_without_its_sites_checkpoint_passes_over_its_epochs`,
`test_hosts_that_wait_for_each_other_in_different_epochs_stop`, `test_hosts_that_have_missed_different_breaks_stop_alone` and `test_no_run_starts_from_shards_of_different_ages`.
