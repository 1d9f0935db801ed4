# Lightning gave every site the same samples

**Showed.** Launched without torchrun, two sites trained one model on the same samples, with no error.

**Found by** reading Lightning's source, for its recipe.

**Cause.** It counts ranks by its own settings, which know one site.

**Fix.** In a world of several launches, its strategies take their rank and size from that. An independent check then found that its default for one device has no ranks at all: training with that is refused. See [trainers.md](../trainers.md).

**Test.** `test_lightning_may_make_the_world_and_count_ranks_by_itself`.
