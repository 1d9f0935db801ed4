# Sites could end with different models, for want of a comparison

**Showed.** `no_comparison_after_a_return`: with `min_sites` equal to the sites present, one that came back wrong finished with its own model and no error.

**Found by** the independent checks before this round.

**Cause.** A return was known only by a new name among a step's members, and there is none if all have waited. Nor was there a comparison at the end.

**Fix.** A site that has caught up sends a random token in each step until one yields it, and a token makes every site compare in the next. The number of the view would not do:
a site that replays a step is not told it, and must still take the same steps. The closing steps compare too.

**Cost.** One more all-reduce of eight bytes in each attempt's step.

**Test.** `test_states_are_compared_after_a_return_that_all_waited_for` and `test_states_are_compared_after_the_last_iteration` in `python/tests/test_elastic_state.py`.
`test_a_difference_is_raised_though_the_step_that_names_it_fails` is for a site that is lost just after a comparison.
