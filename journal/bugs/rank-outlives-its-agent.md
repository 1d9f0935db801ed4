# A rank whose agent had died waited for its neighbour

**Showed.** `rank_outlives_its_agent`: a job of two members stood still for its whole timeout, and no process ended.

**Found by** the independent checks before this round.

**Cause.** The pipeline took `AgentError` for a failed step, and went on to tell the site's other ranks. They were waiting for a result that needed the dead host.

**Fix.** The error breaks the pipeline, which then exchanges nothing.

**Cost.** None.

**Test.** `test_a_rank_whose_agent_has_died_raises` in `python/tests/test_elastic_ends.py`.
