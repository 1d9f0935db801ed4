# Under `sbatch --export=LIST`, each node trained a model of its own

**Showed.** Each node joined only the node of its number at the other site. Both jobs completed, with two models.

**Found by** an independent check of the operator's tools.

**Cause.** `srun` inherits that list, and dropped the variables that tell `torchrun` of the site's other nodes.

**Fix.** The script gives `srun` `--export=ALL`. What is left out of the job is still left out by `sbatch`.

**Cost.** None. A copy of the script needs the same change.

**Test.** `test_two_clusters_train_one_model[listed variables]`.
