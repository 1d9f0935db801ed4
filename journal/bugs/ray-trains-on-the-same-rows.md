# Under Ray Train every site trained on the same rows

**Showed** with a Ray cluster of two workers at each of two sites. PyTorch's world had four ranks and Ray's two, so each of 64 rows was trained on twice in one pass, with no error.
By reading: with one worker at each site, `prepare_model()` does not even wrap the model in DDP.

**Found by** an independent check of other trainers.

**Cause.** Braid joins the sites' launches inside `init_process_group`, and corrects `RANK` and `WORLD_SIZE`. Ray reads neither: its driver has split the dataset among its own workers already.

**Fix.** `init_process_group` refuses a launch of Ray Train's that is to join other sites, until `BRAID_DATA_BY_SITE=1` says that each site has rows of its own. It always refuses one worker. `Elastic` asks for the same word.
It does so before the sites meet, so each gets that error and not a lost job.

**Weighed, and not built.** To keep every nth row of each worker's shard needs all the clusters to deal rows out in one order, which Ray Data does not promise. To correct Ray's own count of workers means patching its private context, and still splits nothing.
One Ray cluster across all sites needs the direct connections that Braid's users lack. It is not refused.

**On the way.** By its source, Ray 2.61 asks the clouds' metadata servers where it is at every start, even with its statistics and dashboard off, unless `~/ray_bootstrap_config.yaml` exists. The test gives it one.

**Test.** `python/tests/test_ray.py`.
