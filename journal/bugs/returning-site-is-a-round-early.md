# A returning DiLoCo site had healthy ones left out

**Showed.** With a grace, two sites that returned together started it, and the round committed with nobody's training. With a round longer than the timeout, one restart evicted the healthy sites in turn, and `catch_up()` timed out.

**Found by** an independent check of elastic jobs from Python.

**Cause.** A returning site skipped its round's training, and so entered the step a round before the others. The grace and the timeout both assume equal work.

**Fix.** A site enters a live step only after the same work as the members. It asks for its seat without opening a step (`Job.AskForSeat`), passes over the rounds that have committed, and trains the next.
It may begin that up to a round late, so a sync's deadline is the timeout and one round. Members admit a site and share their state only between rounds, so it waits for both with no limit. `diloco.members` is renewed when it catches up.

**Turned down, or guessed wrongly.** The first fix failed 2 of 60 drawn runs. A round commits while the members still train its `delay`, so a site that replays it is ahead by that much, as any faster site comes to be. With a grace, a step is now sealed only after the delay, which costs a commit's latency in each round. And a site that has timed no iteration allows each the timeout.
Opening the step before training would get the seat too, but any silence of 1.5 s in the whole round would then cost a member its own. Entering with no input once the members are in the step races with an abort, after which the site is early again.

**Cost.** The members wait, once, for as long as the site began its round after them. A site that hangs costs a round more. A site that is cut off for good while it catches up, or whose launch nobody joins, waits and does not raise.
An older agent ignores the request, and the site is then seated a round later.

**Test.** `test_sites_that_return_together_do_not_start_the_grace` and `test_a_site_returns_though_a_round_outlasts_its_timeout` in `python/tests/test_diloco_returns.py`, and `test_elastic_drawn_runs.py`.
